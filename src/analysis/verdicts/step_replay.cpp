#include "analysis/verdicts/step_replay.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "analysis/verdicts/backlog_table.hpp"
#include "analysis/verdicts/pace_windows.hpp"
#include "base/bucket_sort.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {
namespace {

// Rates are summed as integers in this unit, so that the order of the placements has no effect.
constexpr double kRateUnit = 0x1p-40;
constexpr std::size_t kPlacementBatchSize = 128;
__extension__ using WideSum = __int128;

// Replays the posts and placements of one step in time order. Its state is that at the start of a
// slot, and it skips the slots at which nothing changes. Sizes are wire bytes.
class StepReplay {
 public:
  StepReplay(const LeafContext& context, std::span<const ReceiverRecord> records,
             const ResultChunk& chunk, const FaultList& capacity_faults)
      : context_(context),
        capacity_(*context.topology, capacity_faults),
        senders_(context.scenario->fabric.get_nic_count()) {
    std::size_t write_count = 0;
    for (const ReceiverRecord& record : records) {
      write_count += context.plan->get_incoming_count(record.nic);
    }
    writes_.reserve(write_count);
    connections_.reserve(write_count);
    events_.reserve(2 * write_count);
    for (const ReceiverRecord& record : records) {
      load_receiver(record, chunk.step);
    }
    sort_by_buckets(std::span(events_), [](const WriteEvent& event) { return -event.slot; });
    std::ranges::sort(undecided_windows_, std::greater{}, &ReceiverWindow::slot);
    unseen_event_count_ = events_.size();
  }

  // Periods must come in time order.
  PaceScore measure_period(const PacePeriod& period, Recovery& recovery) {
    PlaneMask failed_planes = 0;  // That only some connections lose.
    for (const Fault* failure : period.failures) {
      failed_planes |= failure->target == FaultTarget::kPlane ? 0 : PlaneMask{1} << failure->plane;
    }
    score_ = {};
    SurvivingCapacity::Epoch epoch;
    PacePeriod::Segment segment{0, false};
    const std::int64_t end_slot = round_up_to_slot(period.end);
    for (std::int64_t slot = period.get_first_slot(); slot < end_slot;) {
      const bool is_new_epoch = slot * kSlotDuration >= epoch.end;
      if (is_new_epoch) {
        backlogs_.reset();
      }
      std::int64_t event_slot = apply_events(slot);
      if (is_new_epoch) {
        epoch = capacity_.find_epoch(slot * kSlotDuration);
        begin_epoch(epoch, failed_planes);
      }
      const std::int64_t window_slot = judge_undecided_windows(period, slot, recovery);
      event_slot = std::min(event_slot, window_slot);
      if (slot >= segment.end_slot) {
        segment = period.find_segment(slot);
        first_window_slot_ = slot;
      }
      if (!segment.is_judged) {
        std::erase_if(active_receivers_, [](Receiver* receiver) {
          receiver->is_active = receiver->open_count != 0;
          return !receiver->is_active;
        });
      }
      if (score_.score == 0.0) {
        slot = window_slot;
      } else if (active_receivers_.empty()) {
        slot = event_slot;
      } else if (!segment.is_judged) {
        slot = std::min(segment.end_slot, window_slot);
      } else {
        const std::int64_t next_slot =
            std::min({event_slot, segment.end_slot, round_up_to_slot(epoch.end), end_slot});
        judge_slots(slot, next_slot);
        slot = next_slot;
      }
    }
    score_.has_equal_share = score_.score < kRequiredShare && has_equal_share(period) ? 1 : 0;
    return score_;
  }

 private:
  struct Sender {
    std::uint32_t open_count = 0;                    // Of its connections.
    std::uint32_t last_connection_index = kNoIndex;  // While the receivers are loaded.
    std::int64_t last_post_slot = 0;  // Up to the end of the last window of compute_offer.
  };

  struct Connection {
    NicId source;
    std::uint32_t receiver_index;
    BacklogTable::Route route{};   // Valid while a write is open.
    std::uint32_t open_count = 0;  // Of the posted writes with unplaced bytes.
    std::int64_t posted_backlog = 0;
    std::int64_t owed_backlog = 0;
    Picoseconds end_time{0};  // The last placement of the posted writes.
  };

  struct Write {
    std::int64_t unplaced_size = 0;
    std::uint32_t connection_index = 0;
    bool is_posted = false;
    bool is_owed = false;
  };

  struct Placement {
    std::uint32_t write_index;
    std::uint32_t size;
  };

  struct ReceiverWindow : UndecidedWindow {
    std::size_t receiver_index;
  };

  struct WriteEvent {
    std::int64_t slot;
    std::uint32_t write_index;
    bool is_post;  // Otherwise the write becomes owed.
  };

  struct Receiver {
    const ReceiverRecord* record;
    PlacementSeries::Reader reader;
    std::uint32_t first_write;  // Its writes are consecutive, by incoming index.
    std::uint32_t first_connection;
    std::uint32_t end_connection;
    PaceWindows windows;
    std::uint32_t open_count = 0;  // Of its connections.
    bool is_active = false;
    std::int64_t last_open_slot = 0;
    std::int64_t backlog = 0;   // Of the owed writes.
    WideSum weighted_rate = 0;  // Their routes' rates, each times its unplaced bytes.
    double offer = 0.0;         // By compute_offer, for the slots before the next.
    std::int64_t offer_end_slot = 0;
  };

  void load_receiver(const ReceiverRecord& record, std::uint32_t step) {
    const auto first_write = static_cast<std::uint32_t>(writes_.size());
    const std::uint32_t write_count = context_.plan->get_incoming_count(record.nic);
    writes_.resize(first_write + write_count);
    for (PlacementSeries::Reader reader(record.placements); reader.has_entry(); reader.advance()) {
      writes_.at(first_write + reader.get_entry().write_index).unplaced_size +=
          reader.get_entry().size;
    }
    const auto first_connection = static_cast<std::uint32_t>(connections_.size());
    for (std::uint32_t index = 0; index < write_count; ++index) {
      if (writes_[first_write + index].unplaced_size == 0) {
        continue;
      }
      const workload::PlannedWrite write =
          context_.plan->get_incoming_write(step, record.nic, index);
      std::uint32_t& connection_index = senders_[write.source].last_connection_index;
      if (connection_index == kNoIndex || connection_index < first_connection) {
        connection_index = static_cast<std::uint32_t>(connections_.size());
        connections_.push_back({write.source, static_cast<std::uint32_t>(receivers_.size())});
      }
      writes_[first_write + index].connection_index = connection_index;
      const Picoseconds post_time = record.get_times(index).post_time;
      const Picoseconds owing_time = post_time + compute_owing_delay(context_, write);
      // The last of equal slots is applied first.
      events_.push_back({round_up_to_slot(owing_time), first_write + index, false});
      events_.push_back({round_up_to_slot(post_time), first_write + index, true});
    }
    for (const UndecidedWindow& window : record.undecided_windows) {
      undecided_windows_.push_back({window, receivers_.size()});
    }
    receivers_.push_back({&record, PlacementSeries::Reader(record.placements), first_write,
                          first_connection, static_cast<std::uint32_t>(connections_.size()),
                          PaceWindows(record.nic, context_.scenario->transport.mtu + kHeaderSize)});
  }

  std::span<Connection> get_connections(const Receiver& receiver) {
    return std::span(connections_)
        .subspan(receiver.first_connection, receiver.end_connection - receiver.first_connection);
  }

  void begin_epoch(const SurvivingCapacity::Epoch& epoch, PlaneMask failed_planes) {
    backlogs_.emplace(*context_.topology, capacity_, epoch, failed_planes);
    for (Receiver* receiver : active_receivers_) {
      receiver->backlog = 0;
      receiver->weighted_rate = 0;
      for (Connection& connection : get_connections(*receiver)) {
        if (connection.open_count != 0) {
          connection.route = backlogs_->add_route(connection.source, receiver->record->nic);
          add_posted_backlog(connection, std::exchange(connection.posted_backlog, 0));
          add_owed_backlog(*receiver, connection, std::exchange(connection.owed_backlog, 0));
        }
      }
    }
  }

  void add_posted_backlog(Connection& connection, std::int64_t size) {
    connection.posted_backlog += size;
    if (backlogs_) {
      backlogs_->add_size(connection.route, size);
    }
  }

  static void add_owed_backlog(Receiver& receiver, Connection& connection, std::int64_t size) {
    connection.owed_backlog += size;
    receiver.backlog += size;
    receiver.weighted_rate +=
        WideSum{size} * static_cast<std::int64_t>(connection.route.rate / kRateUnit);
  }

  void apply_write_event(const WriteEvent& event) {
    Write& write = writes_[event.write_index];
    Connection& connection = connections_[write.connection_index];
    Receiver& receiver = receivers_[connection.receiver_index];
    if (!event.is_post) {
      write.is_owed = true;
      add_owed_backlog(receiver, connection, write.unplaced_size);
    } else if (write.unplaced_size != 0) {
      write.is_posted = true;
      if (connection.open_count++ == 0) {
        ++receiver.open_count;
        ++senders_[connection.source].open_count;
        if (backlogs_) {
          connection.route = backlogs_->add_route(connection.source, receiver.record->nic);
        }
      }
      add_posted_backlog(connection, write.unplaced_size);
      connection.end_time = std::max(
          connection.end_time,
          receiver.record->get_times(event.write_index - receiver.first_write).placement_time);
      if (!std::exchange(receiver.is_active, true)) {
        active_receivers_.push_back(&receiver);
      }
    }
  }

  // Moves the placements before `end_slot` to `placements_`.
  void read_placements(Receiver& receiver, std::int64_t end_slot) {
    PlacementSeries::Reader& reader = receiver.reader;
    for (; reader.has_entry() && reader.get_entry().slot < end_slot; reader.advance()) {
      const PlacementSeries::Entry& entry = reader.get_entry();
      receiver.windows.add_placement(entry.size);
      receiver.last_open_slot = entry.slot;
      placements_.push_back({receiver.first_write + entry.write_index, entry.size});
      prefetch_line(&writes_[placements_.back().write_index]);
    }
  }

  // A placement's write, connection and route are three dependent cache misses, so each is loaded
  // for a whole batch before the next.
  void apply_placements() {
    for (const Placement& placement : placements_) {
      const Connection& connection = connections_[writes_[placement.write_index].connection_index];
      prefetch_line(&connection.source);
      prefetch_line(&connection.owed_backlog);
    }
    for (std::size_t index = 0; backlogs_ && index < placements_.size(); ++index) {
      const Write& write = writes_[placements_[index].write_index];
      backlogs_->prefetch_route(connections_[write.connection_index].route);
    }
    for (const Placement& placement : placements_) {
      const std::int64_t size = placement.size;
      Write& write = writes_[placement.write_index];
      write.unplaced_size -= size;
      if (write.is_posted) {
        Connection& connection = connections_[write.connection_index];
        Receiver& receiver = receivers_[connection.receiver_index];
        add_posted_backlog(connection, -size);
        add_owed_backlog(receiver, connection, write.is_owed ? -size : 0);
        if (write.unplaced_size == 0 && --connection.open_count == 0) {
          --receiver.open_count;
          --senders_[connection.source].open_count;
        }
      }
    }
    placements_.clear();
  }

  // The rate of the connections that stay open in the window from `slot` on. Each gets the lesser
  // of an equal share of its sender and a share by backlog, and nothing if that sender posts
  // meanwhile.
  // A control is held to the equal share, so that the choice of rule cannot blame a failure.
  double compute_offer(const Receiver& receiver, std::int64_t slot) {
    const std::int64_t end_slot = slot + kWindowSlotCount;
    unseen_event_count_ = std::min(unseen_event_count_, events_.size());
    for (; unseen_event_count_ != 0 && events_[unseen_event_count_ - 1].slot <= end_slot;
         --unseen_event_count_) {
      if (const WriteEvent& event = events_[unseen_event_count_ - 1]; event.is_post) {
        const NicId source = connections_[writes_[event.write_index].connection_index].source;
        senders_[source].last_post_slot = event.slot;
      }
    }
    double offer = 0.0;
    for (const Connection& connection : get_connections(receiver)) {
      const Sender& sender = senders_[connection.source];
      if (connection.open_count != 0 && connection.end_time >= end_slot * kSlotDuration &&
          sender.last_post_slot <= slot) {
        const double backlog_share =
            static_cast<double>(connection.posted_backlog) /
            static_cast<double>(backlogs_->get_source_backlog(connection.route));
        offer +=
            connection.route.rate * std::min(1.0 / sender.open_count,
                                             context_.scenario->is_control() ? 1.0 : backlog_share);
      }
    }
    return offer;
  }

  // Judges those that start at `slot`, and returns the start of the next.
  std::int64_t judge_undecided_windows(const FailurePeriod& period, std::int64_t slot,
                                       Recovery& recovery) {
    // The offer of many senders changes slowly. Reusing it bounds the cost of a slot.
    constexpr std::uint32_t kConnectionsPerSlot = 32;
    const Picoseconds duration = (slot + 1) * kSlotDuration - period.start;
    for (; !undecided_windows_.empty() && undecided_windows_.back().slot <= slot;
         undecided_windows_.pop_back()) {
      const ReceiverWindow& window = undecided_windows_.back();
      Receiver& receiver = receivers_[window.receiver_index];
      if (slot >= receiver.offer_end_slot || window.max_offer < receiver.offer) {
        receiver.offer = compute_offer(receiver, slot);
        receiver.offer_end_slot = slot + receiver.open_count / kConnectionsPerSlot;
      }
      const Picoseconds failed_duration = window.max_offer < receiver.offer ? duration : kUnset;
      recovery.merge({failed_duration, receiver.record->nic, failed_duration, duration});
    }
    return undecided_windows_.empty() ? kNoSlot : undecided_windows_.back().slot;
  }

  // Advances to the start of `slot`, and returns the next slot at which the state differs.
  std::int64_t apply_events(std::int64_t slot) {
    for (; !events_.empty() && events_.back().slot <= slot; events_.pop_back()) {
      apply_write_event(events_.back());
    }
    std::int64_t next_slot = events_.empty() ? kNoSlot : events_.back().slot;
    for (Receiver* receiver : active_receivers_) {
      read_placements(*receiver, slot);
      if (placements_.size() >= kPlacementBatchSize) {
        apply_placements();
      }
      if (receiver->reader.has_entry()) {
        next_slot = std::min(next_slot, receiver->reader.get_entry().slot + 1);
      }
    }
    apply_placements();
    return next_slot;
  }

  // The state is constant from `slot` until `end_slot`.
  void judge_slots(std::int64_t slot, std::int64_t end_slot) {
    const double drain_time =
        std::max(backlogs_->compute_drain_time(),
                 static_cast<double>(get_min_drain_time(context_.scenario->fabric).count()));
    std::erase_if(active_receivers_, [&](Receiver* receiver) {
      const auto backlog = static_cast<double>(receiver->backlog);
      const double rate =
          backlog > 0.0
              ? std::min(backlog / drain_time,
                         kRateUnit * static_cast<double>(receiver->weighted_rate) / backlog)
              : 0.0;
      receiver->windows.drop_windows(first_window_slot_);
      receiver->windows.judge_slots(slot, end_slot,
                                    rate * static_cast<double>(kSlotDuration.count()), score_);
      // Without a backlog, a window can end only by reaching its least length.
      receiver->is_active =
          receiver->open_count != 0 || end_slot <= receiver->last_open_slot + kWindowSlotCount;
      return !receiver->is_active;
    });
  }

  // See PaceScore::has_equal_share.
  bool has_equal_share(const FailurePeriod& period) {
    constexpr std::int64_t kSampleCount = 64;
    std::map<NicId, std::vector<std::pair<NicId, WriteTimes>>> open_writes;  // By source.
    for (const Receiver& receiver : receivers_) {
      for (std::uint32_t index = 0; index < receiver.record->writes.size(); ++index) {
        const WriteTimes times = receiver.record->writes[index];
        if (times.post_time < score_.end_time && times.placement_time >= score_.start_time) {
          const Write& write = writes_[receiver.first_write + index];
          open_writes[connections_[write.connection_index].source].emplace_back(
              receiver.record->nic, times);
        }
      }
    }
    const auto nic = static_cast<NicId>(score_.nic);
    std::erase_if(open_writes, [&](const auto& sender) {
      return std::ranges::count(sender.second, nic, &std::pair<NicId, WriteTimes>::first) == 0;
    });
    const Picoseconds interval = (score_.end_time - score_.start_time) / kSampleCount;
    double share_size = 0.0;
    bool has_late_post = false;
    for (Picoseconds time = score_.start_time + interval / 2; time < score_.end_time;
         time += interval) {
      for (const auto& [source, writes] : open_writes) {
        std::set<NicId> destinations;
        for (const auto& [destination, times] : writes) {
          if (times.post_time <= time && time <= times.placement_time) {
            destinations.insert(destination);
            has_late_post = has_late_post || times.post_time > period.start;
          }
        }
        if (destinations.contains(nic)) {
          share_size += capacity_.get_connection(capacity_.find_epoch(time), source, nic).rate *
                        static_cast<double>(interval.count()) /
                        static_cast<double>(destinations.size());
        }
      }
    }
    return has_late_post && static_cast<double>(score_.placed_size) >= kRequiredShare * share_size;
  }

  LeafContext context_;
  SurvivingCapacity capacity_;
  std::optional<BacklogTable> backlogs_;  // Unset while the sweep advances to a new epoch.
  std::vector<Sender> senders_;           // By NIC id.
  std::vector<Connection> connections_;
  std::vector<Write> writes_;
  std::vector<WriteEvent> events_;  // Those that are not applied yet, with the earliest last.
  std::vector<ReceiverWindow> undecided_windows_;  // The same.
  std::size_t unseen_event_count_ = 0;  // The first of `events_`, which `senders_` lacks.
  std::vector<Placement> placements_;   // Read, but not applied yet.
  std::vector<Receiver> receivers_;
  std::vector<Receiver*> active_receivers_;
  std::int64_t first_window_slot_ = 0;  // Earlier windows are of another segment.
  PaceScore score_;
};

}  // namespace

void replay_step(const LeafContext& context, std::span<const ReceiverRecord> records,
                 ResultChunk& chunk) {
  const Picoseconds end_time = find_last_placement_time(records, chunk.start_time);
  const std::vector<Fault>& faults = context.scenario->get_judged_faults();
  StepReplay replay(context, records, chunk, select_faults(context, chunk.start_time, end_time));
  for (const PacePeriod& period :
       list_pace_periods(context, chunk.step, chunk.start_time, end_time)) {
    const auto get_totals = [&](const Fault* fault) -> FaultTotals& {
      return chunk.totals.faults[static_cast<std::uint32_t>(fault - faults.data())];
    };
    const PaceScore score =
        replay.measure_period(period, get_totals(period.faults.front()).recovery);
    for (const Fault* failure : period.failures) {
      get_totals(failure).pace = score;
    }
  }
}

}  // namespace spray::metrics
