#include "fabric/switch_ports.hpp"

#include <algorithm>
#include <utility>

#include "fabric/uniform_port.hpp"

namespace spray::fabric {
namespace {

// Takes the lanes of the next port from `lane`, which is before `lanes_end`.
[[gnu::always_inline]] inline PortArrivals take_port_lanes(const Lane*& lane,
                                                           const Lane* lanes_end) {
  const Lane& first = *lane++;
  const std::span<const Packet> first_packets(first.packets, first.count);
  const std::span<const Packet> no_packets = first_packets.last(0);
  if (first.index % 2 != 0) {
    return {.full_size = first_packets, .other = no_packets};
  }
  if (lane == lanes_end || lane->index != first.index + 1) {
    return {.full_size = no_packets, .other = first_packets};
  }
  const Lane& second = *lane++;
  return {.full_size = {second.packets, second.count}, .other = first_packets};
}

}  // namespace

SwitchPorts::SwitchPorts(const Network& network, Hop hop, std::uint32_t plane)
    : hop_(hop),
      plane_(plane),
      ecn_multiplier_(network.ecn.get_multiplier(hop, plane)),
      ports_(is_nic_hop(hop) ? network.config.nics_per_leaf : network.config.spine_count) {}

void SwitchPorts::run_until(Picoseconds horizon, TimeRange range, Buffer<Packet>& arrivals,
                            std::span<Buffer<Packet>> outputs, LeafLinks& links,
                            PortWorkspace& workspace) {
  if (arrivals.empty() && next_event_time_ >= horizon) {
    return;
  }
  arrivals.append(unsorted_);
  unsorted_.clear();
  const std::span<const Lane> lanes = workspace.sorter.sort_packets(
      held_, arrivals, PortLanes{2 * static_cast<std::uint32_t>(ports_.size())}, range,
      links.stripes);
  links.select_plane_faults(hop_, plane_, workspace.plane_faults);
  workspace.link_faults.clear();
  if (hop_ == Hop::kLeafToSpine) {
    run_lanes<Hop::kLeafToSpine>(lanes, horizon, outputs, links, workspace);
  } else if (hop_ == Hop::kSpineToLeaf) {
    run_lanes<Hop::kSpineToLeaf>(lanes, horizon, outputs, links, workspace);
  } else {
    run_lanes<Hop::kLeafToNic>(lanes, horizon, outputs, links, workspace);
  }
}

template <Hop kHop>
void SwitchPorts::run_lanes(std::span<const Lane> lanes, Picoseconds horizon,
                            std::span<Buffer<Packet>> outputs, LeafLinks& links,
                            PortWorkspace& workspace) {
  const auto make_uniform_port = [&] {
    return UniformPort<kHop>(links, plane_, ecn_multiplier_, horizon, counters_.peak_queue_size);
  };
  UniformPort<kHop> uniform_port = make_uniform_port();
  const bool has_faults = !workspace.plane_faults.empty();
  Picoseconds next_event_time = kNever;
  const Lane* const lanes_end = lanes.data() + lanes.size();
  for (const Lane* lane = lanes.data(); lane != lanes_end;) {
    const std::uint32_t port_index = lane->index / 2;
    Port& port = ports_[port_index];
    Buffer<Packet>& output = outputs[kHop == Hop::kLeafToNic ? port_index / kNicBlockSize : 0];
    PortArrivals arrivals = take_port_lanes(lane, lanes_end);
    if (has_faults) {
      links.select_link_faults(workspace.plane_faults, links.get_link(kHop, plane_, port_index),
                               workspace.link_faults);
    }
    Packet* departure = output.reserve_tail(arrivals.full_size.size() + arrivals.other.size());
    Picoseconds first_held_time = kNever;
    if ((!has_faults || workspace.link_faults.empty()) &&
        uniform_port.try_run_port(port, arrivals, departure)) [[likely]] {
      output.set_end(departure);
      const std::size_t held_count = arrivals.full_size.size() + arrivals.other.size();
      held_.set_end(copy_lane_packets(
          arrivals.other,
          copy_lane_packets(arrivals.full_size, held_.reserve_tail(held_count + kCopyBlockSize))));
      first_held_time = held_count == 0
                            ? kNever
                            : std::min(get_key_time(arrivals.full_size.data()->key, horizon),
                                       get_key_time(arrivals.other.data()->key, horizon));
    } else {
      first_held_time =
          workspace.general_port.run_port({.links = &links,
                                           .link = links.get_link(kHop, plane_, port_index),
                                           .faults = workspace.link_faults,
                                           .ecn_multiplier = ecn_multiplier_,
                                           .horizon = horizon,
                                           .port = &port,
                                           .counters = &counters_,
                                           .output = &output},
                                          arrivals, held_);
      uniform_port = make_uniform_port();
    }
    next_event_time = std::min(next_event_time, std::max(first_held_time, port.idle_time));
  }
  next_event_time_ = next_event_time;
}

void SwitchPorts::hold_packets(std::span<const Packet> arrivals) {
  if (!arrivals.empty()) {
    unsorted_.append(arrivals);
    next_event_time_ = Picoseconds{0};
  }
}

PortCounters SwitchPorts::take_counters() {
  return std::exchange(counters_, {.peak_queue_size = counters_.peak_queue_size});
}

}  // namespace spray::fabric
