#include "analysis/verdicts/pace_bound.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/pace_windows.hpp"
#include "analysis/verdicts/surviving_capacity.hpp"
#include "base/bucket_sort.hpp"

namespace spray::metrics {
namespace {

// The side on which an estimate bounds the score.
enum class Side : std::uint8_t { kLower, kUpper };

// The backlog of one receiver at the start of a slot, in payload bytes.
class ReceiverBacklog {
 public:
  ReceiverBacklog(const LeafContext& context, const ReceiverRecord& record, std::uint32_t step,
                  Side side)
      : reader_(record.placements),
        side_(side),
        backlog_(-static_cast<std::int64_t>(record.placements.get_dropped_size())) {
    for (std::uint32_t index = 0; index < context.plan->get_incoming_count(record.nic); ++index) {
      const workload::PlannedWrite write =
          context.plan->get_incoming_write(step, record.nic, index);
      const auto [post_time, placement_time] = record.get_times(index);
      const auto size = static_cast<std::int64_t>(write.size);
      if (post_time != kNever) {
        events_.push_back({round_up_to_slot(post_time), size, 0});
        events_.push_back(
            {round_up_to_slot(post_time + compute_owing_delay(context, write)), 0, size});
        // The exact score counts wire bytes, of which a short packet has more for its payload.
        if (side == Side::kUpper) {
          events_.push_back({placement_time / kSlotDuration + 1, 0, 0, kHeaderSize});
        }
      }
    }
    sort_by_buckets(std::span(events_), [](const Event& event) { return -event.slot; });
  }

  // Advances to `slot`, which must not decrease. Returns the bytes placed on the way.
  std::uint64_t advance_to(std::int64_t slot) {
    std::uint64_t header_size = 0;
    for (; !events_.empty() && events_.back().slot <= slot; events_.pop_back()) {
      header_size += events_.back().header_size;
      backlog_ += events_.back().posted_size;
      posted_size_ += events_.back().posted_size;
      owed_size_ += events_.back().owed_size;
    }
    std::uint64_t placed_size = 0;
    for (; reader_.has_entry() && reader_.get_entry().slot < slot; reader_.advance()) {
      placed_size += reader_.get_entry().size;
    }
    backlog_ -= static_cast<std::int64_t>(placed_size);
    return placed_size + header_size;
  }

  // The next slot at which the state differs.
  [[nodiscard]] std::int64_t get_next_slot() const {
    return std::min(events_.empty() ? kNoSlot : events_.back().slot,
                    reader_.has_entry() ? reader_.get_entry().slot + 1 : kNoSlot);
  }
  [[nodiscard]] double get_backlog() const { return static_cast<double>(backlog_); }
  // A bound, since the series does not tell the writes apart.
  [[nodiscard]] double get_owed_backlog() const {
    return static_cast<double>(side_ == Side::kLower ? std::min(backlog_, owed_size_)
                                                     : backlog_ - (posted_size_ - owed_size_));
  }

 private:
  struct Event {
    std::int64_t slot;
    std::int64_t posted_size;
    std::int64_t owed_size;
    std::uint32_t header_size = 0;
  };

  PlacementSeries::Reader reader_;
  Side side_;
  std::vector<Event> events_;  // Those that are not applied yet, with the earliest last.
  std::int64_t backlog_;
  // These include the placed bytes.
  std::int64_t posted_size_ = 0;
  std::int64_t owed_size_ = 0;
};

// The step's periods and capacities, for one receiver at a time.
class PaceBound {
 public:
  PaceBound(const LeafContext& context, const ResultChunk& chunk, Picoseconds end_time)
      : context_(context),
        step_(chunk.step),
        start_time_(chunk.start_time),
        end_time_(end_time),
        periods_(list_pace_periods(context, chunk.step, chunk.start_time, end_time)),
        capacity_(*context.topology,
                  select_faults(context, chunk.start_time,
                                periods_.empty() ? chunk.start_time : end_time)) {}

  [[nodiscard]] std::span<const PacePeriod> get_periods() const { return periods_; }

  // The totals that hold the score of a period until bound_step_pace ends.
  PaceScore& get_score(const PacePeriod& period, ResultChunk& chunk) const {
    return get_score(period.failures.front(), chunk);
  }
  PaceScore& get_score(const Fault* fault, ResultChunk& chunk) const {
    const auto index = fault - context_.scenario->get_judged_faults().data();
    return chunk.totals.faults[static_cast<std::uint32_t>(index)].pace;
  }

  [[nodiscard]] DrainTimes compute_drain_times(const ReceiverRecord& record) const {
    const double mtu = context_.scenario->transport.mtu;
    ReceiverBacklog receiver(context_, record, step_, Side::kLower);
    DrainTimes times;
    SurvivingCapacity::Epoch epoch;
    double rate = 0.0;
    for (std::int64_t slot = periods_.front().get_first_slot();;
         slot = std::min(receiver.get_next_slot(), round_up_to_slot(epoch.end))) {
      receiver.advance_to(slot);
      if (slot * kSlotDuration >= epoch.end) {
        epoch = capacity_.find_epoch(slot * kSlotDuration);
        rate = capacity_.compute_rate(epoch, ResourceKind::kNicInbound, record.nic, 0) * mtu /
               (mtu + kHeaderSize);
      }
      const bool has_ended = receiver.get_next_slot() == kNoSlot;
      const double byte_time = rate > 0.0 ? 1.0 / rate : std::numeric_limits<double>::infinity();
      times.changes.push_back({slot, has_ended || receiver.get_backlog() <= 0.0
                                         ? 0.0
                                         : receiver.get_backlog() * byte_time});
      if (has_ended) {
        return times;
      }
    }
  }

  // Every backlog has drained by the step's end, but can include bytes that have passed its
  // resource and wait in later queues. And none exceeds the step's bytes on its resource, which the
  // nominal capacity carries in `fault_free_time`.
  [[nodiscard]] DrainTimes compute_max_drain_times(Picoseconds fault_free_time) const {
    constexpr int kChangesPerTimeLeft = 128;
    const FabricConfig& fabric = context_.scenario->fabric;
    const int queue_count = fabric.has_pods() ? 5 : 3;
    const Picoseconds transit_time =
        compute_mean_round_trip(*context_.scenario, context_.scenario->transport.mtu) +
        queue_count * fabric.get_min_rate().compute_serialization_delay(fabric.port_buffer_size);
    DrainTimes times;
    for (const PacePeriod& period : periods_) {
      const RateRatios ratios = bound_rate_ratios(period, transit_time);
      for (std::int64_t slot = std::max(period.get_first_slot(), start_time_ / kSlotDuration);
           slot * kSlotDuration < std::min(period.end, end_time_);) {
        const Picoseconds time_left = end_time_ - slot * kSlotDuration + transit_time;
        times.changes.push_back(
            {slot, std::min(ratios.actual * static_cast<double>(time_left.count()),
                            ratios.nominal * static_cast<double>(fault_free_time.count()))});
        slot += time_left / kSlotDuration / kChangesPerTimeLeft + 1;
      }
    }
    return times;
  }

  // By period. `times` bounds the drain time on the same `side`.
  [[nodiscard]] std::vector<PaceScore> compute_scores(const ReceiverRecord& record,
                                                      const DrainTimes& times, Side side) {
    ReceiverBacklog receiver(context_, record, step_, side);
    PaceWindows windows(record.nic, context_.scenario->transport.mtu);
    auto change = times.changes.begin();
    double drain_time = 0.0;
    std::vector<PaceScore> scores;
    for (const PacePeriod& period : periods_) {
      PaceScore& score = scores.emplace_back();
      PacePeriod::Segment segment{0, false};
      const double max_slot_size = side == Side::kLower ? std::numeric_limits<double>::infinity()
                                                        : compute_min_share(record.nic, period);
      const std::int64_t end_slot = round_up_to_slot(period.end);
      for (std::int64_t slot = period.get_first_slot(); slot < end_slot && score.score > 0.0;) {
        windows.add_placement(receiver.advance_to(slot));
        for (; change != times.changes.end() && change->slot <= slot; ++change) {
          drain_time = change->value;
        }
        if (slot >= segment.end_slot) {
          segment = period.find_segment(slot);
          windows.drop_windows(slot);
        }
        std::int64_t next_slot = std::min({segment.end_slot, end_slot, receiver.get_next_slot()});
        const double backlog = std::max(receiver.get_owed_backlog(), 0.0);
        if (backlog > 0.0 && change != times.changes.end()) {
          next_slot = std::min(next_slot, change->slot);
        }
        if (segment.is_judged) {
          const double slot_count =
              std::max(drain_time,
                       static_cast<double>(get_min_drain_time(context_.scenario->fabric).count())) /
              static_cast<double>(kSlotDuration.count());
          windows.judge_slots(slot, next_slot, std::min(backlog / slot_count, max_slot_size),
                              score);
        }
        // A backlog that outlasts the series is a failed write's.
        slot = backlog > 0.0 && receiver.get_next_slot() != kNoSlot ? next_slot
                                                                    : receiver.get_next_slot();
      }
    }
    return scores;
  }

 private:
  // Upper bounds on two rates of any resource, over its capacity in a window of a period.
  struct RateRatios {
    double nominal = std::numeric_limits<double>::infinity();
    // From `transit_time` before the window until the step's end.
    double actual = std::numeric_limits<double>::infinity();
  };

  // They are infinite beside other faults than failures.
  [[nodiscard]] RateRatios bound_rate_ratios(const PacePeriod& period,
                                             Picoseconds transit_time) const {
    const FabricConfig& fabric = context_.scenario->fabric;
    PlaneMask failed_planes = 0;
    PlaneMask changing_planes = 0;
    for (const Fault* fault : select_faults(context_, start_time_, period.end)) {
      if (!is_judged_failure(*fault, fabric)) {
        return {};
      }
      const bool is_constant =
          fault->kind == FaultKind::kDown && fault->end >= end_time_ &&
          fault->start + transit_time <= period.start + period.max_recovery_time;
      failed_planes |= PlaneMask{1} << fault->plane;
      changing_planes |= is_constant ? 0 : PlaneMask{1} << fault->plane;
    }
    const double intact_count =
        static_cast<double>(fabric.plane_count) - std::popcount(failed_planes);
    const auto compute_ratio = [&](PlaneMask planes) {
      if (planes == 0) {
        return 1.0;
      }
      return intact_count == 0 ? std::numeric_limits<double>::infinity()
                               : 1 + std::popcount(planes) / intact_count;
    };
    return {compute_ratio(failed_planes), compute_ratio(changing_planes)};
  }

  // The least capacity from one sender of `nic`, in payload bytes a slot. No fault starts within
  // `period`, so that is the one at its start.
  [[nodiscard]] double compute_min_share(NicId nic, const PacePeriod& period) {
    const SurvivingCapacity::Epoch epoch =
        capacity_.find_epoch(std::max(period.start, start_time_));
    float rate = std::numeric_limits<float>::infinity();
    for (std::uint32_t index = 0; index < context_.plan->get_incoming_count(nic); ++index) {
      const NicId source = context_.plan->get_incoming_write(step_, nic, index).source;
      rate = std::min(rate, capacity_.get_connection(epoch, source, nic).rate);
    }
    const double mtu = context_.scenario->transport.mtu;
    return rate * mtu / (mtu + kHeaderSize) * static_cast<double>(kSlotDuration.count());
  }

  LeafContext context_;
  std::uint32_t step_;
  Picoseconds start_time_;
  Picoseconds end_time_;
  std::vector<PacePeriod> periods_;
  SurvivingCapacity capacity_;
};

bool has_low_score(std::span<const PaceScore> scores) {
  return std::ranges::any_of(scores,
                             [](const PaceScore& entry) { return entry.score < kRequiredShare; });
}

}  // namespace

void bound_leaf_pace(const LeafContext& context, std::vector<ReceiverRecord>& records,
                     ResultChunk& chunk) {
  PaceBound bound(context, chunk, find_last_placement_time(records, chunk.start_time));
  if (bound.get_periods().empty() || context.scenario->is_control()) {
    records.clear();
  }
  for (const ReceiverRecord& record : records) {
    chunk.drain_times.merge(bound.compute_drain_times(record));
  }
  std::erase_if(records, [&](const ReceiverRecord& record) {
    const std::vector<PaceScore> scores =
        bound.compute_scores(record, chunk.drain_times, Side::kLower);
    if (has_low_score(scores)) {
      return false;
    }
    for (std::size_t index = 0; index < scores.size(); ++index) {
      bound.get_score(bound.get_periods()[index], chunk).merge(scores[index]);
    }
    return true;
  });
}

void bound_step_pace(const LeafContext& context, std::span<const ReceiverRecord> records,
                     ResultChunk& chunk) {
  const DrainTimes times = std::exchange(chunk.drain_times, {});
  if (times.changes.empty()) {
    return;
  }
  // The drain time returns to 0 with the step's last placement.
  PaceBound bound(context, chunk, times.changes.back().slot * kSlotDuration);
  const DrainTimes max_times = bound.compute_max_drain_times(chunk.fault_free_ideal.duration);
  const bool has_upper_bound = std::ranges::any_of(
      max_times.changes,
      [](const DrainTimes::Change& change) { return std::isfinite(change.value); });
  for (const ReceiverRecord& record : records) {
    std::vector<PaceScore> scores = bound.compute_scores(record, times, Side::kLower);
    if (has_upper_bound && has_low_score(scores)) {
      const std::vector<PaceScore> max_scores =
          bound.compute_scores(record, max_times, Side::kUpper);
      for (std::size_t index = 0; index < scores.size(); ++index) {
        scores[index].has_certain_miss =
            std::max(scores[index].score, max_scores[index].score) < kRequiredShare ? 1 : 0;
      }
    }
    for (std::size_t index = 0; index < scores.size(); ++index) {
      bound.get_score(bound.get_periods()[index], chunk).merge(scores[index]);
    }
  }
  for (const PacePeriod& period : bound.get_periods()) {
    const PaceScore score = bound.get_score(period, chunk);
    for (const Fault* failure : period.failures) {
      bound.get_score(failure, chunk) = score;
    }
  }
}

}  // namespace spray::metrics
