#include "nic/send_ledger.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "workload/address.hpp"

namespace spray::nic {
namespace {

using workload::PlannedWrite;

WriteOutcome convert_to_outcome(transport::WriteStatus status) {
  static_assert(static_cast<int>(transport::WriteStatus::kFlushed) ==
                static_cast<int>(WriteOutcome::kFlushed));
  return static_cast<WriteOutcome>(status);
}

}  // namespace

SendLedger::SendLedger(LeafState& leaf, NicId nic)
    : leaf_(&leaf),
      nic_(nic),
      writes_(leaf.environment->plan.get_outgoing_count(nic)),
      states_(writes_.size(), WriteState::kSucceeded) {
  std::vector<std::pair<NicId, std::uint32_t>> destinations(writes_.size());
  for (std::uint32_t index = 0; index < writes_.size(); ++index) {
    destinations[index] = {get_write(index).destination, index};
  }
  std::ranges::sort(destinations);
  std::uint32_t peer_count = 0;
  for (std::size_t position = 0; position < destinations.size(); ++position) {
    if (position == 0 || destinations[position].first != destinations[position - 1].first) {
      ++peer_count;
    }
    writes_[destinations[position].second].peer_index = peer_count - 1;
  }
  connections_.resize(peer_count);
}

std::uint64_t SendLedger::estimate_memory_size(const workload::TrafficLoad& outgoing_load) {
  return outgoing_load.write_count * (sizeof(Write) + sizeof(WriteState)) +
         outgoing_load.connection_count * sizeof(Connection);
}

PlannedWrite SendLedger::get_write(std::uint32_t outgoing_index) const {
  return leaf_->environment->plan.get_outgoing_write(leaf_->step, nic_, outgoing_index);
}

void SendLedger::start_step() {
  SPRAY_CHECK(schedule_.get_next_time() == kNever);
  for (Connection& connection : connections_) {
    connection.last_index = kNoIndex;
  }
  for (std::uint32_t index = 0; index < writes_.size(); ++index) {
    const PlannedWrite write = get_write(index);
    if (write.round != 0 || workload::has_start_trigger(write)) {
      states_[index] = WriteState::kBlocked;
      ++leaf_->progress.blocked_count;
      continue;
    }
    states_[index] = WriteState::kScheduled;
    ++leaf_->progress.open_count;
    schedule_.add_initial_write(index, leaf_->step_start_time + write.start);
  }
  schedule_.sort_initial_writes();
}

void SendLedger::release_write(std::uint32_t outgoing_index, Picoseconds time) {
  if (states_[outgoing_index] != WriteState::kBlocked) {
    return;
  }
  states_[outgoing_index] = WriteState::kScheduled;
  --leaf_->progress.blocked_count;
  ++leaf_->progress.open_count;
  schedule_.add_released_write(
      outgoing_index, std::max(time, leaf_->step_start_time + get_write(outgoing_index).start));
}

PlannedWrite SendLedger::pop_scheduled_write() { return get_write(schedule_.pop_write()); }

transport::WriteRequest SendLedger::make_request(const PlannedWrite& write, Picoseconds now) const {
  const Environment& environment = *leaf_->environment;
  const bool overlaps = environment.scenario->traffic[write.traffic_block].overlaps;
  return {.destination = write.destination,
          .key = environment.host_schedule.get_memory_key(write.destination, now),
          .remote_offset = workload::get_buffer_address(write.incoming_index -
                                                        (overlaps ? write.repetition : 0)),
          .source_address = workload::get_source_address(
              leaf_->step, write.incoming_index,
              environment.scenario->job.payload == PayloadMode::kBytes),
          .size = write.size,
          .context = write.outgoing_index,
          .immediate = write.incoming_index,
          .has_immediate = true};
}

void SendLedger::close_connection(Connection& connection) {
  connection = {.generation = connection.generation + 1};
}

void SendLedger::number_message(std::uint32_t outgoing_index, Picoseconds post_time) {
  Write& entry = writes_[outgoing_index];
  Connection& connection = connections_[entry.peer_index];
  entry.post_time = post_time;
  entry.generation = connection.generation;
  entry.message = connection.message_count++;
  entry.previous_index = std::exchange(connection.last_index, outgoing_index);
}

void SendLedger::record_post(const PlannedWrite& write, std::optional<std::uint32_t> incarnation,
                             Picoseconds now) {
  Connection& connection = connections_[writes_[write.outgoing_index].peer_index];
  // A restart ends an idle connection without any failed write.
  if (connection.message_count != 0 && incarnation != connection.incarnation) {
    close_connection(connection);
  }
  number_message(write.outgoing_index, now);
  states_[write.outgoing_index] = WriteState::kPosted;
  if (incarnation.has_value()) {
    connection.incarnation = *incarnation;
  } else {
    complete_write(write, WriteOutcome::kHostCrashed, now);
  }
}

void SendLedger::handle_send_completion(const transport::Completion& completion, Picoseconds now) {
  SPRAY_CHECK(completion.context < writes_.size());
  const PlannedWrite write = get_write(static_cast<std::uint32_t>(completion.context));
  const auto require = [&](bool condition, std::string_view problem) {
    if (!condition) {
      workload::throw_write_violation(leaf_->step, write, problem, now);
    }
  };
  require(states_[write.outgoing_index] == WriteState::kPosted,
          "its sender got a completion while it was not outstanding");
  const WriteOutcome outcome = convert_to_outcome(completion.status);
  const std::uint32_t previous_index = writes_[write.outgoing_index].previous_index;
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
  emit_half(write, outcome, now);
  if (outcome == WriteOutcome::kOk && write.row != nullptr) {
    activate_trigger(write.traffic_block, write.row->send_done_trigger, now);
  }
}

void SendLedger::emit_half(const PlannedWrite& write, WriteOutcome outcome, Picoseconds time) {
  const Write& entry = writes_[write.outgoing_index];
  const bool is_ok = outcome == WriteOutcome::kOk;
  states_[write.outgoing_index] = is_ok ? WriteState::kSucceeded : WriteState::kFailed;
  leaf_->outbox.push_back(
      {.time = time,
       .leaf = leaf_->environment->topology->get_location(write.destination).leaf,
       .half = {.post_time = entry.post_time,
                .destination = write.destination,
                .incoming_index = write.incoming_index,
                .previous_index = entry.previous_index == kNoIndex
                                      ? kNoIndex
                                      : get_write(entry.previous_index).incoming_index,
                .generation = entry.generation,
                .message = entry.message,
                .outcome = outcome}});
  Connection& connection = connections_[entry.peer_index];
  if (!is_ok && connection.generation == entry.generation) {
    close_connection(connection);
  }
}

void SendLedger::handle_delivery(std::uint32_t incoming_index, Picoseconds now) {
  const Environment& environment = *leaf_->environment;
  const PlannedWrite write = environment.plan.get_incoming_write(leaf_->step, nic_, incoming_index);
  const TrafficBlock& block = environment.scenario->traffic[write.traffic_block];
  if (write.row != nullptr) {
    activate_trigger(write.traffic_block, write.row->receive_done_trigger, now);
  }
  // A round's writes share a connection, so the delivery of the last implies that of the others.
  if (write.round + 1 < block.round_count && write.repetition + 1 == block.write_count) {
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
  const workload::TriggerTable& triggers = leaf_->environment->triggers;
  for (const auto& [trigger_id, leaf] :
       triggers.get_listeners(triggers.get_trigger_id(traffic_block, trigger))) {
    leaf_->outbox.push_back({.time = now, .leaf = leaf, .trigger_id = trigger_id, .half = {}});
    ++leaf_->progress.open_count;
  }
}

void SendLedger::fail_posted_writes(Picoseconds now) {
  for (std::uint32_t index = 0; index < writes_.size(); ++index) {
    if (states_[index] == WriteState::kPosted) {
      complete_write(get_write(index), WriteOutcome::kHostCrashed, now);
    }
  }
}

// Cancelled writes are the last messages of their connection, like those flushed by an error.
void SendLedger::cancel_blocked_writes() {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < writes_.size(); ++index) {
    if (states_[index] == WriteState::kBlocked) {
      number_message(index, kNever);
      indexes.push_back(index);
    }
  }
  for (const std::uint32_t index : indexes) {
    --leaf_->progress.blocked_count;
    emit_half(get_write(index), WriteOutcome::kCancelled, kNever);
  }
}

void SendLedger::describe_open_writes(std::size_t limit,
                                      std::vector<std::string>& descriptions) const {
  for (std::uint32_t index = 0; index < writes_.size() && descriptions.size() < limit; ++index) {
    if (states_[index] == WriteState::kPosted || states_[index] == WriteState::kScheduled) {
      descriptions.push_back(
          fmt::format("{}, {}", workload::format_write(leaf_->step, get_write(index)),
                      states_[index] == WriteState::kPosted
                          ? fmt::format("posted at {} ns", writes_[index].post_time.count() / 1000)
                          : "not posted"));
    }
  }
}

}  // namespace spray::nic
