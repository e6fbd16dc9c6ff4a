#pragma once

#include <span>

#include "transport/nic_context.hpp"
#include "transport/path/component_health.hpp"
#include "transport/path/port_directions.hpp"

namespace spray::transport {

// A NIC's port, or the link between a leaf and a spine. The link of another leaf than the NIC's own
// stands for the route to it, since the NIC cannot tell which of its two links is at fault.
struct Component {
  static constexpr std::uint32_t kPortSpine = 0xffff;

  static Component make_link(std::uint32_t leaf, std::uint32_t spine, std::uint32_t plane = 0) {
    return {std::uint64_t{spine} << 40 | std::uint64_t{leaf} << 8 | plane};
  }
  static Component make_port(NicId nic, std::uint32_t plane = 0) {
    return make_link(nic, kPortSpine, plane);
  }

  [[nodiscard]] bool is_port() const { return get_spine() == kPortSpine; }
  [[nodiscard]] std::uint16_t get_spine() const { return static_cast<std::uint16_t>(key >> 40); }
  // The NIC of a port, or the leaf of a link.
  [[nodiscard]] std::uint32_t get_node() const { return static_cast<std::uint32_t>(key >> 8); }
  [[nodiscard]] std::uint8_t get_plane() const { return static_cast<std::uint8_t>(key); }
  [[nodiscard]] PlaneMask get_plane_bit() const { return PlaneMask{1} << get_plane(); }
  [[nodiscard]] bool is_local(const NicContext& nic) const {
    return get_node() == (is_port() ? nic.id : nic.location.leaf);
  }

  std::uint64_t key;
};

// The components of which one NIC has seen a symptom. Bounded, and shared by its connections.
class ComponentTable {
 public:
  static constexpr std::size_t kMaxEntryCount = 512;

  struct Entry {
    Component component;
    ComponentHealth health{};
    NicId probe_target = 0;       // A NIC behind the component, unless that is local.
    PortDirections directions{};  // Of a local port, since it last changed its state.
  };

  // What a hot path needs to know without a search.
  struct Summary {
    std::uint64_t spine_filter = 0;  // Bit (spine mod 64) is set for each link that is not healthy.
    PathAdvertisement advertisement = kEmptyAdvertisement;  // The retired local components.
    PlaneMask transmit_only_planes = 0;  // These two are among the retired local ports.
    PlaneMask receive_only_planes = 0;
    std::uint16_t retired_link_count = 0;
    std::uint16_t penalty_count = 0;  // Of the components in use.
  };

  [[nodiscard]] const Summary& get_summary() const { return summary_; }
  [[nodiscard]] bool may_have_link(std::uint32_t spine) const {
    return ((summary_.spine_filter >> (spine % 64)) & 1) != 0;
  }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  // The entries that differ from `component` at most in their plane.
  [[nodiscard]] std::span<const Entry> find_planes(Component component) const;
  // Returns the default if `component` has no entry.
  [[nodiscard]] ComponentHealth get_health(Component component) const;

  // Calls `update` with the entry of `component`, which is added if there is none.
  template <typename Update>
  void update_entry(NicContext& nic, Component component, Picoseconds now, Update update) {
    if (apply_update(nic, open_entry(nic, component, now), now, update)) {
      update_summary(nic);
    }
  }
  // Calls `update` with every entry, and removes those for which it returns false.
  template <typename Update>
  void update_entries(NicContext& nic, Picoseconds now, Update update) {
    std::erase_if(entries_, [&](Entry& entry) {
      bool is_kept = true;
      apply_update(nic, entry, now, [&](Entry& /*entry*/) {
        is_kept = update(entry);
        entry.health = is_kept ? entry.health : ComponentHealth{};
      });
      return !is_kept;
    });
    update_summary(nic);
  }

  void prefetch_entries() const { prefetch_line(entries_.data()); }
  [[nodiscard]] std::size_t get_memory_size() const { return entries_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(summary_, entries_);
  }

 private:
  // Records a PathEvent if `update` retires or restores the component. Returns whether the summary
  // is out of date.
  template <typename Update>
  static bool apply_update(NicContext& nic, Entry& entry, Picoseconds now, Update update) {
    const ComponentHealth earlier = entry.health;
    update(entry);
    const bool has_new_state = entry.health.get_state() != earlier.get_state();
    if (has_new_state) {
      entry.directions = {};
    }
    if (entry.health.is_retired() != earlier.is_retired()) {
      record_event(nic, entry.component, entry.health.is_retired(), now);
    }
    return has_new_state || entry.health.has_penalty() != earlier.has_penalty();
  }
  static void record_event(NicContext& nic, Component component, bool is_retired, Picoseconds now);
  Entry& open_entry(NicContext& nic, Component component, Picoseconds now);
  void update_summary(const NicContext& nic);

  Summary summary_;
  FlatArray<Entry> entries_;  // Sorted by key.
};

}  // namespace spray::transport
