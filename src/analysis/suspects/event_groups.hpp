#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "analysis/suspects/likelihood.hpp"

namespace spray::suspects {

// Some events on the routes of one component.
struct ComponentEvents {
  ComponentId component;
  double cost = 0.0;  // Of adding the component to the model.
  double max_gain = 0.0;
  std::span<const ComponentEvent> events{};
};

// Events, by the components on their routes, in the order in which those first appear.
class EventGroups {
 public:
  // Keeps the groups whose `max_gain` exceeds `get_cost(component)`.
  EventGroups(const ObservationTable& table, const Likelihood& likelihood,
              std::span<const EventId> events, const std::function<double(ComponentId)>& get_cost);
  EventGroups(const EventGroups&) = delete;
  EventGroups& operator=(const EventGroups&) = delete;

  [[nodiscard]] std::span<const ComponentEvents> get_groups() const { return groups_; }

 private:
  std::vector<ComponentEvents> groups_;
  std::unique_ptr<ComponentEvent[]> events_;  // Of all groups. NOLINT(*-c-arrays)
};

}  // namespace spray::suspects
