#include "analysis/suspects/explainer.hpp"

#include <algorithm>
#include <queue>

#include "base/portable_math.hpp"

namespace spray::suspects {

std::vector<EventId> list_events(std::span<const Hypothesis> hypotheses) {
  std::vector<EventId> events;
  for (const Hypothesis& hypothesis : hypotheses) {
    events.insert(events.end(), hypothesis.events.begin(), hypothesis.events.end());
  }
  std::ranges::sort(events);
  events.erase(std::unique(events.begin(), events.end()), events.end());
  return events;
}

std::size_t count_events(const Model& model, std::span<const ComponentId> components) {
  std::size_t count = 0;
  for (const ComponentId component : components) {
    if (const auto entry = model.find(component); entry != model.end()) {
      for (const Hypothesis& hypothesis : entry->second) {
        count += hypothesis.events.size();
      }
    }
  }
  return count;
}

const Hypothesis& get_largest_hypothesis(std::span<const Hypothesis> hypotheses) {
  return *std::ranges::max_element(hypotheses, {},
                                   [](const Hypothesis& entry) { return entry.events.size(); });
}

double compute_component_cost(const ComponentIndex& components, ComponentId component) {
  // The switches of one index fail together less often than one does.
  constexpr double kSwitchSetCost = 3.0;
  return approximate_log(components.count_peers(component)) +
         (components.is_switch_set(component) ? kSwitchSetCost : 0.0);
}

bool Explainer::is_in_model(ComponentId component) const {
  return component != removed_component && model.contains(component);
}

double Explainer::compute_added_cost(ComponentId component) const {
  return is_in_model(component) ? 0.0 : compute_component_cost(table.get_components(), component);
}

Likelihood::Fit Explainer::fit_component(ComponentId component,
                                         std::span<const EventId> events) const {
  std::vector<ComponentEvent> component_events;
  for (const EventId id : events) {
    table.visit_components(id, [&](ComponentId other, ComponentEvent event) {
      if (other == component) {
        component_events.push_back(event);
      }
    });
  }
  return likelihood.fit_component(component, component_events, /*extends_fault=*/false);
}

std::vector<Explanation> Explainer::explain_at_each_depth(ComponentId component,
                                                          std::span<const EventId> events,
                                                          const Restriction& restriction) const {
  const auto get_depth = [&components = table.get_components()](ComponentId id) {
    return components.get_depth(components.get_site(id));
  };
  // By the least depth. The last has only the components of the model.
  constexpr int kKnownIndex = ComponentIndex::kLinkDepth + 1;
  std::array<std::optional<Explanation>, kKnownIndex + 1> results;
  const auto explain_from_depth = [&](std::size_t index, Likelihood& own_likelihood) {
    const auto is_allowed = [&](ComponentId other) {
      return (index == kKnownIndex ? is_in_model(other)
                                   : get_depth(other) >= static_cast<int>(index)) &&
             restriction.is_allowed(other);
    };
    results.at(index) = Explainer{table, own_likelihood, model, removed_component}.explain_events(
        events, {is_allowed, std::nullopt, index == 0 ? restriction.min_single_gain : HUGE_VAL});
  };
  // With threads, all run at once, before it is known which are needed.
  if (likelihood.uses_threads(events.size())) {
    likelihood.run_tasks(results.size(), events.size(), explain_from_depth);
  }
  std::vector<Explanation> explanations;
  const auto append_result = [&](int index) {
    if (!results.at(index)) {
      explain_from_depth(index, likelihood);
    }
    explanations.push_back(std::move(results.at(index)).value());
  };
  for (int depth = 0; depth <= ComponentIndex::kLinkDepth;
       depth = std::max(explanations.back().first_depth + 1, get_depth(component))) {
    append_result(depth);
  }
  if (get_depth(component) < ComponentIndex::kLinkDepth) {
    append_result(kKnownIndex);
  }
  return explanations;
}

Explanation Explainer::explain_events(std::span<const EventId> events,
                                      const Restriction& restriction) const {
  const Likelihood::Restorer restorer(likelihood, events);
  const EventGroups groups(table, likelihood, events, [&](ComponentId component) {
    return component == restriction.deferred_component || restriction.is_allowed(component);
  });
  Explanation result;
  const std::vector<const ComponentEvents*> added_groups =
      add_best_groups(groups.get_groups(), restriction, result);
  // The last one has been fitted with all others.
  for (std::size_t index = 0; index + 1 < added_groups.size(); ++index) {
    const ComponentEvents& group = *added_groups[index];
    Likelihood::Fit old_fit{-compute_added_cost(group.component),
                            std::move(result.model.extract(group.component).mapped())};
    for (const Hypothesis& hypothesis : old_fit.hypotheses) {
      old_fit.gain -= likelihood.remove_hypothesis(hypothesis);
    }
    result.gain -= old_fit.gain;
    Likelihood::Fit fit = fit_group(group);
    if (std::max(fit.gain, old_fit.gain) > 0) {
      add_fit(group.component, std::move(fit.gain > old_fit.gain ? fit : old_fit), result);
    }
  }
  return result;
}

Likelihood::Fit Explainer::fit_group(const ComponentEvents& group) const {
  Likelihood::Fit fit =
      likelihood.fit_component(group.component, group.events, is_in_model(group.component));
  fit.gain -= compute_added_cost(group.component);
  return fit;
}

void Explainer::add_fit(ComponentId component, Likelihood::Fit fit, Explanation& result) const {
  for (const Hypothesis& hypothesis : fit.hypotheses) {
    result.gain += likelihood.add_hypothesis(hypothesis);
  }
  result.gain -= compute_added_cost(component);
  result.model[component] = std::move(fit.hypotheses);
}

// An added hypothesis only lowers the gains of the others, so a stale gain is an upper bound.
std::vector<const ComponentEvents*> Explainer::add_best_groups(
    std::span<const ComponentEvents> groups, const Restriction& restriction,
    Explanation& result) const {
  const auto compute_gain = [&](const ComponentEvents& group) {
    return likelihood.compute_gain(group.component, group.events, is_in_model(group.component));
  };
  std::priority_queue<std::pair<double, std::size_t>> queue;
  std::pair<double, std::size_t> deferred_entry;
  std::vector<double> costs(groups.size());
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const ComponentEvents& group = groups[index];
    costs[index] = compute_added_cost(group.component);
    double gain = std::max(group.max_gain - kMinHypothesisCost, 0.0) - costs[index];
    if (group.component == restriction.deferred_component) {
      deferred_entry = {gain, index};
      continue;
    }
    if (group.max_gain <= costs[index]) {
      continue;
    }
    gain = gain >= restriction.min_single_gain ? compute_gain(group) - costs[index] : gain;
    if (gain >= restriction.min_single_gain) {
      result.single_gains.emplace_back(group.component, gain);
    }
    if (gain > 0) {
      queue.emplace(gain, index);
    }
  }
  std::vector<const ComponentEvents*> added_groups;
  while (!queue.empty() && queue.top().first > 0) {
    const std::size_t index = queue.top().second;
    queue.pop();
    const double next_gain = queue.empty() ? 0.0 : std::max(queue.top().first, 0.0);
    const ComponentEvents& group = groups[index];
    double max_gain = -kMinHypothesisCost - costs[index];
    for (const ComponentEvent event : group.events) {
      max_gain += likelihood.get_max_gain(event.id);
    }
    const double gain = max_gain <= next_gain / 2 ? max_gain : compute_gain(group) - costs[index];
    if (gain <= 0) {
      continue;
    }
    if (gain < next_gain) {
      queue.emplace(gain, index);
      continue;
    }
    add_fit(group.component, fit_group(group), result);
    if (added_groups.empty()) {
      result.first_depth =
          table.get_components().get_depth(table.get_components().get_site(group.component));
      queue.push(deferred_entry);
    }
    added_groups.push_back(&group);
  }
  return added_groups;
}

}  // namespace spray::suspects
