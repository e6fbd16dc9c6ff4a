#include "sim/engine/core_stage.hpp"

#include <algorithm>

namespace spray::engine {

using fabric::Hop;
using fabric::Packet;
using fabric::PacketFlags;

void route_to_cores(std::span<Packet> packets, fabric::LeafLinks& links) {
  const fabric::Network& network = *links.network;
  const std::uint32_t nic_count = network.topology.get_pod_nic_count();
  const NicId first_nic = network.topology.get_pod(links.leaf) * nic_count;
  for (Packet& packet : packets) {
    if (links.get_header(packet).destination - first_nic < nic_count) {
      continue;
    }
    // With entropy labels the members of a stripe have different spines.
    if (network.has_entropy_labels && (packet.flags & PacketFlags::kHasAttachment) == 0) {
      packet.stripe = links.stripes.copy_stripe(packet.stripe);
    }
    links.stripes.set_target(packet.stripe, network.topology.get_core_owner(packet.port));
    packet.flags |= PacketFlags::kTransit;
  }
}

// The spines' ports have the horizon of those that point at a leaf. The cores' run one hop further,
// but at most a window, which the lookahead covers. Their departures then arrive after the next
// window's horizon, since two core hops are at least a window.
CoreStage::CoreStage(fabric::LeafLinks& links, Picoseconds window_duration)
    : links_(&links), window_duration_(window_duration), tiers_() {
  const fabric::Network& network = *links.network;
  tiers_[0].horizon_offset = 2 * network.get_hop_delay(Hop::kNicToLeaf);
  tiers_[1].horizon_offset = tiers_[0].horizon_offset +
                             std::min(network.get_hop_delay(Hop::kSpineToCore), window_duration);
  if (network.topology.count_core_ports(links.leaf) != 0) {
    for (std::uint32_t port = 0; port < network.topology.count_core_ports(links.leaf); ++port) {
      core_links_.push_back(network.topology.get_core_link(links.leaf, port));
    }
    arrivals_.resize(network.config.plane_count);
    for (std::uint32_t plane = 0; plane < network.config.plane_count; ++plane) {
      tiers_[0]
          .ports.emplace_back(network, Hop::kSpineToCore, plane, links.leaf)
          .select_watched_ports(links);
      tiers_[1]
          .ports.emplace_back(network, Hop::kCoreToSpine, plane, links.leaf)
          .select_watched_ports(links);
    }
  }
}

void CoreStage::take_arrivals(fabric::PlaneBuffers& spine_arrivals) {
  for (std::size_t plane = 0; plane < arrivals_.size(); ++plane) {
    fabric::Buffer<Packet>& packets = spine_arrivals[plane];
    const auto transit_packets = std::ranges::partition(
        packets, [](const Packet& packet) { return (packet.flags & PacketFlags::kTransit) == 0; });
    arrivals_[plane].append({transit_packets.begin(), transit_packets.end()});
    packets.set_end(transit_packets.begin());
  }
}

void CoreStage::select_spine_port(Packet& packet, Picoseconds window_start) const {
  const fabric::Network& network = *links_->network;
  SPRAY_CHECK(packet.port >= core_links_.front().spine && packet.port <= core_links_.back().spine);
  packet.flags ^= PacketFlags::kTransit;
  const transport::PacketHeader& header = links_->get_header(packet);
  std::uint32_t label = header.label;
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) {
    const fabric::Attachment& attachment = links_->stripes.get_attachment(packet);
    label ^= attachment.label_change;
    if (attachment.flipped_bit == fabric::kNoFlippedBit && attachment.payload.get_bytes().empty()) {
      packet.flags ^= PacketFlags::kHasAttachment;
    }
  }
  const std::uint32_t pod = header.source / network.topology.get_pod_nic_count();
  const std::uint32_t core = network.select_core(header, label, packet.plane, packet.port, pod,
                                                 fabric::get_key_time(packet.key, window_start));
  packet.port = static_cast<std::uint16_t>(
      network.topology.get_core_port(core_links_.front().spine, {packet.port, pod, core}));
}

void CoreStage::select_core_port(Packet& packet) const {
  const Topology& topology = links_->network->topology;
  CoreLink link = core_links_[packet.port];
  link.pod = links_->get_header(packet).destination / topology.get_pod_nic_count();
  packet.port = static_cast<std::uint16_t>(topology.get_core_port(core_links_.front().spine, link));
}

void CoreStage::release_packet(Packet packet, fabric::Stage stage, Workspace& workspace) {
  if (stage == fabric::Stage::kCore) {
    select_core_port(packet);
    tiers_[1].ports[packet.plane].hold_packets({&packet, 1});
  } else {
    workspace.core_departures.push_back(packet);
  }
}

void CoreStage::run_window(Picoseconds start_time, Workspace& workspace) {
  const fabric::Network& network = *links_->network;
  const Picoseconds arrival_duration = window_duration_ + network.max_packet_duration +
                                       network.hardware.get_config().get_max_hop_delay();
  // Appends the departures to `output`, but defers those that a long link keeps for several
  // windows.
  const auto run_ports = [&](Tier& tier, std::size_t plane, fabric::Buffer<Packet>& packets,
                             fabric::Stage next_stage, fabric::Buffer<Packet>& output) {
    const Picoseconds horizon = start_time + tier.horizon_offset;
    if (!tier.ports[plane].is_idle_until(horizon, packets)) {
      tier.ports[plane].run_until(horizon, {horizon - window_duration_, arrival_duration}, packets,
                                  {&packets, 1}, *links_, workspace.ports);
    }
    tier.ports[plane].mark_stripes(links_->stripes);
    for (const Packet& packet : packets) {
      links_->forward_packet({packet, fabric::get_key_time(packet.key, horizon)}, next_stage,
                             output);
    }
    packets.clear();
  };
  for (std::size_t plane = 0; plane < arrivals_.size(); ++plane) {
    for (Packet& packet : arrivals_[plane]) {
      select_spine_port(packet, start_time);
    }
    run_ports(tiers_[0], plane, arrivals_[plane], fabric::Stage::kCore, workspace.core_arrivals);
    for (Packet& packet : workspace.core_arrivals) {
      select_core_port(packet);
    }
    run_ports(tiers_[1], plane, workspace.core_arrivals, fabric::Stage::kFarSpine,
              workspace.core_departures);
  }
  for (Packet& packet : workspace.core_departures) {
    packet.port = static_cast<std::uint16_t>(core_links_[packet.port].spine);
    links_->stripes.set_target(packet.stripe,
                               network.locate_nic(links_->get_header(packet).destination).leaf);
  }
  workspace.batch_builder.add_packets(workspace.core_departures, links_->stripes);
}

Picoseconds CoreStage::get_next_event_time() const {
  Picoseconds time =
      std::ranges::all_of(arrivals_, &fabric::Buffer<Packet>::empty) ? kNever : Picoseconds{0};
  for (const Tier& tier : tiers_) {
    for (const fabric::SwitchPorts& ports : tier.ports) {
      if (ports.get_next_event_time() != kNever) {
        time = std::min(time, ports.get_next_event_time() - tier.horizon_offset + window_duration_);
      }
    }
  }
  return time;
}

void CoreStage::take_series(std::vector<fabric::PortSeries>& series) {
  for (Tier& tier : tiers_) {
    for (fabric::SwitchPorts& ports : tier.ports) {
      ports.take_series(series);
    }
  }
}

void CoreStage::record_counters(metrics::LeafRecorder& recorder) {
  for (std::uint32_t plane = 0; plane < tiers_[0].ports.size(); ++plane) {
    recorder.record_ports(plane, metrics::PortTier::kSpineUplink,
                          tiers_[0].ports[plane].take_counters());
    recorder.record_ports(plane, metrics::PortTier::kCore, tiers_[1].ports[plane].take_counters());
  }
}

}  // namespace spray::engine
