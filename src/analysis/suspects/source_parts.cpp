#include "analysis/suspects/source_parts.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "analysis/suspects/fault_coverage.hpp"

namespace spray::report {
namespace {

// Parts are selected from this many routes.
constexpr std::size_t kSelectionRouteCount = 512;
// Congestion can add this share of routes that are on no part.
constexpr double kMaxOtherRouteShare = 0.05;

// A greedy set cover of `routes` with components narrower than `source`. Empty if it fails.
std::vector<std::uint32_t> select_parts(const ComponentIndex& components, std::uint32_t source,
                                        std::vector<SampledRoute> routes, double max_other_share,
                                        bool selects_ports = false) {
  const double max_other_count = max_other_share * static_cast<double>(routes.size());
  // Only a NIC or a host loses whole stripes.
  const bool has_lost_stripes = routes.front().kind == metrics::EvidenceKind::kStripeLost;
  std::vector<std::uint32_t> parts;
  while (static_cast<double>(routes.size()) > max_other_count) {
    std::map<std::uint32_t, std::size_t> counts;
    for (const SampledRoute& route : routes) {
      components.visit_components(route, [&](std::uint32_t number) {
        if (components.is_hardware(number) && components.spans_planes(number) == has_lost_stripes &&
            (selects_ports ? components.get_component(number).target == FaultTarget::kNicLink
                           : 2 * components.get_nominal_traffic(number) <=
                                 components.get_nominal_traffic(source))) {
          ++counts[number];
        }
      });
    }
    if (counts.empty() || parts.size() == kMaxPartCount) {
      return {};
    }
    parts.push_back(std::ranges::max_element(counts, {}, [](const auto& entry) {
                      return entry.second;
                    })->first);
    std::erase_if(routes, [&](const SampledRoute& route) {
      return components.is_on_route(parts.back(), route);
    });
  }
  return parts;
}

// Of `parts` in place of `source`, in units of log-likelihood.
double compute_cost(const ComponentIndex& components, std::uint32_t source,
                    std::span<const std::uint32_t> parts) {
  double cost = 0.0;
  for (const std::uint32_t part : parts) {
    cost += kCandidateLogOdds +
            std::log(components.count_alternatives(part) / components.count_alternatives(source));
  }
  return cost;
}

std::vector<EventSource> divide_source(const ComponentIndex& components, const EventSource& source,
                                       std::span<const std::uint32_t> parts) {
  std::vector<EventSource> sources;
  for (const std::uint32_t part : parts) {
    EventSource& part_source = sources.emplace_back(EventSource{{part}, {}});
    std::ranges::copy_if(
        source.routes, std::back_inserter(part_source.routes),
        [&](const SampledRoute& route) { return components.is_on_route(part, route); });
    // The routes cannot tell the part from a component that carries the same traffic.
    for (const std::uint32_t other : list_common_components(components, part_source.routes, 1.0)) {
      if (other != part && components.is_hardware(other) &&
          components.get_nominal_traffic(other) <= components.get_nominal_traffic(part)) {
        part_source.candidates.push_back(other);
      }
    }
  }
  return sources;
}

// The log-likelihood ratio of the logged packets that passed `source` but none of `parts`, during
// its losses: of their arrival, against a loss at the parts' rate. 0 if any of them was lost.
double compute_bypass_gain(const ComponentIndex& components, const DeliveryLog& log,
                           std::uint32_t source, std::span<const std::uint32_t> parts,
                           std::span<const std::uint32_t> other_faults) {
  const PlaneMask plane = components.get_planes(source);
  std::vector<Picoseconds> loss_times;
  for (const std::uint32_t index : log.find_stripes(source)) {
    if ((log.get_stripes()[index].unexplained & plane) != 0) {
      loss_times.push_back(log.get_route(index).first_time);
    }
  }
  if (loss_times.empty()) {
    return 0.0;
  }
  // Near the edges of a fault, some routes still deliver.
  const TimeSpan span{loss_times[loss_times.size() / 8], loss_times[loss_times.size() * 7 / 8]};
  if (span.end - span.start < components.get_topology().get_config().get_unloaded_round_trip()) {
    return 0.0;
  }
  DeliveryCounts part_counts;
  double other_count = 0.0;
  std::set<std::pair<NicId, NicId>> other_connections;
  for (const std::uint32_t index : log.find_stripes(source, span)) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    SampledRoute route = log.get_route(index);
    route.plane = static_cast<std::uint8_t>(std::countr_zero(plane));
    if (std::ranges::any_of(
            parts, [&](std::uint32_t part) { return components.is_on_route(part, route); })) {
      part_counts.add_stripe(stripe, plane);
    } else if (std::ranges::any_of(other_faults, [&](std::uint32_t number) {
                 return components.is_on_route(number, route);
               })) {
      continue;
    } else if ((stripe.unexplained & plane) != 0) {
      return 0.0;
    } else if ((stripe.sent & ~stripe.lost & plane) != 0) {
      other_connections.emplace(route.observer, route.peer);
      other_count += 1;
    }
  }
  return -static_cast<double>(other_connections.size()) *
         std::log((part_counts.sent - part_counts.unexplained + 1) / (part_counts.sent + 1));
}

// The ports of one leaf index that fail in several planes are those of one switch in each. A host
// that has the leaf to itself would have lost its ports in all planes.
std::vector<EventSource> split_port_events(const ComponentIndex& components, EventSource source) {
  std::map<std::uint8_t, std::vector<SampledRoute>> plane_routes;
  for (const SampledRoute& route : source.routes) {
    plane_routes[route.plane].push_back(route);
  }
  const auto leaf = std::ranges::find_if(
      source.candidates, [&](std::uint32_t number) { return !components.is_hardware(number); });
  const std::uint32_t number = source.candidates.front();
  if (leaf == source.candidates.end() || !components.spans_planes(number) ||
      (components.is_hardware(number) &&
       plane_routes.size() == components.get_topology().get_config().plane_count)) {
    return {std::move(source)};
  }
  std::vector<EventSource> sources;
  sources.reserve(plane_routes.size());
  for (auto& [plane, routes] : plane_routes) {
    sources.push_back({{*leaf + 1 + plane}, std::move(routes)});
  }
  return sources;
}

}  // namespace

bool delivers_past_parts(const ComponentIndex& components, const DeliveryLog& log,
                         std::uint32_t number, std::span<const std::uint32_t> parts,
                         std::span<const std::uint32_t> other_faults) {
  return compute_bypass_gain(components, log, number, parts, other_faults) >
         compute_cost(components, number, parts);
}

std::vector<EventSource> split_into_parts(const ComponentIndex& components,
                                          const StripeSample& stripes, const DeliveryLog& log,
                                          EventSource source) {
  const std::uint32_t number = source.candidates.front();
  if (is_port_event(source.routes.front().kind)) {
    return split_port_events(components, std::move(source));
  }
  // The events of one connection are correlated, and count as one observation. The parts must
  // cover each of its planes.
  std::set<std::pair<NicId, NicId>> connections;
  std::set<std::tuple<NicId, NicId, std::uint8_t>> connection_planes;
  std::vector<SampledRoute> routes;
  for (std::size_t index = 0; index < source.routes.size();
       index += source.routes.size() / kSelectionRouteCount + 1) {
    if (const SampledRoute& route = source.routes[index];
        connection_planes.emplace(route.observer, route.peer, route.plane).second) {
      connections.emplace(route.observer, route.peer);
      routes.push_back(route);
    }
  }
  if (!components.spans_planes(number)) {
    // The widest parts cover the most routes, but may deliver on others too.
    for (const bool selects_ports : {false, true}) {
      if (selects_ports && components.get_component(number).spine != Component::kAny) {
        break;
      }
      const std::vector<std::uint32_t> parts =
          select_parts(components, number, routes, 0.0, selects_ports);
      if (parts.size() > 1 && delivers_past_parts(components, log, number, parts, {})) {
        return divide_source(components, source, parts);
      }
    }
  }
  const std::vector<std::uint32_t> parts =
      select_parts(components, number, routes, kMaxOtherRouteShare);
  // A late ACK causes losses in several planes too, on components that senders prefer.
  const auto is_preferred = [&](std::uint32_t part) {
    return static_cast<double>(
               components.sum_traffic(components.get_component(part)).data_packets) >
           components.get_nominal_traffic(part);
  };
  if (parts.size() < 2 ||
      (components.spans_planes(number) && std::ranges::any_of(parts, is_preferred))) {
    return {std::move(source)};
  }
  const FaultCoverage coverage =
      measure_coverage(components, stripes, number, source.routes,
                       [&](std::uint32_t component, Picoseconds /*time*/) {
                         return std::ranges::count(parts, component) != 0;
                       });
  // Less the sampling error.
  double other_share = (coverage.unaffected_count - std::sqrt(coverage.unaffected_count)) /
                       (coverage.total_count + 1);
  // A source that is no hardware cannot have failed, so its nominal traffic replaces a small
  // sample.
  if (!components.is_hardware(number)) {
    double part_traffic = 0.0;
    for (const std::uint32_t part : parts) {
      part_traffic += components.get_nominal_traffic(part);
    }
    other_share = std::max(other_share, 1 - part_traffic / components.get_nominal_traffic(number));
  }
  if (other_share < 1 - kMaxPartShare) {
    return {std::move(source)};
  }
  // The log-likelihood ratio of the routes' division between the parts and the rest.
  const double gain =
      static_cast<double>(connections.size()) *
      ((1 - kMaxOtherRouteShare) * std::log((1 - kMaxOtherRouteShare) / (1 - other_share)) +
       kMaxOtherRouteShare * std::log(kMaxOtherRouteShare / other_share));
  return gain > compute_cost(components, number, parts) ? divide_source(components, source, parts)
                                                        : std::vector{std::move(source)};
}

}  // namespace spray::report
