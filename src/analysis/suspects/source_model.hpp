#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/suspects/stripe_sample.hpp"

namespace spray::report {

// What the events of one kind are proportional to: a component's packets, or for port events its
// ports. Epochs are numbered from 0, and only those with an event count.
class Exposure {
 public:
  // `routes` are in time order. The first two arguments must outlive the exposure.
  Exposure(const ComponentIndex& components, const StripeSample& stripes,
           std::span<const SampledRoute> routes, std::uint32_t min_epoch_shift);

  [[nodiscard]] std::size_t get_epoch_count() const { return spans_.size(); }
  [[nodiscard]] std::uint32_t get_epoch(std::uint32_t route_index) const {
    return epochs_[route_index];
  }
  // In which the packets of the epoch's events were sent.
  [[nodiscard]] TimeSpan get_span(std::uint32_t epoch) const { return spans_[epoch]; }
  // In the whole run.
  [[nodiscard]] double get_total(std::uint32_t number) const;
  // The part of that in one epoch. Positive.
  [[nodiscard]] double get_share(std::uint32_t number, std::uint32_t epoch) const;
  // In the epoch of an event at `time`.
  [[nodiscard]] double estimate_at(std::uint32_t number, Picoseconds time) const;

 private:
  // The fewer stripes a component has, the closer the result is to `prior_share`.
  [[nodiscard]] double estimate_share(std::uint32_t number, double stripe_count,
                                      std::uint32_t epoch, double prior_share) const;

  const ComponentIndex* components_;
  const StripeSample* stripes_;
  metrics::EvidenceKind kind_;
  std::vector<std::uint32_t> epochs_;       // By route.
  std::vector<TimeSpan> spans_;             // By epoch.
  double span_overlap_ = 1.0;               // A span's length over an epoch's.
  std::vector<double> fabric_shares_;       // By epoch.
  std::vector<double> nic_stripe_counts_;   // In the whole run.
  std::vector<double> host_stripe_counts_;  // The same.
  std::vector<double> leaf_shares_;         // By leaf and epoch.
};

// The events of one component, as a Poisson process with a rate of its own in each epoch. Their
// division among the epochs has a Dirichlet prior around that of the exposure. Its concentration
// is the likeliest of a few, from a single burst to a constant rate.
class SourceModel {
 public:
  struct Change {
    std::uint32_t epoch;
    double weight;  // Added events.
  };

  // `exposure` must outlive the model.
  SourceModel(const Exposure& exposure, std::uint32_t number)
      : exposure_(&exposure), number_(number), total_exposure_(exposure.get_total(number)) {}

  [[nodiscard]] double get_weight() const { return fit_.weight; }
  [[nodiscard]] std::span<const double> get_epoch_weights() const { return weights_; }
  // The rate that the events predict for `epoch`, without `excluded_weight` of that epoch's.
  [[nodiscard]] double predict_rate(std::uint32_t epoch, double excluded_weight = 0.0) const;

  // Returns the gain in log-likelihood. An epoch may be in `changes` only once.
  [[nodiscard]] double evaluate_changes(std::span<const Change> changes) const {
    return compute_fit(changes).log_likelihood - fit_.log_likelihood;
  }
  void apply_changes(std::span<const Change> changes);

 private:
  static constexpr std::array kConcentrations{1.0, 16.0, 256.0, 1e5};

  struct Fit {
    double weight = 0.0;
    double log_likelihood = 0.0;
    double concentration = kConcentrations.back();
    std::array<double, kConcentrations.size()> epoch_terms{};  // Of the log-likelihood, summed.
  };

  [[nodiscard]] Fit compute_fit(std::span<const Change> changes) const;

  const Exposure* exposure_;
  std::uint32_t number_;
  double total_exposure_;
  std::vector<double> weights_;  // By epoch; empty before the first change.
  std::vector<double> shares_;   // Of the exposure; the same.
  Fit fit_;
};

}  // namespace spray::report
