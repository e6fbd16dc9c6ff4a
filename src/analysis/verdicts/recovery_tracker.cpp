#include "analysis/verdicts/recovery_tracker.hpp"

#include <algorithm>
#include <utility>

namespace spray::metrics {
namespace {

// The first of `faults`, which are sorted, that starts at or after `time`.
FaultList::const_iterator find_first_start(const FaultList& faults, Picoseconds time) {
  return std::partition_point(faults.begin(), faults.end(),
                              [&](const Fault* fault) { return fault->start < time; });
}

}  // namespace

RecoveryTracker::RecoveryTracker(const LeafContext& context,
                                 const OutgoingSizesCache& outgoing_sizes)
    : context_(context),
      fault_selector_(context.scenario->get_judged_faults()),
      capacity_fault_selector_(context.scenario->faults),
      on_time_posts_(*context.scenario),
      goodput_limit_(context, outgoing_sizes),
      receivers_(context.get_nics().size()),
      posted_writes_(receivers_.size()) {}

void RecoveryTracker::record_post_notice(std::uint32_t nic_index, std::uint32_t incoming_index,
                                         Picoseconds time, std::uint32_t step) {
  PostedWrites& posted = posted_writes_[nic_index];
  posted.advance_time({context_.plan, step, context_.get_nics()[nic_index]},
                      receivers_[nic_index].next_slot * kSlot - kWindow);
  posted.add_post(incoming_index, time);
}

Picoseconds RecoveryTracker::advance_time(std::uint32_t nic_index, Picoseconds time,
                                          std::uint64_t placed_size, ResultChunk& chunk) {
  Receiver& receiver = receivers_[nic_index];
  const std::int64_t last_slot = time / kSlot;
  if (placed_size != 0) {
    const FaultList& faults =
        fault_selector_.get_faults(chunk.start_time, time + GoodputLimit::kLookahead);
    // No byte was placed after the first of these boundaries, so later windows are empty.
    const std::int64_t last_filled_slot =
        std::min(last_slot, receiver.next_slot + kWindowSlotCount);
    for (std::int64_t slot = receiver.next_slot; slot <= last_filled_slot; ++slot) {
      std::uint32_t& history = receiver.history[slot % kWindowSlotCount];
      const std::uint32_t size = static_cast<std::uint32_t>(placed_size) - history;
      history = static_cast<std::uint32_t>(placed_size);
      const Window window{nic_index, slot * kSlot, size, placed_size - size};
      if (!receiver.judged_faults.empty()) {
        judge_window(window, faults, chunk);
      }
      if (!faults.empty()) {
        start_judging(window, faults, chunk);
      }
    }
    if (last_slot > last_filled_slot) {
      judge_empty_windows({nic_index, last_slot * kSlot, 0, placed_size}, faults, chunk);
    }
  }
  receiver.next_slot = last_slot + 1;
  return receiver.next_slot * kSlot;
}

void RecoveryTracker::end_step(std::uint32_t nic_index, Picoseconds next_start_time,
                               std::uint64_t placed_size, ResultChunk& chunk) {
  advance_time(nic_index, next_start_time, placed_size, chunk);
  if (!receivers_[nic_index].judged_faults.empty()) {
    commit_windows(nic_index, fault_selector_.get_faults(chunk.start_time, next_start_time), chunk);
  }
  receivers_[nic_index] = Receiver{};
  posted_writes_[nic_index] = PostedWrites{};
}

// Starts judging the faults whose last earlier window is `window`.
void RecoveryTracker::start_judging(const Window& window, const FaultList& faults,
                                    ResultChunk& chunk) {
  const auto first_fault = find_first_start(faults, window.end_time);
  if (first_fault == faults.end() || (*first_fault)->start >= window.end_time + kSlot) {
    return;
  }
  commit_windows(window.nic_index, faults, chunk);
  if (window.size == 0 || get_posted_writes(window, chunk).get_size() == 0 ||
      !is_saturated(window, chunk, {})) {
    return;
  }
  Receiver& receiver = receivers_[window.nic_index];
  const NicId nic = context_.get_nics()[window.nic_index];
  std::vector<NicId> sources;  // Of the first incoming writes; a wide fault needs only one.
  const auto is_affected_by = [&](const Fault& fault) {
    const std::uint32_t write_count = context_.plan->get_incoming_count(nic);
    for (std::uint32_t index = 0; index < write_count; ++index) {
      if (index == sources.size()) {
        sources.push_back(context_.plan->get_incoming_write(chunk.step, nic, index).source);
      }
      if (covers_connection(fault, *context_.topology, sources[index], nic)) {
        return true;
      }
    }
    return false;
  };
  const auto end_fault = find_first_start(faults, window.end_time + kSlot);
  for (auto fault = first_fault; fault != end_fault; ++fault) {
    if (is_affected_by(**fault)) {
      const std::uint32_t fault_index = fault_selector_.get_index(**fault);
      receiver.judged_faults.push_back(fault_index);
      receiver.first_fault_end = std::min(receiver.first_fault_end, (*fault)->end);
    }
  }
}

void RecoveryTracker::judge_window(const Window& window, const FaultList& faults,
                                   ResultChunk& chunk) {
  Receiver& receiver = receivers_[window.nic_index];
  if (window.end_time > receiver.first_fault_end) {
    end_judging(window.nic_index, window.end_time, faults, chunk);
  }
  if (!receiver.judged_faults.empty() && !has_backlog(window, chunk)) {
    end_judging(window.nic_index, kNever, faults, chunk);
  }
  if (!receiver.judged_faults.empty()) {
    // A packet counts only once it is whole, so a window at the required rate can lack almost one.
    // That is added only as far as the window is within two packets of the full capacity.
    const std::uint64_t mtu = context_.scenario->transport.mtu;
    const auto max_size =
        static_cast<std::uint64_t>(kRequiredShare * static_cast<double>(window.size + 2 * mtu));
    Window rounded_window = window;
    if (window.size != 0 && max_size > window.size) {
      rounded_window.size = std::min(window.size + mtu - 1, max_size);
    }
    const bool has_passed = is_saturated(rounded_window, chunk, receiver.delivered_writes);
    (has_passed ? receiver.passed_window_end : receiver.failed_window_end) = window.end_time;
  }
}

// Ends the judging of the faults that end before `time`; of all faults if that is kNever.
void RecoveryTracker::end_judging(std::uint32_t nic_index, Picoseconds time,
                                  const FaultList& faults, ResultChunk& chunk) {
  commit_windows(nic_index, faults, chunk);
  Receiver& receiver = receivers_[nic_index];
  const std::vector<Fault>& all_faults = context_.scenario->get_judged_faults();
  std::erase_if(receiver.judged_faults, [&](std::uint32_t index) {
    return time == kNever || all_faults[index].end < time;
  });
  receiver.first_fault_end = kNever;
  for (const std::uint32_t index : receiver.judged_faults) {
    receiver.first_fault_end = std::min(receiver.first_fault_end, all_faults[index].end);
  }
}

void RecoveryTracker::commit_windows(std::uint32_t nic_index, const FaultList& faults,
                                     ResultChunk& chunk) {
  Receiver& receiver = receivers_[nic_index];
  for (const bool has_passed : {true, false}) {
    const Picoseconds end_time =
        std::exchange(has_passed ? receiver.passed_window_end : receiver.failed_window_end, kUnset);
    const Picoseconds start_time = end_time - kWindow;
    for (const std::uint32_t fault_index : receiver.judged_faults) {
      const Fault& fault = context_.scenario->get_judged_faults()[fault_index];
      if (start_time < fault.start) {
        continue;
      }
      const Picoseconds judged_duration = start_time + kSlot - fault.start;
      const Recovery recovery{has_passed ? Picoseconds{0} : judged_duration,
                              context_.get_nics()[nic_index]};
      FaultTotals& totals = chunk.totals.faults[fault_index];
      totals.recovery.merge(recovery);
      const auto next_fault = find_first_start(faults, fault.start + Picoseconds{1});
      if (next_fault == faults.end() || (*next_fault)->start >= end_time) {
        totals.isolated_recovery.merge(recovery);
        totals.max_testable_recovery = std::max(totals.max_testable_recovery, judged_duration);
      }
    }
  }
}

// Only a fault's last failing window matters, so a long silence costs one window for each fault.
void RecoveryTracker::judge_empty_windows(Window last_window, const FaultList& faults,
                                          ResultChunk& chunk) {
  const Receiver& receiver = receivers_[last_window.nic_index];
  const Picoseconds judged_time = (receiver.next_slot + kWindowSlotCount) * kSlot;
  std::vector<Picoseconds> end_times{last_window.end_time};
  for (const std::uint32_t fault_index : receiver.judged_faults) {
    const Picoseconds fault_end = context_.scenario->get_judged_faults()[fault_index].end;
    if (fault_end > judged_time && fault_end < last_window.end_time) {
      end_times.push_back(fault_end / kSlot * kSlot);
    }
  }
  std::sort(end_times.begin(), end_times.end());
  for (const Picoseconds end_time : end_times) {
    commit_windows(last_window.nic_index, faults, chunk);
    last_window.end_time = end_time;
    judge_window(last_window, faults, chunk);
  }
}

const PostedWrites& RecoveryTracker::get_posted_writes(const Window& window,
                                                       const ResultChunk& chunk) {
  const PostedWrites::Receiver receiver{context_.plan, chunk.step,
                                        context_.get_nics()[window.nic_index]};
  PostedWrites& posted = posted_writes_[window.nic_index];
  posted.load_plan(receiver, on_time_posts_, chunk.start_time);
  posted.advance_time(receiver, window.end_time - kWindow);
  return posted;
}

bool RecoveryTracker::is_saturated(const Window& window, const ResultChunk& chunk,
                                   const IndexSet& delivered) {
  const auto size = static_cast<double>(window.size);
  return size >= kRequiredShare * goodput_limit_.get_line_size(kWindow) ||
         goodput_limit_.is_reached(
             size / kRequiredShare,
             {chunk.step, window.nic_index, window.end_time - kWindow, window.end_time},
             capacity_fault_selector_.get_faults(chunk.start_time,
                                                 window.end_time + GoodputLimit::kLookahead),
             {&get_posted_writes(window, chunk).get_writes(), &delivered});
}

// Whether a window's worth of bytes was unsent at the window's start. Those of one one-way delay
// count as sent.
bool RecoveryTracker::has_backlog(const Window& window, const ResultChunk& chunk) {
  const Picoseconds one_way_delay = context_.scenario->fabric.get_unloaded_round_trip() / 2;
  const std::uint64_t required_size =
      window.earlier_size +
      static_cast<std::uint64_t>(goodput_limit_.get_line_size(kWindow + one_way_delay));
  return get_posted_writes(window, chunk).get_size() >= required_size;
}

}  // namespace spray::metrics
