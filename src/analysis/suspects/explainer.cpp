#include "analysis/suspects/explainer.hpp"

#include <algorithm>
#include <bit>
#include <queue>
#include <ranges>
#include <tuple>

#include "base/bucket_sort.hpp"
#include "base/prefetch.hpp"

namespace spray::suspects {
namespace {

constexpr std::size_t kLookahead = 12;  // In groups, for prefetching.

std::vector<EventId> merge_events(auto&& hypotheses) {
  std::vector<EventId> events;
  for (const Hypothesis& hypothesis : hypotheses) {
    events.insert(events.end(), hypothesis.events.begin(), hypothesis.events.end());
  }
  if (!std::ranges::is_sorted(events)) {
    std::ranges::stable_sort(events);  // Faster than std::sort on ascending runs.
  }
  events.erase(std::unique(events.begin(), events.end()), events.end());
  return events;
}

}  // namespace

std::vector<EventId> list_events(std::span<const Hypothesis> hypotheses) {
  return merge_events(hypotheses);
}

std::vector<EventId> list_events(const Model& model, std::span<const ComponentId> components) {
  const auto get_hypotheses = [&](ComponentId id) { return std::span(model.at(id)); };
  return merge_events(components | std::views::transform(get_hypotheses) | std::views::join);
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

bool Explainer::is_in_model(ComponentId component) const {
  return component != removed_component && are_in_model[component];
}

double Explainer::compute_added_cost(ComponentId component) const {
  return is_in_model(component) ? 0.0 : likelihood.compute_component_cost(component);
}

Likelihood::Fit Explainer::fit_component(ComponentId component,
                                         std::span<const EventId> events) const {
  return likelihood.fit_component(component, table.select_events(component, events),
                                  /*extends_fault=*/false);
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
    results.at(index) =
        Explainer{table, own_likelihood, are_in_model, removed_component}.explain_events(
            events,
            {is_allowed, std::nullopt, index == 0 ? restriction.min_single_gain : HUGE_VAL});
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
    return component == restriction.deferred_component || restriction.is_allowed(component)
               ? compute_added_cost(component)
               : HUGE_VAL;
  });
  Explanation result;
  const std::vector<const ComponentEvents*> added_groups =
      add_best_groups(groups.get_groups(), events.size(), restriction, result);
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

// Bounds on gains with the indexes of their groups, the largest first. Most of its initial entries
// are removed once and for all, so those are a sorted array and only later ones are a heap.
class Explainer::GroupQueue {
 public:
  using Entry = std::pair<double, std::size_t>;

  // `entries` have positive gains and ascending indexes.
  explicit GroupQueue(std::vector<Entry> entries) : sorted_entries_(std::move(entries)) {
    // The bits of positive numbers are in their order.
    sort_by_buckets(std::span(sorted_entries_),
                    [](const Entry& entry) { return std::bit_cast<std::int64_t>(entry.first); });
  }

  // 0 if the queue is empty.
  [[nodiscard]] double get_top_gain() const {
    return is_heap_first()           ? heap_.top().first
           : sorted_entries_.empty() ? 0.0
                                     : sorted_entries_.back().first;
  }
  // Of a group that is popped about `distance` entries later, or else 0.
  [[nodiscard]] std::size_t get_later_index(std::size_t distance) const {
    return distance < sorted_entries_.size()
               ? sorted_entries_.rbegin()[static_cast<std::ptrdiff_t>(distance)].second
               : 0;
  }
  // Requires an entry.
  Entry pop_entry() {
    const bool is_from_heap = is_heap_first();
    const Entry entry = is_from_heap ? heap_.top() : sorted_entries_.back();
    is_from_heap ? heap_.pop() : sorted_entries_.pop_back();
    return entry;
  }
  // Ignores an entry without a positive gain.
  void push_entry(const Entry& entry) {
    if (entry.first <= 0) {
      return;
    }
    if (sorted_entries_.empty() || entry > sorted_entries_.back()) {
      sorted_entries_.push_back(entry);
    } else {
      heap_.push(entry);
    }
  }

 private:
  [[nodiscard]] bool is_heap_first() const {
    return !heap_.empty() && (sorted_entries_.empty() || heap_.top() > sorted_entries_.back());
  }

  std::vector<Entry> sorted_entries_;  // Ascending.
  std::priority_queue<Entry> heap_;
};

double Explainer::bound_gain(const ComponentEvents& group, double min_gain) const {
  double max_gain = -kMinHypothesisCost - group.cost;
  for (const ComponentEvent event : group.events) {
    max_gain += likelihood.get_max_gain(event.id);
  }
  return max_gain <= min_gain ? max_gain
                              : likelihood.compute_gain(group.component, group.events,
                                                        is_in_model(group.component)) -
                                    group.cost;
}

std::size_t Explainer::prefetch_gains(std::span<const ComponentEvents> groups,
                                      GroupQueue& queue) const {
  // The work for a thread repays its start, and later additions outdate few of the gains.
  constexpr std::size_t kThreadEventCount = 16384;
  constexpr std::size_t kTaskEventCount = 256;
  ThreadBudget& threads = likelihood.get_threads();
  const std::size_t max_event_count = (threads.get_idle_count() + 1) * kThreadEventCount;
  std::vector<GroupQueue::Entry> entries;
  std::vector<std::size_t> task_ends{0};  // In `entries`.
  std::size_t event_count = 0;
  std::size_t task_event_count = 0;
  while (queue.get_top_gain() > 0 && event_count < max_event_count) {
    entries.push_back(queue.pop_entry());
    prefetch_line(&groups[queue.get_later_index(kLookahead)]);
    // A large group occupies only one thread.
    const std::size_t count =
        std::min(groups[entries.back().second].events.size(), kThreadEventCount);
    event_count += count;
    task_event_count += count;
    if (task_event_count >= kTaskEventCount) {
      task_ends.push_back(entries.size());
      task_event_count = 0;
    }
  }
  task_ends.push_back(entries.size());
  const auto get_group = [&](std::size_t index) -> const ComponentEvents& {
    return groups[entries[std::min(index, entries.size() - 1)].second];
  };
  std::atomic<std::size_t> next_task = 1;
  threads.run_on_idle_threads(event_count / kMinParallelEventCount + 1, [&] {
    for (std::size_t task = next_task++; task < task_ends.size(); task = next_task++) {
      for (std::size_t index = task_ends[task - 1]; index < task_ends[task]; ++index) {
        // Most groups have few events, and their time would be that of dependent cache misses.
        prefetch_line(&get_group(index + kLookahead / 2));
        prefetch_line(get_group(index + kLookahead / 3).events.data());
        likelihood.prefetch_event(get_group(index + kLookahead / 6).events.front());
        const double next_gain = index + 1 < entries.size() ? entries[index + 1].first : 0.0;
        std::ignore = bound_gain(get_group(index), next_gain / 2);
      }
    }
  });
  for (std::size_t index = entries.size(); index-- != 0;) {
    queue.push_entry(entries[index]);
  }
  return entries.size();
}

// An added hypothesis only lowers the gains of the others, so a stale gain is an upper bound.
std::vector<const ComponentEvents*> Explainer::add_best_groups(
    std::span<const ComponentEvents> groups, std::size_t event_count,
    const Restriction& restriction, Explanation& result) const {
  std::vector<GroupQueue::Entry> entries;
  GroupQueue::Entry deferred_entry;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const ComponentEvents& group = groups[index];
    double gain = std::max(group.max_gain - kMinHypothesisCost, 0.0) - group.cost;
    if (group.component == restriction.deferred_component) {
      deferred_entry = {gain, index};
      continue;
    }
    gain = gain >= restriction.min_single_gain ? bound_gain(group, -HUGE_VAL) : gain;
    if (gain >= restriction.min_single_gain) {
      result.single_gains.emplace_back(group.component, gain);
    }
    if (gain > 0) {
      entries.emplace_back(gain, index);
    }
  }
  GroupQueue queue(std::move(entries));
  std::vector<const ComponentEvents*> added_groups;
  for (std::size_t prefetched_count = 0; queue.get_top_gain() > 0;) {
    if (prefetched_count == 0 && likelihood.uses_threads(event_count)) {
      prefetched_count = prefetch_gains(groups, queue);
    }
    prefetched_count -= prefetched_count != 0 ? 1 : 0;
    prefetch_line(&groups[queue.get_later_index(kLookahead)]);
    prefetch_line(groups[queue.get_later_index(kLookahead / 2)].events.data());
    likelihood.prefetch_event(groups[queue.get_later_index(kLookahead / 4)].events.front());
    const std::size_t index = queue.pop_entry().second;
    const double next_gain = queue.get_top_gain();
    const ComponentEvents& group = groups[index];
    const double gain = bound_gain(group, next_gain / 2);
    if (gain <= 0) {
      continue;
    }
    if (gain < next_gain) {
      queue.push_entry({gain, index});
      continue;
    }
    add_fit(group.component, fit_group(group), result);
    if (added_groups.empty()) {
      result.first_depth =
          table.get_components().get_depth(table.get_components().get_site(group.component));
      queue.push_entry(deferred_entry);
    }
    added_groups.push_back(&group);
  }
  return added_groups;
}

}  // namespace spray::suspects
