#include "report/uniform_losses.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <unordered_map>

namespace spray::report {
namespace {

// Fewer unexplained losses name nothing: in all planes, and in one.
constexpr std::size_t kMinTotalLossCount = 24;
constexpr std::size_t kMinPlaneLossCount = 3;
// Congestion leaves up to a third of its losses unexplained.
constexpr double kMinUnexplainedLossShare = 0.5;
// A narrower component explains its losses if it has this many, at this many times the rate of the
// other routes. Uniform loss gives a ratio of 2, between routes of four links and of two.
constexpr double kMinPartLossCount = 6.0;
constexpr double kMinPartRateRatio = 4.0;
constexpr double kMinPartHazardRatio = 2.0;  // The same for a suspect that other evidence revealed.
// A component on this share of the losses is a candidate too.
constexpr double kMinCandidateLossShare = 0.95;

// By the number of each component on their routes, and under 0: the packets of `planes` that were
// sent through component `number` in `span`.
std::unordered_map<std::uint32_t, DeliveryCounts> count_packets_by_component(
    const ComponentIndex& components, const DeliveryLog& log, std::uint32_t number,
    PlaneMask planes, TimeSpan span, const RoutePredicate& has_suspect) {
  std::unordered_map<std::uint32_t, DeliveryCounts> counts;
  for (const std::uint32_t index : log.find_stripes(number, span)) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    SampledRoute route = log.get_route(index);
    visit_planes(stripe.sent & planes, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      if (!has_suspect(route)) {
        const auto add_packet = [&](std::uint32_t part) {
          counts[part].add_stripe(stripe, PlaneMask{1} << plane);
        };
        add_packet(0);
        components.visit_components(route, add_packet);
      }
    });
  }
  return counts;
}

bool has_excess_rate(const DeliveryCounts& part, const DeliveryCounts& total) {
  return part.unexplained >= kMinPartLossCount &&
         part.unexplained * (total.sent - part.sent) >
             kMinPartRateRatio * (total.unexplained - part.unexplained + 1) * part.sent;
}

// Adds up over the links of a route, unlike the share of lost packets.
double compute_loss_hazard(const DeliveryCounts& counts) {
  return -std::log(1 - counts.lost / (counts.sent + 1));
}

}  // namespace

std::vector<EventSource> find_uniform_losses(const ComponentIndex& components,
                                             const DeliveryLog& log, std::uint32_t number,
                                             std::span<const SampledRoute> routes,
                                             const RoutePredicate& has_suspect) {
  if (routes.size() < kMinTotalLossCount) {
    return {};
  }
  std::vector<std::uint32_t> candidates{number};
  for (const std::uint32_t other :
       list_common_components(components, routes, kMinCandidateLossShare)) {
    if (components.spans_planes(other) && components.is_hardware(other)) {
      return {};  // One NIC or host is the simpler cause.
    }
    if (components.spans_planes(other) && other != number) {
      candidates.push_back(other);
    }
  }
  std::map<std::uint32_t, std::vector<SampledRoute>> plane_routes;
  for (const SampledRoute& route : routes) {
    plane_routes[route.plane].push_back(route);
  }
  PlaneMask planes = 0;
  for (const auto& [plane, losses] : plane_routes) {
    planes |= losses.size() >= kMinPlaneLossCount ? PlaneMask{1} << plane : 0;
  }
  const Picoseconds delay = get_detection_time(components.get_topology().get_config());
  auto counts = count_packets_by_component(
      components, log, number, planes,
      {routes.front().first_time - delay, routes.back().first_time - delay}, has_suspect);
  const DeliveryCounts total = counts[0];
  const auto has_lossy_part = [&](const SampledRoute& route) {
    bool has_part = false;
    components.visit_components(route, [&](std::uint32_t part) {
      has_part = has_part || has_excess_rate(counts[part], total);
    });
    return has_part;
  };
  if (static_cast<double>(routes.size()) < kMinUnexplainedLossShare * total.lost ||
      2 * std::ranges::count_if(routes, has_lossy_part) > std::ssize(routes)) {
    return {};
  }
  std::vector<EventSource> sources;
  for (auto& [plane, losses] : plane_routes) {
    if (losses.size() >= kMinPlaneLossCount &&
        static_cast<double>(losses.size()) >= kMinUnexplainedLossShare * counts[1 + plane].lost) {
      EventSource& source = sources.emplace_back(EventSource{candidates, std::move(losses)});
      for (std::uint32_t& candidate : source.candidates) {
        candidate += 1 + plane;
      }
    }
  }
  return sources.size() > 1 ? sources : std::vector<EventSource>{};
}

void remove_similar_parts(const ComponentIndex& components, const DeliveryLog& log,
                          std::uint32_t number, FaultSet& faults) {
  const std::vector<SampledRoute>& routes = faults.get_fault(number).routes;
  const Picoseconds delay = get_detection_time(components.get_topology().get_config());
  const TimeSpan span{routes.front().first_time - delay, routes.back().first_time - delay};
  const double max_hazard =
      kMinPartHazardRatio * compute_loss_hazard(log.count_packets(number, span));
  const auto is_inside = [&](const SampledRoute& route) {
    return components.is_on_route(number, route) && route.first_time >= span.start;
  };
  std::vector<std::uint32_t> parts;
  for (const auto& [part, fault] : faults) {
    if (part != number && fault.get_evidence_class() == metrics::EvidenceKind::kLost &&
        std::ranges::all_of(fault.routes, is_inside) &&
        compute_loss_hazard(log.count_packets(part, span)) < max_hazard) {
      parts.push_back(part);
    }
  }
  for (const std::uint32_t part : parts) {
    faults.remove_fault(part);
  }
}

}  // namespace spray::report
