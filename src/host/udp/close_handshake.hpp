#pragma once

#include "host/udp/port_checker.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// A closing endpoint places no more data, so its cumulative sequences are final. It repeats each to
// its sender until that confirms it: the loss of the last ACK would otherwise fail a placed write.
class CloseHandshake {
 public:
  // The references must outlive the handshake.
  CloseHandshake(const PlaneSockets& sockets, PeerTable& peers, transport::Endpoint& endpoint,
                 PortChecker& port_checker, WallTime::duration timeout)
      : sockets_(sockets),
        peers_(peers),
        endpoint_(endpoint),
        port_checker_(port_checker),
        timeout_(timeout) {}

  // Limits the close to the peers that are active, and to one of their query intervals.
  void begin_abort();

  // Lists the peers to wait for, and tells the others not to wait for this endpoint.
  void begin_close(Picoseconds now, WallTime wall_time);

  // Queues the ACKs that are due in `endpoint`. Returns the time of the next ones, or nothing if no
  // peer is left to wait for.
  std::optional<WallTime> queue_acknowledgements(Picoseconds now, WallTime wall_time);

  // Sends `ack`, which `endpoint` has produced during the close, as a kFinalAck.
  void send_final_acknowledgement(const transport::PacketHeader& ack) const;

  // Sends kCloseConfirmation: this endpoint needs no further ACK of `peer`.
  void send_confirmation(const Peer& peer, std::uint32_t plane) const;

 private:
  [[nodiscard]] bool is_recent_peer(const Peer& peer, WallTime wall_time) const;
  [[nodiscard]] bool has_probably_ended(NicId id);
  // Sends a port check.
  [[nodiscard]] bool has_ended(NicId id, WallTime wall_time);

  const PlaneSockets& sockets_;
  PeerTable& peers_;
  transport::Endpoint& endpoint_;
  PortChecker& port_checker_;
  WallTime::duration timeout_;
  std::vector<NicId> unconfirmed_peers_;
  WallTime start_time_;
  WallTime next_round_time_;
  std::uint32_t round_count_ = 0;
};

}  // namespace spray::udp
