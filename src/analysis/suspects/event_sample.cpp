#include "analysis/suspects/event_sample.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "base/topology.hpp"

namespace spray::suspects {

// A route that every epoch and plane selected would seem to have the events of all others.
std::uint64_t EventSample::hash_route(const RouteEvents& events) const {
  static_assert(kMaxNicCount <= 1U << 24);
  const auto epoch = static_cast<std::uint64_t>(events.first_time.count()) >> initial_epoch_shift_;
  return mix_bits(
      (std::uint64_t{events.source} << 40 | std::uint64_t{events.destination} << 16 |
       events.spine) ^
      mix_bits(epoch * kMaxPlaneCount + events.plane + (std::uint64_t{events.core_code} << 56)));
}

// The hashes are uniform up to the last, so a linear search from the expected index is short.
std::ptrdiff_t EventSample::find_route_index(std::span<const RouteEvents> routes,
                                             std::uint64_t hash) const {
  const std::uint64_t last_hash = routes.empty() ? 0 : hash_route(routes.back());
  if (routes.empty() || hash > last_hash) {
    return std::ssize(routes);
  }
  auto route = routes.begin() +
               static_cast<std::ptrdiff_t>((hash >> 32) * routes.size() / ((last_hash >> 32) + 1));
  while (hash_route(*route) < hash) {
    ++route;
  }
  while (route != routes.begin() && hash_route(route[-1]) >= hash) {
    --route;
  }
  return route - routes.begin();
}

void EventSample::add_events(const RouteEvents& events) {
  add_routes({&events, 1}, events.count);
  // The number of routes would depend on the order of thinning and of lengthening epochs.
  while (std::min(strata_.size(), kMaxStratumCount) * max_route_count_ >
             kInStepLimitFactor * total_route_limit_ &&
         halve_strata()) {
  }
  lengthen_epochs(epoch_shift_);
}

void EventSample::add_routes(std::span<const RouteEvents> routes, std::uint64_t event_count) {
  const auto epoch = static_cast<std::uint64_t>(routes.front().first_time.count()) >> epoch_shift_;
  Stratum& stratum = strata_[epoch * kMaxPlaneCount + routes.front().plane];
  stratum.event_count += event_count;
  for (const RouteEvents& events : routes) {
    const std::uint64_t hash = hash_route(events);
    const auto route = stratum.routes.begin() + find_route_index(stratum.routes, hash);
    if (route != stratum.routes.end() && hash_route(*route) == hash) {
      route->count += events.count;
      route->congestion = std::max<std::uint32_t>(route->congestion, events.congestion) & 3U;
      route->first_time = std::min(route->first_time, events.first_time);
      route->excess_delay_ns += events.excess_delay_ns;
    } else if (stratum.routes.size() < max_route_count_) {
      stratum.routes.insert(route, events);
    } else if (route != stratum.routes.end()) {
      std::shift_right(route, stratum.routes.end(), 1);
      *route = events;
    }
  }
}

void EventSample::lengthen_epochs(std::uint32_t min_epoch_shift) {
  while (epoch_shift_ < min_epoch_shift || strata_.size() > kMaxStratumCount) {
    epoch_shift_ = static_cast<std::uint16_t>(std::max(epoch_shift_ + 1U, min_epoch_shift));
    for (const auto& [key, stratum] : std::exchange(strata_, {})) {
      add_routes(stratum.routes, stratum.event_count);
    }
  }
}

std::size_t EventSample::truncate_strata() {
  std::size_t route_count = 0;
  for (auto& [key, stratum] : strata_) {
    if (stratum.routes.size() > max_route_count_) {
      stratum.routes.resize(max_route_count_);
      stratum.routes.shrink_to_fit();
    }
    route_count += stratum.routes.size();
  }
  return route_count;
}

bool EventSample::halve_strata() {
  if (max_route_count_ < 2 * kMinRouteCount) {
    return false;
  }
  max_route_count_ /= 2;
  truncate_strata();
  return true;
}

void EventSample::limit_total_size() {
  while (truncate_strata() > total_route_limit_ && halve_strata()) {
  }
}

void EventSample::merge(const EventSample& other) {
  if (other.strata_.empty()) {
    return;
  }
  if (strata_.empty()) {
    *this = other;
    return;
  }
  max_route_count_ = std::min(max_route_count_, other.max_route_count_);
  lengthen_epochs(other.epoch_shift_);
  for (const auto& [key, stratum] : other.strata_) {
    add_routes(stratum.routes, stratum.event_count);
  }
  lengthen_epochs(epoch_shift_);
  limit_total_size();
}

}  // namespace spray::suspects
