#include "sim/fabric/nic_ports.hpp"

#include <utility>

#include "scenario/limits.hpp"

namespace spray::fabric {

NicPortGroup::NicPortGroup(const Network& network, std::uint32_t leaf)
    : plane_count_(network.config.plane_count),
      cable_stride_(
          network.hardware.get_cable_spread(Hop::kNicToLeaf) == Picoseconds{0} ? 0 : plane_count_),
      allows_plain_stripes_(!network.has_entropy_labels && !network.has_trace()),
      hop_key_(make_order_key(network.get_hop_delay(Hop::kNicToLeaf), 0)) {
  static_assert(kMaxHardwareDelay <= CableDelay::max());
  const std::span<const NicId> nics = network.topology.get_leaf_nics(leaf);
  idle_times_.resize(nics.size() * plane_count_);
  cable_delays_.resize(std::max<std::size_t>(nics.size() * cable_stride_, plane_count_));
  fetch_end_times_.resize(network.hardware.get_config().nic_latency.is_zero() ? 0 : nics.size());
  faulty_planes_.resize(nics.size());
  for (std::uint32_t plane = 0; plane < cable_stride_; ++plane) {
    const CableDelays cables = network.hardware.get_cables(Hop::kNicToLeaf, plane, leaf);
    for (std::size_t index = 0; index < nics.size(); ++index) {
      cable_delays_[index * cable_stride_ + plane] =
          cables.draw_delay(network.locate_nic(nics[index]).port);
    }
  }
}

void NicPortGroup::begin_window(const LeafLinks& links) {
  max_end_time_ = links.window_faults.end - links.network->get_hop_delay(Hop::kNicToLeaf) -
                  links.network->hardware.get_cable_spread(Hop::kNicToLeaf);
  background_planes_ = 0;
  if (!has_faults_ && links.window_faults.measured.empty()) {
    return;
  }
  if (std::exchange(has_faults_, false)) {
    std::ranges::fill(faulty_planes_, 0);
  }
  for (std::uint32_t plane = 0; plane < plane_count_; ++plane) {
    links.select_plane_faults(Hop::kNicToLeaf, plane, plane_faults_[plane]);
    const BackgroundLoss loss(links, plane_faults_[plane]);
    if (std::exchange(background_losses_[plane], loss).get_fault_index() !=
        loss.get_fault_index()) {
      update_background_seeds(plane, links);
    }
    for (const std::uint32_t index : plane_faults_[plane]) {
      has_faults_ = true;
      if (index == background_losses_[plane].get_fault_index()) {
        background_planes_ |= PlaneMask{1} << plane;
        continue;
      }
      const Fault& fault = links.network->faults.get_faults()[index];
      std::span<PlaneMask> masks = faulty_planes_;
      if (fault.target == FaultTarget::kNic || fault.target == FaultTarget::kNicLink) {
        masks = masks.subspan(links.network->locate_nic(fault.nic).index, 1);
      }
      for (PlaneMask& mask : masks) {
        mask |= PlaneMask{1} << plane;
      }
    }
  }
}

void NicPortGroup::update_background_seeds(std::uint32_t plane, const LeafLinks& links) {
  const std::span<const NicId> nics = links.network->topology.get_leaf_nics(links.leaf);
  background_seeds_.resize(nics.size() * plane_count_);
  for (std::size_t index = 0; index < nics.size(); ++index) {
    background_seeds_[index * plane_count_ + plane] =
        get_hash_offset(links.network->faults.get_link_seed(
            background_losses_[plane].get_fault_index(),
            {.hop = Hop::kNicToLeaf, .plane = plane, .leaf = links.leaf, .peer = nics[index]}));
  }
}

PlaneMask NicPortGroup::find_background_hits(std::uint32_t nic_index, PlaneMask planes,
                                             Picoseconds ready_time) {
  const std::uint64_t* const seeds = &background_seeds_[std::size_t{nic_index} * plane_count_];
  const Picoseconds* const idle_times = get_idle_times(nic_index);
  PlaneMask hit_planes = 0;
  visit_planes(planes, [&](std::uint32_t plane) {
    const Picoseconds start_time = select_max_time(ready_time, idle_times[plane]);
    if (background_losses_[plane].may_hit(seeds[plane], start_time)) [[unlikely]] {
      hit_planes |= PlaneMask{1} << plane;
    }
  });
  return hit_planes;
}

bool NicPortGroup::transmit_member(const Packet& packet, const SendRequest& request, double window,
                                   const OutgoingStripe& stripe, LeafLinks& links,
                                   Buffer<Packet>& output) {
  Picoseconds& idle_time = get_idle_times(request.nic_index)[packet.plane];
  const Picoseconds start_time = std::max(stripe.ready_time, idle_time);
  const Network& network = *links.network;
  const transport::PacketHeader& header = request.stripe->header;
  const WindowFaults& window_faults = links.window_faults;
  const Link link{
      .hop = Hop::kNicToLeaf, .plane = packet.plane, .leaf = links.leaf, .peer = header.source};
  if (start_time < window_faults.end) {
    links.select_link_faults(plane_faults_[packet.plane], link, link_faults_);
  } else {
    link_faults_ = network.faults.find_link_faults(link);
    committed_time_ = std::max(committed_time_, start_time);
  }

  LeafLinks::Result result =
      links.transmit_packet(packet, link, link_faults_, stripe.ready_time, start_time, window);
  for (LeafLinks::Arrival& arrival : result.get_arrivals()) {
    if (network.has_entropy_labels && !stripe.is_local) {
      FaultSpan candidates = window_faults.active;
      if (arrival.time >= window_faults.end) {
        link_faults_ =
            network.faults.find_active_faults(arrival.time, arrival.time + Picoseconds{1});
        candidates = link_faults_;
        committed_time_ = std::max(committed_time_, arrival.time);
      }
      arrival.packet.port = static_cast<std::uint16_t>(network.select_uplink(
          network.hash_flow(header, request.get_label(packet.plane)), links.leaf,
          header.destination, packet.plane, candidates, arrival.time));
    }
    links.forward_packet(arrival, stripe.is_local ? Stage::kDownlink : Stage::kUplink, output);
  }
  idle_time = result.end_time;
  return idle_time - start_time >
         network.config.link_rate.compute_serialization_delay(links.get_wire_size(packet));
}

}  // namespace spray::fabric
