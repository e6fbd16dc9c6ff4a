#include "sim/nic/write_join.hpp"

namespace spray::nic {
namespace {

using workload::ReceiverHalf;

void check_write(const Environment& environment, const SenderHalf& sender,
                 const WriteRecord& record, const workload::SimulatedMemory& memory) {
  const auto require = [&](bool condition, std::string_view problem) {
    if (!condition) {
      memory.throw_violation(sender.incoming_index, problem, record.completion_time);
    }
  };
  const ReceiverHalf& receiver = memory.get_halves()[sender.incoming_index];
  require(!receiver.has_flag(ReceiverHalf::kJoined), "it completed twice");
  require(record.first_placement_time >= record.post_time, "it was placed before it was posted");
  require(!receiver.has_flag(ReceiverHalf::kOvertookOverlap) || sender.follows_failed_overlap != 0,
          workload::kOverlapViolation);
  if (record.outcome == WriteOutcome::kOk) {
    require(record.placement_time != kNever, "it succeeded before all its bytes were placed");
    require(record.delivery_time != kNever, "it succeeded before the receiver's completion");
  }
  if (record.placement_time != kNever) {
    const workload::HostSchedule& schedule = environment.host_schedule;
    require(schedule.get_restart_count(record.destination, record.post_time) ==
                schedule.get_restart_count(record.destination, record.placement_time),
            "it was placed after a restart of its receiver, with the old key");
  }
  if (record.delivery_time != kNever && sender.previous_index != kNoIndex) {
    const std::uint64_t previous_order =
        memory.get_halves()[sender.previous_index].get_delivery_order();
    require(previous_order != 0 && previous_order < receiver.get_delivery_order(),
            "it was delivered out of order, before the previous message of its connection");
  }
}

// Times from `end_time` on are omitted.
WriteRecord make_record(const LeafState& leaf, const LeafMessage& message,
                        const BlockProgress& block_progress,
                        const workload::SimulatedMemory& memory, Picoseconds end_time) {
  const Environment& environment = *leaf.environment;
  const SenderHalf& sender = message.half;
  const ReceiverHalf& receiver = memory.get_halves()[sender.incoming_index];
  const workload::PlannedWrite write =
      environment.plan.get_incoming_write(leaf.step, sender.destination, sender.incoming_index);

  const auto omit_if_late = [&](Picoseconds time) { return time < end_time ? time : kNever; };
  const Picoseconds placement_time =
      receiver.is_placed() ? omit_if_late(receiver.get_last_placement_time()) : kNever;
  const std::uint64_t nic_count = environment.scenario->fabric.get_nic_count();
  return {
      .step = leaf.step,
      .traffic_block = write.traffic_block,
      .source = write.source,
      .destination = write.destination,
      .connection = (sender.generation * nic_count + write.source) * nic_count + write.destination,
      .message = sender.message,
      .size = write.size,
      .post_time = sender.post_time,
      .first_placement_time = omit_if_late(memory.get_first_placement_time(sender.incoming_index)),
      .placement_time = placement_time,
      .delivery_time = omit_if_late(receiver.get_delivery_time()),
      .completion_time = message.time,
      .max_gap = placement_time == kNever ? kNever : receiver.get_max_gap(),
      .outcome = sender.outcome,
      .ends_block = sender.ends_block != 0 ||
                    block_progress.has_ended_at(write.traffic_block, receiver.get_delivery_time()),
      .incoming_index = sender.incoming_index};
}

}  // namespace

WriteRecord join_write(const LeafState& leaf, const LeafMessage& message,
                       const BlockProgress& block_progress, workload::SimulatedMemory& memory) {
  const WriteRecord record = make_record(leaf, message, block_progress, memory, message.time);
  check_write(*leaf.environment, message.half, record, memory);
  memory.close_write(record.incoming_index, record.outcome == WriteOutcome::kOk);
  return record;
}

WriteRecord make_final_record(const LeafState& leaf, const LeafMessage& message,
                              const BlockProgress& block_progress,
                              const workload::SimulatedMemory& memory) {
  return make_record(leaf, message, block_progress, memory, kNever);
}

}  // namespace spray::nic
