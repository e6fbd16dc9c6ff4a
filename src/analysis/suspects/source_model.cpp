#include "analysis/suspects/source_model.hpp"

#include <algorithm>
#include <cmath>

namespace spray::report {
namespace {

constexpr std::size_t kMaxEpochCount = 2048;
constexpr double kRoundingError = 1e-6;
// Keeps the rate of port events below 1, at which rates saturate.
constexpr double kPortExposure = 1e9;

// std::lgamma writes a global, and a sweep summarizes several runs at once.
double compute_log_gamma(double value) {
  int sign = 0;
  return lgamma_r(value, &sign);
}

}  // namespace

Exposure::Exposure(const ComponentIndex& components, const StripeSample& stripes,
                   std::span<const SampledRoute> routes, std::uint32_t min_epoch_shift)
    : components_(&components), stripes_(&stripes), kind_(routes.front().kind) {
  const Picoseconds detection_time = get_detection_time(components.get_topology().get_config());
  for (std::uint32_t shift = min_epoch_shift; spans_.empty() || spans_.size() > kMaxEpochCount;
       ++shift) {
    const Picoseconds duration{std::int64_t{1} << shift};
    spans_.clear();
    epochs_.clear();
    for (const SampledRoute& route : routes) {
      if (spans_.empty() || route.first_time >= spans_.back().end) {
        const Picoseconds start = route.first_time - route.first_time % duration;
        spans_.push_back({start - detection_time, start + duration});
      }
      epochs_.push_back(static_cast<std::uint32_t>(spans_.size() - 1));
    }
    span_overlap_ = 1.0 + std::chrono::duration<double>(detection_time) / duration;
  }
  const double stripe_count = stripes.count_stripes(0);
  for (const TimeSpan& span : spans_) {
    fabric_shares_.push_back((stripes.count_stripes(0, span) / span_overlap_ + 1) /
                             (stripe_count + static_cast<double>(spans_.size())));
  }
  for (NicId nic = 0; nic < components.get_topology().get_config().get_nic_count(); ++nic) {
    nic_stripe_counts_.push_back(stripes.count_stripes(components.get_nic_number(nic)));
  }
  const FabricConfig& fabric = components.get_topology().get_config();
  for (std::uint32_t host = 0; fabric.nics_per_host > 1 && host < fabric.host_count; ++host) {
    host_stripe_counts_.push_back(stripes.count_stripes(components.get_host_number(host)));
  }
  for (std::uint32_t leaf = 0; leaf < components.get_topology().get_leaf_count(); ++leaf) {
    const std::uint32_t number = components.get_leaf_number(leaf);
    const double leaf_stripe_count = stripes.count_stripes(number);
    for (std::uint32_t epoch = 0; epoch < spans_.size(); ++epoch) {
      leaf_shares_.push_back(
          estimate_share(number, leaf_stripe_count, epoch, fabric_shares_[epoch]));
    }
  }
}

double Exposure::estimate_share(std::uint32_t number, double stripe_count, std::uint32_t epoch,
                                double prior_share) const {
  return prior_share * (stripes_->count_stripes(number, spans_[epoch]) + 1) /
         (stripe_count * prior_share * span_overlap_ + 1);
}

double Exposure::get_total(std::uint32_t number) const {
  return components_->get_exposure(number, kind_) * (is_port_event(kind_) ? kPortExposure : 1.0);
}

// Spraying gives a fabric link the same share as its leaf, and a spine that of the whole fabric.
double Exposure::get_share(std::uint32_t number, std::uint32_t epoch) const {
  if (is_port_event(kind_)) {
    return 1.0 / static_cast<double>(spans_.size());
  }
  const Component component = components_->get_component(number);
  if (component.nic != Component::kAny) {
    const std::uint32_t leaf = components_->get_topology().get_location(component.nic).leaf;
    const std::uint32_t nic_number = components_->get_nic_number(component.nic);
    return estimate_share(nic_number, nic_stripe_counts_[component.nic], epoch,
                          leaf_shares_[leaf * spans_.size() + epoch]);
  }
  if (component.host != Component::kAny) {
    return estimate_share(number, host_stripe_counts_[component.host], epoch,
                          fabric_shares_[epoch]);
  }
  return component.leaf == Component::kAny ? fabric_shares_[epoch]
                                           : leaf_shares_[component.leaf * spans_.size() + epoch];
}

double Exposure::estimate_at(std::uint32_t number, Picoseconds time) const {
  const auto span = std::ranges::upper_bound(spans_, time, {}, &TimeSpan::end);
  return get_total(number) * get_share(number, static_cast<std::uint32_t>(span - spans_.begin()));
}

double SourceModel::predict_rate(std::uint32_t epoch, double excluded_weight) const {
  const double weight = fit_.weight - excluded_weight;
  if (weight < kRoundingError) {
    return 0.0;
  }
  const double share = shares_[epoch];
  const double epoch_weight = std::max(weights_[epoch] - excluded_weight, 0.0);
  return std::min(weight * (epoch_weight + fit_.concentration * share) /
                      ((weight + fit_.concentration) * total_exposure_ * share),
                  1.0);
}

SourceModel::Fit SourceModel::compute_fit(std::span<const Change> changes) const {
  Fit fit = fit_;
  for (const auto& [epoch, added_weight] : changes) {
    const double share = exposure_->get_share(number_, epoch);
    // No packet has more than one event, so more events show that the exposure was larger.
    const auto compute_exposure_term = [&](double weight) {
      return weight * std::log(std::max(total_exposure_ * share, weight));
    };
    const double old_weight = weights_.empty() ? 0.0 : weights_[epoch];
    const double new_weight = std::max(old_weight + added_weight, 0.0);
    const double exposure_term =
        compute_exposure_term(new_weight) - compute_exposure_term(old_weight);
    for (std::size_t index = 0; index < kConcentrations.size(); ++index) {
      const double prior_weight = kConcentrations.at(index) * share;
      fit.epoch_terms.at(index) += compute_log_gamma(new_weight + prior_weight) -
                                   compute_log_gamma(old_weight + prior_weight) - exposure_term;
    }
    fit.weight += added_weight;
  }
  if (fit.weight < kRoundingError) {
    return {};
  }
  fit.log_likelihood = -HUGE_VAL;
  for (std::size_t index = 0; index < kConcentrations.size(); ++index) {
    const double concentration = kConcentrations.at(index);
    const double log_likelihood = fit.weight * std::log(fit.weight) + fit.epoch_terms.at(index) +
                                  compute_log_gamma(concentration) -
                                  compute_log_gamma(fit.weight + concentration);
    if (log_likelihood > fit.log_likelihood) {
      fit.log_likelihood = log_likelihood;
      fit.concentration = concentration;
    }
  }
  return fit;
}

void SourceModel::apply_changes(std::span<const Change> changes) {
  fit_ = compute_fit(changes);
  weights_.resize(exposure_->get_epoch_count());
  while (shares_.size() < weights_.size()) {
    shares_.push_back(exposure_->get_share(number_, static_cast<std::uint32_t>(shares_.size())));
  }
  for (const auto& [epoch, weight] : changes) {
    weights_[epoch] = std::max(weights_[epoch] + weight, 0.0);
  }
}

}  // namespace spray::report
