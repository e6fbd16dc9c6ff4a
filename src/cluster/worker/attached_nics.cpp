#include "cluster/worker/attached_nics.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

namespace {

// How often at most the gateway is told the time when no NIC has an event.
constexpr Milliseconds kAnnouncementInterval{1};

using CommandKind = nic::ClientCommand::Kind;

bool ends_with_command(const nic::ClientInput& input, std::initializer_list<CommandKind> kinds) {
  return !input.commands.empty() && std::ranges::count(kinds, input.commands.back().kind) != 0;
}

}  // namespace

void ClientSummary::merge(const ClientSummary& other) {
  input_count += other.input_count;
  open_write_count += other.open_write_count;
  crashed_write_count += other.crashed_write_count;
  holding_client_count += other.holding_client_count;
  ignores_holds |= other.ignores_holds;
  reporter_count += other.reporter_count;
  time_limit = std::min(time_limit, other.time_limit);
  client_time = std::max(client_time, other.client_time);
}

AttachedNics::AttachedNics(const Scenario& scenario, engine::Partition& partition,
                           const engine::StepController& controller, Mailbox<ClientOrder>& orders,
                           std::uint64_t epoch, std::uint32_t rank)
    : scenario_(scenario),
      partition_(partition),
      controller_(controller),
      orders_(orders),
      epoch_(epoch) {
  if (rank == 0) {
    pacer_.emplace();
  }
}

void AttachedNics::apply_orders(const engine::RoundCommand& command,
                                const std::stop_token& stop_token) {
  is_waiting_ = command.kind == engine::RoundKind::kWait;
  const Picoseconds time =
      command.kind == engine::RoundKind::kRunWindow ? command.time : controller_.get_time();
  if (time >= resume_time_) {
    for (auto& [nic, inputs] : std::exchange(deferred_inputs_, {})) {
      for (nic::ClientInput& input : inputs) {
        apply_input(std::exchange(input, {}), time);
      }
    }
  }
  // The other owners wait for rank 0 in the exchange.
  if (is_waiting_ && pacer_) {
    if (auto order = orders_.wait_for_value(stop_token, pacer_->get_wake_time(Clock::now()))) {
      apply_order(std::move(*order), time);
    }
  }
  for (ClientOrder& order : orders_.take_values()) {
    apply_order(std::move(order), time);
  }
}

void AttachedNics::apply_order(ClientOrder order, Picoseconds time) {
  if (pacer_) {
    pacer_->handle_gateway_status(order.status, Clock::now());
  }
  if (order.input.client == 0) {
    return;
  }
  ++input_count_;
  if (order.forwarded_size != 0) {
    attachments_.at(order.input.nic).reported_size -= order.forwarded_size;
    return;
  }
  resume_time_ = order.status.client_time;
  if (time < resume_time_ &&
      (ends_with_command(order.input, {CommandKind::kUpload, CommandKind::kPost}) ||
       deferred_inputs_.contains(order.input.nic))) {
    deferred_inputs_[order.input.nic].push_back(std::move(order.input));
  } else {
    apply_input(order.input, time);
  }
}

void AttachedNics::apply_input(const nic::ClientInput& input, Picoseconds time) {
  nic::ClientEndpoint& endpoint = partition_.handle_client_input(input, epoch_, time);
  Attachment& attachment = attachments_[input.nic];
  if (attachment.client != input.client ||
      ends_with_command(input, {CommandKind::kClose, CommandKind::kCrash})) {
    attachment = {&endpoint, input.client};
  }
}

ClientSummary AttachedNics::summarize_round() {
  ClientSummary summary{.input_count = input_count_};
  const Clock::time_point now = Clock::now();
  ClientReport report;
  for (auto& [nic, attachment] : attachments_) {
    summary.open_write_count += attachment.endpoint->get_open_write_count();
    if (std::optional<nic::ClientOutput> output = attachment.endpoint->take_output()) {
      summary.crashed_write_count += static_cast<std::uint64_t>(std::ranges::count(
          output->completions, nic::kHostCrashedStatus, &nic::ClientCompletion::status));
      if (!output->payload.empty()) {
        attachment.payloads.push_back(std::exchange(output->payload, {}));
      }
      report.outputs.push_back(std::move(*output));
    }
    for (; !attachment.payloads.empty() && attachment.reported_size < ClientPayload::kWindowSize;
         attachment.payloads.pop_front()) {
      attachment.reported_size += attachment.payloads.front().size();
      report.payloads.push_back({attachment.client, nic, std::move(attachment.payloads.front())});
      attachment.hold_end = now + ClockPacer::kGracePeriod;
    }
    summary.holding_client_count +=
        !attachment.payloads.empty() && now < attachment.hold_end ? 1 : 0;
  }
  report.time = controller_.get_time();
  bool announces_time = false;
  if (pacer_) {
    summary.time_limit = pacer_->compute_time_limit(report.time, is_waiting_, now);
    summary.ignores_holds = pacer_->allows_holds() ? 0 : 1;
    summary.client_time = pacer_->get_client_time();
    if (pacer_->is_ready() && report.time != announced_time_ && now >= next_announcement_time_) {
      announces_time = true;
      announced_time_ = report.time;
      next_announcement_time_ = now + kAnnouncementInterval;
    }
  }
  if (announces_time || !report.outputs.empty() || !report.payloads.empty()) {
    summary.reporter_count = 1;
    report_ = std::move(report);
  }
  return summary;
}

Picoseconds AttachedNics::find_scheduled_time() {
  for (; fault_count_ < scenario_.faults.size(); ++fault_count_) {
    const Fault& fault = scenario_.faults[fault_count_];
    fault_times_.insert({fault.start, fault.end});
  }
  fault_times_.erase(fault_times_.begin(), fault_times_.lower_bound(controller_.get_time()));
  const Picoseconds fault_time = *fault_times_.begin();
  if (controller_.get_step() == scenario_.job.step_count) {
    return fault_time;
  }
  const engine::RoundStatus& status = controller_.get_status();
  const Picoseconds step_start = controller_.get_step_start();
  return std::min(fault_time,
                  status.open_count != 0 || status.blocked_count != 0
                      ? std::max(step_start, status.next_event_time)
                      : step_start + std::min(scenario_.job.step_period, kNever - step_start));
}

std::optional<ClientReport> AttachedNics::finish_round(const ClientSummary& merged) {
  const bool has_slow_receiver = merged.holding_client_count != 0;
  const bool is_held = has_slow_receiver && merged.ignores_holds == 0;
  time_limit_ = is_held ? controller_.get_time() - Picoseconds{1} : merged.time_limit;
  client_time_ = merged.client_time;
  if (pacer_) {
    pacer_->handle_round(
        {controller_.get_time(), controller_.get_status().next_event_time, merged.input_count,
         merged.open_write_count, merged.crashed_write_count, controller_.get_window_duration(),
         is_held, has_slow_receiver, find_scheduled_time()},
        is_waiting_, Clock::now());
  }
  if (report_) {
    report_->round_number = reported_round_count_;
    report_->reporter_count = merged.reporter_count;
  }
  reported_round_count_ += merged.reporter_count != 0 ? 1 : 0;
  return std::exchange(report_, std::nullopt);
}

}  // namespace spray::cluster
