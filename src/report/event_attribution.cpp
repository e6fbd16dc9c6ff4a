#include "report/event_attribution.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>
#include <utility>

namespace spray::report {
namespace {

constexpr int kMaxPassCount = 6;
constexpr std::size_t kMaxPartCount = 8;
// For each event. The links of one faulty switch differ a little, which is no reason to split it.
constexpr double kMinSplitGain = 0.1;
// A component is a candidate unless the likeliest is over 100 times as likely.
constexpr double kCandidateLogOdds = 4.6;
// A fault can affect one direction only, so between components of one kind a difference in traffic
// below this proves nothing.
constexpr double kSimilarTrafficRatio = 1.4;

class EventAttribution {
 public:
  EventAttribution(const ComponentIndex& components, std::span<const SampledRoute> routes,
                   double margin)
      : components_(&components),
        routes_(routes),
        margin_(margin),
        owners_(routes.size()),
        owned_weights_(components.get_count()),
        offsets_(components.get_count() + 2) {
    const auto visit_components = [&](auto visit) {
      for (std::uint32_t index = 0; index < routes.size(); ++index) {
        for (const std::uint32_t component : list_components(index)) {
          visit(component, index);
        }
      }
    };
    visit_components([&](std::uint32_t component, std::uint32_t) { ++offsets_[component + 2]; });
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    route_indexes_.resize(offsets_.back());
    visit_components([&](std::uint32_t component, std::uint32_t index) {
      route_indexes_[offsets_[component + 1]++] = index;
    });
    for (const SampledRoute& route : routes) {
      owned_weights_[0] += weights_.emplace_back(route.weight);
    }
  }

  std::vector<EventSource> find_sources() {
    std::vector<std::uint32_t> all_components(components_->get_count() - 1);
    std::iota(all_components.begin(), all_components.end(), 1);
    // Each source lowers the whole fabric's rate, and so reveals weaker ones.
    for (int pass = 0; pass < kMaxPassCount && add_sources(all_components, SIZE_MAX) > 0.0;
         ++pass) {
      for (const std::uint32_t source : std::vector(sources_)) {
        try_split_source(source);
      }
      std::erase_if(sources_, [&](std::uint32_t source) { return try_remove_source(source); });
      for (std::uint32_t index = 0; index < routes_.size(); ++index) {
        move_route({index, find_best_source(index, /*excluded_source=*/0)});
      }
    }
    std::vector<EventSource> results;
    for (const std::uint32_t source : sources_) {
      if (std::vector<std::uint32_t> routes = list_owned_routes(source); !routes.empty()) {
        results.push_back({list_candidates(source, routes), std::move(routes)});
      }
    }
    return results;
  }

 private:
  struct Move {
    std::uint32_t route_index;
    std::uint32_t owner;
  };

  // Valid until the next call.
  std::span<const std::uint32_t> list_components(std::uint32_t route_index) {
    components_->list_components(routes_[route_index].key, routes_[route_index].events, numbers_);
    return numbers_;
  }

  [[nodiscard]] std::span<const std::uint32_t> get_routes(std::uint32_t component) const {
    return std::span(route_indexes_)
        .subspan(offsets_[component], offsets_[component + 1] - offsets_[component]);
  }

  [[nodiscard]] std::vector<std::uint32_t> list_owned_routes(std::uint32_t source) const {
    std::vector<std::uint32_t> routes;
    std::ranges::copy_if(get_routes(source), std::back_inserter(routes),
                         [&](std::uint32_t index) { return owners_[index] == source; });
    return routes;
  }

  // What a source's events are proportional to: its packets, or for port events its ports.
  [[nodiscard]] double get_exposure(std::uint32_t component) const {
    return metrics::is_port_event(routes_.front().key.kind)
               ? 1.0 / components_->count_alternatives(component)
               : components_->get_nominal_traffic(component);
  }

  [[nodiscard]] double get_rate(std::uint32_t source) const {
    return owned_weights_[source] / get_exposure(source);
  }

  [[nodiscard]] double get_penalty(std::uint32_t component) const {
    return margin_ + std::log(components_->count_alternatives(component));
  }

  static double compute_log_likelihood(double weight, double traffic) {
    constexpr double kRoundingError = 1e-6;
    return weight > kRoundingError ? weight * std::log(weight / traffic) : 0.0;
  }

  // The change of the log-likelihood.
  [[nodiscard]] double evaluate_moves(std::span<const Move> moves) const {
    std::map<std::uint32_t, double> changes;
    for (const auto& [index, owner] : moves) {
      changes[owners_[index]] -= weights_[index];
      changes[owner] += weights_[index];
    }
    double gain = 0.0;
    for (const auto& [source, change] : changes) {
      const double traffic = get_exposure(source);
      gain += compute_log_likelihood(owned_weights_[source] + change, traffic) -
              compute_log_likelihood(owned_weights_[source], traffic);
    }
    return gain;
  }

  void move_route(const Move& move) {
    const double weight = weights_[move.route_index];
    undo_moves_.push_back({move.route_index, owners_[move.route_index]});
    owned_weights_[std::exchange(owners_[move.route_index], move.owner)] -= weight;
    owned_weights_[move.owner] += weight;
  }

  // Sets moves_ to the routes that `component` would take from sources with lower rates, and
  // returns the net gain of that.
  double plan_source(std::uint32_t component) {
    moves_.clear();
    if (get_routes(component).empty() || is_source_[component]) {
      return 0.0;
    }
    double weight = 0.0;
    for (const std::uint32_t index : get_routes(component)) {
      moves_.push_back({index, component});
      weight += weights_[index];
    }
    const double traffic = get_exposure(component);
    double max_rate_ratio = 1.0;
    const auto stays_with_owner = [&](const Move& move) {
      const double rate_ratio = weight / traffic / get_rate(owners_[move.route_index]);
      const double route_weight = weights_[move.route_index];
      weight -= rate_ratio > 1.0 ? 0.0 : route_weight;
      max_rate_ratio = std::max(max_rate_ratio, rate_ratio);
      return rate_ratio <= 1.0;
    };
    while (std::erase_if(moves_, stays_with_owner) != 0) {
      max_rate_ratio = 1.0;
    }
    const double max_gain = weight * std::log(max_rate_ratio);
    return max_gain > margin_ && max_gain > get_penalty(component)
               ? evaluate_moves(moves_) - get_penalty(component)
               : 0.0;
  }

  // Adds up to `max_count` of `components`, greedily and with lazy evaluation. Returns the net
  // gain.
  double add_sources(std::span<const std::uint32_t> components, std::size_t max_count) {
    std::priority_queue<std::pair<double, std::uint32_t>> queue;
    for (const std::uint32_t component : components) {
      if (const double gain = plan_source(component); gain > 0.0) {
        queue.emplace(gain, component);
      }
    }
    double total_gain = 0.0;
    while (!queue.empty() && max_count != 0) {
      const std::uint32_t component = queue.top().second;
      queue.pop();
      const double gain = plan_source(component);
      if (gain > 0.0 && !queue.empty() && gain < queue.top().first) {
        queue.emplace(gain, component);
      } else if (gain > 0.0) {
        std::ranges::for_each(moves_, [&](const Move& move) { move_route(move); });
        sources_.push_back(component);
        is_source_[component] = true;
        total_gain += gain;
        --max_count;
      }
    }
    return total_gain;
  }

  // The source on the route with the highest rate.
  std::uint32_t find_best_source(std::uint32_t route_index, std::uint32_t excluded_source) {
    std::uint32_t best_source = 0;
    for (const std::uint32_t component : list_components(route_index)) {
      if (is_source_[component] && component != excluded_source &&
          get_rate(component) > get_rate(best_source)) {
        best_source = component;
      }
    }
    return best_source;
  }

  // The moves that leave `source` without a route.
  std::vector<Move> plan_removal(std::uint32_t source) {
    std::vector<Move> moves;
    for (const std::uint32_t index : list_owned_routes(source)) {
      moves.push_back({index, find_best_source(index, source)});
    }
    return moves;
  }

  bool try_remove_source(std::uint32_t source) {
    const std::vector<Move> moves = plan_removal(source);
    if (evaluate_moves(moves) + get_penalty(source) <= 0.0) {
      return false;
    }
    std::ranges::for_each(moves, [&](const Move& move) { move_route(move); });
    is_source_[source] = false;
    return true;
  }

  // Several faulty links of one switch first look like that switch, and no single one beats it.
  void try_split_source(std::uint32_t source) {
    if (components_->get_all_planes(source) == source) {
      return;
    }
    const std::vector<Move> moves = plan_removal(source);
    std::vector<std::uint32_t> parts;
    for (const Move& move : moves) {
      std::ranges::copy_if(list_components(move.route_index), std::back_inserter(parts),
                           [&](std::uint32_t component) {
                             return get_routes(component).size() * 4 * kMaxPartCount >=
                                        moves.size() &&
                                    get_exposure(component) < get_exposure(source);
                           });
    }
    std::ranges::sort(parts);
    parts.erase(std::unique(parts.begin(), parts.end()), parts.end());

    const std::size_t source_count = sources_.size();
    const double removal_gain = evaluate_moves(moves) + get_penalty(source);
    const double min_gain = kMinSplitGain * owned_weights_[source];
    undo_moves_.clear();
    std::ranges::for_each(moves, [&](const Move& move) { move_route(move); });
    if (removal_gain + add_sources(parts, kMaxPartCount) > min_gain) {
      is_source_[source] = false;
      std::erase(sources_, source);
      return;
    }
    const std::vector<Move> undo_moves = std::exchange(undo_moves_, {});
    std::for_each(undo_moves.rbegin(), undo_moves.rend(),
                  [&](const Move& move) { move_route(move); });
    for (; sources_.size() > source_count; sources_.pop_back()) {
      is_source_[sources_.back()] = false;
    }
  }

  std::vector<std::uint32_t> list_candidates(std::uint32_t source,
                                             std::span<const std::uint32_t> routes) {
    std::map<std::uint32_t, double> shared_weights;
    for (const std::uint32_t index : routes) {
      for (const std::uint32_t component : list_components(index)) {
        if (2 * get_routes(component).size() >= routes.size()) {
          shared_weights[component] += weights_[index];
        }
      }
    }
    std::vector<std::uint32_t> candidates{source};
    for (const auto& [component, weight] : shared_weights) {
      if (is_source_[component] || 2 * weight < owned_weights_[source]) {
        continue;
      }
      std::vector<Move> moves = plan_removal(source);
      for (Move& move : moves) {
        move.owner = std::ranges::binary_search(get_routes(component), move.route_index)
                         ? component
                         : move.owner;
      }
      const bool is_same_kind =
          components_->get_component(component).target == components_->get_component(source).target;
      const double traffic_ratio =
          is_same_kind ? get_exposure(component) / get_exposure(source) : 1.0;
      const double tolerance =
          weight * std::log(std::clamp(traffic_ratio, 1.0, kSimilarTrafficRatio));
      if (evaluate_moves(moves) + tolerance > -kCandidateLogOdds) {
        candidates.push_back(component);
      }
    }
    return candidates;
  }

  const ComponentIndex* components_;
  std::span<const SampledRoute> routes_;
  double margin_;
  std::vector<double> weights_;        // By route; denser than routes_.
  std::vector<std::uint32_t> owners_;  // By route.
  std::vector<double> owned_weights_;  // By component.
  std::vector<bool> is_source_ = std::vector<bool>(owned_weights_.size());
  std::vector<std::uint32_t> sources_;
  std::vector<std::size_t> offsets_;          // By component, into route_indexes_.
  std::vector<std::uint32_t> route_indexes_;  // Ascending for each component.
  std::vector<std::uint32_t> numbers_;
  std::vector<Move> moves_;
  std::vector<Move> undo_moves_;
};

}  // namespace

std::vector<EventSource> attribute_events(const ComponentIndex& components,
                                          std::span<const SampledRoute> routes, double margin) {
  return routes.empty() ? std::vector<EventSource>{}
                        : EventAttribution(components, routes, margin).find_sources();
}

}  // namespace spray::report
