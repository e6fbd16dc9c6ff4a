#include "sim/fabric/network.hpp"

#include <bitset>
#include <utility>

namespace spray::fabric {

Network::Network(const Scenario& scenario, const Topology& fabric_topology,
                 TraceOptions trace_options)
    : topology(fabric_topology),
      config(scenario.fabric),
      mtu(scenario.transport.mtu),
      has_entropy_labels(scenario.transport.path_label == transport::PathLabel::kEntropy),
      full_packet_duration(config.link_rate.compute_serialization_delay(mtu + kHeaderSize)),
      header_duration(config.link_rate.compute_serialization_delay(kHeaderSize)),
      hardware(scenario.hardware, scenario.seed),
      ecn(config, mtu + kHeaderSize, scenario.seed),
      faults(fabric_topology, scenario.faults, scenario.seed),
      seed_(hash_values(scenario.seed, 0x726f757465) | 1),
      trace_(std::move(trace_options)) {}

std::uint32_t Network::select_live_uplink(std::uint64_t hash, std::uint32_t leaf,
                                          std::uint32_t plane, FaultSpan candidate_faults,
                                          Picoseconds time) const {
  const auto disables_uplink = [&](std::uint32_t index, std::uint32_t spine) {
    const Fault& fault = faults.get_faults()[index];
    return fault.spine == spine && fault.plane == plane &&
           (fault.target == FaultTarget::kSpine ||
            (fault.target == FaultTarget::kFabricLink && fault.leaf == leaf)) &&
           faults.is_signalled_down({&index, 1}, time);
  };
  const std::uint32_t first_choice = reduce_to_range(hash, config.spine_count);
  if (std::ranges::none_of(candidate_faults, [&](std::uint32_t index) {
        return disables_uplink(index, first_choice);
      })) {
    return first_choice;
  }

  std::bitset<kMaxSpineCount> is_down;
  for (const std::uint32_t index : candidate_faults) {
    const std::uint32_t spine = faults.get_faults()[index].spine;
    is_down[spine] = is_down[spine] || disables_uplink(index, spine);
  }
  const std::uint32_t live_count = config.spine_count - static_cast<std::uint32_t>(is_down.count());
  std::uint32_t rank = reduce_to_range(mix_bits(hash), live_count);
  for (std::uint32_t spine = 0; spine < config.spine_count; ++spine) {
    if (!is_down[spine] && rank-- == 0) {
      return spine;
    }
  }
  return first_choice;
}

void Network::report_hop(const HopEvent& event) const {
  const std::scoped_lock lock(trace_mutex_);
  trace_.observer(event);
}

}  // namespace spray::fabric
