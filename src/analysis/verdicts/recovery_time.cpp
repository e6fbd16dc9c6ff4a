#include "analysis/verdicts/recovery_time.hpp"

#include <algorithm>
#include <bit>

#include "base/bucket_sort.hpp"
#include "base/flat_map.hpp"

namespace spray::metrics {

// Moves a window over the records of one receiver. Sizes are payload bytes.
class RecoveryMeter::Receiver {
 public:
  Receiver(RecoveryMeter& meter, ReceiverRecord& record)
      : meter_(&meter),
        record_(&record),
        start_reader_(record.placements),
        end_reader_(record.placements),
        size_before_start_(record.placements.get_dropped_size()),
        size_before_end_(size_before_start_) {
    const Scenario& scenario = *meter.context_.scenario;
    const double payload_share =
        1.0 * scenario.transport.mtu / (scenario.transport.mtu + kHeaderSize);
    window_scale_ = payload_share * static_cast<double>((kWindowSlotCount * kSlotDuration).count());
    line_size_ = window_scale_ * scenario.fabric.link_rate.get_bytes_per_picosecond() *
                 std::popcount(meter.context_.topology->get_location(record.nic).plane_mask);
    // The bytes of one one-way delay count as sent.
    min_backlog_ = line_size_ * (1 + 0.5 * scenario.fabric.get_unloaded_round_trip() /
                                         (kWindowSlotCount * kSlotDuration));
  }

  // Whether a later window can hold a placement.
  [[nodiscard]] bool has_placements() const { return start_reader_.has_entry(); }

  void measure_period(const Period& period, Totals& totals) {
    move_window(period.start / kSlotDuration - kWindowSlotCount);
    if (get_window_size() == 0 || !is_saturated_and_affected(period)) {
      return;
    }
    Recovery recovery{.nic = record_->nic};
    for (std::int64_t slot = round_up_to_slot(period.start); slot <= period.last_slot;
         slot = find_next_slot(period.last_slot)) {
      move_window(slot);
      if (static_cast<double>(posted_size_) <
          static_cast<double>(size_before_start_) + min_backlog_) {
        break;
      }
      judge_window(period, recovery);
    }
    if (recovery.duration != kUnset) {
      totals.faults[period.fault_index].recovery.merge(recovery);
    }
  }

 private:
  // One NIC's writes that were posted by the window's start.
  struct Sender {
    NicId nic;
    std::uint32_t posted_count = 0;
    std::uint32_t placed_count = 0;  // By the window's end.
    double posted_size = 0.0;
    double capacity = 0.0;  // In one window of `epoch_`.
  };

  struct WriteEvent {
    Picoseconds time;
    std::uint32_t sender_index;
    std::uint64_t size;
  };

  // What the senders can deliver in the window.
  struct Limits {
    double mean_size = 0.0;
    // Of the unfinished senders, if each divides its ports equally among its writes in the step.
    double equal_share_size = 0.0;
    std::optional<double> weighted_share_size{};  // The same, by the sizes of those writes.
  };

  [[nodiscard]] std::uint64_t get_window_size() const {
    return size_before_end_ - size_before_start_;
  }

  // A packet counts only once it is whole, so a window at the required rate can lack almost one.
  // That is added only as far as the window is within two packets of the full capacity.
  [[nodiscard]] double round_window_size() const {
    const std::uint64_t mtu = meter_->context_.scenario->transport.mtu;
    const std::uint64_t size = get_window_size();
    const auto max_size =
        static_cast<std::uint64_t>(kRequiredShare * static_cast<double>(size + 2 * mtu));
    return size == 0 ? 0.0 : static_cast<double>(std::clamp(max_size, size, size + mtu - 1));
  }

  // Only the last failing window matters, so the last of a series of empty ones stands for all.
  [[nodiscard]] std::int64_t find_next_slot(std::int64_t last_slot) const {
    if (get_window_size() != 0) {
      return slot_ + 1;
    }
    const std::int64_t last_empty_slot =
        end_reader_.has_entry() ? end_reader_.get_entry().slot - kWindowSlotCount : last_slot;
    return std::max(slot_ + 1, std::min(last_empty_slot, last_slot));
  }

  void judge_window(const Period& period, Recovery& recovery) {
    // The recovery time if this window is the last that fails.
    const Picoseconds duration = (slot_ + 1) * kSlotDuration - period.start;
    recovery.duration = std::max(recovery.duration, Picoseconds{0});
    const double max_limit = round_window_size() / kRequiredShare;  // That the window passes.
    if (max_limit >= line_size_ || max_limit >= get_limits().mean_size) {
      recovery.certain_end = duration;
    } else if (max_limit < limits_->equal_share_size && max_limit < get_weighted_share_size()) {
      recovery.duration = duration;
      if (std::min(limits_->equal_share_size, get_weighted_share_size()) >=
          kRequiredShare * limits_->mean_size) {
        recovery.certain_end = recovery.certain_duration = duration;
      }
    }
    if (recovery.certain_end != duration && period.is_replayed &&
        duration >= get_max_recovery_time(meter_->context_.scenario->fabric) + kSlotDuration) {
      record_->undecided_windows.push_back({slot_, max_limit / window_scale_});
    }
  }

  bool is_saturated_and_affected(const Period& period) {
    if (senders_.empty()) {
      load_writes();
      move_window(slot_);
    }
    const double max_limit = static_cast<double>(get_window_size()) / kRequiredShare;
    return posted_size_ != 0 && (max_limit >= line_size_ || max_limit >= get_limits().mean_size) &&
           std::ranges::any_of(senders_, [&](const Sender& sender) {
             return period.faults.covers_connection(sender.nic, record_->nic);
           });
  }

  void load_writes() {
    const workload::TrafficPlan& plan = *meter_->context_.plan;
    FlatMap<std::uint32_t> sender_indexes;
    for (std::uint32_t index = 0; index < plan.get_incoming_count(record_->nic); ++index) {
      const workload::PlannedWrite write =
          plan.get_incoming_write(meter_->interval_.step, record_->nic, index);
      if (!plan.is_posted(meter_->interval_.step, write.traffic_block)) {
        continue;
      }
      const std::uint32_t* sender_index = sender_indexes.find(write.source);
      if (sender_index == nullptr) {
        sender_index =
            &sender_indexes.insert(write.source, static_cast<std::uint32_t>(senders_.size()));
        senders_.push_back({write.source});
      }
      const WriteTimes times = record_->get_times(index);
      posts_.push_back({times.post_time, *sender_index, write.size});
      placements_.push_back({times.placement_time, *sender_index, write.size});
    }
    const auto get_key = [](const WriteEvent& event) { return -event.time.count(); };
    sort_by_buckets(std::span(posts_), get_key);
    sort_by_buckets(std::span(placements_), get_key);
  }

  // `slot` must not decrease.
  void move_window(std::int64_t slot) {
    const auto add_sizes = [](PlacementSeries::Reader& reader, std::int64_t end_slot,
                              std::uint64_t& size) {
      for (; reader.has_entry() && reader.get_entry().slot < end_slot; reader.advance()) {
        size += reader.get_entry().size;
      }
    };
    slot_ = slot;
    add_sizes(start_reader_, slot, size_before_start_);
    add_sizes(end_reader_, slot + kWindowSlotCount, size_before_end_);
    for (; !posts_.empty() && posts_.back().time <= slot * kSlotDuration; posts_.pop_back()) {
      Sender& sender = senders_[posts_.back().sender_index];
      ++sender.posted_count;
      sender.posted_size += static_cast<double>(posts_.back().size);
      posted_size_ += posts_.back().size;
      limits_.reset();
    }
    const Picoseconds end_time = (slot + kWindowSlotCount) * kSlotDuration;
    for (; !placements_.empty() && placements_.back().time < end_time; placements_.pop_back()) {
      ++senders_[placements_.back().sender_index].placed_count;
      limits_.reset();
    }
  }

  const Limits& get_limits() {
    if (const Picoseconds time = std::max(slot_ * kSlotDuration, {}); time >= epoch_.end) {
      epoch_ = meter_->capacity_->find_epoch(time);
      for (Sender& sender : senders_) {
        sender.capacity = window_scale_ *
                          meter_->capacity_->get_connection(epoch_, sender.nic, record_->nic).rate;
      }
      limits_.reset();
    }
    if (!limits_) {
      limits_ = Limits{};
      for (const Sender& sender : senders_) {
        limits_->mean_size += sender.capacity * sender.posted_size;
        if (sender.placed_count < sender.posted_count) {
          limits_->equal_share_size +=
              sender.capacity * sender.posted_count /
              meter_->context_.plan->count_posted_writes(meter_->interval_.step, sender.nic);
        }
      }
      limits_->mean_size /= static_cast<double>(posted_size_);
    }
    return *limits_;
  }

  // Requires get_limits.
  double get_weighted_share_size() {
    if (!limits_->weighted_share_size) {
      limits_->weighted_share_size = 0.0;
      for (const Sender& sender : senders_) {
        if (sender.placed_count < sender.posted_count) {
          const auto step_size = static_cast<double>(meter_->outgoing_sizes_->get_size(sender.nic));
          *limits_->weighted_share_size +=
              sender.capacity * sender.posted_size / std::max(step_size, 1.0);
        }
      }
    }
    return *limits_->weighted_share_size;
  }

  RecoveryMeter* meter_;
  ReceiverRecord* record_;
  double window_scale_;  // From wire bytes per picosecond to the size of a window.
  double line_size_;     // Of a window without faults.
  double min_backlog_;

  std::int64_t slot_ = 0;  // The window's first.
  PlacementSeries::Reader start_reader_;
  PlacementSeries::Reader end_reader_;
  std::uint64_t size_before_start_;
  std::uint64_t size_before_end_;

  std::vector<Sender> senders_;
  // The events that the window has not reached, with the earliest last.
  std::vector<WriteEvent> posts_;
  std::vector<WriteEvent> placements_;
  std::uint64_t posted_size_ = 0;
  SurvivingCapacity::Epoch epoch_;
  std::optional<Limits> limits_;
};

RecoveryMeter::RecoveryMeter(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes,
                             const StepInterval& interval)
    : context_(context), interval_(interval) {
  const std::vector<Fault>& faults = context.scenario->get_judged_faults();
  for (const FailurePeriod& period : list_failure_periods(
           select_judged_faults(context, interval.start_time, interval.next_start_time),
           context.scenario->fabric)) {
    const std::int64_t last_slot =
        std::min(period.end, interval.next_start_time) / kSlotDuration - kWindowSlotCount;
    if (period.start > interval.start_time && round_up_to_slot(period.start) <= last_slot) {
      periods_.push_back(
          {static_cast<std::uint32_t>(period.faults.front() - faults.data()),
           FaultIndex(*context.topology, period.faults), period.start, last_slot,
           has_complete_records(*context.plan) &&
               std::ranges::count(period.failures, FaultKind::kDown, &Fault::kind) != 0});
    }
  }
  if (!periods_.empty()) {
    // A control run has no `faults`, and is judged against the healthy capacity.
    capacity_.emplace(*context.topology,
                      select_faults(context, interval.start_time, interval.next_start_time));
    outgoing_sizes_ = outgoing_sizes.get_sizes(context, interval.step);
  }
}

void RecoveryMeter::measure_receiver(ReceiverRecord& record, Totals& totals) {
  Receiver receiver(*this, record);
  for (auto period = periods_.begin(); period != periods_.end() && receiver.has_placements();
       ++period) {
    receiver.measure_period(*period, totals);
  }
}

}  // namespace spray::metrics
