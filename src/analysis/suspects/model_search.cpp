#include "analysis/suspects/model_search.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <ranges>

#include "analysis/suspects/link_subset.hpp"
#include "base/hash.hpp"

namespace spray::suspects {
namespace {

constexpr double kMinImprovement = 0.5;
constexpr int kMaxRoundCount = 3;
constexpr std::size_t kMinPortCount = 4;
constexpr std::ptrdiff_t kMinRestartEndpointCount = 2;
constexpr std::size_t kMinorIntervalRatio = 3;
constexpr double kMaxMisfit = 0.7;  // For each event.
// A parent that alone loses more for each event cannot replace its children.
constexpr double kMaxMergeLoss = 1.0;
// The switches of one index fail together less often than one does.
constexpr double kSwitchSetCost = 3.0;

// Those whose events overlap in time with those of the one that has the most.
std::vector<ComponentId> list_concurrent_components(const Model& model) {
  std::map<ComponentId, Interval> spans;
  for (const auto& [component, hypotheses] : model) {
    Interval& span = spans[component] = {kNever, Picoseconds{0}, 0};
    for (const Hypothesis& hypothesis : hypotheses) {
      span = {std::min(span.begin, hypothesis.intervals.front().begin),
              std::max(span.end, hypothesis.intervals.back().end),
              span.event_count + hypothesis.events.size()};
    }
  }
  const Interval largest = std::ranges::max(std::views::values(spans), {}, &Interval::event_count);
  std::vector<ComponentId> components;
  for (const auto& [component, span] : spans) {
    if (span.begin <= largest.end && span.end >= largest.begin) {
      components.push_back(component);
    }
  }
  return components;
}

// Whether `parent` is a leaf, and `ids` have as many NICs or NIC links as it has, or nearly.
bool covers_leaf_ports(const ComponentIndex& components, ComponentId parent,
                       std::span<const ComponentId> ids) {
  if (components.get_component(parent).target != FaultTarget::kLeaf) {
    return false;
  }
  const auto count = static_cast<std::size_t>(std::ranges::count_if(ids, [&](ComponentId id) {
    return components.is_endpoint(components.get_site(id)) &&
           components.is_link(components.get_site(id)) &&
           components.spans_planes(id) == components.spans_planes(parent);
  }));
  return count >= kMinPortCount &&
         8 * count >= 7 * components.list_inner_links(components.get_site(parent)).size();
}

}  // namespace

std::vector<EventId> list_events(std::span<const Hypothesis> hypotheses) {
  std::vector<EventId> events;
  for (const Hypothesis& hypothesis : hypotheses) {
    events.insert(events.end(), hypothesis.events.begin(), hypothesis.events.end());
  }
  std::ranges::sort(events);
  events.erase(std::unique(events.begin(), events.end()), events.end());
  return events;
}

const Hypothesis& get_largest_hypothesis(std::span<const Hypothesis> hypotheses) {
  return *std::ranges::max_element(hypotheses, {},
                                   [](const Hypothesis& entry) { return entry.events.size(); });
}

ModelSearch::ModelSearch(const ObservationTable& table) : table_(table), likelihood_(table) {
  std::vector<EventId> events(table.get_events().size());
  std::iota(events.begin(), events.end(), 0);
  bool has_changed = true;
  for (int round = 0; round < kMaxRoundCount && has_changed; ++round) {
    add_model(explain_events(events, {}).model);
    // The widest first, since a part of a component has an excess only over what that explains.
    const auto keys = std::views::keys(model_);
    has_changed = false;
    for (const ComponentId component : std::vector(keys.begin(), keys.end())) {
      has_changed |= model_.contains(component) &&
                     (extend_known_links(component) || replace_component(component));
    }
    has_changed |= merge_components();
    has_changed |= round == 0 && restart_from_switches(events);
  }
  split_spines();
}

std::vector<ComponentId> ModelSearch::list_rival_parents(ComponentId component) const {
  const auto [begin, end] = rival_parents_.equal_range(component);
  const auto parents = std::views::values(std::ranges::subrange(begin, end));
  return {parents.begin(), parents.end()};
}

double ModelSearch::compute_component_cost(ComponentId component) const {
  const ComponentIndex& components = table_.get_components();
  return logs_.compute_log(components.count_peers(component)) +
         (components.is_switch_set(component) ? kSwitchSetCost : 0.0);
}

double ModelSearch::compute_added_cost(ComponentId component) const {
  return model_.contains(component) ? 0.0 : compute_component_cost(component);
}

void ModelSearch::add_model(Model model) {
  for (auto& [component, hypotheses] : model) {
    for (Hypothesis& hypothesis : hypotheses) {
      likelihood_.add_hypothesis(hypothesis);
      model_[component].push_back(std::move(hypothesis));
    }
  }
}

double ModelSearch::remove_component(ComponentId component, Model& removed) {
  double gain = -compute_component_cost(component);
  for (const Hypothesis& hypothesis : removed.insert(model_.extract(component)).position->second) {
    gain -= likelihood_.remove_hypothesis(hypothesis);
  }
  return gain;
}

bool ModelSearch::replace_component(ComponentId component) {
  Model best;
  double best_gain = remove_component(component, best);
  const std::vector<EventId> events = list_events(best[component]);
  const bool is_whole = whole_components_.contains(component);
  std::uint64_t key = hash_values(component, is_whole);
  for (const EventId id : events) {
    key += likelihood_.hash_event(id);
  }
  if (kept_components_.contains(key)) {
    add_model(std::move(best));
    return false;
  }
  // A refit also joins the hypotheses that were added one by one.
  if (Likelihood::Fit fit = fit_component(component, events); fit.gain > 0) {
    best_gain = fit.gain - compute_component_cost(component);
    best[component] = std::move(fit.hypotheses);
  }
  const auto is_other = [&](ComponentId other) { return other != component; };
  std::vector<Alternatives> all_alternatives =
      is_whole ? std::vector<Alternatives>(1)
               : explain_at_each_depth(component, events, {is_other});
  // A wide component can have the events of a link beside its own.
  const ComponentIndex& components = table_.get_components();
  if (components.spans_planes(component) || !components.is_link(components.get_site(component))) {
    const auto is_link = [&](ComponentId other) {
      return is_other(other) && components.is_link(components.get_site(other));
    };
    Alternatives split = explain_events(events, {is_link, component});
    if (!is_whole || split.model.contains(component)) {
      all_alternatives.push_back(std::move(split));
    }
  }
  all_alternatives.push_back(release_minor_intervals(component, best[component]));
  Alternatives& alternatives = *std::ranges::max_element(all_alternatives, {}, &Alternatives::gain);
  const bool is_replaced = alternatives.gain > best_gain + kMinImprovement;
  add_model(std::move(is_replaced ? alternatives.model : best));
  if (!is_replaced) {
    kept_components_.insert(key);
  }
  return is_replaced;
}

ModelSearch::Alternatives ModelSearch::release_minor_intervals(
    ComponentId component, std::span<const Hypothesis> hypotheses) {
  std::size_t largest_count = 0;
  for (const Hypothesis& hypothesis : hypotheses) {
    largest_count =
        std::max(largest_count,
                 std::ranges::max(hypothesis.intervals, {}, &Interval::event_count).event_count);
  }
  std::vector<EventId> minor_events;
  for (const Hypothesis& hypothesis : hypotheses) {
    auto event = hypothesis.events.begin();
    for (const Interval& interval : hypothesis.intervals) {
      const auto end = event + static_cast<std::ptrdiff_t>(interval.event_count);
      if (kMinorIntervalRatio * interval.event_count < largest_count) {
        minor_events.insert(minor_events.end(), event, end);
      }
      event = end;
    }
  }
  std::ranges::sort(minor_events);
  minor_events.erase(std::unique(minor_events.begin(), minor_events.end()), minor_events.end());
  Alternatives result = explain_events(
      minor_events, {[&, &components = table_.get_components()](ComponentId other) {
        return other != component && components.get_depth(components.get_site(other)) >=
                                         components.get_depth(components.get_site(component));
      }});
  if (result.model.empty()) {
    return result;
  }
  auto others = std::views::join(std::views::values(result.model));
  std::ranges::for_each(
      others, [&](const Hypothesis& hypothesis) { likelihood_.add_hypothesis(hypothesis); });
  Likelihood::Fit fit = fit_component(component, list_events(hypotheses));
  std::ranges::for_each(
      others, [&](const Hypothesis& hypothesis) { likelihood_.remove_hypothesis(hypothesis); });
  if (fit.gain > compute_component_cost(component)) {
    result.gain += fit.gain - compute_component_cost(component);
    result.model[component] = std::move(fit.hypotheses);
  }
  return result;
}

void ModelSearch::split_spines() {
  const auto keys = std::views::keys(model_);
  for (const ComponentId component : std::vector(keys.begin(), keys.end())) {
    const std::optional<CoveringLinks> cover = find_covering_links(table_, model_.at(component));
    // A link that is lossy for only some connections, as with entropy labels, also leaves a pair
    // without events.
    if (!cover || cover->score < kConfirmationMargin ||
        table_.get_components().get_component(component).spine == Component::kAny) {
      continue;
    }
    Model removed;
    remove_component(component, removed);
    add_model(explain_events(list_events(removed[component]), {[&](ComponentId id) {
                               return std::ranges::count(cover->links, id) != 0;
                             }})
                  .model);
  }
}

bool ModelSearch::restart_from_switches(std::span<const EventId> events) {
  const ComponentIndex& components = table_.get_components();
  const auto keys = std::views::keys(model_);
  const std::vector old_components(keys.begin(), keys.end());
  if (std::ranges::count_if(old_components, [&](ComponentId id) {
        return components.spans_planes(id) && components.is_endpoint(components.get_site(id));
      }) < kMinRestartEndpointCount) {
    return false;
  }
  Model old_model;
  double gain = 0.0;
  for (const ComponentId component : old_components) {
    gain -= remove_component(component, old_model);
  }
  Alternatives switches = explain_events(events, {[&](ComponentId id) {
                                           return !components.spans_planes(id) &&
                                                  !components.is_endpoint(components.get_site(id));
                                         }});
  const bool is_better = gain + switches.gain > 0;
  add_model(std::move(is_better ? switches.model : old_model));
  return is_better;
}

bool ModelSearch::extend_known_links(ComponentId component) {
  const ComponentIndex& components = table_.get_components();
  const std::vector<EventId> events = list_events(model_.at(component));
  std::map<ComponentId, std::vector<EventId>> link_events;
  std::size_t covered_count = 0;
  for (const EventId id : events) {
    bool is_covered = false;
    const Event& event = table_.get_events()[id];
    components.visit_components(
        event.route, event.plane, [&](ComponentId other, SideMask /*sides*/) {
          const SiteId site = components.get_site(other);
          if (other != component && (components.is_link(site) || components.is_host(site)) &&
              model_.contains(other)) {
            link_events[other].push_back(id);
            is_covered = true;
          }
        });
    covered_count += is_covered ? 1 : 0;
  }
  if (whole_components_.contains(component) ||
      static_cast<double>(covered_count) < kMinCoveredShare * static_cast<double>(events.size())) {
    return false;
  }
  Model removed;
  double gain = -remove_component(component, removed);
  for (const auto& [link, ids] : link_events) {
    gain -= remove_component(link, removed);
  }
  Model added;
  for (const auto& [link, ids] : link_events) {
    std::vector<EventId> all_ids;
    std::ranges::set_union(list_events(removed[link]), ids, std::back_inserter(all_ids));
    if (Likelihood::Fit fit = fit_component(link, all_ids); fit.gain > 0) {
      gain += fit.gain - compute_component_cost(link);
      add_model({{link, std::move(fit.hypotheses)}});
    }
  }
  if (gain > 0) {
    return true;
  }
  for (const auto& [link, ids] : link_events) {
    if (model_.contains(link)) {
      remove_component(link, added);
    }
  }
  add_model(std::move(removed));
  return false;
}

bool ModelSearch::merge_components() {
  std::map<ComponentId, std::vector<ComponentId>, std::greater<>> children;  // The narrowest first.
  for (const auto& [component, hypotheses] : model_) {
    for (const ComponentId parent : table_.get_components().list_parents(component)) {
      children[parent].push_back(component);
    }
  }
  rival_parents_.clear();
  bool has_changed = false;
  for (auto& [parent, components] : children) {
    std::erase_if(components, [&](ComponentId component) { return !model_.contains(component); });
    add_peer_links(parent, components);
    if (model_.contains(parent)) {
      components.push_back(parent);
    }
    if (components.size() > 1) {
      has_changed |= merge_children(parent, components);
    }
  }
  return has_changed;
}

void ModelSearch::add_peer_links(ComponentId parent, std::vector<ComponentId>& children) const {
  const ComponentIndex& components = table_.get_components();
  if (components.get_component(parent).target != FaultTarget::kLeaf ||
      children.size() < kMinPortCount) {
    return;
  }
  const auto is_on_parent = [&](EventId id) {
    const Event& event = table_.get_events()[id];
    return components.find_sides(parent, event.route, event.plane) != 0;
  };
  for (const auto& [other, hypotheses] : model_) {
    if (components.is_link(components.get_site(other)) &&
        components.is_endpoint(components.get_site(other)) &&
        std::ranges::all_of(hypotheses.front().events, is_on_parent) &&
        !components.contains(parent, other)) {
      children.push_back(other);
    }
  }
}

bool ModelSearch::merge_children(ComponentId parent, std::span<const ComponentId> children) {
  Model removed;
  double old_gain = 0.0;
  std::vector<Hypothesis> hypotheses;
  for (const ComponentId child : children) {
    old_gain += remove_component(child, removed);
    hypotheses.insert(hypotheses.end(), removed[child].begin(), removed[child].end());
  }
  const std::vector<EventId> events = list_events(hypotheses);
  Likelihood::Fit fit = fit_component(parent, events);
  double gain = fit.gain - compute_component_cost(parent);
  const std::vector<ComponentId> concurrent_children = list_concurrent_components(removed);
  const bool has_all_ports =
      covers_leaf_ports(table_.get_components(), parent, concurrent_children);
  const double max_loss =
      kMaxMergeLoss * (has_all_ports ? 2 : 1) * static_cast<double>(events.size());
  if (gain <= 0 || gain < old_gain - kConfirmationMargin - max_loss) {
    add_model(std::move(removed));
    return false;
  }
  // If all parts of a component fail together, the component has failed. They gain only from its
  // misfit.
  const bool is_whole =
      has_all_ports || (gain > old_gain - kMaxMisfit * static_cast<double>(events.size()) &&
                        table_.get_components().is_covered(parent, concurrent_children));
  add_model({{parent, std::move(fit.hypotheses)}});
  if (is_whole) {
    whole_components_.insert(parent);
    return true;
  }
  Alternatives rest = explain_events(events, {[&](ComponentId other) { return other != parent; }});
  gain += rest.gain;
  if (gain > old_gain + kMinImprovement) {
    add_model(std::move(rest.model));
    return true;
  }
  for (const ComponentId child : children) {
    if (gain > old_gain - kConfirmationMargin && child != parent && !rest.model.contains(child)) {
      rival_parents_.emplace(child, parent);
    }
  }
  Model parent_model;
  remove_component(parent, parent_model);
  add_model(std::move(removed));
  return false;
}

Likelihood::Fit ModelSearch::fit_component(ComponentId component, std::span<const EventId> events) {
  std::vector<ComponentEvent> component_events;
  for (const EventId id : events) {
    const Event& event = table_.get_events()[id];
    if (const SideMask sides =
            table_.get_components().find_sides(component, event.route, event.plane)) {
      component_events.push_back({id, sides});
    }
  }
  return likelihood_.fit_component(component, component_events, /*extends_fault=*/false);
}

double ModelSearch::compute_replacement_loss(std::span<const ComponentId> components,
                                             std::span<const ComponentId> rivals) {
  Model removed;
  double loss = 0.0;
  std::vector<Hypothesis> hypotheses;
  // A switch can be in the model and be a member of a set.
  for (const ComponentId component : std::set(components.begin(), components.end())) {
    loss += remove_component(component, removed);
    std::ranges::copy(removed[component], std::back_inserter(hypotheses));
  }
  loss -= explain_events(list_events(hypotheses),
                         {[&](ComponentId id) { return std::ranges::count(rivals, id) != 0; }})
              .gain;
  add_model(std::move(removed));
  return loss;
}

std::vector<ModelSearch::Alternatives> ModelSearch::find_alternatives(
    ComponentId component, std::span<const EventId> events, double min_single_gain) {
  const ComponentIndex& components = table_.get_components();
  const SiteId site = components.get_site(component);
  const auto is_allowed = [&](ComponentId other) {
    return components.is_link(site) ? other != component : components.get_site(other) != site;
  };
  return explain_at_each_depth(component, events, {is_allowed, std::nullopt, min_single_gain});
}

std::vector<ModelSearch::Alternatives> ModelSearch::explain_at_each_depth(
    ComponentId component, std::span<const EventId> events, Restriction restriction) {
  const auto get_depth = [&components = table_.get_components()](ComponentId id) {
    return components.get_depth(components.get_site(id));
  };
  int min_depth = 0;
  restriction.is_allowed = [&, is_allowed = restriction.is_allowed](ComponentId other) {
    return get_depth(other) >= min_depth && is_allowed(other);
  };
  std::vector<Alternatives> alternatives;
  while (min_depth <= ComponentIndex::kLinkDepth) {
    alternatives.push_back(explain_events(events, restriction));
    restriction.min_single_gain = HUGE_VAL;
    min_depth = std::max(alternatives.back().first_depth + 1, get_depth(component));
  }
  if (get_depth(component) < ComponentIndex::kLinkDepth) {
    min_depth = 0;
    alternatives.push_back(explain_events(events, {[&](ComponentId other) {
                                            return model_.contains(other) &&
                                                   restriction.is_allowed(other);
                                          }}));
  }
  return alternatives;
}

ModelSearch::Alternatives ModelSearch::explain_events(std::span<const EventId> events,
                                                      const Restriction& restriction) {
  std::vector<double> survivals;
  for (const EventId id : events) {
    survivals.push_back(likelihood_.get_survival(id));
  }
  const EventGroups groups(table_, likelihood_, events);
  Alternatives result;
  const std::vector<const ComponentEvents*> added_groups =
      add_best_groups(groups.get_groups(), restriction, result);
  // The last one has been fitted with all others.
  for (std::size_t index = 0; index + 1 < added_groups.size(); ++index) {
    const ComponentEvents& group = *added_groups[index];
    Likelihood::Fit old_fit{-compute_added_cost(group.component),
                            std::move(result.model.extract(group.component).mapped())};
    for (const Hypothesis& hypothesis : old_fit.hypotheses) {
      old_fit.gain -= likelihood_.remove_hypothesis(hypothesis);
    }
    result.gain -= old_fit.gain;
    Likelihood::Fit fit = fit_group(group);
    if (std::max(fit.gain, old_fit.gain) > 0) {
      add_fit(group.component, std::move(fit.gain > old_fit.gain ? fit : old_fit), result);
    }
  }
  for (std::size_t index = 0; index < events.size(); ++index) {
    likelihood_.set_survival(events[index], survivals[index]);
  }
  return result;
}

Likelihood::Fit ModelSearch::fit_group(const ComponentEvents& group) {
  Likelihood::Fit fit =
      likelihood_.fit_component(group.component, group.events, model_.contains(group.component));
  fit.gain -= compute_added_cost(group.component);
  return fit;
}

double ModelSearch::compute_group_gain(const ComponentEvents& group) {
  return likelihood_.compute_gain(group.component, group.events, model_.contains(group.component)) -
         compute_added_cost(group.component);
}

void ModelSearch::add_fit(ComponentId component, Likelihood::Fit fit, Alternatives& result) {
  for (const Hypothesis& hypothesis : fit.hypotheses) {
    result.gain += likelihood_.add_hypothesis(hypothesis);
  }
  result.gain -= compute_added_cost(component);
  result.model[component] = std::move(fit.hypotheses);
}

// An added hypothesis only lowers the gains of the others, so a stale gain is an upper bound.
std::vector<const ComponentEvents*> ModelSearch::add_best_groups(
    std::span<const ComponentEvents> groups, const Restriction& restriction, Alternatives& result) {
  std::priority_queue<std::pair<double, std::size_t>> queue;
  std::pair<double, std::size_t> deferred_entry;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const ComponentEvents& group = groups[index];
    double gain = group.max_gain - compute_added_cost(group.component);
    if (group.component == restriction.deferred_component) {
      deferred_entry = {gain, index};
    }
    if (gain <= 0 || !restriction.is_allowed(group.component)) {
      continue;
    }
    gain = gain >= restriction.min_single_gain ? compute_group_gain(group) : gain;
    if (gain >= restriction.min_single_gain) {
      result.single_gains.emplace_back(group.component, gain);
    }
    queue.emplace(gain, index);
  }
  std::vector<const ComponentEvents*> added_groups;
  while (!queue.empty() && queue.top().first > 0) {
    const std::size_t index = queue.top().second;
    queue.pop();
    const double next_gain = queue.empty() ? 0.0 : std::max(queue.top().first, 0.0);
    const ComponentEvents& group = groups[index];
    const double max_gain = std::accumulate(group.events.begin(), group.events.end(),
                                            -compute_added_cost(group.component),
                                            [&](double sum, const ComponentEvent& event) {
                                              return sum + likelihood_.compute_max_gain(event.id);
                                            });
    const double gain = max_gain <= next_gain / 2 ? max_gain : compute_group_gain(group);
    if (gain <= 0 || gain < next_gain) {
      queue.emplace(gain, index);
      continue;
    }
    add_fit(group.component, fit_group(group), result);
    if (added_groups.empty()) {
      result.first_depth =
          table_.get_components().get_depth(table_.get_components().get_site(group.component));
      queue.push(deferred_entry);
    }
    added_groups.push_back(&group);
  }
  return added_groups;
}

}  // namespace spray::suspects
