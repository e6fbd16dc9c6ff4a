#include "analysis/verdicts/failover_recorder.hpp"

#include <algorithm>
#include <utility>

#include "analysis/verdicts/failure_period.hpp"
#include "analysis/verdicts/pace_bound.hpp"
#include "analysis/verdicts/recovery_time.hpp"

namespace spray::metrics {

FailoverRecorder::FailoverRecorder(const LeafContext& context,
                                   const OutgoingSizesCache& outgoing_sizes)
    : context_(context),
      outgoing_sizes_(&outgoing_sizes),
      has_complete_records_(has_complete_records(*context.plan)) {
  reset_records();
}

void FailoverRecorder::reset_records() {
  receivers_.clear();
  const std::uint32_t mtu = context_.scenario->transport.mtu;
  for (const NicId nic : context_.get_nics()) {
    receivers_.push_back({.record = {nic, {mtu, /*is_by_write=*/false}, {}},
                          .by_write = {mtu + kHeaderSize, /*is_by_write=*/true}});
  }
}

void FailoverRecorder::begin_step(Picoseconds start_time) {
  step_start_ = start_time;
  schedule_end_ = Picoseconds{0};
}

void FailoverRecorder::update_schedule(Picoseconds time) {
  constexpr Picoseconds kLookahead = std::chrono::milliseconds{10};
  const std::vector<Fault>& faults = context_.scenario->get_judged_faults();
  if (time < schedule_end_ && faults.size() == fault_count_) {
    return;
  }
  schedule_end_ = std::max(time + kLookahead, schedule_end_);
  fault_count_ = faults.size();
  first_fault_start_ = pace_start_ = kNever;
  for (const FailurePeriod& period : list_failure_periods(
           select_judged_faults(context_, step_start_, schedule_end_), context_.scenario->fabric)) {
    if (period.start > step_start_) {
      first_fault_start_ = std::min(first_fault_start_, period.start);
    }
    if (!period.failures.empty() &&
        std::max(period.start + period.max_recovery_time, step_start_) < period.end) {
      pace_start_ = std::min(pace_start_, period.start + period.max_recovery_time);
    }
  }
}

void FailoverRecorder::flush_batch() {
  Receiver& receiver = receivers_[batch_.nic_index];
  const auto entries = std::span(batch_.entries).first(std::exchange(batch_.size, 0));
  for (PlacementSeries::Entry& entry : entries) {
    entry.slot = receiver.open_slot;
  }
  receiver.by_write.append_entries(entries);
  std::ranges::fill(entries, PlacementSeries::Entry{});
}

void FailoverRecorder::close_slot(std::uint32_t nic_index, std::uint64_t placed_size) {
  Receiver& receiver = receivers_[nic_index];
  if (const std::uint64_t size = placed_size - std::exchange(receiver.closed_size, placed_size);
      size != 0) {
    receiver.record.placements.append_slot(receiver.open_slot, static_cast<std::uint32_t>(size));
  }
  if (batch_.size != 0) {
    flush_batch();
  }
}

bool FailoverRecorder::begin_slot(std::uint32_t nic_index, std::int64_t slot,
                                  std::uint64_t placed_size) {
  constexpr std::size_t kMaxIdleSeriesSize = 240;
  close_slot(nic_index, placed_size);
  Receiver& receiver = receivers_[nic_index];
  receiver.open_slot = slot;
  const Picoseconds time = slot * kSlotDuration;
  update_schedule(time);
  // Until a fault starts, only the last window before it is needed.
  if (time < std::min(first_fault_start_, pace_start_) &&
      receiver.record.placements.get_encoded_size() > kMaxIdleSeriesSize) {
    receiver.record.placements.drop_entries(slot - kWindowSlotCount);
  }
  return time >= pace_start_ && has_complete_records_;
}

void FailoverRecorder::record_write_times(std::uint32_t nic_index, std::uint32_t write_index,
                                          WriteTimes times) {
  ReceiverRecord& record = receivers_[nic_index].record;
  if (record.writes.empty()) {
    record.writes.resize(context_.plan->get_incoming_count(record.nic));
  }
  record.writes.at(write_index) = times;
}

std::vector<ReceiverRecord> FailoverRecorder::end_step(Picoseconds next_start_time,
                                                       ResultChunk& chunk) {
  RecoveryMeter meter(context_, *outgoing_sizes_, {chunk.step, step_start_, next_start_time});
  std::vector<ReceiverRecord> records;
  for (Receiver& receiver : receivers_) {
    meter.measure_receiver(receiver.record, chunk.totals);
    if (has_complete_records_) {
      receiver.record.placements = std::move(receiver.by_write);
    }
    if (receiver.record.placements.get_encoded_size() != 0) {
      records.push_back(std::move(receiver.record));
    }
  }
  reset_records();
  if (!has_complete_records_) {
    bound_leaf_pace(context_, records, chunk);
  }
  return records;
}

}  // namespace spray::metrics
