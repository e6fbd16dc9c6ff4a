#include "cluster/worker/attached_nics.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

namespace {

// How often at most the gateway is told the time when no NIC has an event.
constexpr Milliseconds kAnnouncementInterval{1};
// The longest sleep between two rounds, which also carry the coordinator's directives.
constexpr Milliseconds kMaxSleepTime{10};
// While a write is open, a gap of this length between two events is not idle time. The transport's
// pacing and loss timers then need no query of the clients.
constexpr std::chrono::microseconds kMaxBusyGap{100};

using CommandKind = nic::ClientCommand::Kind;

bool ends_with_command(const nic::ClientInput& input, std::initializer_list<CommandKind> kinds) {
  return !input.commands.empty() && std::ranges::count(kinds, input.commands.back().kind) != 0;
}

}  // namespace

void ClientSummary::merge(const ClientSummary& other) {
  input_count += other.input_count;
  open_write_count += other.open_write_count;
  waking_output_count += other.waking_output_count;
  reporter_count += other.reporter_count;
  if (other.has_gateway_status != 0) {
    has_gateway_status = 1;
    gateway_status = other.gateway_status;
  }
}

AttachedNics::AttachedNics(engine::Partition& partition, const engine::StepController& controller,
                           Mailbox<ClientOrder>& orders, std::uint64_t epoch, std::uint32_t rank)
    : partition_(partition),
      controller_(controller),
      orders_(orders),
      epoch_(epoch),
      is_rank_zero_(rank == 0) {}

void AttachedNics::apply_orders(const engine::RoundCommand& command,
                                const std::stop_token& stop_token) {
  const Picoseconds time =
      command.kind == engine::RoundKind::kRunWindow ? command.time : controller_.get_time();
  const bool resumes_inputs = time >= resume_time_ && !deferred_inputs_.empty();
  if (resumes_inputs) {
    for (auto& [nic, inputs] : std::exchange(deferred_inputs_, {})) {
      for (nic::ClientInput& input : inputs) {
        apply_input(std::exchange(input, {}), time);
      }
    }
  }
  // The other owners wait for rank 0 in the exchange.
  if (command.kind == engine::RoundKind::kWait && is_rank_zero_ && !resumes_inputs &&
      !has_input_in_transit_ && !needs_announcement()) {
    if (auto order = orders_.wait_for_value(stop_token, Clock::now() + kMaxSleepTime)) {
      apply_order(std::move(*order), time);
    }
  }
  for (ClientOrder& order : orders_.take_values()) {
    apply_order(std::move(order), time);
  }
}

void AttachedNics::apply_order(ClientOrder order, Picoseconds time) {
  if (is_rank_zero_) {
    gateway_status_ = order.status;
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
  ClientSummary summary{.input_count = input_count_,
                        .has_gateway_status = gateway_status_ ? 1U : 0U,
                        .gateway_status = gateway_status_.value_or(GatewayStatus{})};
  ClientReport report;
  report.time = controller_.get_time();
  for (auto& [nic, attachment] : attachments_) {
    summary.open_write_count += attachment.endpoint->get_open_write_count();
    if (std::optional<nic::ClientOutput> output = attachment.endpoint->take_output(report.time)) {
      summary.waking_output_count += output->wakes_program() ? 1 : 0;
      if (!output->payload.empty()) {
        attachment.payloads.push_back(std::exchange(output->payload, {}));
      }
      report.outputs.push_back(std::move(*output));
    }
    for (; !attachment.payloads.empty() && attachment.reported_size < ClientPayload::kWindowSize;
         attachment.payloads.pop_front()) {
      attachment.reported_size += attachment.payloads.front().size();
      report.payloads.push_back({attachment.client, nic, std::move(attachment.payloads.front())});
    }
  }
  const bool announces_time = is_rank_zero_ && needs_announcement();
  if (announces_time) {
    announced_time_ = report.time;
    next_announcement_time_ = Clock::now() + kAnnouncementInterval;
    report.time_query_number = answered_query_number_ = obeyed_status_.time_query_number;
  }
  if (announces_time || !report.outputs.empty() || !report.payloads.empty()) {
    summary.reporter_count = 1;
    report_ = std::move(report);
  }
  return summary;
}

bool AttachedNics::needs_announcement() const {
  return obeyed_status_.time_query_number != answered_query_number_ ||
         (is_ready_ &&
          (controller_.get_time() != announced_time_ ||
           has_open_write_ != has_reported_open_write_) &&
          Clock::now() >= next_announcement_time_);
}

Picoseconds AttachedNics::compute_time_limit(const ClientSummary& merged) const {
  const GatewayStatus& status = merged.gateway_status;
  const Picoseconds time = controller_.get_time();
  const Picoseconds hold_limit = time - Picoseconds{1};
  // After a rollback, the clients' clocks stand still until the simulation is back at their time.
  if (is_ready_ && time < status.client_time) {
    return status.client_time - Picoseconds{1};
  }
  const bool has_open_write = merged.open_write_count != 0;
  if (!is_ready_ || has_input_in_transit_ || status.round_count < required_round_count_ ||
      (status.mode == ClockMode::kRunWrites && !has_open_write)) {
    return hold_limit;
  }
  // The round runs the window that contains the limit.
  const Picoseconds idle_limit = status.idle_time_limit - controller_.get_window_duration();
  const Picoseconds gap = controller_.get_status().next_event_time - time;
  if (status.mode == ClockMode::kHold) {
    // Granted idle time passes before a client that reads the clock gets its answer.
    return idle_limit > time && gap >= controller_.get_window_duration() ? idle_limit : hold_limit;
  }
  return std::max(idle_limit,
                  has_open_write && gap > Picoseconds{0} && gap <= kMaxBusyGap ? time + gap : time);
}

std::optional<ClientReport> AttachedNics::finish_round(const ClientSummary& merged) {
  if (report_) {
    report_->open_write_count = merged.open_write_count;
    report_->round_number = reported_round_count_;
    report_->reporter_count = merged.reporter_count;
  }
  has_open_write_ = merged.open_write_count != 0;
  if (merged.reporter_count != 0) {
    ++reported_round_count_;
    has_reported_open_write_ = has_open_write_;
  }
  if (merged.waking_output_count != 0) {
    required_round_count_ = reported_round_count_;
  }
  obeyed_status_ = merged.gateway_status;
  has_input_in_transit_ = merged.input_count < obeyed_status_.input_count;
  is_ready_ |= merged.has_gateway_status != 0 && !has_input_in_transit_;
  time_limit_ = compute_time_limit(merged);
  return std::exchange(report_, std::nullopt);
}

}  // namespace spray::cluster
