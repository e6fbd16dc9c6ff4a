#pragma once

#include <algorithm>
#include <array>

#include "transport/bits.hpp"

namespace spray::transport {

// Models when each of the NIC's ports becomes idle, so that data is handed over just in time and
// the choice of peer and path is made as late as possible.
class PortPacer {
 public:
  struct ReadyPorts {
    PlaneMask planes;
    Picoseconds latest_start_time;  // Of a packet given to one of `planes` now.
  };

  // The ports of `planes` whose backlog at `now` is below `max_backlog`.
  [[nodiscard]] ReadyPorts find_ready_ports(PlaneMask planes, Picoseconds now,
                                            Picoseconds max_backlog) const {
    Picoseconds latest_time = now;
    visit_planes(planes, [&](std::uint32_t plane) {
      latest_time = select_max_time(latest_time, idle_times_[plane]);
    });
    if (latest_time < now + max_backlog) {
      return {planes, latest_time};
    }
    ReadyPorts ready = {0, now};
    visit_planes(planes, [&](std::uint32_t plane) {
      const bool is_ready = idle_times_[plane] < now + max_backlog;
      ready.planes |= PlaneMask{is_ready} << plane;
      ready.latest_start_time =
          select_max_time(ready.latest_start_time, idle_times_[plane] * is_ready);
    });
    return ready;
  }

  struct IdleTimeRange {
    Picoseconds earliest_time;
    Picoseconds latest_time;
  };
  // Requires `planes` != 0.
  [[nodiscard]] IdleTimeRange find_idle_time_range(PlaneMask planes) const {
    const Picoseconds first_time = idle_times_[find_lowest_bit(planes)];
    IdleTimeRange range = {first_time, first_time};
    visit_planes(planes, [&](std::uint32_t plane) {
      range = {select_min_time(range.earliest_time, idle_times_[plane]),
               select_max_time(range.latest_time, idle_times_[plane])};
    });
    return range;
  }

  // kNever if `planes` is empty.
  [[nodiscard]] Picoseconds find_earliest_idle_time(PlaneMask planes) const {
    Picoseconds idle_time = kNever;
    visit_planes(planes, [&](std::uint32_t plane) {
      idle_time = Picoseconds{std::min(idle_time.count(), idle_times_[plane].count())};
    });
    return idle_time;
  }

  void occupy_ports(PlaneMask planes, Picoseconds now, Picoseconds duration) {
    visit_planes(planes, [&](std::uint32_t plane) {
      idle_times_[plane] = select_max_time(idle_times_[plane], now) + duration;
    });
  }

  // Control packets went out on `planes`. The probes of a port outside `usable_planes` delay no
  // data, and must not shift the rotation of the spines.
  void occupy_with_control(PlaneMask planes, PlaneMask usable_planes, Picoseconds now,
                           Picoseconds duration) {
    occupy_ports(planes, now, duration);
    control_time_ += duration * count_bits(planes & usable_planes) / count_bits(usable_planes);
  }
  // What control packets took of each port since the last reset.
  [[nodiscard]] Picoseconds get_control_time() const { return control_time_; }
  void reset_control_time() { control_time_ = Picoseconds{0}; }

  void extend_backlog(std::uint32_t plane, Picoseconds idle_time) {
    idle_times_[plane] = std::max(idle_times_[plane], idle_time);
  }

  // Takes up to `count` of `planes`, continuing after the plane taken last.
  [[nodiscard]] PlaneMask take_in_rotation(PlaneMask planes, std::uint32_t count) {
    return count_bits(planes) <= count ? planes : take_in_rotation(planes, count, next_plane_);
  }

  // The same with the caller's own position, `next_plane`.
  template <typename Plane>
  [[nodiscard]] static PlaneMask take_in_rotation(PlaneMask planes, std::uint32_t count,
                                                  Plane& next_plane) {
    PlaneMask taken_planes = 0;
    for (; count != 0 && planes != taken_planes; --count) {
      const std::uint32_t plane = find_next_plane(planes & ~taken_planes, next_plane);
      taken_planes |= PlaneMask{1} << plane;
      next_plane = static_cast<Plane>(plane + 1);
    }
    return taken_planes;
  }

 private:
  std::uint32_t next_plane_ = 0;
  Picoseconds control_time_{0};
  std::array<Picoseconds, kMaxPlaneCount> idle_times_{};
};

}  // namespace spray::transport
