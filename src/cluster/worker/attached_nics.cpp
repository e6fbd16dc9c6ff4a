#include "cluster/worker/attached_nics.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

namespace {

// How often at most the gateway is told the time when no NIC has an event.
constexpr Milliseconds kAnnouncementInterval{1};

bool has_write(const nic::ClientInput& input) {
  return std::ranges::any_of(input.commands, [](const nic::ClientCommand& command) {
    return command.kind == nic::ClientCommand::Kind::kUpload ||
           command.kind == nic::ClientCommand::Kind::kPost;
  });
}

}  // namespace

void ClientSummary::merge(const ClientSummary& other) {
  input_count += other.input_count;
  open_write_count += other.open_write_count;
  crashed_write_count += other.crashed_write_count;
  reporter_count += other.reporter_count;
  time_limit = std::min(time_limit, other.time_limit);
  client_time = std::max(client_time, other.client_time);
}

AttachedNics::AttachedNics(engine::Partition& partition, const engine::StepController& controller,
                           Mailbox<ClientOrder>& orders, std::uint64_t epoch, std::uint32_t rank)
    : partition_(partition), controller_(controller), orders_(orders), epoch_(epoch) {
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
  resume_time_ = order.status.client_time;
  if (time < resume_time_ &&
      (has_write(order.input) || deferred_inputs_.contains(order.input.nic))) {
    deferred_inputs_[order.input.nic].push_back(std::move(order.input));
  } else {
    apply_input(order.input, time);
  }
}

void AttachedNics::apply_input(const nic::ClientInput& input, Picoseconds time) {
  endpoints_[input.nic] = &partition_.handle_client_input(input, epoch_, time);
}

ClientSummary AttachedNics::summarize_round() {
  ClientSummary summary{.input_count = input_count_};
  ClientReport report;
  for (const auto& [nic, endpoint] : endpoints_) {
    summary.open_write_count += endpoint->get_open_write_count();
    if (std::optional<nic::ClientOutput> output = endpoint->take_output()) {
      summary.crashed_write_count += static_cast<std::uint64_t>(std::ranges::count(
          output->completions, nic::kHostCrashedStatus, &nic::ClientCompletion::status));
      report.outputs.push_back(std::move(*output));
    }
  }
  report.time = controller_.get_time();
  bool announces_time = false;
  if (pacer_) {
    const Clock::time_point now = Clock::now();
    summary.time_limit = pacer_->compute_time_limit(report.time, is_waiting_, now);
    summary.client_time = pacer_->get_client_time();
    if (pacer_->is_ready() && report.time != announced_time_ && now >= next_announcement_time_) {
      announces_time = true;
      announced_time_ = report.time;
      next_announcement_time_ = now + kAnnouncementInterval;
    }
  }
  if (announces_time || !report.outputs.empty()) {
    summary.reporter_count = 1;
    report_ = std::move(report);
  }
  return summary;
}

std::optional<ClientReport> AttachedNics::finish_round(const ClientSummary& merged) {
  time_limit_ = merged.time_limit;
  client_time_ = merged.client_time;
  if (pacer_) {
    pacer_->handle_round(
        {controller_.get_time(), controller_.get_status().next_event_time, merged.input_count,
         merged.open_write_count, merged.crashed_write_count, controller_.get_window_duration()},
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
