#include "analysis/verdicts/pace_windows.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "analysis/metrics/path_latency.hpp"

namespace spray::metrics {
namespace {

constexpr double kMinOwedPacketCount = 100;

}  // namespace

Picoseconds compute_owing_delay(const LeafContext& context, const workload::PlannedWrite& write) {
  const Scenario& scenario = *context.scenario;
  const Distance distance = context.topology->get_distance(write.source, write.destination);
  const auto payload_size =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(write.size, scenario.transport.mtu));
  return std::max(
      scenario.fabric.get_unloaded_round_trip(),
      scenario.fabric.get_unloaded_round_trip(distance) / 2 +
          scenario.fabric.link_rate.compute_serialization_delay(payload_size + kHeaderSize) +
          compute_forwarding_delay(scenario, payload_size, distance, scenario.fabric.link_rate));
}

PacePeriod::Segment PacePeriod::find_segment(std::int64_t slot) const {
  const Picoseconds time = slot * kSlotDuration;
  Picoseconds next_outage = kNever;
  for (const Fault* flap : flaps) {
    const Picoseconds last_time = std::min(time, flap->end - Picoseconds{1});
    const Picoseconds outage = last_time - (last_time - flap->start) % flap->period;
    if (time < outage + max_recovery_time) {
      return {round_up_to_slot(outage + max_recovery_time), false};
    }
    if (outage + flap->period < flap->end) {
      next_outage = std::min(next_outage, outage + flap->period);
    }
  }
  return {round_up_to_slot(next_outage), true};
}

Picoseconds find_last_placement_time(std::span<const ReceiverRecord> records,
                                     Picoseconds start_time) {
  Picoseconds time = start_time;
  for (const ReceiverRecord& record : records) {
    for (const WriteTimes& times : record.writes) {
      time = times.placement_time == kNever ? time : std::max(time, times.placement_time);
    }
  }
  return time;
}

std::vector<PacePeriod> list_pace_periods(const LeafContext& context, std::uint32_t step,
                                          Picoseconds start_time, Picoseconds end_time) {
  std::vector<PacePeriod> periods;
  FaultList flaps;
  for (FailurePeriod& period : list_failure_periods(
           select_judged_faults(context, start_time, end_time), context.scenario->fabric)) {
    std::ranges::copy_if(period.faults, std::back_inserter(flaps), [&](const Fault* fault) {
      return fault->kind == FaultKind::kFlap &&
             fault->period - fault->down_time >= period.max_recovery_time &&
             covers_traffic(*fault, *context.topology, *context.plan, step);
    });
    if (!period.failures.empty() && period.end > start_time) {
      periods.push_back({std::move(period), flaps});
    }
  }
  return periods;
}

PaceWindows::PaceWindows(NicId nic, std::uint32_t packet_size)
    : nic_(nic), min_owed_size_(kMinOwedPacketCount * packet_size) {}

void PaceWindows::drop_windows(std::int64_t slot) {
  while (!windows_.is_empty() && windows_[0].slot < slot) {
    windows_.pop_front();
  }
}

// A window that starts after `slot` would lack no more bytes.
void PaceWindows::judge_slots(std::int64_t slot, std::int64_t end_slot, double slot_size,
                              PaceScore& score) {
  // Windows whose starts are closer than this are almost the same. It bounds their number.
  constexpr double kMinStartDistance = 64;
  if (slot_size > 0.0 &&
      (windows_.is_empty() ||
       owed_size_ >= windows_[windows_.get_size() - 1].owed_size + kMinStartDistance)) {
    windows_.append() = {slot, placed_size_, owed_size_};
  }
  for (; !windows_.is_empty(); windows_.pop_front()) {
    const Window& window = windows_[0];
    const double owed_size = owed_size_ - window.owed_size;
    auto slot_count = static_cast<double>(std::max(window.slot + kWindowSlotCount - slot, {}));
    if (owed_size < min_owed_size_) {
      if (slot_size <= 0.0) {
        break;
      }
      slot_count = std::max(slot_count, std::ceil((min_owed_size_ - owed_size) / slot_size));
    }
    if (slot_count >= static_cast<double>(end_slot - slot)) {
      break;
    }
    const std::uint64_t placed_size = placed_size_ - window.placed_size;
    const double ratio = static_cast<double>(placed_size) / (owed_size + slot_count * slot_size);
    if (ratio <= score.score) {
      score.merge({ratio, window.slot * kSlotDuration,
                   (slot + static_cast<std::int64_t>(slot_count)) * kSlotDuration, nic_,
                   placed_size});
    }
  }
  owed_size_ += static_cast<double>(end_slot - slot) * slot_size;
}

}  // namespace spray::metrics
