#pragma once

#include <set>

#include "host/udp/pack_receiver.hpp"
#include "host/udp/port_checker.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// Watches the connections whose peers do not answer. The timeout is for outages and pauses, so it
// fails those to a peer that has ended earlier, and names the first long wait on standard error.
// It also frees what such a peer has left incomplete.
class SilenceMonitor {
 public:
  // The references must outlive the monitor.
  SilenceMonitor(PeerTable& peers, transport::Endpoint& endpoint, PortChecker& port_checker,
                 PackReceiver& packs, Picoseconds timeout);

  // Call before each query or probe to `id`. Returns false if that must not be sent.
  [[nodiscard]] bool check_connection(NicId id, Picoseconds now, WallTime wall_time);

  // From now on a closed liveness port alone shows that a silent peer has ended. An error costs
  // only the report of the abort, and datagrams to closed ports would take other processes'
  // refusals.
  void begin_abort(Picoseconds now, WallTime wall_time);

  // Fails the writes to the peers that check_connection has found to have ended.
  void abort_connections();

  // Frees the packs of the senders that have ended, and beyond a limit those of the longest silent
  // ones. Call at get_release_time(), when every completion of the transport has been handled.
  void release_ended_senders(WallTime wall_time) {
    if (packs_.has_packs() && wall_time >= release_time_) [[unlikely]] {
      scan_senders(wall_time);
    }
  }
  [[nodiscard]] WallTime get_release_time() const {
    return packs_.has_packs() ? release_time_ : WallTime::max();
  }

 private:
  [[nodiscard]] bool is_yielding_refusals(NicId id, WallTime wall_time);
  // Returns whether peer `id` has ended.
  bool check_during_abort(NicId id, WallTime wall_time);
  void scan_senders(WallTime wall_time);

  PeerTable& peers_;
  transport::Endpoint& endpoint_;
  PortChecker& port_checker_;
  PackReceiver& packs_;
  Picoseconds timeout_;
  Picoseconds end_delay_;
  WallTime release_time_;
  std::set<NicId> ended_peers_;
  bool is_aborting_ = false;
  bool has_warned_ = false;
};

}  // namespace spray::udp
