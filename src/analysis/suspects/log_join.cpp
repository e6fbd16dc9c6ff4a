#include "analysis/suspects/log_join.hpp"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/flat_array.hpp"
#include "base/hash.hpp"
#include "base/linear_probing.hpp"
#include "sim/fabric/hardware_delays.hpp"

namespace spray::suspects {
namespace {

// Of one logged signal in one plane. Beyond it, the signal uses a sample of that plane's stripes.
constexpr std::size_t kMaxEventCount = 2048;

// For the few packets that the join leaves out.
constexpr double kWaitMargin = 1.02;
constexpr double kMinLoggedHeaderCount = 8.0;

struct Arrival {
  Picoseconds time = kNever;
  std::uint8_t marks = 0;
  std::uint8_t copy_count = 0;
};

// The logged stripes in time order, with the arrivals of their members.
struct MatchedStripes {
  std::vector<const Departure*> departures;
  std::vector<std::uint32_t> first_arrival_indexes;
  std::vector<Arrival> arrivals;
};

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

// In a hash table of indexes into `departures`, the slot of `key`, or the empty one that it would
// take.
std::size_t find_slot(std::span<const std::uint32_t> slots,
                      std::span<const Departure* const> departures, std::uint64_t key) {
  return probe_slots(static_cast<std::uint32_t>(mix_bits(key)), slots.size(),
                     [&](std::size_t slot) {
                       return slots[slot] == kNoIndex || departures[slots[slot]]->key == key;
                     });
}

std::vector<std::uint32_t> index_keys(std::span<const Departure* const> departures) {
  std::vector<std::uint32_t> slots(3 * departures.size() + 1, kNoIndex);
  for (std::uint32_t index = 0; index < departures.size(); ++index) {
    slots[find_slot(slots, departures, departures[index]->key)] = index;
  }
  return slots;
}

MatchedStripes match_receipts(const Evidence& evidence) {
  constexpr std::array kLogs{&LeafEvidence::data_log, &LeafEvidence::control_log};
  MatchedStripes stripes;
  for (const auto log : kLogs) {
    const std::uint64_t threshold = find_common_threshold(evidence, log);
    for (const auto& [leaf, leaf_evidence] : evidence) {
      for (const Departure& departure : (leaf_evidence.*log).departures) {
        if (PacketLog::get_hash(departure.key) < threshold) {
          stripes.departures.push_back(&departure);
        }
      }
    }
  }
  std::ranges::sort(stripes.departures, {}, [](const Departure* departure) {
    return std::tie(departure->time, departure->key);
  });
  // The receipts of a repeated header could be those of any of its departures.
  const std::vector<std::uint32_t> all_slots = index_keys(stripes.departures);
  std::vector<const Departure*> unique_departures;
  std::vector<bool> are_repeated(stripes.departures.size());
  for (std::size_t index = 0; index < stripes.departures.size(); ++index) {
    if (const std::uint32_t other =
            all_slots[find_slot(all_slots, stripes.departures, stripes.departures[index]->key)];
        other != index) {
      are_repeated[index] = are_repeated[other] = true;
    }
  }
  std::uint32_t arrival_count = 0;
  for (std::size_t index = 0; index < stripes.departures.size(); ++index) {
    if (!are_repeated[index]) {
      unique_departures.push_back(stripes.departures[index]);
      stripes.first_arrival_indexes.push_back(arrival_count);
      arrival_count += static_cast<std::uint32_t>(std::popcount(stripes.departures[index]->planes));
    }
  }
  stripes.departures = std::move(unique_departures);
  const std::vector<std::uint32_t> slots = index_keys(stripes.departures);
  stripes.arrivals.resize(arrival_count);

  const auto add_receipt = [&](const Receipt& receipt) {
    const std::uint32_t index = slots[find_slot(slots, stripes.departures, receipt.key)];
    if (index == kNoIndex || (stripes.departures[index]->planes >> receipt.plane & 1) == 0) {
      return;
    }
    Arrival& arrival =
        stripes.arrivals[stripes.first_arrival_indexes[index] +
                         get_member_index(stripes.departures[index]->planes, receipt.plane)];
    arrival.copy_count = static_cast<std::uint8_t>(std::min(arrival.copy_count + 1, UINT8_MAX));
    if (receipt.time < arrival.time) {
      arrival.time = receipt.time;
      arrival.marks = receipt.marks;
    }
  };
  for (const auto log : kLogs) {
    for (const auto& [leaf, leaf_evidence] : evidence) {
      std::ranges::for_each((leaf_evidence.*log).receipts, add_receipt);
    }
  }
  return stripes;
}

class PacketClassifier {
 public:
  PacketClassifier(const Scenario& scenario, const ComponentIndex& components,
                   const Evidence& evidence)
      : scenario_(scenario),
        components_(components),
        hardware_(scenario.hardware, scenario.seed),
        stripes_(match_receipts(evidence)),
        packet_time_(get_serialization_time(scenario.fabric.get_min_rate(),
                                            scenario.transport.mtu + kHeaderSize)) {
    log_.periods = {compute_period(evidence, &LeafEvidence::data_log),
                    compute_period(evidence, &LeafEvidence::control_log)};
    log_.stripes.reserve(stripes_.departures.size());
    for (const Departure* departure : stripes_.departures) {
      log_.stripes.push_back(
          {{departure->source, departure->destination, departure->spine}, departure->time});
    }
    for (const auto& [leaf, leaf_evidence] : evidence) {
      end_time_ = std::min(end_time_, leaf_evidence.end_time);
    }
    const DurationRange& latency = scenario.hardware.nic_latency;
    timing_error_ =
        static_cast<double>((latency.max - latency.min + get_entry_error(scenario)).count());
  }

  JoinedLog classify_packets() && {
    std::vector<std::uint32_t> indexes;
    std::vector<PacketPassage> packets;
    for (std::uint32_t plane = 0; plane < scenario_.fabric.plane_count; ++plane) {
      indexes.clear();
      packets.clear();
      packets.reserve(static_cast<std::size_t>(std::ranges::count_if(
          stripes_.departures,
          [&](const Departure* departure) { return (departure->planes >> plane & 1) != 0; })));
      link_delays_.assign(components_.get_site_count(), -1.0);
      for (std::uint32_t index = 0; index < log_.stripes.size(); ++index) {
        if ((stripes_.departures[index]->planes >> plane & 1) != 0) {
          indexes.push_back(index);
          packets.push_back(make_passage(index, plane));
        }
      }
      compute_queue_bounds(scenario_, log_.periods, get_tolerance(), packets);
      events_ = {};
      for (std::size_t position = 0; position < packets.size(); ++position) {
        classify_packet(indexes[position], plane, packets[position]);
      }
      for (const auto& events : events_) {
        add_events(events, plane);
      }
    }
    return std::move(log_);
  }

 private:
  struct StripeEvent {
    std::uint32_t stripe_index;
    Event event;
  };

  [[nodiscard]] static double get_serialization_time(LinkRate rate, std::uint32_t size) {
    return static_cast<double>(rate.compute_serialization_delay(size).count());
  }

  [[nodiscard]] double get_tolerance() const { return timing_error_ + packet_time_ / 2; }

  [[nodiscard]] const Arrival& get_arrival(std::uint32_t index, std::uint32_t plane) const {
    return stripes_.arrivals[stripes_.first_arrival_indexes[index] +
                             get_member_index(stripes_.departures[index]->planes, plane)];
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

  [[nodiscard]] PacketPassage make_passage(std::uint32_t index, std::uint32_t plane) {
    const Departure& departure = *stripes_.departures[index];
    const Arrival& arrival = get_arrival(index, plane);
    PacketPassage packet{.links = components_.list_links(log_.stripes[index].route),
                         .packet_class = static_cast<PacketClass>(departure.packet_class),
                         .is_trimmed = (arrival.marks & transport::PacketMarks::kTrimmed) != 0 &&
                                       departure.packet_class == 0,
                         .is_expedited = departure.is_expedited != 0};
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
#pragma GCC unroll 6
    for (std::size_t hop = 0; hop < packet.links.size(); ++hop) {
      if (const SiteId link = packet.links[hop]; link != ComponentIndex::kNoSite) {
        time += hop == 0 ? 0.0 : switch_latency;
        packet.entry_times[hop] = time;
        double& link_delay = link_delays_[link];
        link_delay = link_delay < 0 ? compute_link_delay(link, plane) : link_delay;
        const LinkRate rate = rates_[static_cast<std::size_t>(ComponentIndex::get_tier(hop))];
        time += (hop == 0 ? 0.0 : get_serialization_time(rate, size)) + link_delay;
      }
    }
    if (arrival.time != kNever) {
      const Picoseconds arrival_time = arrival.time - scenario_.hardware.nic_latency.min;
      packet.excess_delay = std::max(static_cast<double>(arrival_time.count()) - time, 0.0);
    }
    return packet;
  }

  void classify_packet(std::uint32_t index, std::uint32_t plane, const PacketPassage& packet) {
    LoggedStripe& stripe = log_.stripes[index];
    const Arrival& arrival = get_arrival(index, plane);
    const bool is_data = packet.packet_class == PacketClass::kData;
    const bool is_corrupt = (arrival.marks & transport::PacketMarks::kCorruptPayload) != 0;
    const auto congestion = static_cast<Congestion>(stripes_.departures[index]->congestion);
    const Picoseconds passage_time{static_cast<std::int64_t>(
        packet.entry_times.back() + timing_error_ +
        (packet.excess_delay < 0 ? packet.max_wait : packet.excess_delay))};
    const auto add_event = [&](Signal signal, Picoseconds observation_time) {
      events_[signal].push_back(
          {index,
           {stripe.route, static_cast<std::uint8_t>(plane), signal, is_data, is_corrupt,
            /*is_doubtful=*/false, congestion, stripe.time, observation_time,
            static_cast<float>(is_data ? log_.periods.data : log_.periods.control),
            static_cast<float>(packet.excess_delay / 1000), passage_time - stripe.time,
            stripes_.departures[index]->core_code}});
    };
    const PlaneMask bit = PlaneMask{1} << plane;
    stripe.unaffected[Signal::kPortDown] |= bit;
    stripe.unaffected[Signal::kPortSlow] |= is_data ? bit : 0;
    for (const Signal signal :
         {Signal::kReportedCorrupt, Signal::kReportedLost, Signal::kReportedLate}) {
      stripe.unaffected[signal] |= is_data ? bit : 0;
    }
    if (arrival.time == kNever) {
      const Picoseconds deadline = passage_time + scenario_.hardware.get_max_hop_delay() +
                                   scenario_.fabric.get_unloaded_round_trip();
      // A full queue of headers can be absent from a sparse log.
      const bool is_sparse =
          log_.periods.data > 1 && kMinLoggedHeaderCount * kHeaderSize * log_.periods.data >
                                       scenario_.fabric.control_buffer_size;
      if (packet.may_overflow || (is_sparse && packet.packet_class != PacketClass::kControl &&
                                  congestion == Congestion::kOverflow)) {
        ++log_.excused_counts[Signal::kLost];
      } else if (deadline + scenario_.fabric.get_unloaded_round_trip() < end_time_) {
        add_event(Signal::kLost, deadline);
      }
      return;
    }
    if (is_corrupt) {
      add_event(Signal::kLost, arrival.time);
    } else {
      stripe.unaffected[Signal::kLost] |= bit;
    }
    if (packet.is_trimmed || packet.packet_class == PacketClass::kHeader) {
      return;
    }
    const Signal late_signal = is_data ? Signal::kLateData : Signal::kLateControl;
    if (packet.excess_delay > kWaitMargin * packet.max_wait + get_tolerance()) {
      add_event(late_signal, arrival.time);
    } else if (packet.excess_delay <= timing_error_ + packet_time_) {
      stripe.unaffected[late_signal] |= bit;
    } else {
      ++log_.excused_counts[late_signal];
    }
  }

  // Takes the events of one signal in one plane.
  void add_events(std::span<const StripeEvent> events, std::uint32_t plane) {
    const std::size_t stride = events.size() / kMaxEventCount + 1;
    const auto is_dropped = [&](std::size_t index) { return mix_bits(index) % stride != 0; };
    for (auto [index, event] : events) {
      if (!is_dropped(index)) {
        event.count *= static_cast<float>(stride);
        log_.events.push_back(event);
      }
    }
    for (std::size_t index = 0; stride > 1 && index < log_.stripes.size(); ++index) {
      if (is_dropped(index)) {
        log_.stripes[index].unaffected[events.front().event.signal] &= ~(PlaneMask{1} << plane);
      }
    }
  }

  const Scenario& scenario_;
  const ComponentIndex& components_;
  fabric::HardwareDelays hardware_;
  MatchedStripes stripes_;
  double packet_time_;
  std::array<LinkRate, 3> rates_{scenario_.fabric.link_rate,
                                 scenario_.fabric.get_rate(LinkTier::kUplink),
                                 scenario_.fabric.get_rate(LinkTier::kCore)};
  Picoseconds offset_unit_ = get_offset_unit(scenario_);
  double timing_error_ = 0.0;  // The most that unknown delays other than queues add.
  Picoseconds end_time_ = kNever;
  // Of the current plane.
  std::vector<double> link_delays_;  // By site; negative until it is needed.
  BySignal<std::vector<StripeEvent>> events_;
  JoinedLog log_;
};

}  // namespace

JoinedLog join_logs(const Scenario& scenario, const ComponentIndex& components,
                    const Evidence& evidence) {
  return PacketClassifier(scenario, components, evidence).classify_packets();
}

}  // namespace spray::suspects
