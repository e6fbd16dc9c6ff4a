#include "host/udp/flow_control.hpp"

#include <utility>

namespace spray::udp {
namespace {

// About 2 ms of a receiving core, against which the notices of a turn cost little.
constexpr std::uint64_t kQuantumSize = 4 << 20;

// Twice the queueing delay at which the admitted senders aim.
constexpr std::chrono::milliseconds kMaxRequestAge{20};

}  // namespace

FlowControl::FlowControl(const PlaneSockets& sockets, PeerTable& peers,
                         transport::Endpoint& endpoint, const transport::TransportConfig& config)
    : sockets_(sockets),
      peers_(peers),
      endpoint_(endpoint),
      keepalive_interval_(std::chrono::ceil<WallTime::duration>(config.timeout / 8)),
      max_data_wait_(keepalive_interval_ * 8 * transport::Profile::kMaxStallTimeoutCount),
      admission_queue_(transport::HostWindow::kMaxSenderCount, kQuantumSize),
      window_limiter_(endpoint, config) {}

void FlowControl::record_data(const transport::PacketHeader& header, std::uint32_t plane,
                              std::size_t size) {
  Peer& peer = peers_.get_peer(header.source);
  last_data_time_ = peer.last_packet_time;
  peer.data_wait_end_time = WallTime::max();
  record_demand(header, plane, size);
}

// Each pause restarts the sender's timeouts, so one whose data can never arrive must not get them
// for ever.
void FlowControl::record_query(const transport::PacketHeader& header, std::uint32_t plane,
                               Picoseconds now, WallTime wall_time) {
  if (wall_time > last_data_time_ + keepalive_interval_ || endpoint_.is_placed(header, 0)) {
    return;
  }
  WallTime& end_time = peers_.get_peer(header.source).data_wait_end_time;
  end_time = std::min(end_time, wall_time + max_data_wait_);
  if (wall_time < end_time) {
    admission_queue_.record_loss(now);
    record_demand(header, plane, kDatagramHeaderSize);
  }
}

void FlowControl::record_demand(const transport::PacketHeader& header, std::uint32_t plane,
                                std::size_t size) {
  Peer& peer = peers_.get_peer(header.source);
  peer.data_priority = (header.flags & transport::HeaderFlags::kHasHighPriority) != 0
                           ? transport::Priority::kHigh
                           : transport::Priority::kNormal;
  if (peer.data_size == 0) {
    data_sources_.push_back(header.source);
    peer.data_planes = 0;
  }
  peer.data_size += size;
  peer.data_planes |= PlaneMask{1} << plane;
}

void FlowControl::handle_notice(NicId source, const Notice& notice, Picoseconds now) {
  Peer& peer = peers_.get_peer(source);
  endpoint_.record_keepalive(source, now);
  if (notice.kind != DatagramKind::kKeepalive &&
      transport::compute_distance(peer.received_notice_number, notice.number) > 0) {
    peer.received_notice_number = notice.number;
    window_limiter_.handle_command(
        {source, notice.kind == DatagramKind::kAdmission, std::chrono::milliseconds{notice.value}},
        now);
  }
}

bool FlowControl::is_stale_request(const transport::PacketHeader& header,
                                   std::chrono::nanoseconds arrival_time) const {
  return (header.kind == transport::PacketKind::kQuery ||
          header.kind == transport::PacketKind::kProbe) &&
         is_stale_datagram(arrival_time);
}

bool FlowControl::is_stale_datagram(std::chrono::nanoseconds arrival_time) const {
  return admission_queue_.count_waiting_peers() != 0 && arrival_time.count() != 0 &&
         std::chrono::system_clock::now().time_since_epoch() - arrival_time > kMaxRequestAge;
}

void FlowControl::send_keepalive(NicId source, std::uint32_t plane, WallTime now) {
  Peer& peer = peers_.get_peer(source);
  if (now >= peer.next_keepalive_time) {
    peer.next_keepalive_time = now + keepalive_interval_;
    sockets_.send_notice(peer, plane, DatagramKind::kKeepalive, 0, 0);
  }
}

void FlowControl::finish_round(Picoseconds now) {
  for (const NicId source : data_sources_) {
    Peer& peer = peers_.get_peer(source);
    admission_queue_.record_data(source, std::exchange(peer.data_size, 0),
                                 endpoint_.has_incomplete_write(source), now, peer.data_priority);
  }
  admission_queue_.admit_senders(data_sources_.empty(), now);
  data_sources_.clear();
  for (const FlowCommand& command : admission_queue_.take_commands()) {
    send_command(command);
  }
  window_limiter_.end_expired_pauses(now);
}

void FlowControl::send_command(const FlowCommand& command) {
  Peer& peer = peers_.get_peer(command.peer);
  const std::uint32_t number = ++peer.sent_notice_number;
  const auto pause_time_ms =
      static_cast<std::uint32_t>(command.pause_time / std::chrono::milliseconds{1});
  // More data repeats a lost pause, but a lost admission costs the rest of the pause.
  const int copy_count = pause_time_ms == 0 ? 2 : 1;
  std::uint32_t plane = (command.peer + number) % sockets_.get_address().plane_count;
  for (int copy = 0; copy < copy_count; ++copy) {
    plane = transport::find_next_plane(peer.data_planes, plane + 1);
    sockets_.send_notice(peer, plane,
                         command.is_admitted ? DatagramKind::kAdmission : DatagramKind::kPause,
                         number, pause_time_ms);
  }
}

}  // namespace spray::udp
