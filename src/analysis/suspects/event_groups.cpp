#include "analysis/suspects/event_groups.hpp"

#include <utility>

#include "base/flat_map.hpp"

namespace spray::suspects {

EventGroups::EventGroups(const ObservationTable& table, const Likelihood& likelihood,
                         std::span<const EventId> events,
                         const std::function<bool(ComponentId)>& is_allowed) {
  constexpr std::uint32_t kNoGroup = UINT32_MAX;
  FlatMap<std::uint32_t> group_indexes;
  group_indexes.reserve(events.size());
  std::vector<std::pair<std::uint32_t, ComponentEvent>> entries;
  std::vector<std::uint32_t> positions;  // By group. First its size, then its end in `events_`.
  for (const EventId id : events) {
    const double max_gain = likelihood.get_max_gain(id);
    table.visit_components(id, [&](ComponentId component, ComponentEvent event) {
      const std::uint32_t* index = group_indexes.find(component);
      if (index == nullptr) {
        const bool is_group = is_allowed(component);
        index = &group_indexes.insert(
            component, is_group ? static_cast<std::uint32_t>(groups_.size()) : kNoGroup);
        if (is_group) {
          groups_.push_back({component});
          positions.push_back(0);
        }
      }
      if (*index == kNoGroup) {
        return;
      }
      groups_[*index].max_gain += max_gain;
      ++positions[*index];
      entries.emplace_back(*index, event);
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
