#pragma once

#include <functional>
#include <span>
#include <vector>

#include "analysis/suspects/likelihood.hpp"

namespace spray::suspects {

// Some events on the routes of one component.
struct ComponentEvents {
  ComponentId component;
  double max_gain = 0.0;
  std::span<const ComponentEvent> events{};
};

// Events, by the allowed components on their routes, in the order in which those first appear.
class EventGroups {
 public:
  EventGroups(const ObservationTable& table, const Likelihood& likelihood,
              std::span<const EventId> events, const std::function<bool(ComponentId)>& is_allowed);
  EventGroups(const EventGroups&) = delete;
  EventGroups& operator=(const EventGroups&) = delete;

  [[nodiscard]] std::span<const ComponentEvents> get_groups() const { return groups_; }

 private:
  std::vector<ComponentEvents> groups_;
  std::vector<ComponentEvent> events_;  // Of all groups.
};

}  // namespace spray::suspects
