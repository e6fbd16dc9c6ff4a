#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "analysis/suspects/event_groups.hpp"

namespace spray::suspects {

// A confirmed suspect has a score that is this much above that of any explanation without it.
inline constexpr double kConfirmationMargin = 4.0;
// Components cover a set of events if this share is on their routes.
inline constexpr double kMinCoveredShare = 0.9;

// Hypotheses, by their component.
using Model = std::map<ComponentId, std::vector<Hypothesis>>;

// Of all `hypotheses`, ascending.
std::vector<EventId> list_events(std::span<const Hypothesis> hypotheses);
// The one with the most events. Requires at least one.
const Hypothesis& get_largest_hypothesis(std::span<const Hypothesis> hypotheses);

// Searches for the model with the highest score, which is its log likelihood less a cost for each
// component and interval.
class ModelSearch {
 public:
  // Runs the search. `table` must outlive it.
  explicit ModelSearch(const ObservationTable& table);

  [[nodiscard]] const Model& get_model() const { return model_; }
  // The wider components that would replace `component` and others at a loss below the margin.
  [[nodiscard]] std::vector<ComponentId> list_rival_parents(ComponentId component) const;
  // Has the hypotheses of the model.
  [[nodiscard]] Likelihood& get_likelihood() { return likelihood_; }

  // Explanations of some events, given the rest of the likelihood.
  struct Alternatives {
    double gain = 0.0;  // Of `model`.
    Model model;
    int first_depth = ComponentIndex::kLinkDepth;  // Of the component that was added first.
    std::vector<std::pair<ComponentId, double>> single_gains;  // Of at least `min_single_gain`.
  };
  // The best explanations of `events` without `component`, each of narrower components than the one
  // before. For a switch, none has its site in another plane. Leaves the likelihood as it was.
  [[nodiscard]] std::vector<Alternatives> find_alternatives(ComponentId component,
                                                            std::span<const EventId> events,
                                                            double min_single_gain);
  // What the score loses if `rivals` explain the events of `components`, which are in the model.
  // Leaves the model as it was.
  [[nodiscard]] double compute_replacement_loss(std::span<const ComponentId> components,
                                                std::span<const ComponentId> rivals);
  // The best hypotheses on `component` for those of `events` that are on its routes.
  [[nodiscard]] Likelihood::Fit fit_component(ComponentId component,
                                              std::span<const EventId> events);
  // What a model pays to have the component: the choice of one among those of its kind.
  [[nodiscard]] double compute_component_cost(ComponentId component) const;

 private:
  struct Restriction {
    std::function<bool(ComponentId)> is_allowed = [](ComponentId) { return true; };
    std::optional<ComponentId> deferred_component{};  // Allowed once another has been added.
    double min_single_gain = HUGE_VAL;
  };
  // Adds the best allowed component while the score rises, and then refits or removes each. Leaves
  // the likelihood as it was.
  [[nodiscard]] Alternatives explain_events(std::span<const EventId> events,
                                            const Restriction& restriction);
  // Repeats that with narrower components, which a wide one that is added first can hide, and with
  // only those of the model.
  [[nodiscard]] std::vector<Alternatives> explain_at_each_depth(ComponentId component,
                                                                std::span<const EventId> events,
                                                                Restriction restriction);
  // These add hypotheses to the likelihood and to `result`. The first returns their groups in
  // order.
  std::vector<const ComponentEvents*> add_best_groups(std::span<const ComponentEvents> groups,
                                                      const Restriction& restriction,
                                                      Alternatives& result);
  void add_fit(ComponentId component, Likelihood::Fit fit, Alternatives& result);
  // Its gain is less compute_added_cost.
  [[nodiscard]] Likelihood::Fit fit_group(const ComponentEvents& group);
  // The same gain, from a cache.
  [[nodiscard]] double compute_group_gain(const ComponentEvents& group);
  // As compute_component_cost, but 0 if the model has it.
  [[nodiscard]] double compute_added_cost(ComponentId component) const;
  void add_model(Model model);
  // Moves the component from the model to `removed`, and returns what it had added to the score.
  double remove_component(ComponentId component, Model& removed);
  // The component, once no wider ones have taken what they can of its intervals with few events.
  [[nodiscard]] Alternatives release_minor_intervals(ComponentId component,
                                                     std::span<const Hypothesis> hypotheses);
  // Replaces each spine whose other links are shown to work by the links that cover its events.
  // Their score alone would not, since each pays for its own choice and intervals.
  void split_spines();
  // These return whether they changed the model's components.
  // Replaces the component by the best explanation of its events, with it or without.
  bool replace_component(ComponentId component);
  // A NIC has the events of several planes' switches, so greedy addition can select NICs one after
  // another for those. Replaces the model by one without endpoints, if that has a higher score.
  bool restart_from_switches(std::span<const EventId> events);
  // Removes the component if the links and hosts of the model, refitted, explain its events better.
  bool extend_known_links(ComponentId component);
  // Replaces each set of components by one that contains them, if that raises the score.
  bool merge_components();
  // Adds to the `children` of a leaf the NIC links at the other ends of its routes, which can stand
  // for its own.
  void add_peer_links(ComponentId parent, std::vector<ComponentId>& children) const;
  bool merge_children(ComponentId parent, std::span<const ComponentId> children);

  const ObservationTable& table_;
  Likelihood likelihood_;
  Model model_;
  mutable LogCache logs_;
  std::set<ComponentId> whole_components_;  // They have replaced all their parts, and stay.
  // Hashes of the components that replace_component has kept, with their events at that time.
  std::set<std::uint64_t> kept_components_;
  std::multimap<ComponentId, ComponentId> rival_parents_;  // By child.
};

}  // namespace spray::suspects
