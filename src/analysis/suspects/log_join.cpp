#include "analysis/suspects/log_join.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/flat_array.hpp"
#include "base/hash.hpp"
#include "base/linear_probing.hpp"
#include "base/parallel.hpp"
#include "sim/fabric/hardware_delays.hpp"

namespace spray::suspects {
namespace {

// Of one logged signal in one plane. Beyond it, the signal uses a sample of that plane's stripes.
constexpr std::size_t kMaxEventCount = 2048;

// For the few packets that the join leaves out.
constexpr double kWaitMargin = 1.02;
constexpr double kMinLoggedHeaderCount = 8.0;

// Fewer logged stripes do not repay threads.
constexpr std::size_t kMinParallelStripeCount = 2048;
constexpr std::array kLogs{&LeafEvidence::data_log, &LeafEvidence::control_log};

struct Arrival {
  Picoseconds time = kNever;
  std::uint8_t marks = 0;
  std::uint8_t copy_count = 0;
};

Route get_route(const Departure& departure) {
  return {departure.source, departure.destination, departure.spine};
}

std::uint32_t get_member_index(PlaneMask planes, std::uint32_t plane) {
  return static_cast<std::uint32_t>(std::popcount(planes & ((PlaneMask{1} << plane) - 1)));
}

// Of the stripes that all leaves logged.
std::uint64_t find_common_threshold(const Evidence& evidence, PacketLog LeafEvidence::*log) {
  std::uint64_t threshold = PacketLog::kHashCount;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    threshold = std::min(threshold, (leaf_evidence.*log).threshold);
  }
  return threshold;
}

double compute_period(const Evidence& evidence, PacketLog LeafEvidence::*log) {
  return static_cast<double>(PacketLog::kHashCount) /
         static_cast<double>(std::max<std::uint64_t>(find_common_threshold(evidence, log), 1));
}

// The logged stripes in time order, with a hash index by key.
class DepartureTable {
 public:
  explicit DepartureTable(const Evidence& evidence) {
    struct SortEntry {
      Picoseconds time;
      const Departure* departure;
    };
    std::vector<SortEntry> entries;
    for (const auto log : kLogs) {
      const std::uint64_t threshold = find_common_threshold(evidence, log);
      for (const auto& [leaf, leaf_evidence] : evidence) {
        for (const Departure& departure : (leaf_evidence.*log).departures) {
          if (PacketLog::get_hash(departure.key) < threshold) {
            entries.push_back({departure.time, &departure});
          }
        }
      }
    }
    // The receipts of a repeated header could be those of any of its departures.
    slots_.resize(2 * entries.size() + 1);
    for (const SortEntry& entry : entries) {
      Slot& slot = slots_[find_slot(entry.departure->key)];
      slot = {entry.departure->key, kNoIndex, slot.departure_count + 1};
    }
    std::ranges::sort(entries, [](const SortEntry& left, const SortEntry& right) {
      return left.time != right.time ? left.time < right.time
                                     : left.departure->key < right.departure->key;
    });
    departures_.reserve(entries.size());
    for (const SortEntry& entry : entries) {
      departures_.push_back(*entry.departure);
    }
    std::uint32_t count = 0;
    for (const Departure& departure : departures_) {
      if (Slot& slot = slots_[find_slot(departure.key)]; slot.departure_count == 1) {
        slot.index = count;
        departures_[count++] = departure;
      }
    }
    departures_.resize(count);
  }

  [[nodiscard]] std::span<const Departure> get_departures() const { return departures_; }
  // Into get_departures, or kNoIndex.
  [[nodiscard]] std::uint32_t find_index(std::uint64_t key) const {
    return slots_[find_slot(key)].index;
  }

 private:
  struct Slot {
    std::uint64_t key = 0;
    std::uint32_t index = kNoIndex;
    std::uint32_t departure_count = 0;
  };

  // The slot of `key`, or the empty one that it would take.
  [[nodiscard]] std::size_t find_slot(std::uint64_t key) const {
    // The low bits of a key are a hash.
    return probe_slots(static_cast<std::uint32_t>(key), slots_.size(), [&](std::size_t slot) {
      return slots_[slot].key == key || slots_[slot].departure_count == 0;
    });
  }

  std::vector<Departure> departures_;
  std::vector<Slot> slots_;
};

// One plane's part of a JoinedLog.
struct PlaneLog {
  using SignalMask = std::uint8_t;
  static_assert(kSignalCount <= 8 * sizeof(SignalMask));

  static constexpr SignalMask make_mask(Signal signal) {
    return static_cast<SignalMask>(1U << static_cast<unsigned>(signal));
  }

  std::vector<SignalMask> absent_signals;  // By stripe. See LoggedStripe::unaffected.
  std::vector<std::uint32_t> delays_ns;    // By stripe, or empty. See LoggedStripe::delay_ns.
  std::vector<Event> events;
  BySignal<double> excused_counts{};
};

// Takes one plane at a time, and reuses its buffers.
class PacketClassifier {
 public:
  PacketClassifier(const Scenario& scenario, const ComponentIndex& components,
                   const Evidence& evidence, const DepartureTable& table)
      : scenario_(scenario),
        components_(components),
        evidence_(evidence),
        table_(table),
        departures_(table.get_departures()),
        periods_(compute_logging_periods(evidence)),
        hardware_(scenario.hardware, scenario.seed),
        packet_time_(get_serialization_time(scenario.fabric.get_min_rate(),
                                            scenario.transport.mtu + kHeaderSize)) {
    for (const auto& [leaf, leaf_evidence] : evidence) {
      end_time_ = std::min(end_time_, leaf_evidence.end_time);
    }
    unlogged_control_time_ =
        get_serialization_time(scenario.fabric.get_min_rate(),
                               static_cast<std::uint32_t>(std::min<double>(
                                   kMinLoggedHeaderCount * kHeaderSize * (periods_.control - 1),
                                   scenario.fabric.control_buffer_size)));
    const DurationRange& latency = scenario.hardware.nic_latency;
    timing_error_ =
        static_cast<double>((latency.max - latency.min + get_entry_error(scenario)).count());
  }

  PlaneLog classify_packets(std::uint32_t plane) {
    match_receipts(plane);
    indexes_.resize(departures_.size());
    std::size_t count = 0;
    for (std::uint32_t index = 0; index < departures_.size(); ++index) {
      indexes_[count] = index;
      count += departures_[index].planes >> plane & 1;
    }
    indexes_.resize(count);
    link_delays_.assign(components_.get_site_count(), -1.0);
    packets_.clear();
    packets_.reserve(count + count / 8);
    for (const std::uint32_t index : indexes_) {
      set_passage(index, plane, packets_.emplace_back());
    }
    compute_queue_bounds(scenario_, periods_, get_tolerance(), packets_);
    events_ = {};
    log_.absent_signals.resize(departures_.size());
    log_.delays_ns.resize(periods_.data > 1 ? 0 : departures_.size());
    for (std::size_t position = 0; position < count; ++position) {
      classify_packet(indexes_[position], plane, packets_[position]);
    }
    for (const auto& events : events_) {
      add_events(events);
    }
    return std::exchange(log_, {});
  }

 private:
  struct StripeEvent {
    std::uint32_t stripe_index;
    Event event;
  };

  // The times for which a packet of one size occupies a link, by tier.
  struct SerializationTimes {
    std::uint32_t size = 0;
    std::array<double, 3> times{};
  };

  [[nodiscard]] static double get_serialization_time(LinkRate rate, std::uint32_t size) {
    return static_cast<double>(rate.compute_serialization_delay(size).count());
  }

  [[nodiscard]] double get_tolerance() const { return timing_error_ + packet_time_ / 2; }

  void match_receipts(std::uint32_t plane) {
    arrivals_.assign(departures_.size(), {});
    std::vector<const Receipt*> receipts;
    for (const auto log : kLogs) {
      for (const auto& [leaf, leaf_evidence] : evidence_) {
        receipts.resize((leaf_evidence.*log).receipts.size());
        std::size_t count = 0;
        for (const Receipt& receipt : (leaf_evidence.*log).receipts) {
          receipts[count] = &receipt;
          count += receipt.plane == plane ? 1 : 0;
        }
        for (const Receipt* receipt : std::span(receipts).first(count)) {
          add_receipt(*receipt);
        }
      }
    }
  }

  void add_receipt(const Receipt& receipt) {
    const std::uint32_t index = table_.find_index(receipt.key);
    if (index == kNoIndex) {
      return;
    }
    Arrival& arrival = arrivals_[index];
    arrival.copy_count = static_cast<std::uint8_t>(std::min(arrival.copy_count + 1, UINT8_MAX));
    if (receipt.time < arrival.time) {
      arrival.time = receipt.time;
      arrival.marks = receipt.marks;
    }
  }

  // Most packets of a class have the size of the previous one.
  const SerializationTimes& get_serialization_times(PacketClass packet_class, std::uint32_t size) {
    SerializationTimes& entry = serialization_times_.at(static_cast<std::size_t>(packet_class));
    if (std::exchange(entry.size, size) != size) {
      std::ranges::transform(rates_, entry.times.begin(),
                             [&](LinkRate rate) { return get_serialization_time(rate, size); });
    }
    return entry;
  }

  // The shortest that it can be, if the link is one of several.
  [[nodiscard]] double compute_link_delay(SiteId site, std::uint32_t plane) const {
    if (components_.is_core_link(site)) {
      return static_cast<double>(scenario_.fabric.get_delay(LinkTier::kCore).count());
    }
    Picoseconds delay = scenario_.fabric.link_delay;
    const fabric::Hop hop =
        components_.is_endpoint(site) ? fabric::Hop::kNicToLeaf : fabric::Hop::kLeafToSpine;
    if (hardware_.get_cable_spread(hop) != Picoseconds{0}) {
      const Component link = components_.get_component(components_.get_id(site, plane));
      if (link.nic != Component::kAny) {
        const NicLocation& location = components_.get_topology().get_location(link.nic);
        delay += hardware_.get_cables(hop, plane, location.leaf).draw_delay(location.port);
      } else if (link.spine != Component::kAny) {
        delay += hardware_.get_cables(hop, plane, link.leaf).draw_delay(link.spine);
      }
    }
    return static_cast<double>(delay.count());
  }

  void set_passage(std::uint32_t index, std::uint32_t plane, PacketPassage& packet) {
    const Departure& departure = departures_[index];
    const Arrival& arrival = arrivals_[index];
    packet.links = components_.list_links(get_route(departure));
    packet.packet_class = static_cast<PacketClass>(departure.packet_class);
    packet.is_trimmed =
        (arrival.marks & transport::PacketMarks::kTrimmed) != 0 && departure.packet_class == 0;
    packet.is_expedited = departure.is_expedited != 0;
    const bool is_full_size =
        packet.packet_class == PacketClass::kData && departure.planes >> plane != 1;
    const std::uint32_t size =
        is_full_size ? scenario_.transport.mtu + kHeaderSize : departure.last_wire_size;
    packet.wire_size = static_cast<float>(size * std::max<std::uint32_t>(arrival.copy_count, 1));

    double time = static_cast<double>(
        (departure.time +
         departure.time_offsets.at(get_member_index(departure.planes, plane)) * offset_unit_)
            .count());
    const auto switch_latency = static_cast<double>(scenario_.fabric.switch_latency.count());
    const SerializationTimes& serialization = get_serialization_times(packet.packet_class, size);
#pragma GCC unroll 6
    for (std::size_t hop = 0; hop < packet.links.size(); ++hop) {
      if (const SiteId link = packet.links[hop]; link != ComponentIndex::kNoSite) {
        time += hop == 0 ? 0.0 : switch_latency;
        packet.entry_times[hop] = time;
        double& link_delay = link_delays_[link];
        link_delay = link_delay < 0 ? compute_link_delay(link, plane) : link_delay;
        const auto tier = static_cast<std::size_t>(ComponentIndex::get_tier(hop));
        time += (hop == 0 ? 0.0 : serialization.times[tier]) + link_delay;
      }
    }
    if (arrival.time != kNever) {
      const Picoseconds arrival_time = arrival.time - scenario_.hardware.nic_latency.min;
      packet.excess_delay = std::max(static_cast<double>(arrival_time.count()) - time, 0.0);
    }
  }

  // Whether a full queue of headers or control packets can be absent from the logs. Trimmed headers
  // share theirs with low-priority control packets, which are in the other log.
  [[nodiscard]] bool can_miss_full_queue(PacketClass packet_class) const {
    double period = std::max(periods_.data, periods_.control);
    if (packet_class == PacketClass::kControl) {
      period = periods_.control;
    } else if (packet_class == PacketClass::kData && !scenario_.fabric.trimming) {
      period = periods_.data;
    }
    return period > 1 &&
           kMinLoggedHeaderCount * kHeaderSize * period > scenario_.fabric.control_buffer_size;
  }

  void classify_packet(std::uint32_t index, std::uint32_t plane, const PacketPassage& packet) {
    const Departure& stripe = departures_[index];
    const Arrival& arrival = arrivals_[index];
    const bool is_data = packet.packet_class == PacketClass::kData;
    const bool is_corrupt = (arrival.marks & transport::PacketMarks::kCorruptPayload) != 0;
    const auto congestion = static_cast<Congestion>(stripe.congestion);
    const Picoseconds passage_time{static_cast<std::int64_t>(
        packet.entry_times.back() + timing_error_ +
        (packet.excess_delay < 0 ? packet.max_wait : packet.excess_delay))};
    const auto add_event = [&](Signal signal, Picoseconds observation_time) {
      events_[signal].push_back(
          {index,
           {get_route(stripe), static_cast<std::uint8_t>(plane), signal, is_data, is_corrupt,
            /*is_doubtful=*/false, congestion, stripe.time, observation_time,
            static_cast<float>(is_data ? periods_.data : periods_.control),
            static_cast<float>(packet.excess_delay / 1000), passage_time - stripe.time,
            stripe.core_code}});
    };
    const auto mark_absence = [&](Signal signal) {
      log_.absent_signals[index] |= PlaneLog::make_mask(signal);
    };
    mark_absence(Signal::kPortDown);
    if (is_data) {
      for (const Signal signal : {Signal::kPortSlow, Signal::kReportedCorrupt,
                                  Signal::kReportedLost, Signal::kReportedLate}) {
        mark_absence(signal);
      }
    }
    if (arrival.time == kNever) {
      const Picoseconds deadline = passage_time + scenario_.hardware.get_max_hop_delay() +
                                   scenario_.fabric.get_unloaded_round_trip();
      const bool has_full_queue =
          congestion == Congestion::kOverflow &&
          (packet.packet_class != PacketClass::kControl || scenario_.fabric.trimming);
      if (packet.may_overflow || (has_full_queue && can_miss_full_queue(packet.packet_class))) {
        ++log_.excused_counts[Signal::kLost];
      } else if (deadline + scenario_.fabric.get_unloaded_round_trip() < end_time_) {
        add_event(Signal::kLost, deadline);
      }
      return;
    }
    if (!log_.delays_ns.empty()) {
      log_.delays_ns[index] = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
          (arrival.time - stripe.time) / std::chrono::nanoseconds{1}, 0, UINT32_MAX));
    }
    if (is_corrupt) {
      add_event(Signal::kLost, arrival.time);
    } else {
      mark_absence(Signal::kLost);
    }
    if (packet.is_trimmed || packet.packet_class == PacketClass::kHeader) {
      return;
    }
    const Signal late_signal = is_data ? Signal::kLateData : Signal::kLateControl;
    // The probes of an incast queue behind each other, and a sampled log can have none of the
    // others.
    const double unlogged_wait =
        is_data || congestion == Congestion::kNone ? 0.0 : unlogged_control_time_;
    if (packet.excess_delay > kWaitMargin * packet.max_wait + unlogged_wait + get_tolerance()) {
      add_event(late_signal, arrival.time);
    } else if (packet.excess_delay <= timing_error_ + packet_time_) {
      mark_absence(late_signal);
    } else {
      ++log_.excused_counts[late_signal];
    }
  }

  // Takes the events of one signal in one plane.
  void add_events(std::span<const StripeEvent> events) {
    const std::size_t stride = events.size() / kMaxEventCount + 1;
    const auto is_dropped = [&](std::size_t index) { return mix_bits(index) % stride != 0; };
    for (auto [index, event] : events) {
      if (!is_dropped(index)) {
        event.count *= static_cast<float>(stride);
        log_.events.push_back(event);
      }
    }
    for (std::size_t index = 0; stride > 1 && index < departures_.size(); ++index) {
      if (is_dropped(index)) {
        log_.absent_signals[index] &=
            static_cast<PlaneLog::SignalMask>(~PlaneLog::make_mask(events.front().event.signal));
      }
    }
  }

  const Scenario& scenario_;
  const ComponentIndex& components_;
  const Evidence& evidence_;
  const DepartureTable& table_;
  std::span<const Departure> departures_;
  LoggingPeriods periods_;
  fabric::HardwareDelays hardware_;
  double packet_time_;
  std::array<LinkRate, 3> rates_{scenario_.fabric.link_rate,
                                 scenario_.fabric.get_rate(LinkTier::kUplink),
                                 scenario_.fabric.get_rate(LinkTier::kCore)};
  Picoseconds offset_unit_ = get_offset_unit(scenario_);
  double timing_error_ = 0.0;           // The most that unknown delays other than queues add.
  double unlogged_control_time_ = 0.0;  // To drain a queue that can be absent from the log.
  Picoseconds end_time_ = kNever;
  std::array<SerializationTimes, 3> serialization_times_;  // By PacketClass.
  // Of the current plane.
  std::vector<Arrival> arrivals_;       // By stripe.
  std::vector<std::uint32_t> indexes_;  // Of the stripes with a member in it.
  std::vector<PacketPassage> packets_;  // Those members.
  std::vector<double> link_delays_;     // By site; negative until it is needed.
  BySignal<std::vector<StripeEvent>> events_;
  PlaneLog log_;
};

std::vector<LoggedStripe> merge_stripes(std::span<const Departure> departures,
                                        std::span<const PlaneLog> plane_logs) {
  std::vector<LoggedStripe> stripes;
  stripes.reserve(departures.size());
  for (std::size_t index = 0; index < departures.size(); ++index) {
    LoggedStripe stripe{.route = get_route(departures[index]), .time = departures[index].time};
    visit_planes(departures[index].planes, [&](std::uint32_t plane) {
      if (!plane_logs[plane].delays_ns.empty()) {
        stripe.delay_ns = std::max(stripe.delay_ns, plane_logs[plane].delays_ns[index]);
      }
      const PlaneMask signals = plane_logs[plane].absent_signals[index];
      for (std::size_t signal = 0; signal < kSignalCount; ++signal) {
        stripe.unaffected.at(signal) |= (signals & 1U << signal) != 0 ? PlaneMask{1} << plane : 0;
      }
    });
    stripes.push_back(stripe);
  }
  return stripes;
}

}  // namespace

LoggingPeriods compute_logging_periods(const Evidence& evidence) {
  return {compute_period(evidence, &LeafEvidence::data_log),
          compute_period(evidence, &LeafEvidence::control_log)};
}

JoinedLog join_logs(const Scenario& scenario, const ComponentIndex& components,
                    const Evidence& evidence, std::uint32_t thread_count) {
  const DepartureTable table(evidence);
  std::vector<PlaneLog> plane_logs(scenario.fabric.plane_count);
  const std::uint32_t share_count =
      table.get_departures().size() < kMinParallelStripeCount
          ? 1
          : std::min({thread_count, scenario.fabric.plane_count, kMaxJoinThreadCount});
  std::atomic<std::uint32_t> next_plane = 0;
  run_in_parallel(share_count, share_count, [&](std::size_t /*share*/) {
    PacketClassifier classifier(scenario, components, evidence, table);
    for (std::uint32_t plane = next_plane++; plane < plane_logs.size(); plane = next_plane++) {
      plane_logs[plane] = classifier.classify_packets(plane);
    }
  });
  JoinedLog log{
      compute_logging_periods(evidence), merge_stripes(table.get_departures(), plane_logs), {}};
  for (const PlaneLog& plane_log : plane_logs) {
    log.events.insert(log.events.end(), plane_log.events.begin(), plane_log.events.end());
    std::ranges::transform(log.excused_counts, plane_log.excused_counts, log.excused_counts.begin(),
                           std::plus{});
  }
  return log;
}

}  // namespace spray::suspects
