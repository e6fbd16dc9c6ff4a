#include "metrics/path_evidence.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace spray::metrics {
namespace {

// Bijective.
std::uint64_t hash_route(const RouteEvents& events) {
  return mix_bits(std::uint64_t{events.observer} << 32 | events.peer);
}

}  // namespace

void RouteSample::add_events(const RouteEvents& events) {
  event_count += events.count;
  const auto route = std::ranges::lower_bound(routes, hash_route(events), {}, hash_route);
  if (route != routes.end() && hash_route(*route) == hash_route(events)) {
    route->count += events.count;
    route->first_time = std::min(route->first_time, events.first_time);
    route->excess_delay_ns += events.excess_delay_ns;
  } else if (routes.size() < kMaxRouteCount) {
    routes.insert(route, events);
  } else if (route != routes.end()) {
    std::shift_right(route, routes.end(), 1);
    *route = events;
  }
}

void RouteSample::merge(const RouteSample& other) {
  const std::int64_t total_count = event_count + other.event_count;
  for (const RouteEvents& events : other.routes) {
    add_events(events);
  }
  event_count = total_count;
}

void LeafTraffic::merge(const LeafTraffic& other) {
  links.resize(std::max(links.size(), other.links.size()));
  for (std::size_t index = 0; index < other.links.size(); ++index) {
    links[index].data_packets += other.links[index].data_packets;
    links[index].marked_packets += other.links[index].marked_packets;
  }
}

void LinkOutages::merge(const LinkOutages& other) {
  loss_count += other.loss_count;
  outage_loss_count += other.outage_loss_count;
  outage_count += other.outage_count;
}

void PathEvidence::merge(const PathEvidence& other) {
  samples.merge(other.samples);
  traffic.merge(other.traffic);
  outages.merge(other.outages);
}

}  // namespace spray::metrics
