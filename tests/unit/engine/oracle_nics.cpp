#include "unit/engine/oracle_nics.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace spray::engine {
namespace {

using fabric::Hop;
using fabric::Link;

std::vector<std::uint32_t> list_planes(PlaneMask mask) {
  std::vector<std::uint32_t> planes;
  for (; mask != 0; mask &= mask - 1) {
    planes.push_back(std::countr_zero(mask));
  }
  return planes;
}

using Endpoint = nic::ClockedEndpoint<transport::Endpoint>;

Endpoint copy_endpoint(const Endpoint& endpoint, const nic::Environment& environment, NicId id) {
  std::vector<std::byte> state;
  ArchiveWriter writer(state);
  writer(const_cast<Endpoint&>(endpoint));  // NOLINT(*-const-cast): a writer only reads.
  Endpoint copy(environment, id);
  ArchiveReader reader(state);
  reader(copy);
  return copy;
}

// Runs `endpoint`, a copy of one that the engine calls idle, to its deadline. Only a scan or a
// drain may be due there: other work would have depended on the link signals that the engine
// defers.
void expect_idle_endpoint(Endpoint endpoint, NicId id) {
  const Picoseconds deadline = endpoint.get_next_deadline();
  int scan_request_count = 0;
  for (transport::Stripe stripe{}; endpoint.poll_stripe(deadline, stripe);) {
    // A report to the leaf's arbiter has no timer, and leaves with any other event.
    if (stripe.header.kind == transport::PacketKind::kLossReport) {
      EXPECT_EQ(stripe.header.flags, transport::HeaderFlags::kIsScanRequest) << "idle NIC " << id;
      EXPECT_LE(++scan_request_count, 2) << "idle NIC " << id;
    } else if (stripe.header.kind != transport::PacketKind::kDemand) {
      EXPECT_EQ(stripe.header.kind, transport::PacketKind::kProbe) << "idle NIC " << id;
    }
  }
  EXPECT_FALSE(endpoint.has_completion()) << "idle NIC " << id;
}

}  // namespace

OracleNics::OracleNics(const Model& model, EventQueue& events, OracleFabric& fabric)
    : model_(&model),
      faults_(&model.network.faults),
      events_(&events),
      fabric_(&fabric),
      nic_states_(model.scenario.fabric.get_nic_count()) {
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    leaves_.push_back(std::make_unique<OracleLeaf>(model, leaf));
  }
}

nic::SimulatedNic& OracleNics::get_nic(NicId id) {
  const NicLocation& location = model_->topology.get_location(id);
  return leaves_[location.leaf]->nics.get_nic(location.index);
}

bool OracleNics::is_stale(const Event& event) const {
  return event.kind == EventKind::kNicTimer &&
         event.time != nic_states_[event.link.peer].timer_time;
}

void OracleNics::schedule_all_timers() {
  for (NicId id = 0; id < nic_states_.size(); ++id) {
    schedule_timer(id, events_->get_time() - Picoseconds{1});
  }
}

void OracleNics::schedule_timer(NicId id, Picoseconds signal_time) {
  const nic::SimulatedNic& nic = get_nic(id);
  Picoseconds time = nic.get_next_deadline();
  const Picoseconds deadline = nic.get_transport_deadline();
  if (deadline != kNever && nic.is_transport_idle()) {
    if (std::exchange(nic_states_[id].idle_deadline, deadline) != deadline) {
      expect_idle_endpoint(copy_endpoint(nic.get_endpoint(), model_->environment, id), id);
    }
  } else if (deadline != kNever) {
    for (const std::uint32_t plane : list_planes(model_->topology.get_location(id).plane_mask)) {
      time = std::min(
          time, faults_->get_next_signal_change(faults_->find_signalled_faults(get_nic_link(
                                                    model_->topology, Hop::kNicToLeaf, id, plane)),
                                                signal_time));
    }
  }
  time = std::max(time, events_->get_time());
  if (std::exchange(nic_states_[id].timer_time, time) != time && time != kNever) {
    events_->push_event(
        {time, EventKind::kNicTimer, get_nic_link(model_->topology, Hop::kNicToLeaf, id, 0)});
  }
}

void OracleNics::receive_packet(const Link& link, const WholePacket& packet) {
  NicState& state = nic_states_[link.peer];
  const Picoseconds latency =
      model_->network.hardware
          .get_receive_pipeline(link.leaf, model_->topology.get_location(link.peer).index)
          .draw_latency(packet.salt);
  state.last_delivery_time = std::max(state.last_delivery_time, events_->get_time() + latency);
  state.received_packets.push_back(packet);
  events_->push_event({state.last_delivery_time, EventKind::kNicDelivery, link});
}

void OracleNics::handle_nic_event(const Event& event) {
  const NicId id = event.link.peer;
  nic::SimulatedNic& nic = get_nic(id);
  for (const std::uint32_t plane : list_planes(model_->topology.get_location(id).plane_mask)) {
    const bool is_down = faults_->is_signalled_down(
        faults_->find_signalled_faults(get_nic_link(model_->topology, Hop::kNicToLeaf, id, plane)),
        events_->get_time());
    if (is_down != ((nic_states_[id].down_planes >> plane & 1) != 0)) {
      nic_states_[id].down_planes ^= PlaneMask{1} << plane;
      nic.handle_link_signal(plane, !is_down, events_->get_time());
    }
  }
  if (event.kind == EventKind::kNicDelivery) {
    deliver_packet(nic, nic_states_[id].received_packets.front());
    nic_states_[id].received_packets.pop_front();
  } else {
    nic_states_[id].timer_time = kNever;
    if (nic.get_next_deadline() <= events_->get_time()) {
      for (transport::Stripe stripe{}; nic.poll_stripe(events_->get_time(), stripe);) {
        send_stripe(nic, stripe);
      }
    }
  }
  schedule_timer(id, events_->get_time());
}

void OracleNics::deliver_packet(nic::SimulatedNic& nic, const WholePacket& packet) {
  ++packet_counts_.delivered;
  packet_counts_.delivered_data += packet.has_data() ? 1 : 0;
  if (packet.flipped_bit < 8 * packet.wire_size) {
    nic.handle_corrupt_packet(packet.stripe, packet.member, packet.flipped_bit, events_->get_time(),
                              packet.payload);
  } else {
    nic.handle_packet(packet.stripe, packet.member, events_->get_time(), packet.payload);
  }
}

void OracleNics::send_stripe(nic::SimulatedNic& nic, const transport::Stripe& stripe) {
  const NicId source = stripe.header.source;
  const transport::MemberLabels* labels = nic.find_member_labels(stripe);
  Picoseconds ready_time = events_->get_time();
  if (transport::is_data_class(stripe.header)) {
    ready_time = std::max(nic_states_[source].fetch_end_time,
                          events_->get_time() + model_->network.hardware.draw_fetch_latency(
                                                    stripe.header, events_->get_time()));
    nic_states_[source].fetch_end_time = ready_time;
  }
  const std::uint8_t marks =
      transport::is_low_priority(stripe.header) ? transport::PacketMarks::kTrimmed : 0;
  std::uint8_t index = 0;
  for (const std::uint32_t plane : list_planes(stripe.header.plane_mask)) {
    WholePacket packet{
        .stripe = stripe,
        .member = {.index = index, .plane = static_cast<std::uint8_t>(plane), .marks = marks},
        .label = labels != nullptr ? (*labels)[index] : stripe.header.label,
        .wire_size =
            kHeaderSize + transport::get_payload_size(stripe.header, index, model_->network.mtu),
        .salt = model_->network.draw_salt(source, events_->get_time()),
        .payload = {}};
    if (nic::has_real_payload(stripe)) {
      const std::span<const std::byte> payload = nic.read_payload(stripe, index);
      packet.payload.assign(payload.begin(), payload.end());
    }
    ++index;
    ++packet_counts_.sent;
    const Link link = get_nic_link(model_->topology, Hop::kNicToLeaf, source, plane);
    Picoseconds& idle_time = nic_states_[source].port_idle_times.at(plane);
    const Picoseconds start_time = std::max(ready_time, idle_time);
    const Picoseconds duration = fabric_->transmit_packet(link, packet, start_time);
    idle_time = start_time + duration;
    if (duration >
        model_->scenario.fabric.link_rate.compute_serialization_delay(packet.wire_size)) {
      nic.handle_port_backlog(plane, idle_time - model_->scenario.hardware.nic_latency.max);
    }
  }
}

}  // namespace spray::engine
