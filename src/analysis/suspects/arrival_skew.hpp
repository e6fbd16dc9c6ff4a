#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/suspects/event_attribution.hpp"
#include "analysis/suspects/stripe_sample.hpp"

namespace spray::report {

// The most by which cable lengths let one member of a stripe arrive after another.
Picoseconds compute_max_cable_skew(const Scenario& scenario);

// How much further behind the median of its stripe each sampled packet arrived than its route's
// cables explain.
class ArrivalSkews {
 public:
  // The last two arguments must outlive the object.
  ArrivalSkews(const Scenario& scenario, const ComponentIndex& components,
               const StripeSample& stripes);

  // Nothing if that member, or too much of its stripe, did not arrive.
  [[nodiscard]] std::optional<Picoseconds> find_excess_delay(std::uint32_t stripe_index,
                                                             std::uint32_t plane) const;
  // Shorter delays are within the jitter of a few queued packets.
  [[nodiscard]] Picoseconds get_min_excess_delay() const { return min_excess_delay_; }
  // An EvidenceKind::kSkewed event for each packet with a longer one, in time order.
  [[nodiscard]] std::vector<SampledRoute> list_skewed_routes() const;

  struct DelayStep {
    TimeSpan span{kNever, kNever};  // Of the run.
    int score = 0;                  // Its skewed packets, less a penalty for each other one.
    Picoseconds rise{0};
    Picoseconds level{0};      // The median excess delay.
    Picoseconds max_level{0};  // The greater of the two directions' levels.

    // Whether both directions rose at once to one level, as if the link had become longer.
    [[nodiscard]] bool is_constant() const;
  };
  // Whether the component has many sampled packets in `span`, and none of them is skewed.
  [[nodiscard]] bool is_undelayed(std::uint32_t number, TimeSpan span) const;
  // The rise at the start of the longest run of skewed packets through a component, in the
  // direction that has the lesser. A longer link delays both at once, and a queue grows in one.
  [[nodiscard]] DelayStep find_delay_step(std::uint32_t number) const;
  // The components with the best runs that share few of `routes`, which are skewed ones. A delay
  // affects every packet, so one that arrived on time counts against a component.
  [[nodiscard]] std::vector<EventSource> find_sources(const RouteIndex& routes) const;

 private:
  const ComponentIndex* components_;
  const StripeSample* stripes_;
  Picoseconds min_excess_delay_;
  // By stripe and member; kNever if unknown.
  std::vector<std::array<Picoseconds, transport::kMaxStripeSize>> excess_delays_;
};

}  // namespace spray::report
