#pragma once

#include "host/udp/port_checker.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// Watches the connections whose peers do not answer. The timeout is for outages and pauses, so it
// fails those to a peer that has ended earlier, and names the first long wait on standard error.
class SilenceMonitor {
 public:
  // The references must outlive the monitor.
  SilenceMonitor(PeerTable& peers, transport::Endpoint& endpoint, PortChecker& port_checker,
                 Picoseconds timeout)
      : peers_(peers), endpoint_(endpoint), port_checker_(port_checker), timeout_(timeout) {}

  // Call before each query or probe to `id`.
  void check_connection(NicId id, Picoseconds now, WallTime wall_time);

  // Fails the writes to the peers that check_connection has found to have ended.
  void abort_connections();

 private:
  PeerTable& peers_;
  transport::Endpoint& endpoint_;
  PortChecker& port_checker_;
  Picoseconds timeout_;
  std::vector<NicId> ended_peers_;
  bool has_warned_ = false;
};

}  // namespace spray::udp
