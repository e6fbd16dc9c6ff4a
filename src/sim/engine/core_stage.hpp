#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "analysis/metrics/leaf_recorder.hpp"
#include "sim/engine/workspace.hpp"

namespace spray::engine {

// Readdresses those of `packets` that leave their pod to the owner of their spine's core links.
// They have left the uplinks of `links.leaf`.
void route_to_cores(std::span<fabric::Packet> packets, fabric::LeafLinks& links);

// The core links that one leaf index owns, in both directions and all planes. A packet between pods
// crosses them in the round after it left its uplink, and reaches its destination's leaf index in
// the next.
class CoreStage {
 public:
  // `links` must outlive the stage.
  CoreStage(fabric::LeafLinks& links, Picoseconds window_duration);

  // Takes the packets with PacketFlags::kTransit out of the inputs of the spines.
  void take_arrivals(fabric::PlaneBuffers& spine_arrivals);
  // Takes a deferred packet of Stage::kCore or Stage::kFarSpine.
  void release_packet(fabric::Packet packet, fabric::Stage stage, Workspace& workspace);
  // Adds the departures to the workspace's batches.
  void run_window(Picoseconds start_time, Workspace& workspace);

  // As RoundStatus::next_event_time.
  [[nodiscard]] Picoseconds get_next_event_time() const;
  void record_counters(metrics::LeafRecorder& recorder);
  // As SwitchPorts::take_series.
  void take_series(std::vector<fabric::PortSeries>& series);

  template <typename Archive>
  void visit_state(Archive& archive) {
    for (fabric::Buffer<fabric::Packet>& packets : arrivals_) {
      archive(packets);
    }
    for (Tier& tier : tiers_) {
      for (fabric::SwitchPorts& ports : tier.ports) {
        archive(ports);
      }
    }
  }

 private:
  struct Tier {
    Picoseconds horizon_offset;                // From a window's start.
    std::vector<fabric::SwitchPorts> ports{};  // By plane; empty if the leaf index owns no link.
  };

  // Replaces the spine index of `packet` by the port on which it leaves that spine.
  void select_spine_port(fabric::Packet& packet, Picoseconds window_start) const;
  // Replaces the port on which `packet` left its spine by that of its core.
  void select_core_port(fabric::Packet& packet) const;

  fabric::LeafLinks* links_;
  Picoseconds window_duration_;
  std::vector<CoreLink> core_links_;                      // By port.
  std::vector<fabric::Buffer<fabric::Packet>> arrivals_;  // By plane, until the next window.
  std::array<Tier, 2> tiers_;                             // The spines' ports, and the cores'.
};

}  // namespace spray::engine
