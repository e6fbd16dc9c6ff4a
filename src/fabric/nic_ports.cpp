#include "fabric/nic_ports.hpp"

namespace spray::fabric {

void NicPortGroup::begin_window(const LeafLinks& links) {
  if (faulty_planes_ == 0 && links.window_faults.measured.empty()) {
    return;
  }
  faulty_planes_ = 0;
  for (std::uint32_t plane = 0; plane < plane_count_; ++plane) {
    links.select_plane_faults(Hop::kNicToLeaf, plane, plane_faults_[plane]);
    faulty_planes_ |= plane_faults_[plane].empty() ? 0 : PlaneMask{1} << plane;
  }
}

Picoseconds NicPortGroup::transmit_member(const Packet& packet, const SendRequest& request,
                                          Picoseconds start_time, double window, bool is_local,
                                          LeafLinks& links, Buffer<Packet>& output) {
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
      links.transmit_packet(packet, link, link_faults_, request.now, start_time, window);
  for (LeafLinks::Arrival& arrival : result.get_arrivals()) {
    if (network.has_entropy_labels && !is_local) {
      FaultSpan candidates = window_faults.active;
      if (arrival.time >= window_faults.end) {
        link_faults_ =
            network.faults.find_active_faults(arrival.time, arrival.time + Picoseconds{1});
        candidates = link_faults_;
        committed_time_ = std::max(committed_time_, arrival.time);
      }
      arrival.packet.port = static_cast<std::uint16_t>(network.select_uplink(
          network.hash_flow(header), links.leaf, packet.plane, candidates, arrival.time));
    }
    links.forward_packet(arrival, is_local ? Stage::kDownlink : Stage::kUplink, output);
  }
  return result.end_time;
}

}  // namespace spray::fabric
