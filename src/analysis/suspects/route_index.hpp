#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/suspects/component_index.hpp"

namespace spray::report {

// One route of a metrics::EventSample.
struct SampledRoute : metrics::RouteEvents {
  double scale = 1.0;  // The events that each sampled one stands for.

  [[nodiscard]] double estimate_count() const { return count * scale; }
};

inline double sum_events(std::span<const SampledRoute> routes) {
  double count = 0.0;
  for (const SampledRoute& route : routes) {
    count += route.estimate_count();
  }
  return count;
}

// From `start` up to `end`, inclusive.
struct TimeSpan {
  Picoseconds start{0};
  Picoseconds end = kNever;

  [[nodiscard]] bool contains(Picoseconds time) const { return start <= time && time <= end; }
};

// An event usually follows its packet by at most this.
inline Picoseconds get_detection_time(const FabricConfig& fabric) {
  return 2 * fabric.get_unloaded_round_trip();
}

// The longest time from a packet's departure until its sender declares it lost, unless the sender
// backs off: a round trip and three full queues, with a margin.
inline Picoseconds compute_loss_declaration_delay(const FabricConfig& fabric) {
  return 2 * get_detection_time(fabric) +
         4 * fabric.link_rate.compute_serialization_delay(fabric.port_buffer_size);
}

// In time order, and without the losses that proved spurious.
std::vector<SampledRoute> list_sampled_routes(const Topology& topology,
                                              const metrics::PathEvidence& evidence,
                                              metrics::EvidenceKind kind);

// Congestion can reach the other planes this many detection times earlier or later.
inline constexpr int kCongestionDetectionTimes = 8;

// Splits `routes`, which are in time order, at every gap longer than twice that.
std::vector<std::span<const SampledRoute>> split_into_bursts(std::span<const SampledRoute> routes,
                                                             const FabricConfig& fabric);

// The numbers of the components that are on at least `min_share` of `routes`, ascending.
std::vector<std::uint32_t> list_common_components(const ComponentIndex& components,
                                                  std::span<const SampledRoute> routes,
                                                  double min_share);

// Finds the routes through a component.
class RouteIndex {
 public:
  // `routes` must be in time order.
  RouteIndex(const ComponentIndex& components, std::vector<SampledRoute> routes);

  [[nodiscard]] std::span<const SampledRoute> get_routes() const { return routes_; }
  // Ascending indexes into get_routes.
  [[nodiscard]] std::span<const std::uint32_t> find_routes(std::uint32_t number) const {
    return routes_.empty()
               ? std::span(route_indexes_)
               : std::span(route_indexes_)
                     .subspan(offsets_[number], offsets_[number + 1] - offsets_[number]);
  }
  [[nodiscard]] std::span<const std::uint32_t> find_routes(std::uint32_t number,
                                                           TimeSpan span) const;
  [[nodiscard]] double count_events(std::uint32_t number, TimeSpan span = {}) const;

 private:
  std::vector<SampledRoute> routes_;
  std::vector<std::uint32_t> offsets_;  // By component, into route_indexes_.
  std::vector<std::uint32_t> route_indexes_;
};

}  // namespace spray::report
