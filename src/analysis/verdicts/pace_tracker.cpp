#include "analysis/verdicts/pace_tracker.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/metrics/resource_bound.hpp"

namespace spray::metrics {
namespace {

constexpr Picoseconds kPaceSlot = RecoveryTracker::kSlot;
constexpr Picoseconds kMinDrainTime = std::chrono::microseconds{20};
constexpr std::int64_t kMinOwedPacketCount = 100;
constexpr std::size_t kMaxDrainRateCount = 256;
// Periods and segments are computed again after at most this time.
constexpr Picoseconds kFaultLookahead = std::chrono::milliseconds{2};

// The first slot that starts at or after `time`.
std::int64_t round_up_to_slot(Picoseconds time) {
  return time / kPaceSlot + (time % kPaceSlot != Picoseconds{0} ? 1 : 0);
}

// From the post of a write of `size` payload bytes until they are owed: a round trip, or on slow
// links the least time in which its first packet can be placed.
Picoseconds compute_owing_delay(const Scenario& scenario, std::uint64_t size, bool is_local) {
  const auto payload_size =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(size, scenario.transport.mtu));
  return std::max(
      scenario.fabric.get_unloaded_round_trip(),
      get_round_trip(scenario.fabric, is_local) / 2 +
          scenario.fabric.link_rate.compute_serialization_delay(payload_size + kHeaderSize) +
          compute_forwarding_delay(scenario, payload_size, is_local));
}

double compute_drain_rate(Picoseconds drain_time) {
  return drain_time == kNever
             ? 0.0
             : 1.0 / static_cast<double>(std::max(drain_time, kMinDrainTime).count());
}

}  // namespace

PaceTracker::PaceTracker(const LeafContext& context)
    : backlogs_(context),
      context_(context),
      fault_selector_(context.scenario->get_judged_faults()),
      capacity_fault_selector_(context.scenario->faults),
      on_time_posts_(*context.scenario),
      min_owed_size_(kMinOwedPacketCount * (context.scenario->transport.mtu + kHeaderSize) *
                     PaceWindows::kUnitsPerByte),
      memories_(context.get_nics().size()) {
  begin_step(0, Picoseconds{0});
}

void PaceTracker::begin_step(std::uint32_t step, Picoseconds start_time) {
  step_ = step;
  step_start_ = start_time;
  period_end_ = Picoseconds{0};
  traffic_coverage_.clear();
  own_sample_ = {};
  noticed_writes_.assign(memories_.size(), {});
  drain_rates_ = {{0, compute_drain_rate(kMinDrainTime)}};
}

void PaceTracker::end_step(Totals& totals) {
  end_period(own_sample_.time + RecoveryTracker::kWindow);
  totals.pace_scores.merge(std::exchange(scores_, {}));
  backlogs_.end_step();
}

const FaultList& PaceTracker::get_judged_faults(Picoseconds time) {
  return fault_selector_.get_faults(step_start_, time + kFaultLookahead);
}

const FaultList& PaceTracker::get_capacity_faults(Picoseconds time) {
  return capacity_fault_selector_.get_faults(step_start_, time + kFaultLookahead);
}

bool PaceTracker::has_traffic(const Fault& fault) {
  const auto [entry, is_new] = traffic_coverage_.try_emplace(fault_selector_.get_index(fault));
  if (is_new) {
    entry->second = covers_traffic(fault, *context_.topology, *context_.plan, step_);
  }
  return entry->second;
}

std::int64_t PaceTracker::get_wire_size(std::uint64_t size) const {
  return static_cast<std::int64_t>(metrics::get_wire_size(size, context_.scenario->transport.mtu));
}

void PaceTracker::begin_window(Picoseconds start_time, Picoseconds end_time) {
  window_start_ = start_time;
  window_end_ = end_time;
  if (start_time >= period_end_ || fault_count_ != context_.scenario->faults.size()) {
    update_period();
  }
}

void PaceTracker::end_window() {
  if (std::exchange(has_activity_, false)) {
    own_sample_ = is_tracking()
                      ? DrainSample{window_end_, backlogs_.sample_drain_time(
                                                     get_capacity_faults(window_end_), window_end_)}
                      : DrainSample{};
  }
}

void PaceTracker::update_period() {
  const FabricConfig& fabric = context_.scenario->fabric;
  const FaultList& faults = get_judged_faults(window_start_);
  const auto first_failure = std::ranges::find_if(
      faults, [&](const Fault* fault) { return is_judged_failure(*fault, fabric); });
  // An earlier post is owed when the first window starts.
  const Picoseconds max_owing_delay =
      compute_owing_delay(*context_.scenario, context_.scenario->transport.mtu, false);
  notice_start_ = first_failure == faults.end()
                      ? kNever
                      : (*first_failure)->start + std::max(kMaxRecoveryTime - max_owing_delay, {});
  fault_count_ = context_.scenario->faults.size();

  const FailurePeriod period = find_failure_period(faults, fabric, window_start_);
  period_end_ = std::min(period.end, window_start_ + kFaultLookahead);
  if (period.start != period_start_) {
    end_period(window_start_);
    if (period.start != kNever) {
      begin_period(period);
    }
  } else if (is_tracking()) {
    backlogs_.restore_period(get_capacity_faults(window_start_));
  }
}

void PaceTracker::compute_class_rates(std::uint32_t nic_index, Picoseconds time,
                                      auto classify_write) {
  const NicId nic = context_.get_nics()[nic_index];
  const FaultList& faults = get_capacity_faults(time);
  SurvivingCapacity& capacity = backlogs_.get_capacity(faults, time);
  std::array<double, BacklogTracker::kSenderClassCount> sizes{};
  std::array<double, BacklogTracker::kSenderClassCount> weighted_rates{};
  for (std::uint32_t index = 0; index < memories_[nic_index].size(); ++index) {
    const workload::PlannedWrite write = context_.plan->get_incoming_write(step_, nic, index);
    const std::size_t sender_class = classify_write(write);
    const auto size = static_cast<double>(write.size + kHeaderSize);
    sizes[sender_class] += size;
    weighted_rates[sender_class] += size * capacity.get_connection(write.source, nic).rate;
  }
  Receiver& receiver = receivers_[nic_index];
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    receiver.class_rates[index] =
        static_cast<float>(weighted_rates[index] / std::max(sizes[index], 1.0));
  }
  receiver.capacity_end = kNever;
  for (const Fault* fault : faults) {
    if (fault->start <= time && time < fault->end) {
      receiver.capacity_end = std::min(receiver.capacity_end, fault->end);
    }
  }
}

void PaceTracker::begin_period(const FailurePeriod& period) {
  period_start_ = period.start;
  backlogs_.begin_period(period, get_capacity_faults(window_start_));
  receivers_.resize(memories_.size());
  // No placement lies between the first window of the period and this one.
  const Picoseconds window_duration = window_end_ - window_start_;
  const Picoseconds first_window_start =
      period.start + (window_start_ - period.start) % window_duration;
  for (std::uint32_t nic_index = 0; nic_index < receivers_.size(); ++nic_index) {
    receivers_[nic_index].next_slot = round_up_to_slot(std::max(first_window_start, step_start_));
    compute_class_rates(nic_index, period.start, [&](const workload::PlannedWrite& write) {
      const workload::ReceiverHalf& half = memories_[nic_index][write.incoming_index];
      const std::int64_t unplaced_size =
          half.is_placed() ? 0 : get_wire_size(half.get_missing_size());
      const bool is_posted =
          is_post_planned(write) || noticed_writes_[nic_index].contains(write.incoming_index);
      // Inside a leaf, a placement can precede the notice that adds the whole write.
      return backlogs_.add_incoming_size(
          nic_index, write.source, unplaced_size - (is_posted ? 0 : get_wire_size(write.size)));
    });
  }
}

void PaceTracker::end_period(Picoseconds time) {
  for (std::uint32_t nic_index = 0; nic_index < receivers_.size(); ++nic_index) {
    judge_slots(nic_index, time / kPaceSlot);
  }
  if (score_.is_judged()) {
    scores_[period_start_.count()].merge(std::exchange(score_, {}));
  }
  receivers_.clear();
  period_start_ = kNever;
}

bool PaceTracker::is_post_planned(const workload::PlannedWrite& write) const {
  return step_start_ + write.start < notice_start_ && on_time_posts_.contains(write);
}

bool PaceTracker::record_post(std::uint32_t nic_index, const workload::PlannedWrite& write,
                              Picoseconds time) {
  has_activity_ = true;
  backlogs_.record_post(nic_index, write.destination, get_wire_size(write.size));
  const bool is_planned = is_post_planned(write);
  SPRAY_CHECK(!is_planned || time == step_start_ + write.start);
  return !is_planned;
}

void PaceTracker::record_post_notice(std::uint32_t nic_index, std::uint32_t incoming_index,
                                     Picoseconds time) {
  has_activity_ = true;
  noticed_writes_[nic_index].insert(incoming_index);
  if (!is_tracking()) {
    return;
  }
  const workload::PlannedWrite write =
      context_.plan->get_incoming_write(step_, context_.get_nics()[nic_index], incoming_index);
  const std::int64_t size = get_wire_size(write.size);
  const std::size_t sender_class = backlogs_.add_incoming_size(nic_index, write.source, size);
  Receiver& receiver = receivers_[nic_index];
  receiver.noticed_size += size;
  receiver.recent_sizes[sender_class] += size;
  const bool is_local = is_local_connection(*context_.topology, write.source, write.destination);
  RingQueue<RecentPost>& posts = receiver.recent_posts;
  posts.append() = {
      round_up_to_slot(time + compute_owing_delay(*context_.scenario, write.size, is_local)), size,
      sender_class};
  for (std::uint32_t index = posts.get_size() - 1;
       index != 0 && posts[index - 1].slot > posts[index].slot; --index) {
    std::swap(posts[index - 1], posts[index]);
  }
}

void PaceTracker::record_drain_sample(const DrainSample& sample) {
  const DrainRate rate{round_up_to_slot(sample.time), compute_drain_rate(sample.drain_time)};
  if (rate.first_slot == drain_rates_.back().first_slot) {
    drain_rates_.back() = rate;
  } else if (rate.first_slot > drain_rates_.back().first_slot) {
    // A leaf that has been idle may have yet to begin a period that needs the earlier rates.
    if (drain_rates_.size() >= kMaxDrainRateCount && window_end_ >= sample.time) {
      for (std::uint32_t nic_index = 0; nic_index < receivers_.size(); ++nic_index) {
        judge_slots(nic_index, drain_rates_.back().first_slot - 1);
      }
      drain_rates_.erase(drain_rates_.begin(), drain_rates_.end() - 1);
    }
    drain_rates_.push_back(rate);
  }
}

void PaceTracker::begin_segment(std::uint32_t nic_index, Picoseconds time, Picoseconds last_time) {
  Receiver& receiver = receivers_[nic_index];
  const JudgedSegment segment =
      find_judged_segment(get_judged_faults(last_time), context_.scenario->fabric, period_start_,
                          time, [this](const Fault& fault) { return has_traffic(fault); });
  receiver.segment_end = std::min(segment.end, last_time + kFaultLookahead);
  receiver.fault_count = static_cast<std::uint32_t>(context_.scenario->faults.size());
  receiver.is_judged = segment.is_judged;
  if (!segment.is_judged) {
    receiver.windows = {};
  } else if (time >= receiver.capacity_end) {
    compute_class_rates(nic_index, time, [&](const workload::PlannedWrite& write) {
      return backlogs_.get_sender_class(write.source);
    });
  }
}

inline bool PaceTracker::close_windows(std::uint32_t nic_index, std::int64_t slot) {
  bool has_placements = true;
  Receiver& receiver = receivers_[nic_index];
  const BacklogTracker::ClassSizes& unplaced_sizes = backlogs_.get_unplaced_sizes(nic_index);
  receiver.windows.set_placed_size(receiver.noticed_size -
                                   std::reduce(unplaced_sizes.begin(), unplaced_sizes.end()));
  receiver.windows.close_windows(slot, min_owed_size_, [&](std::int64_t first_slot, double score) {
    if (score <= score_.score) {
      score_.merge(
          {score, first_slot * kPaceSlot, slot * kPaceSlot, context_.get_nics()[nic_index]});
      has_placements = has_placements && score > 0.0;
    }
  });
  return has_placements;
}

inline std::optional<std::int64_t> PaceTracker::compute_owed_size(std::uint32_t nic_index,
                                                                  std::int64_t slot,
                                                                  std::int64_t& end_slot) {
  Receiver& receiver = receivers_[nic_index];
  for (; !receiver.recent_posts.is_empty(); receiver.recent_posts.pop_front()) {
    const RecentPost& post = receiver.recent_posts[0];
    if (post.slot > slot) {
      end_slot = std::min(end_slot, post.slot);
      break;
    }
    receiver.recent_sizes[post.sender_class] -= post.size;
  }
  const BacklogTracker::ClassSizes& unplaced_sizes = backlogs_.get_unplaced_sizes(nic_index);
  double backlog = 0.0;
  double weighted_rate = 0.0;
  for (std::size_t index = 0; index < unplaced_sizes.size(); ++index) {
    const auto size = static_cast<double>(
        std::max<std::int64_t>(unplaced_sizes[index] - receiver.recent_sizes[index], 0));
    backlog += size;
    weighted_rate += size * receiver.class_rates[index];
  }
  auto drain_rate = drain_rates_.end() - 1;
  if (backlog == 0.0 || (drain_rate->first_slot <= slot && drain_rate->rate == 0.0)) {
    return std::nullopt;
  }
  if (!receiver.is_judged) {
    return 0;
  }
  if (drain_rate->first_slot > slot) {
    drain_rate = std::ranges::upper_bound(drain_rates_, slot, {}, &DrainRate::first_slot);
    SPRAY_CHECK(drain_rate != drain_rates_.begin());
    end_slot = std::min(end_slot, drain_rate->first_slot);
    --drain_rate;
  }
  constexpr double kSlotUnits = kPaceSlot.count() * PaceWindows::kUnitsPerByte;
  return static_cast<std::int64_t>(std::min(backlog * drain_rate->rate, weighted_rate / backlog) *
                                   kSlotUnits);
}

void PaceTracker::judge_slots(std::uint32_t nic_index, std::int64_t last_slot) {
  Receiver& receiver = receivers_[nic_index];
  while (receiver.next_slot <= last_slot) {
    const std::int64_t slot = receiver.next_slot;
    if (slot * kPaceSlot >= receiver.segment_end ||
        receiver.fault_count != context_.scenario->faults.size()) {
      begin_segment(nic_index, slot * kPaceSlot, last_slot * kPaceSlot);
    }
    if (!close_windows(nic_index, slot)) {
      receiver.next_slot = std::numeric_limits<std::int64_t>::max();
      return;
    }
    std::int64_t end_slot = last_slot + 1;
    const std::optional<std::int64_t> owed_size = compute_owed_size(nic_index, slot, end_slot);
    // The segments have no effect on an idle receiver without an open window.
    if (slot != last_slot && (owed_size || !receiver.windows.is_empty())) {
      end_slot = std::min(end_slot, round_up_to_slot(receiver.segment_end));
    }
    receiver.next_slot += receiver.windows.add_owed_slots(slot, end_slot - slot,
                                                          owed_size.value_or(0), min_owed_size_);
  }
}

}  // namespace spray::metrics
