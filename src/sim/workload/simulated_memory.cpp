#include "sim/workload/simulated_memory.hpp"

#include <fmt/format.h>

#include "base/error.hpp"

namespace spray::workload {

SimulatedMemory::SimulatedMemory(const Scenario& scenario, const TrafficPlan& plan, NicId nic)
    : halves_(plan.get_incoming_count(nic)),
      first_placement_times_(halves_.size(), kNever),
      buffers_(scenario.job.payload == PayloadMode::kBytes ? halves_.size() : 0),
      scenario_(&scenario),
      plan_(&plan),
      nic_(nic) {}

void SimulatedMemory::start_step(std::uint32_t step) {
  step_ = step;
  step_source_address_ = get_source_address(step, 0, !buffers_.empty());
  delivery_count_ = 0;
  for (std::uint32_t index = 0; index < halves_.size(); ++index) {
    const PlannedWrite write = plan_->get_incoming_write(step, nic_, index);
    ReceiverHalf half(write.size);
    half.set_flag(ReceiverHalf::kAfterFailure,
                  halves_[index].has_flag(ReceiverHalf::kAfterFailure));
    half.set_flag(ReceiverHalf::kOverlapsPrevious,
                  write.repetition != 0 && scenario_->traffic[write.traffic_block].overlaps);
    half.set_flag(ReceiverHalf::kJoined, !plan_->is_posted(step, write.traffic_block));
    halves_[index] = half;
    first_placement_times_[index] = kNever;
  }
}

void SimulatedMemory::record_boundary_placement(ReceiverHalf& half, std::uint64_t offset,
                                                std::uint32_t size, Picoseconds now) {
  const auto index = static_cast<std::uint32_t>(&half - halves_.data());
  if (half.is_placed()) {
    throw_violation(index, "a duplicate was placed into a complete buffer", now);
  }
  if (size > half.get_missing_size()) {
    throw_violation(index, "more bytes were placed than the write has", now);
  }
  if (!half.has_placement()) {
    if (size != 0 && !is_range_settled(index)) {
      // If the writes are not posted together, only the sender knows whether the earlier one
      // failed.
      const std::uint32_t traffic_block =
          plan_->get_incoming_write(step_, nic_, index).traffic_block;
      if (scenario_->hardware.post_interval.is_zero() &&
          plan_->get_config(traffic_block).window == 0) {
        throw_violation(index, kOverlapViolation, now);
      }
      half.set_flag(ReceiverHalf::kOvertookOverlap, true);
    }
    first_placement_times_[index] = now;
    half.begin_placement(now);
  }
  half.add_placement(offset, size, now);
  if (half.get_missing_size() == 0 && !half.end_placement()) {
    throw_violation(index, "its placements overlap and leave a gap", now);
  }
}

bool SimulatedMemory::place_irregular_payload(const transport::Placement& placement,
                                              const Payload& payload, Picoseconds now) {
  const std::uint64_t buffer_index = placement.address >> kOffsetBits;
  if (buffer_index >= halves_.size()) {
    throw RunError(
        fmt::format("self-check failed: NIC {} placed a packet at address {:#x}, "
                    "outside its region of {:#x} bytes",
                    nic_, placement.address, get_region_size()));
  }
  // Overlapping writes share the buffer of the first, and differ in the index tag of their source.
  const auto repetition = static_cast<std::uint32_t>(
      ((payload.source_address >> kOffsetBits) - buffer_index) & kIndexTagMask);
  auto index = static_cast<std::uint32_t>(buffer_index);
  if (repetition != 0) {
    if (index + repetition >= halves_.size() ||
        !halves_[index + repetition].has_flag(ReceiverHalf::kOverlapsPrevious)) {
      throw_violation(index, "its buffer received another write's payload", now);
    }
    index += repetition;
  }

  const std::uint64_t offset = placement.address & kOffsetMask;
  if (payload.is_corrupt) {
    throw_violation(index, "a corrupt payload was placed", now);
  }
  if ((payload.source_address & kOffsetMask) != offset) {
    throw_violation(index,
                    fmt::format("the payload of offset {} was placed at offset {}",
                                payload.source_address & kOffsetMask, offset),
                    now);
  }
  if (payload.source_address != get_expected_source_address(index) + offset) {
    if (!expects_stale_packets(index)) {
      throw_violation(index, "a duplicate from an earlier step was placed", now);
    }
    return false;
  }
  record_placement(halves_[index], offset, placement.size, now);
  if (!buffers_.empty() && placement.size != 0) {
    SPRAY_CHECK(payload.bytes.size() == placement.size);
    copy_payload(index, offset, payload.bytes, now);
  }
  return true;
}

bool SimulatedMemory::is_range_settled(std::uint32_t index) const {
  while (halves_[index].has_flag(ReceiverHalf::kOverlapsPrevious)) {
    if (!halves_[--index].has_flag(ReceiverHalf::kEmpty)) {
      return halves_[index].is_placed();
    }
  }
  return true;
}

// An error leaves the range undefined until the next connection writes to it.
bool SimulatedMemory::expects_stale_packets(std::uint32_t index) const {
  return halves_[index].has_flag(ReceiverHalf::kAfterFailure) && !halves_[index].has_placement();
}

void SimulatedMemory::copy_payload(std::uint32_t index, std::uint64_t offset,
                                   std::span<const std::byte> bytes, Picoseconds now) {
  const ReceiverHalf& half = halves_[index];
  const PagedBuffer::Layout layout{.source_address = get_expected_source_address(index),
                                   .size = plan_->get_incoming_write(step_, nic_, index).size,
                                   .mtu = scenario_->transport.mtu};
  if (!half.has_flag(ReceiverHalf::kJoined) &&
      !buffers_[index].copy_packet(layout, offset, bytes)) {
    throw_violation(index, "its bytes differ from the source buffer", now);
  }
}

bool SimulatedMemory::deliver_write(std::uint32_t index, NicId source, std::uint64_t size,
                                    Picoseconds now) {
  if (index >= halves_.size()) {
    throw RunError(
        fmt::format("self-check failed: NIC {} received a completion with immediate {}, "
                    "but has {} incoming writes",
                    nic_, index, halves_.size()));
  }
  if (expects_stale_packets(index)) {
    return false;
  }
  ReceiverHalf& half = halves_[index];
  if (half.get_delivery_order() != 0) {
    throw_violation(index, "it was delivered twice", now);
  }
  if (!half.is_placed()) {
    throw_violation(index, "it was delivered before all its bytes were placed", now);
  }
  if (const PlannedWrite write = plan_->get_incoming_write(step_, nic_, index);
      size != write.size || source != write.source) {
    throw_violation(index, fmt::format("it was delivered as {} bytes from NIC {}", size, source),
                    now);
  }
  SPRAY_CHECK(buffers_.empty() || !buffers_[index].has_open_page());
  half.record_delivery(++delivery_count_, now);
  return true;
}

void SimulatedMemory::close_write(std::uint32_t index, bool is_ok) {
  halves_[index].set_flag(ReceiverHalf::kJoined, true);
  halves_[index].set_flag(ReceiverHalf::kAfterFailure, !is_ok);
  if (!buffers_.empty()) {
    buffers_[index] = PagedBuffer();
  }
}

void SimulatedMemory::throw_violation(std::uint32_t index, std::string_view problem,
                                      Picoseconds now) const {
  throw_write_violation(step_, plan_->get_incoming_write(step_, nic_, index), problem, now);
}

}  // namespace spray::workload
