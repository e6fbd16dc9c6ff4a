#include "transport/path/component_table.hpp"

namespace spray::transport {
namespace {

std::uint64_t get_entry_key(const ComponentTable::Entry& entry) { return entry.component.key; }

}  // namespace

std::span<const ComponentTable::Entry> ComponentTable::find_planes(Component component) const {
  const std::uint64_t first_key = component.key - component.get_plane();
  const auto first = std::ranges::lower_bound(entries_, first_key, {}, get_entry_key);
  return {first, std::find_if(first, entries_.end(), [&](const Entry& entry) {
            return entry.component.key >= first_key + kMaxPlaneCount;
          })};
}

ComponentHealth ComponentTable::get_health(Component component) const {
  const auto entry = std::ranges::lower_bound(entries_, component.key, {}, get_entry_key);
  return entry != entries_.end() && entry->component.key == component.key ? entry->health
                                                                          : ComponentHealth{};
}

void ComponentTable::record_event(NicContext& nic, Component component, bool is_retired,
                                  Picoseconds now) {
  nic.record_path_event(
      {.time = now,
       .node = component.get_node(),
       .spine = component.is_port() ? std::uint16_t{0} : component.get_spine(),
       .plane = component.get_plane(),
       .scope = component.is_port() ? PathEvent::Scope::kNicLink : PathEvent::Scope::kFabricLink,
       .is_retired = is_retired});
}

ComponentTable::Entry& ComponentTable::open_entry(NicContext& nic, Component component,
                                                  Picoseconds now) {
  auto entry = std::ranges::lower_bound(entries_, component.key, {}, get_entry_key);
  if (entry != entries_.end() && entry->component.key == component.key) {
    return *entry;
  }
  if (entries_.size() == kMaxEntryCount) {
    // A local component is on the routes to all peers.
    const auto evicted = std::ranges::min_element(entries_, {}, [&](const Entry& other) {
      return std::tuple(other.component.is_local(nic), other.health.is_retired(),
                        other.health.get_due_time());
    });
    apply_update(nic, *evicted, now, [](Entry& other) { other.health = {}; });
    entries_.erase(evicted);
    update_summary(nic);
    entry = std::ranges::lower_bound(entries_, component.key, {}, get_entry_key);
  }
  return *entries_.insert(entry, {.component = component, .probe_target = component.get_node()});
}

void ComponentTable::update_summary(const NicContext& nic) {
  summary_ = base_summary_;
  for (const Entry& entry : entries_) {
    const Component component = entry.component;
    const bool is_retired = entry.health.is_retired();
    if (!is_retired && entry.health.has_penalty()) {
      ++summary_.penalty_count;
    }
    if (component.is_port()) {
      summary_.retired_planes |=
          is_retired && component.is_local(nic) ? component.get_plane_bit() : 0;
      summary_.transmit_only_planes |=
          entry.directions.is_transmit_only() ? component.get_plane_bit() : 0;
      summary_.receive_only_planes |=
          entry.directions.is_receive_only() ? component.get_plane_bit() : 0;
    } else if (!entry.health.is_healthy()) {
      summary_.spine_filter |= std::uint64_t{1} << (component.get_spine() % 64);
      if (is_retired && !component.is_local(nic)) {
        ++summary_.retired_link_count;
      }
    }
  }
}

}  // namespace spray::transport
