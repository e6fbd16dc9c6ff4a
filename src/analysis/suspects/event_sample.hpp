#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "analysis/metrics/keyed_table.hpp"
#include "base/units.hpp"

namespace spray::suspects {

// For routes inside a leaf, and for entropy labels.
inline constexpr std::uint16_t kNoSpine = UINT16_MAX;

// The events of one kind on one route in one epoch.
struct RouteEvents {
  NicId source;
  NicId destination;
  std::uint16_t spine;
  std::uint8_t plane;
  std::uint8_t core_code;  // See RouteLabelFormat.
  std::uint32_t count : 30;
  std::uint32_t congestion : 2;  // See append_step_evidence.
  Picoseconds first_time;
  std::int64_t excess_delay_ns;  // The sum over late packets.
};

// A bounded sample of the events of one kind that one leaf observed. Each plane and epoch is a
// stratum with a bottom-k sample of its routes, so that the burst of a failed switch displaces no
// event of another time or plane. The result does not depend on the order of add_events.
class EventSample {
 public:
  // With more, epochs double in length.
  static constexpr std::size_t kMaxStratumCount = 2048;

  // add_events keeps about this many times `total_route_limit` routes at most.
  static constexpr std::size_t kInStepLimitFactor = 4;

  struct Stratum {
    std::uint64_t event_count = 0;    // On all routes.
    std::vector<RouteEvents> routes;  // Those with the smallest hashes, in that order.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(event_count, routes);
    }
  };

  EventSample() = default;
  // An epoch lasts 2^`epoch_shift` picoseconds. A stratum keeps `max_route_count` routes.
  EventSample(std::uint16_t epoch_shift, std::uint32_t max_route_count,
              std::uint32_t total_route_limit)
      : epoch_shift_(epoch_shift),
        initial_epoch_shift_(epoch_shift),
        max_route_count_(max_route_count),
        total_route_limit_(total_route_limit) {}

  void add_events(const RouteEvents& events);
  // Halves the largest strata until all have `total_route_limit` routes, or they are tiny.
  void limit_total_size();
  // Takes the same leaf's sample of the next step.
  void merge(const EventSample& other);

  // Calls `visit(RouteEvents&)`, which must not change the route or its time.
  void visit_routes(auto visit) {
    for (auto& [key, stratum] : strata_) {
      std::ranges::for_each(stratum.routes, visit);
    }
  }

  [[nodiscard]] std::uint32_t get_epoch_shift() const { return epoch_shift_; }
  // By epoch * kMaxPlaneCount + plane.
  [[nodiscard]] const metrics::KeyedTable<std::uint64_t, Stratum>& get_strata() const {
    return strata_;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch_shift_, initial_epoch_shift_, max_route_count_, total_route_limit_, strata_);
  }

 private:
  static constexpr std::uint32_t kMinRouteCount = 2;

  [[nodiscard]] std::uint64_t hash_route(const RouteEvents& events) const;
  // Of the first of a stratum's `routes` whose hash is at least `hash`.
  [[nodiscard]] std::ptrdiff_t find_route_index(std::span<const RouteEvents> routes,
                                                std::uint64_t hash) const;
  // `routes` are of one stratum, and stand for `event_count` events.
  void add_routes(std::span<const RouteEvents> routes, std::uint64_t event_count);
  // Applies max_route_count_, and returns the number of routes.
  std::size_t truncate_strata();
  // Returns false if they are too small for that.
  bool halve_strata();
  void lengthen_epochs(std::uint32_t min_epoch_shift);

  std::uint16_t epoch_shift_ = 0;
  std::uint16_t initial_epoch_shift_ = 0;
  std::uint32_t max_route_count_ = UINT32_MAX;
  std::uint32_t total_route_limit_ = UINT32_MAX;
  metrics::KeyedTable<std::uint64_t, Stratum> strata_;
};

}  // namespace spray::suspects
