#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/metrics/capacity.hpp"
#include "sim/fabric/link.hpp"

namespace spray::metrics {

// One end of a set of paths. An unset coordinate can have any value.
struct PathEnd {
  std::optional<std::uint32_t> leaf;
  std::optional<NicId> nic;
  std::optional<std::uint32_t> pod;
};

inline PathEnd make_path_end(const Topology& topology, NicId nic) {
  const std::uint32_t leaf = topology.get_location(nic).leaf;
  return {leaf, nic, topology.get_pod(leaf)};
}

// These require a fault whose target is not a host.
inline bool covers_plane(const Fault& fault, std::uint32_t plane) {
  return fault.target == FaultTarget::kNic || fault.plane == plane;
}
inline bool is_on_one_spine(const Fault& fault) {
  return fault.target == FaultTarget::kSpine || fault.target == FaultTarget::kFabricLink ||
         fault.is_in_core_tier();
}

// The links, from `first_hop` on, that `fault` covers on a path through its plane, spine and core.
int count_covered_links(const Fault& fault, const PathEnd& source, const PathEnd& destination,
                        Distance distance, fabric::Hop first_hop = fabric::Hop::kNicToLeaf);

// How the bytes of a transfer can escape a fault that starts after `start_time`: they may have
// passed the links before `hop`, or be in a transmission of up to `packet_duration`.
struct TransferStart {
  Picoseconds start_time{0};
  fabric::Hop hop = fabric::Hop::kNicToLeaf;
  Picoseconds packet_duration{0};
  bool ignores_earlier_links = false;  // For every fault.
};

// The least latency that `delay` faults add to every path from one end to another. Times are
// counted from the start of the run.
class AddedDelay {
 public:
  // `delay_faults` must all be of that kind. `distance` is the least of any path.
  AddedDelay(const Topology& topology, const FaultList& delay_faults, const PathEnd& source,
             const PathEnd& destination, Distance distance, const TransferStart& transfer = {});

  // How much later than `arrival_time` the last byte of a transfer arrives, if the planes send it
  // at `capacities` during [`start_time`, `finish_time`]. The planes with less delay take over the
  // last bytes of the others.
  [[nodiscard]] Picoseconds compute_transfer_delay(const PlaneCapacities& capacities,
                                                   Picoseconds start_time, Picoseconds finish_time,
                                                   Picoseconds arrival_time) const;

  // The same for one packet, which takes the plane with the least delay.
  [[nodiscard]] Picoseconds compute_packet_delay(Picoseconds send_time,
                                                 Picoseconds arrival_time) const;

 private:
  // A fault and the sum of its delays on one path.
  struct Term {
    const Fault* fault;
    Picoseconds delay;
    Picoseconds start_time;  // No byte that is sent later escapes it.
  };

  struct PlaneDelay {
    Picoseconds delay{0};
    Picoseconds start_time{0};  // Packets that are sent earlier can escape part of the delay.
  };

  [[nodiscard]] PlaneDelay compute_plane_delay(std::uint32_t plane, Picoseconds send_time,
                                               Picoseconds arrival_time) const;

  std::uint32_t spine_count_;
  std::uint32_t core_count_;
  PlaneMask planes_;         // Those that the paths can use.
  std::vector<Term> terms_;  // In descending order of the fault's end.
};

}  // namespace spray::metrics
