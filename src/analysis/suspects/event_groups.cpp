#include "analysis/suspects/event_groups.hpp"

#include <utility>

#include "base/prefetch.hpp"

namespace spray::suspects {
namespace {

struct GroupTotals {
  std::uint32_t slot;
  std::uint32_t position;  // First the group's size, then the index of its next event.
  double max_gain;
};

}  // namespace

EventGroups::EventGroups(const ObservationTable& table, const Likelihood& likelihood,
                         std::span<const EventId> events,
                         const std::function<double(ComponentId)>& get_cost) {
  // A sparse set: an index is valid if that element of `totals` has its slot, so no call clears it.
  thread_local std::vector<std::uint32_t> thread_indexes;
  thread_indexes.resize(std::max(thread_indexes.size(), table.get_slot_count()));
  const std::span<std::uint32_t> indexes = thread_indexes;
  std::size_t entry_count = 0;
  for (const EventId id : events) {
    entry_count += table.get_route_components(id).size();
  }
  std::vector<GroupTotals> totals;
  totals.reserve(std::min(entry_count, table.get_slot_count()));
  // The entries of a large set's events are scattered, and so are their indexes and totals.
  const auto prefetch_entries = [&](std::size_t position) {
    constexpr std::size_t kDistance = 2;
    if (events.size() < kMinParallelEventCount || position + 3 * kDistance >= events.size()) {
      return;
    }
    const std::span route = table.get_route_components(events[position + 3 * kDistance]);
    prefetch_line(&route.front());
    prefetch_line(&route[route.size() / 2]);
    prefetch_line(&route.back());
    for (const RouteComponent& entry :
         table.get_route_components(events[position + 2 * kDistance])) {
      prefetch_line(&indexes[entry.slot]);
    }
    for (const RouteComponent& entry : table.get_route_components(events[position + kDistance])) {
      prefetch_line(totals.data() + std::min<std::size_t>(indexes[entry.slot], totals.size()));
    }
  };
  for (std::size_t event_index = 0; const EventId id : events) {
    prefetch_entries(event_index++);
    const double max_gain = likelihood.get_max_gain(id);
    for (const RouteComponent& entry : table.get_route_components(id)) {
      std::uint32_t& index = indexes[entry.slot];
      if (index < totals.size() && totals[index].slot == entry.slot) {
        ++totals[index].position;
        totals[index].max_gain += max_gain;
      } else {
        index = static_cast<std::uint32_t>(totals.size());
        totals.push_back({entry.slot, 1, max_gain});
      }
    }
  }
  // The events of all other groups overwrite each other after those of the selected ones.
  events_ =
      std::make_unique_for_overwrite<ComponentEvent[]>(entry_count + 1);  // NOLINT(*-c-arrays)
  std::uint32_t offset = 0;
  for (GroupTotals& group : totals) {
    const ComponentId component = table.get_slot_component(group.slot);
    if (const double cost = get_cost(component); group.max_gain > cost) {
      groups_.push_back({component, cost, group.max_gain, {&events_[offset], group.position}});
      offset += std::exchange(group.position, offset);
    } else {
      group.position = UINT32_MAX;
    }
  }
  if (groups_.empty()) {
    return;
  }
  for (std::size_t event_index = 0; const EventId id : events) {
    prefetch_entries(event_index++);
    for (const RouteComponent& entry : table.get_route_components(id)) {
      std::uint32_t& position = totals[indexes[entry.slot]].position;
      events_[std::min(position, offset)] = entry.make_event(id);
      position += position < offset ? 1 : 0;
    }
  }
}

}  // namespace spray::suspects
