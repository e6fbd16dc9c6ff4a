#pragma once

#include "transport/path/component_table.hpp"

namespace spray::transport {

// The planned outages of which a NIC has been told. It leaves a component a loss deadline before
// its outage, so that no packet is still on its way.
class DrainSchedule {
 public:
  static constexpr std::size_t kMaxDrainCount = 65'536;  // Further ones are ignored.

  // An empty `drain` cancels those of its component.
  void add_drain(const Profile& profile, Drain drain) {
    if (drain.end <= drain.start) {
      std::erase_if(drains_,
                    [&](const Drain& other) { return other.component == drain.component; });
    } else if (drains_.size() < kMaxDrainCount) {
      drain.start -= profile.loss_deadline;
      drains_.insert(std::ranges::upper_bound(drains_, get_spine(drain), {}, get_spine), drain);
    }
  }

  // Call after add_drain, and at get_next_change_time(). Returns what the drains add to the summary
  // of the ComponentTable.
  [[nodiscard]] ComponentTable::Summary advance_time(const NicContext& nic, Picoseconds now) {
    std::erase_if(drains_, [&](const Drain& drain) { return drain.end <= now; });
    time_ = now;
    next_change_time_ = kNever;
    ComponentTable::Summary summary = {.retired_planes = find_ports(nic.id, nic.location.leaf) &
                                                         nic.location.plane_mask};
    for (const Drain& drain : drains_) {
      next_change_time_ = std::min(next_change_time_, drain.start > now ? drain.start : drain.end);
      if (drain.start <= now && get_spine(drain) != kAny) {
        summary.spine_filter |= std::uint64_t{1} << get_spine(drain) % 64;
      } else if (drain.start <= now) {
        summary.penalty_count = 1;  // So that each stripe is prepared.
      }
    }
    return summary;
  }
  [[nodiscard]] Picoseconds get_next_change_time() const { return next_change_time_; }

  // The planes in which the port of `nic`, which is on `leaf`, is drained.
  [[nodiscard]] PlaneMask find_ports(NicId nic, std::uint32_t leaf) const {
    return find_planes(kAny, [&](const DrainedComponent& component) {
      return component.nic == kAny ? component.leaf == kAny || component.leaf == leaf
                                   : component.nic == nic;
    });
  }
  // The same for the route between two leaves through `spine`. A core that no label can name is
  // left with its spine.
  [[nodiscard]] PlaneMask find_routes(const Profile& profile, std::uint32_t leaf,
                                      std::uint32_t other_leaf, std::uint32_t spine) const {
    return find_planes(spine, [&](const DrainedComponent& component) {
      if (component.pod == kAny && component.core == kAny) {
        return is_either(component.leaf, leaf, other_leaf);
      }
      const std::uint32_t pod = profile.topology->get_pod(leaf);
      const std::uint32_t other_pod = profile.topology->get_pod(other_leaf);
      return is_either(component.pod, pod, other_pod) &&
             (component.core == kAny ||
              (pod != other_pod && profile.label_format.get_core_count() == 0));
    });
  }
  // The same for one core of `spine` between two pods.
  [[nodiscard]] PlaneMask find_cores(std::uint32_t pod, std::uint32_t other_pod,
                                     std::uint32_t spine, std::uint32_t core) const {
    return find_planes(spine, [&](const DrainedComponent& component) {
      return component.core == core && is_either(component.pod, pod, other_pod);
    });
  }

  [[nodiscard]] std::size_t get_memory_size() const { return drains_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(drains_, time_, next_change_time_);
  }

 private:
  static constexpr std::uint32_t kAny = DrainedComponent::kAny;

  static bool is_either(std::uint32_t coordinate, std::uint32_t first, std::uint32_t second) {
    return coordinate == kAny || coordinate == first || coordinate == second;
  }
  static std::uint32_t get_spine(const Drain& drain) { return drain.component.spine; }

  [[nodiscard]] PlaneMask find_planes(std::uint32_t spine, auto is_match) const {
    PlaneMask planes = 0;
    for (const Drain& drain : std::ranges::equal_range(drains_, spine, {}, get_spine)) {
      if (drain.start <= time_ && is_match(drain.component)) {
        planes |= PlaneMask{1} << drain.component.plane;
      }
    }
    return planes;
  }

  FlatArray<Drain> drains_;  // Sorted by spine.
  Picoseconds time_{0};
  Picoseconds next_change_time_ = kNever;
};

}  // namespace spray::transport
