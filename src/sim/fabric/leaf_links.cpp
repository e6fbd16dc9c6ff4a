#include "sim/fabric/leaf_links.hpp"

#include <bit>

namespace spray::fabric {
namespace {

HopEvent make_instant_event(const Link& link, HopOutcome outcome, Picoseconds time) {
  return {.header = {},
          .member = {},
          .link = link,
          .outcome = outcome,
          .enqueue_time = time,
          .start_time = time,
          .end_time = time,
          .arrival_time = kNever,
          .window = 0.0};
}

}  // namespace

LeafLinks::LeafLinks(const Network& shared_network, std::uint32_t leaf_index)
    : network(&shared_network),
      leaf(leaf_index),
      pod_(network->topology.get_pod(leaf)),
      plane_stride_(network->config.nic_ports == NicPorts::kOnePlane ? network->config.nics_per_leaf
                                                                     : 0),
      nics_by_slot_(network->config.nics_per_leaf +
                    (network->config.plane_count - 1) * plane_stride_) {
  for (const NicId nic : network->topology.get_leaf_nics(leaf)) {
    const NicLocation& location = network->topology.get_location(nic);
    nics_by_slot_[location.port + std::countr_zero(location.plane_mask) * plane_stride_] = nic;
  }
}

Link LeafLinks::get_link(Hop hop, std::uint32_t plane, std::uint32_t port) const {
  if (is_core_hop(hop)) {
    return make_core_link(network->topology, hop, plane,
                          network->topology.get_core_link(leaf, port));
  }
  return {.hop = hop,
          .plane = plane,
          .leaf = leaf,
          .peer = is_nic_hop(hop) ? nics_by_slot_[port + plane * plane_stride_] : port,
          .pod = is_nic_hop(hop) ? 0 : pod_};
}

void LeafLinks::select_plane_faults(Hop hop, std::uint32_t plane, FaultList& result) const {
  result.clear();
  for (const std::uint32_t index : window_faults.measured) {
    const Fault& fault = network->faults.get_faults()[index];
    if (FaultSchedule::affects_hop(fault, hop, plane) &&
        (has_crossings(fault, hop) || std::ranges::binary_search(window_faults.active, index))) {
      result.push_back(index);
    }
  }
}

void LeafLinks::select_link_faults(FaultSpan candidates, const Link& link,
                                   FaultList& result) const {
  result.clear();
  for (const std::uint32_t index : candidates) {
    if (FaultSchedule::affects_link(network->faults.get_faults()[index], link)) {
      result.push_back(index);
    }
  }
}

LeafLinks::Result LeafLinks::transmit_packet(Packet packet, const Link& link, FaultSpan faults,
                                             Picoseconds enqueue_time, Picoseconds start_time,
                                             double window) {
  Transmission transmission{.duration = Picoseconds{0}};
  transmission.loss_fault =
      network->faults.find_switch_outage(faults, link, enqueue_time, start_time);
  if (transmission.loss_fault == kNoFault) {
    transmission =
        network->faults.compute_transmission(faults, link, start_time, get_wire_size(packet));
  }
  record_crossings(packet, link.hop, faults, start_time);

  const bool is_traced = (packet.flags & PacketFlags::kTraced) != 0;
  const bool had_intact_data = is_traced && has_intact_data(packet);
  Result result;
  result.end_time = start_time + transmission.duration;
  HopOutcome outcome = HopOutcome::kSent;
  Picoseconds arrival_time = kNever;
  if (transmission.loss_fault != kNoFault) {
    outcome = HopOutcome::kLost;
    ++counts.lost;
    record_loss(packet, link, transmission.loss_fault, start_time);
  } else {
    if (transmission.flipped_bit != kNoFlippedBit) {
      outcome = HopOutcome::kCorrupted;
      record_loss(packet, link, transmission.corruption_fault, start_time);
      stripes.ensure_attachment(packet).flipped_bit = transmission.flipped_bit;
    }
    arrival_time = result.end_time + network->get_link_delay(link) + transmission.extra_delay;
    result.arrival_storage[result.arrival_count++] = {packet, arrival_time};
    if (transmission.duplicate_delay != kNever) {
      ++counts.duplicated;
      result.arrival_storage[result.arrival_count++] = {
          stripes.duplicate_packet(packet), arrival_time + transmission.duplicate_delay};
    }
  }
  if (is_traced) [[unlikely]] {
    HopEvent event = make_instant_event(link, outcome, start_time);
    event.enqueue_time = enqueue_time;
    event.end_time = result.end_time;
    event.arrival_time = arrival_time;
    event.window = window;
    trace_packet(packet, event, had_intact_data);
    if (result.arrival_count == 2) {
      event = make_instant_event(link, HopOutcome::kDuplicated, result.end_time);
      event.arrival_time = result.arrival_storage[1].time;
      trace_packet(packet, event, has_intact_data(packet));
    }
  }
  return result;
}

void LeafLinks::trim_packet(Packet& packet, const Link& link, Picoseconds time) {
  const bool is_traced = (packet.flags & PacketFlags::kTraced) != 0;
  const bool had_intact_data = is_traced && has_intact_data(packet);
  packet.flags &= static_cast<std::uint8_t>(~PacketFlags::kFullSize);
  packet.flags |= PacketFlags::kTrimmed;
  if (link.hop == Hop::kLeafToNic) {
    packet.flags |= PacketFlags::kTrimmedAtLastHop;
  }
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) {
    Attachment& attachment = stripes.get_attachment(packet);
    attachment.payload = PayloadBytes();
    if (attachment.flipped_bit >= 8 * kHeaderSize) {
      attachment.flipped_bit = kNoFlippedBit;
    }
  }
  if (is_traced) [[unlikely]] {
    trace_packet(packet, make_instant_event(link, HopOutcome::kTrimmed, time), had_intact_data);
  }
}

void LeafLinks::drop_packet(const Packet& packet, const Link& link, Picoseconds time) {
  ++counts.dropped;
  if ((packet.flags & PacketFlags::kTraced) != 0) [[unlikely]] {
    trace_packet(packet, make_instant_event(link, HopOutcome::kDropped, time),
                 has_intact_data(packet));
  }
}

void LeafLinks::trace_discarded_packet(const Packet& packet, Picoseconds time) const {
  const Link link{.hop = Hop::kLeafToNic,
                  .plane = packet.plane,
                  .leaf = leaf,
                  .peer = get_header(packet).destination};
  HopEvent event = make_instant_event(link, HopOutcome::kDiscarded, time);
  event.enqueue_time -= network->hardware.get_config().nic_latency.max;
  trace_packet(packet, event, has_intact_data(packet));
}

void LeafLinks::defer_packet(const Arrival& arrival, Stage stage) {
  deferred_.push_back({arrival.packet, arrival.time, static_cast<std::uint64_t>(stage)});
  std::ranges::push_heap(deferred_, std::ranges::greater{}, &DeferredPacket::time);
}

void LeafLinks::mark_deferred_packets() {
  if (stripes.is_sweeping()) {
    for (const DeferredPacket& deferred : deferred_) {
      stripes.mark_packets({&deferred.packet, 1});
    }
  }
}

bool LeafLinks::has_intact_data(const Packet& packet) const {
  return (packet.flags & (PacketFlags::kControl | PacketFlags::kTrimmed)) == 0 &&
         get_header(packet).kind == transport::PacketKind::kData &&
         stripes.get_flipped_bit(packet) == kNoFlippedBit;
}

void LeafLinks::record_crossings(const Packet& packet, Hop hop, FaultSpan faults,
                                 Picoseconds time) {
  for (const std::uint32_t index : faults) {
    if (has_crossings(network->faults.get_faults()[index], hop) && has_intact_data(packet)) {
      crossings.push_back(
          {.time = time, .fault_index = index, .source = get_header(packet).source});
    }
  }
}

void LeafLinks::record_loss(const Packet& packet, const Link& link, std::uint32_t fault_index,
                            Picoseconds time) {
  if (has_intact_data(packet)) {
    const transport::PacketHeader& header = get_header(packet);
    losses.push_back({.notice = {.header = header,
                                 .loss_time = time,
                                 .member_index = get_member_index(header, packet.plane),
                                 .fault_index = fault_index},
                      .link = link});
  }
}

void LeafLinks::trace_packet(const Packet& packet, HopEvent event, bool had_intact_data) const {
  event.has_intact_data = had_intact_data;
  event.header = get_header(packet);
  event.member = get_member(event.header, packet);
  network->report_hop(event);
}

}  // namespace spray::fabric
