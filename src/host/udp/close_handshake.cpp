#include "host/udp/close_handshake.hpp"

#include <algorithm>

#include "host/backend/random.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {
namespace {

// A sender that lacks an ACK asks for it at least once a second. After this long without a packet
// it has none outstanding, or both directions are down, and the close must not hang in that outage.
constexpr WallTime::duration kMaxPeerSilence = std::chrono::seconds{10};
// The same if it has probably ended.
constexpr WallTime::duration kMaxReachablePeerSilence = std::chrono::seconds{5};

// A live sender that lacks an ACK sends a query within this time.
constexpr WallTime::duration kMaxQueryInterval = std::chrono::seconds{1};

// The interval between two rounds is the duration of the close so far, within these bounds. It has
// no upper one while no sender asks: each round to an ended host takes an ICMP error that another
// process may be waiting for.
constexpr WallTime::duration kMinRoundInterval = std::chrono::milliseconds{2};
constexpr WallTime::duration kMaxRoundInterval = std::chrono::milliseconds{100};

constexpr std::uint32_t kPlanesPerRound = 2;

}  // namespace

bool CloseHandshake::is_recent_peer(const Peer& peer, WallTime wall_time) const {
  return wall_time < peer.last_packet_time + std::min(timeout_, kMaxPeerSilence);
}

// The refusal can be that of another process on the host, and the first datagram after an outage.
bool CloseHandshake::has_probably_ended(NicId id) {
  return port_checker_.find_host_refusal(peers_.get_peer(id)) &&
         port_checker_.check_liveness_port(id);
}

// A firewall may refuse some ports. A sender on a reachable host needs nothing more once each plane
// has carried the ACK twice, unless it still asks.
bool CloseHandshake::has_ended(NicId id, WallTime wall_time) {
  const PortState state = port_checker_.check_ports(id);
  const std::uint32_t copy_count =
      round_count_ * kPlanesPerRound / sockets_.get_address().plane_count;
  const Peer& peer = peers_.get_peer(id);
  if (state == PortState::kClosed && !PortChecker::is_rate_limited(peer)) {
    return copy_count >= 1;  // Every port has refused.
  }
  return copy_count >= 2 && wall_time >= peer.last_packet_time + kMaxQueryInterval &&
         (state != PortState::kUnknown || has_probably_ended(id));
}

void CloseHandshake::begin_abort() { timeout_ = std::min(timeout_, kMaxQueryInterval); }

void CloseHandshake::begin_close(Picoseconds now, WallTime wall_time) {
  start_time_ = next_round_time_ = wall_time;
  for (NicId id = 1; peers_.contains_peer(id); ++id) {
    const Peer& peer = peers_.get_peer(id);
    const bool is_recent = is_recent_peer(peer, wall_time);
    if (peer.has_confirmed_close ||
        (wall_time >= peer.last_packet_time + kMaxReachablePeerSilence && has_probably_ended(id))) {
      continue;
    }
    if (is_recent && peer.has_sent_data) {
      unconfirmed_peers_.push_back(id);
    } else if (is_recent || endpoint_.get_stall_time(id, now) != Picoseconds{0}) {
      send_confirmation(peer, id % sockets_.get_address().plane_count);
    }
  }
}

std::optional<WallTime> CloseHandshake::queue_acknowledgements(Picoseconds now,
                                                               WallTime wall_time) {
  const bool is_round_due = wall_time >= next_round_time_;
  bool has_querying_peer = false;
  std::erase_if(unconfirmed_peers_, [&](NicId id) {
    const Peer& peer = peers_.get_peer(id);
    has_querying_peer |= wall_time < peer.last_packet_time + kMaxQueryInterval;
    return peer.has_confirmed_close || !is_recent_peer(peer, wall_time) ||
           (is_round_due && round_count_ != 0 && has_ended(id, wall_time));
  });
  if (unconfirmed_peers_.empty() || wall_time >= start_time_ + timeout_) {
    return std::nullopt;
  }
  if (is_round_due) {
    for (const NicId id : unconfirmed_peers_) {
      for (std::uint32_t index = 0; index < kPlanesPerRound; ++index) {
        endpoint_.repeat_acknowledgement(
            id, (id + round_count_ * kPlanesPerRound + index) % sockets_.get_address().plane_count,
            now);
      }
    }
    ++round_count_;
    next_round_time_ =
        wall_time + std::clamp(wall_time - start_time_, kMinRoundInterval,
                               has_querying_peer ? kMaxRoundInterval : kMaxPeerSilence);
  }
  return std::min(next_round_time_, wall_time + kMaxRoundInterval);
}

void CloseHandshake::send_final_acknowledgement(const transport::PacketHeader& ack) const {
  const Peer& peer = peers_.get_peer(ack.destination);
  const std::uint32_t plane = transport::find_lowest_bit(ack.plane_mask);
  FinalAck datagram{sockets_.make_notice(peer, plane, DatagramKind::kFinalAck, 0), {}};
  transport::encode_header(clear_nic_ids(ack), 0, {}, datagram.packet);
  sockets_.send_datagram(
      peer, peer.working_routes.select_route({plane, ack.label % sockets_.get_ports_per_plane()}),
      std::as_bytes(std::span(&datagram, 1)));
}

// The copy is for a plane that works in one direction only.
void CloseHandshake::send_confirmation(const Peer& peer, std::uint32_t plane) const {
  const auto draw = backend::draw_secret<std::uint16_t>();
  for (const std::uint32_t copy_plane :
       {plane, (draw >> 8U) % sockets_.get_address().plane_count}) {
    sockets_.send_notice(peer, copy_plane, DatagramKind::kCloseConfirmation, draw, 0);
  }
}

}  // namespace spray::udp
