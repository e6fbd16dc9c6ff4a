#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/workspace.hpp"
#include "fabric/leaf_links.hpp"
#include "fabric/nic_ports.hpp"
#include "nic/leaf_nics.hpp"

namespace spray::engine {

// Drives the NICs of one leaf index, one NIC at a time. At one instant a NIC takes its link
// signals, then its arrivals in plane order, and then runs its timers. A NIC whose transport has no
// timer gets only the latest signals, before its next event, so that a link that flaps beside an
// idle NIC costs nothing.
class NicStage {
 public:
  // The arguments must outlive the stage. `interval` is the duration of one run.
  NicStage(fabric::LeafLinks& links, nic::LeafNics& nics, const metrics::LeafRecorder& recorder,
           Picoseconds interval);

  // Call whenever `links.window_faults` has changed.
  void begin_window() { ports_.begin_window(*links_); }

  // Runs every event in [`begin`, `end`). Takes `workspace.nic_arrivals`, and appends the packets
  // that the NICs send to the arrivals of the uplinks and downlinks.
  void run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace);

  // Call after anything but this stage has changed a NIC's deadline.
  void refresh_deadlines();
  // Makes each NIC look its link signals up again, because the faults may have changed.
  void invalidate_signals();

  [[nodiscard]] Picoseconds get_next_event_time() const {
    return std::min(next_wake_time_, next_arrival_time_);
  }
  [[nodiscard]] Picoseconds get_committed_time() const { return ports_.get_committed_time(); }
  [[nodiscard]] std::span<const fabric::Packet> get_held_packets() const { return held_; }

  // After reading, call invalidate_signals.
  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ports_, held_, next_arrival_time_, signals_);
  }

 private:
  struct SignalState {
    Picoseconds next_change_time{0};
    std::uint64_t down_planes = 0;  // As the NIC was last told.
  };

  [[nodiscard]] Picoseconds get_wake_time(std::uint32_t index) const;
  // Holds the arrivals from `end` on, and lists the NICs with an earlier arrival or deadline.
  void list_tasks(std::span<const fabric::Lane> lanes, Picoseconds end, Workspace& workspace);
  // Lists the stripes of the arrivals of `task`, mostly once each.
  static void list_stripes(NicTask& task, Workspace& workspace);
  // Prefetches one level of state for each of the tasks that follow `position`.
  void prefetch_tasks(std::ptrdiff_t position, Workspace& workspace) const;
  void run_nic(std::uint32_t index, std::span<const fabric::Packet> arrivals, Picoseconds begin,
               Picoseconds end, Workspace& workspace);
  // Returns the next wake time.
  Picoseconds run_timers(std::uint32_t index, Picoseconds wake_time, Picoseconds end,
                         Workspace& workspace);
  void deliver_attached_packet(nic::SimulatedNic& nic, const fabric::Packet& packet,
                               Picoseconds now);
  void update_signals(std::uint32_t index, Picoseconds now);

  fabric::LeafLinks* links_;
  nic::LeafNics* nics_;
  const metrics::LeafRecorder* recorder_;
  fabric::NicPortGroup ports_;
  fabric::Buffer<fabric::Packet> held_;  // Arrivals after the last interval.
  Picoseconds next_arrival_time_ = kNever;
  Picoseconds next_wake_time_ = kNever;
  std::uint32_t turn_count_;  // Stripes that a NIC sends in one interval at line rate.
  std::vector<std::uint32_t> indices_by_slot_;
  std::vector<SignalState> signals_;     // By NIC index.
  std::vector<Picoseconds> wake_times_;  // By NIC index.
};

}  // namespace spray::engine
