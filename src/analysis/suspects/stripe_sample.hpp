#pragma once

#include <cstdint>
#include <vector>

#include "analysis/suspects/route_index.hpp"

namespace spray::report {

// The sampled stripes of all leaves. They show when each component had traffic, whether it
// delivered that, and how late.
class StripeSample {
 public:
  // The arguments must outlive the sample.
  StripeSample(const ComponentIndex& components, const metrics::PathEvidence& evidence);

  // In time order.
  [[nodiscard]] std::span<const metrics::SampledStripe* const> get_stripes() const {
    return stripes_;
  }
  // The route of a stripe in plane 0, with its sender as the observer.
  [[nodiscard]] const SampledRoute& get_route(std::uint32_t index) const {
    return index_.get_routes()[index];
  }
  // The indexes of the stripes whose route in any plane has the component.
  [[nodiscard]] std::span<const std::uint32_t> find_stripes(std::uint32_t number,
                                                            TimeSpan span) const {
    return index_.find_routes(components_->get_all_planes(number), span);
  }

  // The stripes that each sampled one stands for.
  [[nodiscard]] double get_mean_scale() const { return mean_scale_; }
  // The traffic of a component that spans the planes, in sampled stripes.
  [[nodiscard]] double count_stripes(std::uint32_t number, TimeSpan span = {}) const;
  // Whether the component delivered its packet in a fair share of the latest stripes of `span`.
  // Senders leave out the members whose routes they have retired. Stripes through `ignored_number`,
  // unless that is 0, do not count.
  [[nodiscard]] bool is_delivering(std::uint32_t number, TimeSpan span,
                                   std::uint32_t ignored_number) const;

 private:
  const ComponentIndex* components_;
  std::vector<const metrics::SampledStripe*> stripes_;
  RouteIndex index_;
  double mean_scale_;
};

}  // namespace spray::report
