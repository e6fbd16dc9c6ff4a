#include "analysis/suspects/stripe_sample.hpp"

#include <algorithm>

namespace spray::report {
namespace {

std::vector<const metrics::SampledStripe*> list_stripes(const metrics::PathEvidence& evidence) {
  std::vector<const metrics::SampledStripe*> stripes;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (const metrics::SampledStripe& stripe : leaf_evidence.stripes) {
      stripes.push_back(&stripe);
    }
  }
  std::ranges::stable_sort(stripes, {}, &metrics::SampledStripe::first_time);
  return stripes;
}

std::vector<SampledRoute> list_stripe_routes(
    const Topology& topology, const metrics::PathEvidence& evidence,
    std::span<const metrics::SampledStripe* const> stripes) {
  std::vector<SampledRoute> routes;
  for (const metrics::SampledStripe* stripe : stripes) {
    const std::uint32_t leaf = topology.get_location(stripe->destination).leaf;
    routes.push_back({{stripe->source, stripe->destination, stripe->spine, 0,
                       metrics::EvidenceKind::kSkewed, 1, stripe->first_time, 0},
                      static_cast<double>(evidence.at(leaf).sampling_period)});
  }
  return routes;
}

}  // namespace

StripeSample::StripeSample(const ComponentIndex& components, const metrics::PathEvidence& evidence)
    : components_(&components),
      stripes_(list_stripes(evidence)),
      index_(components, list_stripe_routes(components.get_topology(), evidence, stripes_)),
      mean_scale_(
          stripes_.empty() ? 1.0 : index_.count_events(0) / static_cast<double>(stripes_.size())) {}

double StripeSample::count_stripes(std::uint32_t number, TimeSpan span) const {
  return index_.count_events(number, span) / mean_scale_;
}

bool StripeSample::is_delivering(std::uint32_t number, TimeSpan span,
                                 std::uint32_t ignored_number) const {
  constexpr std::size_t kLatestStripeCount = 32;
  constexpr double kMinDeliveredShare = 0.25;
  const std::uint32_t plane = components_->get_component(number).plane;
  const std::span<const std::uint32_t> indexes = find_stripes(number, span);
  const std::span<const std::uint32_t> ignored_indexes =
      ignored_number == 0 ? indexes.first(0) : find_stripes(ignored_number, span);
  double surplus = 0.0;
  for (const std::uint32_t index : indexes.last(std::min(indexes.size(), kLatestStripeCount))) {
    if (!std::ranges::binary_search(ignored_indexes, index)) {
      const metrics::SampledStripe& stripe = *stripes_[index];
      const bool has_arrived =
          plane == Component::kAny ? stripe.arrived != 0 : stripe.has_arrived(plane);
      surplus += (has_arrived ? 1.0 : 0.0) - kMinDeliveredShare;
    }
  }
  return surplus > 0.0;
}

}  // namespace spray::report
