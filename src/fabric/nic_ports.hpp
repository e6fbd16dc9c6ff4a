#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/error.hpp"
#include "fabric/buffer.hpp"
#include "fabric/leaf_links.hpp"

namespace spray::fabric {

// The inputs of one stage, by plane.
using PlaneBuffers = std::array<Buffer<Packet>, kMaxPlaneCount>;

// What a NIC tells its ports about one stripe, beyond the header.
struct SendRequest {
  const transport::Stripe* stripe;
  std::uint32_t nic_index;  // NicLocation::index of the sender.
  Picoseconds now;
  bool has_real_payload;
};

// The ports of the NICs of one leaf index. Each is an unbounded FIFO, so a packet's departure is
// known when it is sent.
class NicPortGroup {
 public:
  NicPortGroup(const Network& network, std::uint32_t leaf)
      : plane_count_(network.config.plane_count),
        idle_times_(network.topology.get_leaf_nics(leaf).size() * plane_count_) {}

  // Call whenever `links.window_faults` has changed.
  void begin_window(const LeafLinks& links);

  // Sends each member to `uplinks` or, inside the leaf, to `downlinks`. `nic` provides
  // read_payload, handle_port_backlog and get_endpoint.
  template <typename Nic>
  void send_stripe(const SendRequest& request, Nic& nic, LeafLinks& links, PlaneBuffers& uplinks,
                   PlaneBuffers& downlinks) {
    const transport::PacketHeader& header = request.stripe->header;
    const Network& network = *links.network;
    const NicLocation destination = network.locate_nic(header.destination);
    const bool is_local = destination.leaf == links.leaf;
    const bool is_hashed = network.has_entropy_labels && !is_local;
    const std::uint32_t target = is_local ? destination.port : destination.leaf;
    SPRAY_CHECK((header.plane_mask & ~destination.plane_mask) == 0 &&
                (is_local || is_hashed || header.label < network.config.spine_count));

    const bool is_traced = network.is_traced(header);
    const std::uint64_t flow_hash = is_hashed ? network.hash_flow(header) : 0;
    const Picoseconds hop_delay = network.get_hop_delay(Hop::kNicToLeaf);
    const auto member_count = static_cast<std::uint32_t>(std::popcount(header.plane_mask));
    const std::uint32_t last_size =
        transport::get_payload_size(header, member_count - 1, network.mtu);
    const std::uint64_t salt = network.draw_salt(header.source, request.now);
    const PlaneMask general_planes =
        is_traced || request.has_real_payload ? ~PlaneMask{0} : faulty_planes_;
    PlaneBuffers& outputs = is_local ? downlinks : uplinks;
    Picoseconds* const idle_times = &idle_times_[std::size_t{request.nic_index} * plane_count_];
    Packet packet{.key = salt,
                  .stripe = links.stripes.add_stripe(*request.stripe, target),
                  .plane = 0,
                  .flags = 0,
                  .port = static_cast<std::uint16_t>(is_local ? destination.port : header.label)};
    const unsigned class_flags = (transport::is_data_class(header) ? 0 : PacketFlags::kControl) |
                                 (is_traced ? PacketFlags::kTraced : 0);
    links.counts.sent += member_count;

    for (PlaneMask planes = header.plane_mask; planes != 0;) {
      const auto plane = static_cast<std::uint32_t>(std::countr_zero(planes));
      planes &= planes - 1;
      const bool is_full_size =
          last_size == network.mtu || (planes != 0 && header.kind == transport::PacketKind::kData);
      const Picoseconds start_time = std::max(request.now, idle_times[plane]);
      const Picoseconds end_time =
          start_time +
          (is_full_size
               ? network.full_packet_duration
               : network.config.link_rate.compute_serialization_delay(last_size + kHeaderSize));
      packet.plane = static_cast<std::uint8_t>(plane);
      packet.flags = static_cast<std::uint8_t>(
          class_flags | (is_full_size && !is_traced ? PacketFlags::kFullSize : 0));
      if ((general_planes >> plane & 1) == 0 && end_time + hop_delay < links.window_faults.end)
          [[likely]] {
        idle_times[plane] = end_time;
        packet.key = make_order_key(end_time + hop_delay, salt);
        if (is_hashed) {
          packet.port = static_cast<std::uint16_t>(network.select_uplink(
              flow_hash, links.leaf, plane, links.window_faults.active, end_time + hop_delay));
        }
        outputs[plane].push_back(packet);
        continue;
      }
      Packet member = packet;
      if (request.has_real_payload) {
        const auto payload = nic.read_payload(*request.stripe, get_member_index(header, plane));
        links.stripes.ensure_attachment(member).payload.assign(payload.begin(), payload.end());
      }
      const double window = is_traced ? nic.get_endpoint().get_window(header.destination) : 0.0;
      idle_times[plane] =
          transmit_member(member, request, start_time, window, is_local, links, outputs[plane]);
      if (idle_times[plane] > end_time) {
        nic.handle_port_backlog(plane, idle_times[plane]);
      }
    }
  }

  void prefetch_ports(std::uint32_t nic_index) const {
    prefetch_bytes(&idle_times_[std::size_t{nic_index} * plane_count_],
                   plane_count_ * sizeof(Picoseconds));
  }

  // No link state at a later time has been read.
  [[nodiscard]] Picoseconds get_committed_time() const { return committed_time_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(committed_time_, idle_times_);
  }

 private:
  // Handles faults, tracing and a long backlog. Returns the end of the transmission.
  Picoseconds transmit_member(const Packet& packet, const SendRequest& request,
                              Picoseconds start_time, double window, bool is_local,
                              LeafLinks& links, Buffer<Packet>& output);

  std::uint32_t plane_count_;
  PlaneMask faulty_planes_ = 0;  // Planes in which a NIC link may have a fault in this window.
  Picoseconds committed_time_{0};
  std::vector<Picoseconds> idle_times_;  // By NIC index, then plane.
  std::array<FaultList, kMaxPlaneCount> plane_faults_;
  FaultList link_faults_;
};

}  // namespace spray::fabric
