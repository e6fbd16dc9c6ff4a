#include "report/suspects.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <set>
#include <tuple>

#include "report/event_attribution.hpp"

namespace spray::report {
namespace {

using metrics::EvidenceKind;

// In units of log-likelihood.
constexpr double kEvidenceMargin = 7.0;
// A port's own signal is certain, and counts as this many packets.
constexpr double kPortEventWeight = 16.0;
// Shares of a component's nominal traffic. Senders avoid a faulty one, which overloads others.
constexpr double kMinOverloadedTrafficShare = 1.015;
constexpr double kMaxAvoidedTrafficShare = 0.9;
// A suspect has this many times the events of the same component in the median other plane.
constexpr double kMinPlaneRatio = 5.0;
constexpr double kMinAvoidedPlaneRatio = 3.0;
// Two candidates with less than this ratio of traffic may carry the same routes.
constexpr double kMinWiderTrafficRatio = 1.25;
// One overflow of a queue can cause fewer events than this.
constexpr double kBurstEventCount = 16.0;
// Queues and long cables make some packets late, and a queue delays one direction. A suspect has
// this share of its packets late in both directions, or most of those of one.
constexpr double kMinLateShare = 0.05;
constexpr double kMinOneWayLateShare = 0.3;
// A NIC paces its own ports, so less suffices there: packets of several connections that
// are late by about a round trip, and far fewer in the other planes.
constexpr double kMinPortLateRoundTrips = 0.75;
constexpr double kMinPortLatePlaneRatio = 40.0;
// A component with fewer ECN marks than this share of its packets was not congested.
constexpr double kMinCongestedMarkShare = 0.01;
// A slow link has this many times the share of ECN marks that it has across all planes.
constexpr double kMinSlowMarkRatio = 1.5;
// The shares of a link's losses that fall into outages, if it is flapping and if it is down.
constexpr double kMinFlappingOutageShare = 0.05;
constexpr double kMinDownOutageShare = 0.3;
// A lossy link that most senders have retired is silent too, but then loses single packets.
constexpr std::uint64_t kMinOutageLossCount = 4;

// The least ambiguous evidence goes first. Each kind sees only the routes that no suspect explains.
constexpr std::array kSearchOrder{EvidenceKind::kPortSlow, EvidenceKind::kPortDown,
                                  EvidenceKind::kCorrupt,  EvidenceKind::kStripeLost,
                                  EvidenceKind::kLost,     EvidenceKind::kOutage,
                                  EvidenceKind::kLate};

double divide_counts(std::uint64_t count, std::uint64_t total_count) {
  return static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(total_count, 1));
}

// The packets of a lost stripe are one event.
double compute_weight(EvidenceKind kind, double count) {
  if (is_port_event(kind)) {
    return kPortEventWeight;
  }
  return kind == EvidenceKind::kStripeLost ? count / transport::kMaxStripeSize : count;
}

using RoutesByKind = std::array<std::vector<SampledRoute>, metrics::kEvidenceKindCount>;

RoutesByKind list_sampled_routes(const metrics::PathEvidence& evidence) {
  std::vector<std::pair<metrics::EvidenceKey, const metrics::RouteSample*>> samples;
  std::array<std::size_t, metrics::kEvidenceKindCount> route_counts{};
  for (const auto& [key, sample] : evidence.samples) {
    if (sample.event_count > 0) {
      samples.emplace_back(key, &sample);
      route_counts.at(static_cast<std::size_t>(key.kind)) += sample.routes.size();
    }
  }
  std::ranges::sort(samples, {},
                    [](const auto& entry) { return std::bit_cast<std::uint64_t>(entry.first); });
  RoutesByKind routes;
  for (std::size_t kind = 0; kind < routes.size(); ++kind) {
    routes.at(kind).reserve(route_counts.at(kind));
  }
  for (const auto& [key, sample] : samples) {
    std::int64_t sampled_count = 0;
    for (const metrics::RouteEvents& events : sample->routes) {
      sampled_count += std::max<std::int64_t>(events.count, 0);
    }
    for (const metrics::RouteEvents& events : sample->routes) {
      if (events.count > 0) {
        const double count =
            static_cast<double>(events.count) * divide_counts(sample->event_count, sampled_count);
        routes.at(static_cast<std::size_t>(key.kind))
            .push_back({key, events, count, compute_weight(key.kind, count)});
      }
    }
  }
  return routes;
}

// The events on the routes through one suspect.
struct SuspectEvents {
  std::vector<std::uint32_t> candidates;
  EvidenceKind revealing_kind = EvidenceKind::kLost;
  std::array<double, metrics::kEvidenceKindCount> counts{};
  double excess_delay_ns = 0.0;
  double max_port_outage_count = 0.0;
  Picoseconds first_time = kNever;       // Of `revealing_kind`.
  Picoseconds first_late_time = kNever;  // On a route with several late packets.
  std::set<NicId> observers{};

  [[nodiscard]] double get_count(EvidenceKind kind) const {
    return counts.at(static_cast<std::size_t>(kind));
  }
  // Without the packets that arrived after all.
  [[nodiscard]] double get_loss_count() const {
    return std::max(get_count(EvidenceKind::kLost) + get_count(EvidenceKind::kStripeLost) -
                        get_count(EvidenceKind::kDuplicate),
                    0.0) +
           get_count(EvidenceKind::kCorrupt);
  }

  void add_route(const SampledRoute& route) {
    counts.at(static_cast<std::size_t>(route.key.kind)) += route.event_count;
    excess_delay_ns +=
        route.event_count * divide_counts(route.events.excess_delay_ns, route.events.count);
    if (route.key.kind == EvidenceKind::kPortDown) {
      max_port_outage_count = std::max(max_port_outage_count, route.event_count);
    }
    if (route.key.kind == EvidenceKind::kLate && route.events.count > 1) {
      first_late_time = std::min(first_late_time, route.events.first_time);
    }
    if (route.key.kind != EvidenceKind::kDuplicate) {
      observers.insert(route.events.observer);
    }
  }
};

class SuspectFinder {
 public:
  SuspectFinder(const Scenario& scenario, const Topology& topology,
                const metrics::PathEvidence& evidence)
      : topology_(&topology),
        max_skew_(2 * (scenario.hardware.fabric_link_delay_spread +
                       scenario.hardware.nic_link_delay_spread) +
                  scenario.hardware.nic_latency.max - scenario.hardware.nic_latency.min),
        evidence_(&evidence),
        routes_(list_sampled_routes(evidence)),
        components_(scenario, topology, evidence),
        suspect_indexes_(components_.get_count(), kNoSuspect),
        duplicate_counts_(sum_events(get_routes(EvidenceKind::kDuplicate))),
        late_counts_(sum_events(get_routes(EvidenceKind::kLate))) {}

  std::vector<Suspect> find_suspects() {
    for (const EvidenceKind kind : kSearchOrder) {
      add_suspects(kind);
    }
    for (std::size_t kind = 0; kind < metrics::kEvidenceKindCount && !suspects_.empty(); ++kind) {
      for (const SampledRoute& route : get_routes(static_cast<EvidenceKind>(kind))) {
        if (const std::uint32_t index = find_suspect(route); index != kNoSuspect) {
          suspects_[index].add_route(route);
        }
      }
    }
    std::vector<Suspect> suspects;
    suspects.reserve(suspects_.size());
    for (const SuspectEvents& events : suspects_) {
      suspects.push_back(summarize_events(events));
    }
    std::ranges::stable_sort(suspects, {}, [](const Suspect& suspect) {
      return std::tuple(suspect.symptom, -suspect.lost_packets, -suspect.late_packets);
    });
    return suspects;
  }

 private:
  static constexpr std::uint32_t kNoSuspect = UINT32_MAX;

  [[nodiscard]] const std::vector<SampledRoute>& get_routes(EvidenceKind kind) const {
    return routes_.at(static_cast<std::size_t>(kind));
  }

  // By component.
  std::vector<float> sum_events(std::span<const SampledRoute> routes) {
    std::vector<float> counts(components_.get_count());
    for (const SampledRoute& route : routes) {
      components_.list_components(route.key, route.events, numbers_);
      for (const std::uint32_t number : numbers_) {
        counts[number] += static_cast<float>(route.event_count);
      }
    }
    return counts;
  }

  // The narrowest suspect that explains the events of `route`.
  std::uint32_t find_suspect(const SampledRoute& route) {
    components_.list_components(route.key, route.events, numbers_);
    std::uint32_t index = kNoSuspect;
    double min_traffic = HUGE_VAL;
    for (const std::uint32_t number : numbers_) {
      if (suspect_indexes_[number] != kNoSuspect &&
          components_.get_nominal_traffic(number) < min_traffic &&
          (route.key.kind != EvidenceKind::kStripeLost ||
           components_.get_all_planes(number) == number)) {
        index = suspect_indexes_[number];
        min_traffic = components_.get_nominal_traffic(number);
      }
    }
    return index;
  }

  void add_suspects(EvidenceKind kind) {
    std::vector<SampledRoute> routes = get_routes(kind);
    std::erase_if(routes, [&](const SampledRoute& route) {
      const std::uint32_t index = find_suspect(route);
      // Corruption explains neither an outage nor a delay.
      return index != kNoSuspect &&
             (suspects_[index].revealing_kind != EvidenceKind::kCorrupt ||
              (kind != EvidenceKind::kOutage && kind != EvidenceKind::kLate));
    });
    const std::vector<float> counts = sum_events(routes);
    for (EventSource& source : attribute_events(components_, routes, kEvidenceMargin)) {
      std::vector<SampledRoute> own_routes;
      own_routes.reserve(source.route_indexes.size());
      for (const std::uint32_t index : source.route_indexes) {
        own_routes.push_back(routes[index]);
      }
      const bool is_new = std::ranges::all_of(source.candidates, [&](std::uint32_t number) {
        return suspect_indexes_[number] == kNoSuspect;
      });
      if (is_new && is_faulty(source.candidates.front(), own_routes, counts)) {
        const Picoseconds first_time =
            find_onset_time(own_routes, compute_usual_count(source.candidates.front(), counts));
        std::erase_if(source.candidates,
                      [&](std::uint32_t number) { return !is_hardware(number); });
        suspect_indexes_[source.candidates.front()] = static_cast<std::uint32_t>(suspects_.size());
        suspects_.push_back({.candidates = std::move(source.candidates),
                             .revealing_kind = kind,
                             .first_time = first_time});
      }
    }
  }

  // Only NICs and hosts span the planes.
  [[nodiscard]] bool is_hardware(std::uint32_t number) const {
    const Component component = components_.get_component(number);
    return component.plane != Component::kAny || component.target == FaultTarget::kNic ||
           component.target == FaultTarget::kHost;
  }

  [[nodiscard]] double compute_mark_share(std::uint32_t number) const {
    const metrics::LinkTraffic traffic = components_.sum_traffic(components_.get_component(number));
    return divide_counts(traffic.marked_packets, traffic.data_packets);
  }

  // The median of `counts` for the same component in the other planes; 0 if there is none.
  [[nodiscard]] double compute_usual_count(std::uint32_t number,
                                           std::span<const float> counts) const {
    const std::uint32_t all_planes = components_.get_all_planes(number);
    const std::span<const float> plane_counts =
        counts.subspan(all_planes + 1, topology_->get_config().plane_count);
    if (number == all_planes || plane_counts.size() == 1) {
      return 0.0;
    }
    std::vector<float> other_counts(plane_counts.begin(), plane_counts.end());
    other_counts.erase(other_counts.begin() + (number - all_planes - 1));
    std::ranges::sort(other_counts);
    return other_counts[other_counts.size() / 2];
  }

  // A wide component has events before its fault too: about `usual_count`, as in the other planes.
  static Picoseconds find_onset_time(std::span<SampledRoute> routes, double usual_count) {
    const auto onset = routes.begin() + std::min(static_cast<std::ptrdiff_t>(3 * usual_count),
                                                 std::ssize(routes) / 2);
    std::ranges::nth_element(routes, onset, {},
                             [](const SampledRoute& route) { return route.events.first_time; });
    return onset->events.first_time;
  }

  // Whether congestion does not explain the `routes` of a source. `counts` are those of sum_events.
  [[nodiscard]] bool is_faulty(std::uint32_t number, std::span<const SampledRoute> routes,
                               std::span<const float> counts) const {
    const EvidenceKind kind = routes.front().key.kind;
    if (!is_hardware(number) || is_port_event(kind) || kind == EvidenceKind::kCorrupt) {
      return is_hardware(number);
    }
    double count = 0.0;
    for (const SampledRoute& route : routes) {
      count += route.event_count;
    }
    const FabricConfig& fabric = topology_->get_config();
    const std::uint32_t all_planes = components_.get_all_planes(number);
    const Component component = components_.get_component(number);
    if (number == all_planes || fabric.plane_count == 1 ||
        fabric.nic_ports == NicPorts::kOnePlane) {
      // No other plane carries the same traffic.
      const auto uncongested_count = std::ranges::count_if(
          routes, [&](const SampledRoute& route) { return is_uncongested(route.events.peer); });
      return (kind == EvidenceKind::kLost || kind == EvidenceKind::kStripeLost) &&
             count > 4 * duplicate_counts_[number] &&
             (2 * uncongested_count > std::ssize(routes) ||
              (fabric.trimming && classify_losses(component) == Symptom::kDown));
    }
    if (kind == EvidenceKind::kStripeLost ||
        (component.nic == Component::kAny && has_common_receiver(routes, count, counts))) {
      return false;
    }
    const double usual_count = compute_usual_count(number, counts);
    const double traffic_share =
        static_cast<double>(components_.sum_traffic(component).data_packets) /
        components_.get_nominal_traffic(number);
    if (kind == EvidenceKind::kLate) {
      return traffic_share < kMinOverloadedTrafficShare && count >= kMinPlaneRatio * usual_count &&
             is_delaying(component, routes, usual_count);
    }
    if (traffic_share < kMaxAvoidedTrafficShare) {
      return count >= kMinAvoidedPlaneRatio * usual_count;
    }
    const bool has_queue = compute_mark_share(number) >= kMinCongestedMarkShare;
    const bool is_overloaded = traffic_share >= kMinOverloadedTrafficShare;
    const bool may_be_overflow = count < kBurstEventCount + duplicate_counts_[number]
                                     ? has_queue || is_overloaded
                                     : has_queue && is_overloaded && !fabric.trimming;
    return kind == EvidenceKind::kLost &&
           count >= kMinPlaneRatio * (fabric.trimming ? usual_count : 2 * usual_count) &&
           !may_be_overflow;
  }

  // Whether the `count` events of `routes` are a small part of those of one NIC, as in an incast.
  [[nodiscard]] bool has_common_receiver(std::span<const SampledRoute> routes, double count,
                                         std::span<const float> counts) const {
    const NicId receiver = routes.front().events.peer;
    return counts[components_.get_nic_number(receiver)] > kMinPlaneRatio * count &&
           std::ranges::all_of(
               routes, [&](const SampledRoute& route) { return route.events.peer == receiver; });
  }

  [[nodiscard]] bool is_uncongested(NicId receiver) const {
    const metrics::LinkTraffic traffic =
        components_.sum_traffic({.target = FaultTarget::kNic, .nic = receiver});
    return divide_counts(traffic.marked_packets, traffic.data_packets) < kMinCongestedMarkShare;
  }

  [[nodiscard]] bool is_delaying(const Component& component, std::span<const SampledRoute> routes,
                                 double usual_count) const {
    SuspectEvents events;
    double outbound_count = 0.0;
    std::set<std::pair<NicId, NicId>> connections;
    for (const SampledRoute& route : routes) {
      events.add_route(route);
      const NicId sender = route.events.observer;
      connections.emplace(sender, route.events.peer);
      const bool is_outbound =
          sender == component.nic || topology_->get_location(sender).leaf == component.leaf;
      outbound_count += is_outbound ? route.event_count : 0.0;
    }
    const double count = events.get_count(EvidenceKind::kLate);
    const auto packet_count = static_cast<double>(components_.sum_traffic(component).data_packets);
    if (events.excess_delay_ns / count <= max_skew_.count()) {
      return false;
    }
    const bool is_one_way =
        (component.nic != Component::kAny || component.leaf != Component::kAny) &&
        std::min(outbound_count, count - outbound_count) < kBurstEventCount;
    const std::chrono::duration<double, std::nano> round_trip =
        topology_->get_config().get_unloaded_round_trip();
    return count >= (is_one_way ? kMinOneWayLateShare : kMinLateShare) * packet_count ||
           (component.nic != Component::kAny && connections.size() > 2 &&
            outbound_count >= kBurstEventCount &&
            count >= kMinPortLatePlaneRatio * std::max(usual_count, 1.0) &&
            events.excess_delay_ns / count >= kMinPortLateRoundTrips * round_trip.count());
  }

  [[nodiscard]] Symptom classify_losses(const Component& component) const {
    metrics::LinkOutages sum;
    std::uint64_t link_count = 0;
    const std::vector<metrics::LinkId> links = components_.list_links(component);
    for (const metrics::LinkId& link : links) {
      const metrics::LinkOutages& outages = evidence_->outages.get_value(link);
      sum.merge(outages);
      link_count += outages.outage_count != 0 ? 1 : 0;
    }
    const double outage_share = divide_counts(sum.outage_loss_count, sum.loss_count);
    // The outage of one plane is none of a NIC or a host.
    if (sum.outage_loss_count < kMinOutageLossCount * sum.outage_count ||
        (component.plane == Component::kAny && 2 * link_count <= links.size())) {
      return Symptom::kLossy;
    }
    if (outage_share >= kMinDownOutageShare && 2 * sum.outage_count < 3 * link_count) {
      return Symptom::kDown;
    }
    return outage_share >= kMinFlappingOutageShare ? Symptom::kFlapping : Symptom::kLossy;
  }

  [[nodiscard]] Symptom classify_events(const SuspectEvents& events) const {
    const std::uint32_t number = events.candidates.front();
    if (events.get_count(EvidenceKind::kPortDown) > 0) {
      return events.max_port_outage_count > 1 ? Symptom::kFlapping : Symptom::kDown;
    }
    if (events.get_count(EvidenceKind::kPortSlow) > 0) {
      return Symptom::kSlow;
    }
    // The queue of a slow link overflows too, but causes no outage.
    const Component component = components_.get_component(number);
    const Symptom loss_symptom = classify_losses(component);
    if (events.get_loss_count() >
        events.get_count(EvidenceKind::kDuplicate) +
            (loss_symptom == Symptom::kLossy ? events.get_count(EvidenceKind::kLate) : 0.0)) {
      // A NIC that is down observes nothing itself.
      const bool is_silent =
          component.plane == Component::kAny &&
          std::ranges::none_of(components_.list_links(component), [&](const metrics::LinkId& link) {
            return events.observers.contains(link.node);
          });
      return is_silent ? Symptom::kDown : loss_symptom;
    }
    const double usual_share =
        std::max(compute_mark_share(components_.get_all_planes(number)), kMinCongestedMarkShare);
    return compute_mark_share(number) >= kMinSlowMarkRatio * usual_share ? Symptom::kSlow
                                                                         : Symptom::kDelayed;
  }

  // A few losses can reveal a slow link. A wider candidate would then have many more late packets.
  [[nodiscard]] bool is_ruled_out(std::uint32_t candidate, std::uint32_t first_candidate) const {
    const double traffic_ratio = components_.get_nominal_traffic(candidate) /
                                 components_.get_nominal_traffic(first_candidate);
    const double expected_excess = late_counts_[first_candidate] * (traffic_ratio - 1);
    return traffic_ratio >= kMinWiderTrafficRatio && expected_excess >= kBurstEventCount &&
           late_counts_[candidate] - late_counts_[first_candidate] <
               expected_excess / kMinPlaneRatio &&
           components_.get_component(candidate).target !=
               components_.get_component(first_candidate).target;
  }

  [[nodiscard]] Suspect summarize_events(const SuspectEvents& events) const {
    std::vector<Component> candidates;
    for (const std::uint32_t number : events.candidates) {
      if (!is_ruled_out(number, events.candidates.front())) {
        candidates.push_back(components_.get_component(number));
      }
    }
    const double late_count = events.get_count(EvidenceKind::kLate);
    const Symptom symptom = classify_events(events);
    return {.candidates = candidates,
            .symptom = symptom,
            .first_time = std::min(events.first_time,
                                   symptom >= Symptom::kSlow ? events.first_late_time : kNever),
            .data_packets = components_.sum_traffic(candidates.front()).data_packets,
            .lost_packets = events.get_loss_count(),
            .late_packets = late_count,
            .excess_delay_ns = events.excess_delay_ns / std::max(late_count, 1.0),
            .port_events = events.get_count(EvidenceKind::kPortDown) +
                           events.get_count(EvidenceKind::kPortSlow),
            .observer_count = events.observers.size()};
  }

  const Topology* topology_;
  std::chrono::duration<double, std::nano> max_skew_;  // Between healthy routes without queues.
  const metrics::PathEvidence* evidence_;
  RoutesByKind routes_;
  ComponentIndex components_;
  std::vector<std::uint32_t> numbers_;
  std::vector<std::uint32_t> suspect_indexes_;  // By component.
  std::vector<float> duplicate_counts_;         // The same.
  std::vector<float> late_counts_;              // The same.
  std::vector<SuspectEvents> suspects_;
};

}  // namespace

std::string_view get_symptom_name(Symptom symptom) {
  constexpr std::array kNames{"down", "flapping", "lossy", "slow", "delayed"};
  return kNames.at(static_cast<std::size_t>(symptom));
}

std::vector<Suspect> find_suspects(const Scenario& scenario, const Topology& topology,
                                   const metrics::PathEvidence& evidence) {
  return evidence.samples.empty() ? std::vector<Suspect>{}
                                  : SuspectFinder(scenario, topology, evidence).find_suspects();
}

}  // namespace spray::report
