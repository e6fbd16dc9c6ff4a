#include "sim/nic/send_ledger.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "sim/workload/address.hpp"

namespace spray::nic {
namespace {

using workload::PlannedWrite;

WriteOutcome convert_to_outcome(transport::WriteStatus status) {
  static_assert(static_cast<int>(transport::WriteStatus::kHostCrashed) ==
                static_cast<int>(WriteOutcome::kHostCrashed));
  return static_cast<WriteOutcome>(status);
}

}  // namespace

SendLedger::SendLedger(LeafState& leaf, NicId nic)
    : block_progress_(leaf.environment->plan, nic),
      graphs_(leaf.environment->plan.has_graphs() ? std::make_unique<GraphExecutor>(leaf, nic)
                                                  : nullptr),
      leaf_(&leaf),
      nic_(nic),
      post_times_(leaf.environment->plan.get_outgoing_count(nic)),
      states_(post_times_.size(), WriteState::kSucceeded) {
  std::vector<std::pair<NicId, std::uint32_t>> destinations(post_times_.size());
  for (std::uint32_t index = 0; index < post_times_.size(); ++index) {
    destinations[index] = {get_write(index).destination, index};
  }
  std::ranges::sort(destinations);
  if (std::ranges::adjacent_find(destinations, {}, &std::pair<NicId, std::uint32_t>::first) ==
      destinations.end()) {
    // Otherwise a message's number is its step.
    connections_.resize(leaf.environment->plan.has_omitted_blocks() ? destinations.size() : 0);
    return;
  }
  messages_.resize(destinations.size());
  std::uint32_t peer_count = 0;
  for (std::size_t position = 0; position < destinations.size(); ++position) {
    if (position == 0 || destinations[position].first != destinations[position - 1].first) {
      ++peer_count;
    }
    messages_[destinations[position].second].peer_index = peer_count - 1;
  }
  connections_.resize(peer_count);
}

std::uint64_t SendLedger::estimate_memory_size(const workload::TrafficLoad& outgoing_load) {
  const std::uint64_t table_size = outgoing_load.write_count * sizeof(Message) +
                                   outgoing_load.connection_count * sizeof(Connection);
  return outgoing_load.write_count * (sizeof(Picoseconds) + sizeof(WriteState)) +
         (outgoing_load.write_count == outgoing_load.connection_count ? 0 : table_size);
}

PlannedWrite SendLedger::get_write(std::uint32_t outgoing_index) const {
  return leaf_->environment->plan.get_outgoing_write(leaf_->step, nic_, outgoing_index);
}

void SendLedger::start_step() {
  SPRAY_CHECK(schedule_.get_next_time() == kNever);
  for (Connection& connection : connections_) {
    connection.last_index = kNoIndex;
  }
  block_progress_.start_step(leaf_->step);
  if (graphs_ != nullptr) {
    graphs_->start_step();
  }
  const workload::TrafficPlan& plan = leaf_->environment->plan;
  for (const BlockProgress::Segment& segment : plan.get_segments(nic_)) {
    if (!plan.is_posted(leaf_->step, segment.traffic_block)) {
      continue;
    }
    const std::uint32_t window = plan.get_config(segment.traffic_block).window;
    const bool is_ready = block_progress_.get_ready_time(segment.traffic_block) != kNever;
    if (plan.get_config(segment.traffic_block).has_graph()) {
      std::fill(states_.begin() + segment.outgoing_begin, states_.begin() + segment.outgoing_end,
                WriteState::kBlocked);
      leaf_->progress.blocked_count += segment.outgoing_end - segment.outgoing_begin;
      if (is_ready) {
        graphs_->schedule_start(segment.traffic_block, leaf_->step_start_time);
      }
      continue;
    }
    for (std::uint32_t index = segment.outgoing_begin; index < segment.outgoing_end; ++index) {
      const PlannedWrite write = get_write(index);
      const bool is_blocked = write.round != 0 || workload::has_start_trigger(write) ||
                              (window != 0 && index - segment.outgoing_begin >= window);
      if (is_blocked || !is_ready) {
        states_[index] = is_blocked ? WriteState::kBlocked : WriteState::kAwaitingBlocks;
        post_times_[index] = leaf_->step_start_time;
        ++leaf_->progress.blocked_count;
      } else {
        states_[index] = WriteState::kScheduled;
        ++leaf_->progress.open_count;
        schedule_.add_initial_write(index, leaf_->step_start_time + write.start);
      }
    }
  }
  schedule_.sort_initial_writes();
  update_next_post_time();
}

void SendLedger::release_write(std::uint32_t outgoing_index, Picoseconds time) {
  WriteState& state = states_[outgoing_index];
  if (state == WriteState::kBlocked) {
    state = WriteState::kAwaitingBlocks;
  } else if (state > WriteState::kScheduled || post_times_[outgoing_index] <= time) {
    return;
  }
  post_times_[outgoing_index] = time;
  schedule_write(outgoing_index);
}

void SendLedger::schedule_write(std::uint32_t outgoing_index) {
  const PlannedWrite write = get_write(outgoing_index);
  const Picoseconds ready_time = block_progress_.get_ready_time(write.traffic_block);
  if (ready_time == kNever) {
    return;
  }
  if (std::exchange(states_[outgoing_index], WriteState::kScheduled) != WriteState::kScheduled) {
    --leaf_->progress.blocked_count;
    ++leaf_->progress.open_count;
  }
  const Picoseconds step_start = leaf_->step_start_time;
  const Picoseconds start_time =
      step_start + leaf_->environment->plan.get_start(write, ready_time - step_start);
  schedule_.add_released_write(outgoing_index, std::max(post_times_[outgoing_index], start_time));
  update_next_post_time();
}

void SendLedger::count_finished_write(std::uint32_t traffic_block, Picoseconds now) {
  for (const BlockProgress::Segment& segment :
       block_progress_.count_finished_write(traffic_block, now)) {
    if (leaf_->environment->plan.get_config(segment.traffic_block).has_graph()) {
      graphs_->schedule_start(segment.traffic_block, now);
      update_next_post_time();
      continue;
    }
    for (std::uint32_t index = segment.outgoing_begin; index < segment.outgoing_end; ++index) {
      if (states_[index] == WriteState::kAwaitingBlocks) {
        schedule_write(index);
      }
    }
  }
}

void SendLedger::apply_graph_results(Picoseconds now) {
  GraphWork& work = leaf_->graph_work;
  for (const std::uint32_t index : work.released_writes) {
    states_[index] = WriteState::kScheduled;
    --leaf_->progress.blocked_count;
    ++leaf_->progress.open_count;
    schedule_.add_released_write(index, now);
  }
  for (const std::uint32_t traffic_block : work.ended_blocks) {
    count_finished_write(traffic_block, now);
  }
  work.released_writes.clear();
  work.ended_blocks.clear();
  update_next_post_time();
}

void SendLedger::add_intra_host_transfer(const LeafMessage& message) {
  graphs_->add_intra_host_transfer(message);
  update_next_post_time();
}

std::vector<metrics::RankRecord> SendLedger::take_rank_records() {
  return graphs_ != nullptr ? graphs_->take_records() : std::vector<metrics::RankRecord>();
}

void SendLedger::update_next_post_time() {
  next_post_time_ = std::min(std::max(schedule_.get_next_time(), post_interval_end_),
                             graphs_ != nullptr ? graphs_->get_next_event_time() : kNever);
}

PlannedWrite SendLedger::pop_scheduled_write() { return get_write(schedule_.pop_write()); }

transport::WriteRequest SendLedger::make_request(const PlannedWrite& write, Picoseconds now) const {
  const Environment& environment = *leaf_->environment;
  const TrafficBlock& block = environment.plan.get_config(write.traffic_block);
  return {.destination = write.destination,
          .key = environment.host_schedule.get_memory_key(write.destination, now),
          .remote_offset = workload::get_buffer_address(write.incoming_index -
                                                        (block.overlaps ? write.repetition : 0)),
          .source_address = workload::get_source_address(
              leaf_->step, write.incoming_index,
              environment.scenario->job.payload == PayloadMode::kBytes),
          .size = write.size,
          .context = write.outgoing_index,
          .immediate = write.incoming_index,
          .has_immediate = true,
          .priority = block.priority,
          .exchange_round = environment.plan.get_exchange_round(write),
          .successor_count = static_cast<std::uint16_t>(
              std::min(environment.plan.count_later_rounds(write), transport::kMaxSuccessorCount)),
          .fan_in = environment.plan.get_fan_in(write),
          .all_to_all = environment.plan.get_all_to_all_hint(write),
          .peer_boot_count = environment.host_schedule.get_restart_count(write.destination, now)};
}

void SendLedger::close_connection(Connection& connection) {
  connection = {.generation = connection.generation + 1};
}

void SendLedger::ensure_connections() {
  if (connections_.empty()) {
    connections_.reserve(states_.size());
    for (const WriteState state : states_) {
      connections_.push_back(
          {.message_count = leaf_->step + (state >= WriteState::kPosted ? 1 : 0)});
    }
  }
}

void SendLedger::number_message(std::uint32_t outgoing_index) {
  ensure_connections();
  const std::uint32_t peer_index = get_peer_index(outgoing_index);
  Connection& connection = connections_[peer_index];
  if (!messages_.empty()) {
    messages_[outgoing_index] = {peer_index, connection.generation, connection.message_count,
                                 connection.last_index};
  }
  ++connection.message_count;
  connection.last_index = outgoing_index;
}

SendLedger::Message SendLedger::get_message(std::uint32_t outgoing_index) const {
  if (!messages_.empty()) {
    return messages_[outgoing_index];
  }
  if (connections_.empty()) {
    return {outgoing_index, 0, leaf_->step, kNoIndex};
  }
  const Connection& connection = connections_[outgoing_index];
  return {outgoing_index, connection.generation, connection.message_count - 1, kNoIndex};
}

void SendLedger::record_post(const PlannedWrite& write, std::optional<std::uint32_t> incarnation,
                             Picoseconds now) {
  if (!connections_.empty() || incarnation != 0U) {
    ensure_connections();
    Connection& connection = connections_[get_peer_index(write.outgoing_index)];
    // A restart ends an idle connection without any failed write.
    if (connection.message_count != 0 && incarnation != connection.incarnation) {
      close_connection(connection);
    }
    connection.incarnation = incarnation.value_or(connection.incarnation);
    number_message(write.outgoing_index);
  }
  post_times_[write.outgoing_index] = now;
  states_[write.outgoing_index] = WriteState::kPosted;
  // A write that was moved to an earlier time has left a stale entry.
  while (schedule_.get_next_time() != kNever &&
         states_[schedule_.get_next_index()] != WriteState::kScheduled) {
    schedule_.pop_write();
  }
  post_interval_end_ =
      now + leaf_->environment->plan.draw_post_interval(leaf_->step, nic_, write.outgoing_index);
  update_next_post_time();
  if (!incarnation.has_value()) {
    complete_write(write, WriteOutcome::kHostCrashed, now);
  }
}

void SendLedger::handle_send_completion(const transport::Completion& completion, Picoseconds now) {
  SPRAY_CHECK(completion.context < post_times_.size());
  const PlannedWrite write = get_write(static_cast<std::uint32_t>(completion.context));
  const auto require = [&](bool condition, std::string_view problem) {
    if (!condition) {
      workload::throw_write_violation(leaf_->step, write, problem, now);
    }
  };
  require(states_[write.outgoing_index] == WriteState::kPosted,
          "its sender got a completion while it was not outstanding");
  const WriteOutcome outcome = convert_to_outcome(completion.status);
  const std::uint32_t previous_index = get_message(write.outgoing_index).previous_index;
  if (previous_index != kNoIndex) {
    require(states_[previous_index] != WriteState::kPosted,
            "its sender completion is out of order");
    require(states_[previous_index] == WriteState::kSucceeded || outcome != WriteOutcome::kOk,
            "it succeeded after an error on its connection");
  }
  complete_write(write, outcome, now);
}

void SendLedger::complete_write(const PlannedWrite& write, WriteOutcome outcome, Picoseconds now) {
  --leaf_->progress.open_count;
  leaf_->progress.last_completion_time = std::max(leaf_->progress.last_completion_time, now);
  if (outcome == WriteOutcome::kOk) {
    if (graphs_ != nullptr && graphs_->handle_success(write.outgoing_index, now)) {
      apply_graph_results(now);
    } else {
      count_finished_write(write.traffic_block, now);
    }
  }
  emit_half(write, outcome, now);
  if (const auto next_index = block_progress_.advance_window(write.traffic_block)) {
    release_write(*next_index, now);
  }
  if (outcome == WriteOutcome::kOk && write.row != nullptr) {
    activate_trigger(write.traffic_block, write.row->send_done_trigger, now);
  }
}

bool SendLedger::follows_failed_overlap(const PlannedWrite& write) const {
  if (!leaf_->environment->plan.get_config(write.traffic_block).overlaps) {
    return false;
  }
  for (std::uint32_t distance = 1; distance <= write.repetition; ++distance) {
    const std::uint32_t index = write.outgoing_index - distance;
    if (get_write(index).size != 0) {
      const workload::HostSchedule& hosts = leaf_->environment->host_schedule;
      return messages_[index].generation != messages_[write.outgoing_index].generation ||
             hosts.get_restart_count(write.destination, post_times_[index]) !=
                 hosts.get_restart_count(write.destination, post_times_[write.outgoing_index]);
    }
  }
  return false;
}

void SendLedger::emit_half(const PlannedWrite& write, WriteOutcome outcome, Picoseconds time) {
  const Message entry = get_message(write.outgoing_index);
  const bool is_ok = outcome == WriteOutcome::kOk;
  states_[write.outgoing_index] = is_ok ? WriteState::kSucceeded : WriteState::kFailed;
  leaf_->outbox.push_back(
      {.time = time,
       .leaf = leaf_->environment->topology->get_location(write.destination).leaf,
       .half = {.post_time = post_times_[write.outgoing_index],
                .destination = write.destination,
                .incoming_index = write.incoming_index,
                .previous_index = entry.previous_index == kNoIndex
                                      ? kNoIndex
                                      : get_write(entry.previous_index).incoming_index,
                .generation = entry.generation,
                .message = entry.number,
                .outcome = outcome,
                .follows_failed_overlap = static_cast<std::uint8_t>(follows_failed_overlap(write)),
                .ends_block = static_cast<std::uint8_t>(
                    block_progress_.has_ended_at(write.traffic_block, time))}});
  if (!is_ok) {
    ensure_connections();
    if (Connection& connection = connections_[entry.peer_index];
        connection.generation == entry.generation) {
      close_connection(connection);
    }
  }
}

void SendLedger::handle_delivery(std::uint32_t incoming_index, Picoseconds now) {
  if (graphs_ != nullptr && graphs_->handle_delivery(incoming_index, now)) {
    apply_graph_results(now);
    return;
  }
  const Environment& environment = *leaf_->environment;
  const PlannedWrite write = environment.plan.get_incoming_write(leaf_->step, nic_, incoming_index);
  const TrafficBlock& block = environment.scenario->traffic[write.traffic_block];
  count_finished_write(write.traffic_block, now);
  if (write.row != nullptr) {
    activate_trigger(write.traffic_block, write.row->receive_done_trigger, now);
  }
  // A round's writes share a connection, so the delivery of the last implies that of the others.
  if (write.round + 1 < environment.plan.get_round_count(write) &&
      write.repetition + 1 == block.write_count) {
    const std::uint32_t first_index =
        environment.plan.get_next_round_write(leaf_->step, write).outgoing_index;
    for (std::uint32_t repetition = 0; repetition < block.write_count; ++repetition) {
      release_write(first_index + repetition, now);
    }
  }
}

void SendLedger::activate_trigger(std::uint32_t traffic_block, std::uint32_t trigger,
                                  Picoseconds now) {
  if (trigger == kNoTrigger) {
    return;
  }
  // A write can be delivered after its timeout. The next step must not start while the activation
  // is in transit.
  leaf_->progress.last_completion_time = std::max(leaf_->progress.last_completion_time, now);
  const workload::TriggerTable& triggers = leaf_->environment->triggers;
  const std::uint32_t trigger_id = triggers.get_trigger_id(traffic_block, trigger);
  for (const TriggerCounters::Release& release :
       leaf_->triggers.count_own_activation({now, trigger_id, nic_})) {
    release_write(release.outgoing_index, release.time);
  }
  for (const workload::TriggerTable::Listener& listener : triggers.get_listeners(trigger_id)) {
    leaf_->outbox.push_back(LeafMessage::make_activation(now, listener.leaf, nic_, trigger_id));
    ++leaf_->progress.open_count;
  }
}

void SendLedger::fail_posted_writes(Picoseconds now) {
  if (graphs_ != nullptr) {
    graphs_->handle_crash(now);
  }
  for (std::uint32_t index = 0; index < post_times_.size(); ++index) {
    if (states_[index] == WriteState::kPosted) {
      complete_write(get_write(index), WriteOutcome::kHostCrashed, now);
    }
  }
}

// Cancelled writes are the last messages of their connection, like those flushed by an error.
void SendLedger::cancel_blocked_writes() {
  if (graphs_ != nullptr) {
    graphs_->cancel_ranks();
  }
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < post_times_.size(); ++index) {
    if (states_[index] < WriteState::kScheduled) {
      number_message(index);
      post_times_[index] = kNever;
      indexes.push_back(index);
    }
  }
  for (const std::uint32_t index : indexes) {
    --leaf_->progress.blocked_count;
    emit_half(get_write(index), WriteOutcome::kCancelled, kNever);
  }
}

std::vector<SendLedger::FirstPost> SendLedger::list_first_posts() const {
  const workload::TrafficPlan& plan = leaf_->environment->plan;
  std::vector<FirstPost> posts;
  for (const BlockProgress::Segment& segment : plan.get_segments(nic_)) {
    if (!plan.get_config(segment.traffic_block).predecessors.empty() &&
        plan.is_posted(leaf_->step, segment.traffic_block)) {
      FirstPost& post = posts.emplace_back(FirstPost{nic_, segment.traffic_block, kNever});
      for (std::uint32_t index = segment.outgoing_begin; index < segment.outgoing_end; ++index) {
        post.time = std::min(post.time, post_times_[index]);
      }
    }
  }
  return posts;
}

void SendLedger::describe_open_writes(std::size_t limit,
                                      std::vector<std::string>& descriptions) const {
  for (std::uint32_t index = 0; index < post_times_.size() && descriptions.size() < limit;
       ++index) {
    if (states_[index] == WriteState::kPosted || states_[index] == WriteState::kScheduled) {
      descriptions.push_back(
          fmt::format("{}, {}", workload::format_write(leaf_->step, get_write(index)),
                      states_[index] == WriteState::kPosted
                          ? fmt::format("posted at {} ns", post_times_[index].count() / 1000)
                          : "not posted"));
    }
  }
}

}  // namespace spray::nic
