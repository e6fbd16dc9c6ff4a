#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "analysis/verdicts/surviving_capacity.hpp"
#include "base/flat_map.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {

// The unplaced wire bytes on each NIC's ports, each leaf's fabric links and each pod's core links,
// in each direction. For each failed plane, a resource has a second backlog with the connections
// that lost that plane.
class BacklogTable {
 public:
  // The resources that one connection uses.
  struct Route {
    std::uint32_t begin = 0;  // In `route_resources_`.
    std::uint32_t end = 0;
    float rate = 0.0F;  // SurvivingCapacity::Connection::rate.
  };

  // `topology` and `capacity` must outlive the table.
  BacklogTable(const Topology& topology, SurvivingCapacity& capacity,
               const SurvivingCapacity::Epoch& epoch, PlaneMask failed_planes)
      : topology_(&topology), capacity_(&capacity), epoch_(epoch), failed_planes_(failed_planes) {}

  [[nodiscard]] Route add_route(NicId source, NicId destination);

  void prefetch_route(const Route& route) const {
    // The route can be one of an earlier table.
    prefetch_line(route_resources_.data() +
                  std::min<std::size_t>(route.begin, route_resources_.size()));
  }
  // `size` is negative for a placement.
  void add_size(const Route& route, std::int64_t size) {
    for (std::uint32_t position = route.begin; position != route.end; ++position) {
      resources_[route_resources_[position]].backlog += size;
    }
  }

  // Of the ports out of the route's source.
  [[nodiscard]] std::int64_t get_source_backlog(const Route& route) const {
    return resources_[route_resources_[route.begin]].backlog;
  }
  // The largest backlog over its capacity, in picoseconds. Infinite if one has no capacity.
  [[nodiscard]] double compute_drain_time();

 private:
  struct Resource {
    std::int64_t backlog = 0;
    double byte_time = 0.0;
    bool is_active = false;
  };

  // Of the ports of `nic` or the links of its leaf or pod. `excluded_plane` is kMaxPlaneCount for
  // none.
  void add_resource(ResourceKind kind, NicId nic, std::uint32_t excluded_plane);

  const Topology* topology_;
  SurvivingCapacity* capacity_;
  SurvivingCapacity::Epoch epoch_;
  PlaneMask failed_planes_;
  std::vector<Resource> resources_;
  FlatMap<std::uint32_t> resource_indexes_;
  std::vector<std::uint32_t> active_resources_;  // Includes those with a backlog.
  std::vector<std::uint32_t> route_resources_;
};

}  // namespace spray::metrics
