#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "analysis/suspects/event_groups.hpp"

namespace spray::suspects {

// Hypotheses, by their component.
using Model = std::map<ComponentId, std::vector<Hypothesis>>;

// Of all `hypotheses`, ascending.
std::vector<EventId> list_events(std::span<const Hypothesis> hypotheses);
// Of the hypotheses of `components`, which are in `model`, ascending.
std::vector<EventId> list_events(const Model& model, std::span<const ComponentId> components);
// Of those of `components` that `model` has, with repetitions.
std::size_t count_events(const Model& model, std::span<const ComponentId> components);
// The one with the most events. Requires at least one.
const Hypothesis& get_largest_hypothesis(std::span<const Hypothesis> hypotheses);

// Of some events, given the rest of a likelihood.
struct Explanation {
  double gain = 0.0;  // Of `model`.
  Model model;
  int first_depth = ComponentIndex::kLinkDepth;  // Of the component that was added first.
  std::vector<std::pair<ComponentId, double>> single_gains;  // Of at least `min_single_gain`.
};

struct Restriction {
  std::function<bool(ComponentId)> is_allowed = [](ComponentId) { return true; };
  std::optional<ComponentId> deferred_component{};  // Allowed once another has been added.
  double min_single_gain = HUGE_VAL;
};

// Explains events greedily, beside a model. Each call leaves `likelihood` as it was.
struct Explainer {
  const ObservationTable& table;
  Likelihood& likelihood;
  const std::vector<bool>& are_in_model;           // By component.
  std::optional<ComponentId> removed_component{};  // It counts as absent from the model.

  // Adds the best allowed component while the score rises, and then refits or removes each.
  [[nodiscard]] Explanation explain_events(std::span<const EventId> events,
                                           const Restriction& restriction) const;
  // Repeats that with narrower components, which a wide one that is added first can hide, down to
  // the depth of `component`, and with only those of the model.
  [[nodiscard]] std::vector<Explanation> explain_at_each_depth(
      ComponentId component, std::span<const EventId> events, const Restriction& restriction) const;
  // The best hypotheses on `component` for those of `events` that are on its routes. The gain is
  // before the component's cost.
  [[nodiscard]] Likelihood::Fit fit_component(ComponentId component,
                                              std::span<const EventId> events) const;

 private:
  class GroupQueue;

  [[nodiscard]] bool is_in_model(ComponentId component) const;
  // As Likelihood::compute_component_cost, but 0 if the model has it.
  [[nodiscard]] double compute_added_cost(ComponentId component) const;
  // Its gain is less compute_added_cost.
  [[nodiscard]] Likelihood::Fit fit_group(const ComponentEvents& group) const;
  // The gain of that fit, or an upper bound on it if that is at most `min_gain`.
  [[nodiscard]] double bound_gain(const ComponentEvents& group, double min_gain) const;
  // Lets the idle threads fill the likelihood's cache with the gains of the first groups of
  // `queue`. Returns how many groups that covered.
  std::size_t prefetch_gains(std::span<const ComponentEvents> groups, GroupQueue& queue) const;
  // These add hypotheses to the likelihood and to `result`. The first returns their groups in
  // order.
  std::vector<const ComponentEvents*> add_best_groups(std::span<const ComponentEvents> groups,
                                                      std::size_t event_count,
                                                      const Restriction& restriction,
                                                      Explanation& result) const;
  void add_fit(ComponentId component, Likelihood::Fit fit, Explanation& result) const;
};

}  // namespace spray::suspects
