#include "analysis/suspects/event_groups.hpp"

#include <utility>

#include "base/flat_map.hpp"

namespace spray::suspects {

EventGroups::EventGroups(const ObservationTable& table, const Likelihood& likelihood,
                         std::span<const EventId> events) {
  FlatMap<std::uint32_t> group_indexes;
  group_indexes.reserve(events.size());
  std::vector<std::pair<std::uint32_t, ComponentEvent>> entries;
  std::vector<std::uint32_t> positions;  // By group. First its size, then its end in `events_`.
  for (const EventId id : events) {
    const Event& event = table.get_events()[id];
    const double max_gain = likelihood.compute_max_gain(id);
    table.get_components().visit_components(
        event.route, event.plane, [&](ComponentId component, SideMask sides) {
          const std::uint32_t* index = group_indexes.find(component);
          if (index == nullptr) {
            index = &group_indexes.insert(component, static_cast<std::uint32_t>(groups_.size()));
            groups_.push_back({component});
            positions.push_back(0);
          }
          groups_[*index].max_gain += max_gain;
          ++positions[*index];
          entries.emplace_back(*index, ComponentEvent{id, sides});
        });
  }
  events_.resize(entries.size());
  std::uint32_t offset = 0;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    groups_[index].events = std::span(events_).subspan(offset, positions[index]);
    offset += std::exchange(positions[index], offset);
  }
  for (const auto& [index, event] : entries) {
    events_[positions[index]++] = event;
  }
}

}  // namespace spray::suspects
