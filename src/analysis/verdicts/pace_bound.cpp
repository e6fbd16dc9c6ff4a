#include "analysis/verdicts/pace_bound.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "analysis/verdicts/pace_windows.hpp"
#include "analysis/verdicts/surviving_capacity.hpp"
#include "base/bucket_sort.hpp"

namespace spray::metrics {
namespace {

// The backlog of one receiver at the start of a slot, in payload bytes.
class ReceiverBacklog {
 public:
  ReceiverBacklog(const LeafContext& context, const ReceiverRecord& record, std::uint32_t step)
      : reader_(record.placements),
        backlog_(-static_cast<std::int64_t>(record.placements.get_dropped_size())) {
    for (std::uint32_t index = 0; index < context.plan->get_incoming_count(record.nic); ++index) {
      const workload::PlannedWrite write =
          context.plan->get_incoming_write(step, record.nic, index);
      const Picoseconds post_time = record.get_times(index).post_time;
      const auto size = static_cast<std::int64_t>(write.size);
      if (post_time != kNever) {
        events_.push_back({round_up_to_slot(post_time), size, 0});
        events_.push_back(
            {round_up_to_slot(post_time + compute_owing_delay(context, write)), 0, size});
      }
    }
    sort_by_buckets(std::span(events_), [](const Event& event) { return -event.slot; });
  }

  // Advances to `slot`, which must not decrease. Returns the bytes placed on the way.
  std::uint64_t advance_to(std::int64_t slot) {
    for (; !events_.empty() && events_.back().slot <= slot; events_.pop_back()) {
      backlog_ += events_.back().posted_size;
      owed_size_ += events_.back().owed_size;
    }
    std::uint64_t placed_size = 0;
    for (; reader_.has_entry() && reader_.get_entry().slot < slot; reader_.advance()) {
      placed_size += reader_.get_entry().size;
    }
    backlog_ -= static_cast<std::int64_t>(placed_size);
    return placed_size;
  }

  // The next slot at which the state differs.
  [[nodiscard]] std::int64_t get_next_slot() const {
    return std::min(events_.empty() ? kNoSlot : events_.back().slot,
                    reader_.has_entry() ? reader_.get_entry().slot + 1 : kNoSlot);
  }
  [[nodiscard]] double get_backlog() const { return static_cast<double>(backlog_); }
  // An upper bound, since the series does not tell the writes apart.
  [[nodiscard]] double get_owed_backlog() const {
    return static_cast<double>(std::min(backlog_, owed_size_));
  }

 private:
  struct Event {
    std::int64_t slot;
    std::int64_t posted_size;
    std::int64_t owed_size;
  };

  PlacementSeries::Reader reader_;
  std::vector<Event> events_;  // Those that are not applied yet, with the earliest last.
  std::int64_t backlog_;
  std::int64_t owed_size_ = 0;  // Placed bytes included.
};

// The step's periods and capacities, for one receiver at a time.
class PaceBound {
 public:
  PaceBound(const LeafContext& context, const ResultChunk& chunk, Picoseconds end_time)
      : context_(context),
        step_(chunk.step),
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
    ReceiverBacklog receiver(context_, record, step_);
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

  // By period.
  [[nodiscard]] std::vector<PaceScore> compute_scores(const ReceiverRecord& record,
                                                      const DrainTimes& times) const {
    ReceiverBacklog receiver(context_, record, step_);
    PaceWindows windows(record.nic, context_.scenario->transport.mtu);
    auto change = times.changes.begin();
    double drain_time = 0.0;
    std::vector<PaceScore> scores;
    for (const PacePeriod& period : periods_) {
      PaceScore& score = scores.emplace_back();
      PacePeriod::Segment segment{0, false};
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
          windows.judge_slots(slot, next_slot, backlog / slot_count, score);
        }
        // A backlog that outlasts the series is a failed write's.
        slot = backlog > 0.0 && receiver.get_next_slot() != kNoSlot ? next_slot
                                                                    : receiver.get_next_slot();
      }
    }
    return scores;
  }

 private:
  LeafContext context_;
  std::uint32_t step_;
  std::vector<PacePeriod> periods_;
  SurvivingCapacity capacity_;
};

}  // namespace

void bound_leaf_pace(const LeafContext& context, std::vector<ReceiverRecord>& records,
                     ResultChunk& chunk) {
  const PaceBound bound(context, chunk, find_last_placement_time(records, chunk.start_time));
  if (bound.get_periods().empty() || context.scenario->is_control()) {
    records.clear();
  }
  for (const ReceiverRecord& record : records) {
    chunk.drain_times.merge(bound.compute_drain_times(record));
  }
  std::erase_if(records, [&](const ReceiverRecord& record) {
    const std::vector<PaceScore> scores = bound.compute_scores(record, chunk.drain_times);
    if (std::ranges::min(scores, {}, &PaceScore::score).score < kRequiredShare) {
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
  const PaceBound bound(context, chunk, times.changes.back().slot * kSlotDuration);
  for (const ReceiverRecord& record : records) {
    const std::vector<PaceScore> scores = bound.compute_scores(record, times);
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
