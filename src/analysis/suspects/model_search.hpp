#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "analysis/suspects/explainer.hpp"
#include "analysis/suspects/stopped_hosts.hpp"

namespace spray::suspects {

// A confirmed suspect has a score that is this much above that of any explanation without it.
inline constexpr double kConfirmationMargin = 4.0;
// Components cover a set of events if this share is on their routes.
inline constexpr double kMinCoveredShare = 0.9;
// A component's cost without a discount is that in a run with up to this many outages of its kind.
inline constexpr double kUsualFaultCount = 8.0;

// Searches for the model with the highest score, which is its log likelihood less a cost for each
// component and interval.
class ModelSearch {
 public:
  // Runs the search, whose result does not depend on `thread_count`. `table` must outlive it.
  ModelSearch(const ObservationTable& table, std::uint32_t thread_count);

  [[nodiscard]] const Model& get_model() const { return model_; }
  [[nodiscard]] const StoppedHosts& get_stopped_hosts() const { return stopped_hosts_; }
  [[nodiscard]] double compute_cost(ComponentId component) const {
    return likelihood_.compute_component_cost(component);
  }
  // What update_costs has subtracted from that.
  [[nodiscard]] double get_discount(ComponentId component) const {
    return likelihood_.get_discounts().at(table_.get_components().get_kind(component));
  }
  // Has the hypotheses of the model.
  [[nodiscard]] Likelihood& get_likelihood() { return likelihood_; }
  // Beside the model. `likelihood` is that of get_likelihood, or a copy.
  [[nodiscard]] Explainer make_explainer(
      Likelihood& likelihood, std::optional<ComponentId> removed_component = std::nullopt) const {
    return {table_, likelihood, are_in_model_, removed_component};
  }

  // What the score loses if `rivals` explain the events of `components`, which are in the model.
  // Leaves the model as it was.
  [[nodiscard]] double compute_replacement_loss(std::span<const ComponentId> components,
                                                std::span<const ComponentId> rivals);

 private:
  // What is to take the place of a component.
  struct Replacement {
    std::uint64_t key = 0;  // Of the component's events and their probabilities without it.
    Model model;            // The component refitted, or others.
    bool has_others = false;
    bool is_established = false;
  };

  // A parent that may take the place of its children.
  struct Merge {
    std::vector<EventId> events;
    double old_gain;  // Of the children.
    double gain;      // Of the parent alone.
    bool is_whole;
  };

  [[nodiscard]] Explainer get_explainer() { return make_explainer(likelihood_); }
  // Lowers the cost of each kind of link of which many had outages. Returns whether that
  // has changed a cost by much.
  bool update_costs();
  void add_model(Model model);
  // Moves the component from the model to `removed`, and returns what it had added to the score.
  double remove_component(ComponentId component, Model& removed);
  // The best explanation of the component's events, with it or without. With `known`, the result of
  // an earlier call that is returned if it still holds. Leaves `likelihood` as it was.
  [[nodiscard]] Replacement find_replacement(ComponentId component, Likelihood& likelihood,
                                             Replacement* known = nullptr) const;
  // The component, once no wider ones have taken what they can of its intervals with few events.
  [[nodiscard]] Explanation release_minor_intervals(const Explainer& explainer,
                                                    std::span<const Hypothesis> hypotheses) const;
  // Replaces each spine whose other links are shown to work by the links that cover its events.
  // Their score alone would not, since each pays for its own choice and intervals.
  void split_spines();
  // Gives the losses of stopped hosts to those hosts, in place of any other component.
  void assign_stopped_hosts();
  // These return whether they changed the model's components.
  // Replaces each component by the best explanation of its events.
  bool replace_components();
  bool replace_component(ComponentId component, Replacement* known);
  // Removes the component if the links and hosts of the model, refitted, explain its events better.
  bool extend_known_links(ComponentId component);
  // Replaces each set of components by one that contains them, if that raises the score.
  bool merge_components();
  // Adds to the `children` of a leaf the NIC links at the other ends of its routes, which can stand
  // for its own.
  void add_peer_links(ComponentId parent, std::vector<ComponentId>& children) const;
  // Of all that assess_merge reads.
  [[nodiscard]] std::uint64_t hash_merge(ComponentId parent,
                                         std::span<const ComponentId> children) const;
  // Nothing if `parent` cannot replace `children`. Leaves `likelihood` as it was.
  [[nodiscard]] std::optional<Merge> assess_merge(ComponentId parent,
                                                  std::span<const ComponentId> children,
                                                  Likelihood& likelihood) const;
  bool merge_children(ComponentId parent, std::span<const ComponentId> children);

  const ObservationTable& table_;
  Likelihood likelihood_;
  StoppedHosts stopped_hosts_;
  Model model_;
  std::vector<bool> are_in_model_;          // By component.
  std::set<ComponentId> whole_components_;  // They have replaced all their parts, and stay.
  // No explanation without them has come close, so none is sought again.
  std::set<ComponentId> established_components_;
  // Hashes of the components that replace_component has kept, with their events at that time.
  std::set<std::uint64_t> kept_components_;
  std::set<std::uint64_t> rejected_merges_;  // By hash_merge.
};

}  // namespace spray::suspects
