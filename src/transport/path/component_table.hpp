#pragma once

#include <optional>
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

inline constexpr Component kNoComponent = {UINT64_MAX};

// The components of which one NIC has seen a symptom, and the links that it judges as their
// arbiter. Bounded, and shared by its connections. The links that others have retired are in
// LinkDirectory.
class ComponentTable {
 public:
  static constexpr std::size_t kMaxEntryCount = 128;

  struct Entry {
    Component component;
    ComponentHealth health{};
    NicId probe_target = 0;       // A NIC behind the component, unless that is local.
    PortDirections directions{};  // Of a local port, since it last changed its state.
  };

  // What a hot path needs to know without a search.
  struct Summary {
    std::uint64_t spine_filter = 0;  // Bit (spine mod 64) is set for each link that is not healthy.
    PlaneMask retired_planes = 0;    // Of the local ports.
    PlaneMask transmit_only_planes = 0;  // These two are among the retired local ports.
    PlaneMask receive_only_planes = 0;
    std::uint16_t retired_link_count = 0;  // Of other leaves.
    std::uint16_t penalty_count = 0;       // Of the components in use.
  };

  [[nodiscard]] const Summary& get_summary() const { return summary_; }
  // Every summary includes `summary` from now on.
  void set_base_summary(const NicContext& nic, const Summary& summary) {
    base_summary_ = summary;
    update_summary(nic);
  }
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

  // A local link that has become retired or lossy, or has ceased to be.
  [[nodiscard]] std::optional<Component> poll_changed_link() {
    if (changed_links_.empty()) {
      return std::nullopt;
    }
    const Component link = changed_links_.back();
    changed_links_.pop_back();
    return link;
  }
  static void record_event(NicContext& nic, Component component, bool is_retired, Picoseconds now);

  void prefetch_entries() const {
    if (!entries_.empty()) {  // A null address would cost a page walk.
      prefetch_line(entries_.data());
    }
  }
  [[nodiscard]] std::size_t get_memory_size() const { return entries_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(summary_, entries_, base_summary_);
  }

 private:
  // Records a PathEvent if `update` retires or restores the component. Returns whether the summary
  // is out of date.
  template <typename Update>
  bool apply_update(NicContext& nic, Entry& entry, Picoseconds now, Update update) {
    const ComponentHealth earlier = entry.health;
    update(entry);
    const bool has_new_state = entry.health.get_state() != earlier.get_state();
    if (has_new_state) {
      entry.directions = {};
    }
    if (entry.health.is_retired() != earlier.is_retired()) {
      record_event(nic, entry.component, entry.health.is_retired(), now);
    }
    if (!entry.component.is_port() && entry.component.is_local(nic) &&
        (entry.health.is_retired() != earlier.is_retired() ||
         entry.health.is_lossy() != earlier.is_lossy())) {
      changed_links_.push_back(entry.component);
    }
    return has_new_state || entry.health.has_penalty() != earlier.has_penalty();
  }
  Entry& open_entry(NicContext& nic, Component component, Picoseconds now);
  void update_summary(const NicContext& nic);

  Summary summary_;
  FlatArray<Entry> entries_;  // Sorted by key.
  Summary base_summary_;
  std::vector<Component> changed_links_;  // Empty between two calls of the Endpoint.
};

}  // namespace spray::transport
