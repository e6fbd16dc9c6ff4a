#include "analysis/suspects/fault_coverage.hpp"

#include <algorithm>
#include <bit>

namespace spray::report {
namespace {

// These bound the work for one estimate.
constexpr std::size_t kMaxSpanCount = 16;
constexpr std::size_t kMaxSpanStripeCount = 64;

class CoverageCounter {
 public:
  CoverageCounter(const ComponentIndex& components, std::uint32_t number,
                  const FaultPredicate& is_faulty)
      : components_(&components), number_(number), is_faulty_(&is_faulty) {}

  // Takes the packets of `stripe` that pass the component, or for port events each of its ports.
  void add_stripe(const metrics::SampledStripe& stripe, SampledRoute route,
                  metrics::EvidenceKind kind) {
    if (!is_port_event(kind)) {
      add_route(stripe, route, /*is_port=*/false);
      return;
    }
    route.peer = stripe.source;
    add_route(stripe, route, /*is_port=*/true);
    // Only a port that sends data can be seen to be slow.
    if (kind == metrics::EvidenceKind::kPortDown) {
      route.observer = route.peer = stripe.destination;
      add_route(stripe, route, /*is_port=*/true);
    }
  }

  [[nodiscard]] FaultCoverage get_coverage() const {
    return {std::max(observed_count_, expected_count_), unaffected_count_};
  }

 private:
  void add_route(const metrics::SampledStripe& stripe, SampledRoute route, bool is_port) {
    const PlaneMask planes = components_->get_topology().get_location(route.observer).plane_mask;
    const int plane_count = std::popcount(planes);
    const double weight = components_->spans_planes(number_) ? 1.0 / plane_count : 1.0;
    visit_planes(planes, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      if (!components_->is_on_route(number_, route)) {
        return;
      }
      // Senders leave out a plane that they avoid, so the other planes show what it would carry.
      const int arrived_count = stripe.has_arrived(plane) ? 1 : 0;
      expected_count_ +=
          weight * (std::popcount(stripe.arrived) - arrived_count) / std::max(plane_count - 1, 1);
      if (is_port || arrived_count != 0) {
        bool is_affected = false;
        components_->visit_components(route, [&](std::uint32_t number) {
          is_affected = is_affected || (*is_faulty_)(number, stripe.first_time);
        });
        observed_count_ += weight;
        unaffected_count_ += is_affected ? 0.0 : weight;
      }
    });
  }

  const ComponentIndex* components_;
  std::uint32_t number_;
  const FaultPredicate* is_faulty_;
  double expected_count_ = 0.0;
  double observed_count_ = 0.0;
  double unaffected_count_ = 0.0;
};

}  // namespace

FaultCoverage measure_coverage(const ComponentIndex& components, const StripeSample& stripes,
                               std::uint32_t number, std::span<const SampledRoute> routes,
                               const FaultPredicate& is_faulty) {
  const metrics::EvidenceKind kind = routes.front().kind;
  // A port signals a fault at once, and other events follow their packets.
  const Picoseconds detection_time = get_detection_time(components.get_topology().get_config());
  const Picoseconds delay = is_port_event(kind) ? Picoseconds{0} : detection_time;
  CoverageCounter counter(components, number, is_faulty);
  Picoseconds next_time{0};
  for (std::size_t index = 0; index < routes.size(); index += routes.size() / kMaxSpanCount + 1) {
    const Picoseconds time = routes[index].first_time - delay;
    const std::span<const std::uint32_t> indexes =
        stripes.find_stripes(number, {std::max(time, next_time), time + detection_time});
    next_time = time + detection_time + Picoseconds{1};
    for (std::size_t offset = 0; offset < indexes.size();
         offset += indexes.size() / kMaxSpanStripeCount + 1) {
      counter.add_stripe(*stripes.get_stripes()[indexes[offset]],
                         stripes.get_route(indexes[offset]), kind);
    }
  }
  return counter.get_coverage();
}

}  // namespace spray::report
