#include "sim/fabric/network.hpp"

#include <bitset>
#include <utility>

#include "base/error.hpp"

namespace spray::fabric {
namespace {

Network::TierTiming make_timing(const Scenario& scenario, LinkTier tier) {
  const LinkRate rate = scenario.fabric.get_rate(tier);
  return {rate, rate.compute_serialization_delay(scenario.transport.mtu + kHeaderSize),
          rate.compute_serialization_delay(kHeaderSize)};
}

// The one of `count` ports that a second hash picks among those that are not down, or
// `first_choice` if all are.
std::uint32_t select_live_port(std::uint64_t hash, std::uint32_t count,
                               const std::bitset<kMaxSpineCount>& is_down,
                               std::uint32_t first_choice) {
  std::uint32_t rank =
      reduce_to_range(mix_bits(hash), count - static_cast<std::uint32_t>(is_down.count()));
  for (std::uint32_t port = 0; port < count; ++port) {
    if (!is_down[port] && rank-- == 0) {
      return port;
    }
  }
  return first_choice;
}

}  // namespace

Network::Network(const Scenario& scenario, const Topology& fabric_topology,
                 TraceOptions trace_options)
    : topology(fabric_topology),
      config(scenario.fabric),
      mtu(scenario.transport.mtu),
      has_entropy_labels(scenario.transport.path_label == transport::PathLabel::kEntropy),
      label_format(has_entropy_labels ? RouteLabelFormat() : RouteLabelFormat(config)),
      full_packet_duration(config.link_rate.compute_serialization_delay(mtu + kHeaderSize)),
      header_duration(config.link_rate.compute_serialization_delay(kHeaderSize)),
      max_packet_duration(config.get_min_rate().compute_serialization_delay(mtu + kHeaderSize)),
      hardware(scenario.hardware, scenario.seed),
      ecn(config, mtu + kHeaderSize, scenario.seed),
      output(scenario.output),
      faults(fabric_topology, scenario.faults, scenario.seed),
      judged_fault_times(scenario.get_judged_faults()),
      has_sequential_nics_(
          config.nic_ports == NicPorts::kAllPlanes && config.cabling == Cabling::kSequential &&
          (!config.has_pods() || topology.get_pod_nic_count() % config.nics_per_leaf == 0)),
      sprays_cores_(!has_entropy_labels &&
                    scenario.transport.path_selection != transport::PathSelection::kSinglePath),
      timings_{make_timing(scenario, LinkTier::kNic), make_timing(scenario, LinkTier::kUplink),
               make_timing(scenario, LinkTier::kCore)},
      seed_(hash_values(scenario.seed, 0x726f757465) | 1),
      watched_targets_(fabric_topology, output.watched_targets, scenario.seed),
      trace_(std::move(trace_options)) {}

bool Network::is_core_drained(std::uint32_t plane, const CoreLink& link, std::uint32_t other_pod,
                              Picoseconds time) const {
  return std::ranges::any_of(std::array{link.pod, other_pod}, [&](std::uint32_t pod) {
    return faults.is_link_drained(
        make_core_link(topology, Hop::kSpineToCore, plane, {link.spine, pod, link.core}), time);
  });
}

bool Network::is_spine_drained(std::uint32_t leaf, std::uint32_t other_leaf, std::uint32_t plane,
                               std::uint32_t spine, Picoseconds time) const {
  for (const std::uint32_t end : {leaf, other_leaf}) {
    if (faults.is_link_drained(make_uplink(topology, Hop::kLeafToSpine, plane, end, spine), time)) {
      return true;
    }
  }
  if (topology.get_leaf_distance(leaf, other_leaf) != Distance::kFabric) {
    return false;
  }
  std::uint32_t core = 0;
  while (core < config.core_count && is_core_drained(plane, {spine, topology.get_pod(leaf), core},
                                                     topology.get_pod(other_leaf), time)) {
    ++core;
  }
  return core == config.core_count;
}

std::uint32_t Network::select_live_uplink(std::uint64_t hash, std::uint32_t leaf, NicId destination,
                                          std::uint32_t plane, FaultSpan candidate_faults,
                                          Picoseconds time) const {
  const auto disables_uplink = [&](std::uint32_t index, std::uint32_t spine) {
    const Fault& fault = faults.get_faults()[index];
    return fault.spine == spine && fault.plane == plane &&
           ((fault.target == FaultTarget::kSpine && fault.pod == topology.get_pod(leaf)) ||
            (fault.target == FaultTarget::kFabricLink && fault.leaf == leaf)) &&
           faults.is_signalled_down({&index, 1}, time);
  };
  const auto is_drained = [&](std::uint32_t spine) {
    return faults.has_drains() &&
           is_spine_drained(leaf, locate_nic(destination).leaf, plane, spine, time);
  };
  const std::uint32_t first_choice = reduce_to_range(hash, config.spine_count);
  if (!is_drained(first_choice) && std::ranges::none_of(candidate_faults, [&](std::uint32_t index) {
        return disables_uplink(index, first_choice);
      })) {
    return first_choice;
  }

  std::bitset<kMaxSpineCount> is_down;
  for (std::uint32_t spine = 0; faults.has_drains() && spine < config.spine_count; ++spine) {
    is_down[spine] = is_drained(spine);
  }
  for (const std::uint32_t index : candidate_faults) {
    const std::uint32_t spine = faults.get_faults()[index].spine;
    is_down[spine] = is_down[spine] || disables_uplink(index, spine);
  }
  return select_live_port(hash, config.spine_count, is_down, first_choice);
}

std::uint32_t Network::select_core(const transport::PacketHeader& header, std::uint32_t label,
                                   std::uint32_t plane, std::uint32_t spine, std::uint32_t pod,
                                   Picoseconds time) const {
  if (const std::uint32_t core_code = label_format.get_core_code(label); core_code != 0) {
    SPRAY_CHECK(core_code <= config.core_count);
    return core_code - 1;
  }
  const std::uint64_t hash = sprays_cores_ ? hash_values(hash_flow(header, label) + header.sequence,
                                                         header.words[0] + header.words[1],
                                                         header.words[2] + header.words[3])
                                           : hash_values(hash_flow(header, label), plane);
  const std::uint32_t first_choice = reduce_to_range(hash, config.core_count);
  const auto is_link_down = [&](std::uint32_t core) {
    const Link link = make_core_link(topology, Hop::kSpineToCore, plane, {spine, pod, core});
    return faults.is_signalled_down(faults.find_signalled_faults(link), time) ||
           (faults.has_drains() &&
            is_core_drained(plane, {spine, pod, core},
                            header.destination / topology.get_pod_nic_count(), time));
  };
  if (!has_entropy_labels || faults.get_faults().empty() || !is_link_down(first_choice)) {
    return first_choice;
  }
  static_assert(kMaxCorePortCount <= kMaxSpineCount);
  std::bitset<kMaxSpineCount> is_down;
  for (std::uint32_t core = 0; core < config.core_count; ++core) {
    is_down[core] = is_link_down(core);
  }
  return select_live_port(hash, config.core_count, is_down, first_choice);
}

void Network::report_hop(const HopEvent& event) const {
  const std::scoped_lock lock(trace_mutex_);
  trace_.observer(event);
}

}  // namespace spray::fabric
