#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/hash.hpp"
#include "base/instruction_set.hpp"
#include "base/route_label.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/fabric/ecn_marker.hpp"
#include "sim/fabric/fault_schedule.hpp"
#include "sim/fabric/hardware_delays.hpp"
#include "sim/fabric/trace.hpp"

namespace spray::fabric {

// The rules of the fabric that do not depend on any queue: constants, faults and routing. Shared by
// all threads.
class Network {
 public:
  // `fabric_topology` must outlive the network.
  Network(const Scenario& scenario, const Topology& fabric_topology, TraceOptions trace_options);

  // As Topology::get_location, without its cache miss where NICs attach in id order.
  [[nodiscard]] NicLocation locate_nic(NicId nic) const {
    if (!has_sequential_nics_) [[unlikely]] {
      // GCC would copy the whole struct, and the other branch's result, through the stack.
      const auto& [leaf, index, port, plane_mask] = topology.get_location(nic);
      return {leaf, index, port, plane_mask};
    }
    const std::uint32_t port = nic % config.nics_per_leaf;
    return {.leaf = nic / config.nics_per_leaf,
            .index = port,
            .port = port,
            .plane_mask = topology.get_location(0).plane_mask};
  }

  // The salt of the stripes that NIC `source` sends at `time`.
  [[nodiscard]] std::uint64_t draw_salt(NicId source, Picoseconds time) const {
    return mix_bits(seed_ * (2 * std::uint64_t{source} + 1) + time.count()) & kSaltMask;
  }

  // What a leaf hashes to route an entropy label.
  [[nodiscard]] std::uint64_t hash_flow(const transport::PacketHeader& header,
                                        std::uint32_t label) const {
    return hash_values(seed_ + label, std::uint64_t{header.source} << 32 | header.destination);
  }

  // The uplink that `leaf` picks in `plane` at `time`. A flow keeps its uplink unless that one is
  // signalled down and another is not. `candidate_faults` must include every fault that signals an
  // uplink of that switch down at `time`.
  // Routing also withdraws a spine whose way to `destination` is being drained.
  [[nodiscard]] std::uint32_t select_uplink(std::uint64_t flow_hash, std::uint32_t leaf,
                                            NicId destination, std::uint32_t plane,
                                            FaultSpan candidate_faults, Picoseconds time) const {
    const std::uint64_t hash = mix_bits(flow_hash + plane);
    return candidate_faults.empty() && !faults.has_drains()
               ? reduce_to_range(hash, config.spine_count)
               : select_live_uplink(hash, leaf, destination, plane, candidate_faults, time);
  }

  // The core that a packet with `label` takes from `spine` of `pod` in `plane`, where it arrives at
  // `time`. An entropy label selects it as it does an uplink. A source route names it.
  // If it does not, the whole header does, so that each spine's stripes are sprayed over its cores.
  [[nodiscard]] std::uint32_t select_core(const transport::PacketHeader& header,
                                          std::uint32_t label, std::uint32_t plane,
                                          std::uint32_t spine, std::uint32_t pod,
                                          Picoseconds time) const;
  // Whether the port of `link` keeps a PortSeries. The deepest ports are known only at the end.
  [[nodiscard]] bool is_watched(const Link& link) const {
    return output.deepest_port_count != 0 || !watched_targets_.find_link_faults(link).empty();
  }

  [[nodiscard]] bool has_trace() const { return trace_.observer != nullptr; }
  [[nodiscard]] bool is_traced(const transport::PacketHeader& header) const {
    return trace_.observer && std::minmax(header.source, header.destination) ==
                                  std::minmax(trace_.source, trace_.destination);
  }
  void report_hop(const HopEvent& event) const;

  // From the end of a transmission on `hop` to the packet's arrival at the next port or NIC, with
  // the shortest cable.
  [[nodiscard]] Picoseconds get_hop_delay(Hop hop) const {
    return config.get_delay(get_tier(hop)) +
           (hop == Hop::kLeafToNic ? Picoseconds{0} : config.switch_latency);
  }

  // The same for `link`, with its own cable.
  [[nodiscard]] Picoseconds get_link_delay(const Link& link) const {
    if (hardware.get_cable_spread(link.hop) == Picoseconds{0}) {
      return get_hop_delay(link.hop);
    }
    std::uint32_t port = is_nic_hop(link.hop) ? locate_nic(link.peer).port : link.peer;
    if (is_core_hop(link.hop)) {
      port = topology.get_core_port({link.peer, link.pod, link.core});
    }
    return get_hop_delay(link.hop) +
           hardware.get_cables(link.hop, link.plane, link.leaf).draw_delay(port);
  }

  struct TierTiming {
    LinkRate rate;
    Picoseconds full_packet_duration;
    Picoseconds header_duration;
  };
  [[nodiscard]] const TierTiming& get_timing(Hop hop) const {
    return timings_[static_cast<std::size_t>(get_tier(hop))];
  }

  const Topology& topology;
  const FabricConfig config;
  const std::uint32_t mtu;
  const bool has_entropy_labels;
  const RouteLabelFormat label_format;
  const Picoseconds full_packet_duration;  // These two are of a NIC link.
  const Picoseconds header_duration;
  const Picoseconds max_packet_duration;  // Of a full packet on the slowest tier.
  const HardwareDelays hardware;
  const EcnMarker ecn;
  const OutputConfig output;
  FaultSchedule faults;
  FaultTimeIndex judged_fault_times;                          // Of Scenario::get_judged_faults.
  InstructionSet instruction_set = detect_instruction_set();  // No effect on results.

 private:
  // Whether `link`, or that of its core to `other_pod`, is being drained.
  [[nodiscard]] bool is_core_drained(std::uint32_t plane, const CoreLink& link,
                                     std::uint32_t other_pod, Picoseconds time) const;
  // Whether every route through `spine` between the two leaves is.
  [[nodiscard]] bool is_spine_drained(std::uint32_t leaf, std::uint32_t other_leaf,
                                      std::uint32_t plane, std::uint32_t spine,
                                      Picoseconds time) const;
  [[nodiscard]] std::uint32_t select_live_uplink(std::uint64_t hash, std::uint32_t leaf,
                                                 NicId destination, std::uint32_t plane,
                                                 FaultSpan candidate_faults,
                                                 Picoseconds time) const;

  bool has_sequential_nics_;
  bool sprays_cores_;
  std::array<TierTiming, 3> timings_;
  std::uint64_t seed_;
  FaultSchedule watched_targets_;
  TraceOptions trace_;
  mutable std::mutex trace_mutex_;
};

}  // namespace spray::fabric
