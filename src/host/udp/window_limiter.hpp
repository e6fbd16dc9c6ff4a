#pragma once

#include <set>
#include <vector>

#include "host/udp/admission_queue.hpp"
#include "host/udp/loss_backoff.hpp"
#include "host/udp/protocol_clock.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// The sender's half of flow control; see AdmissionQueue. A connection that may be one of thousands
// starts with a small window, so that its receiver can pause it before the socket buffers overflow.
class WindowLimiter {
 public:
  // `endpoint` must outlive the limiter.
  WindowLimiter(transport::Endpoint& endpoint, const transport::TransportConfig& config);

  // Follows each Endpoint::post_write of `size` bytes. The protocol's clock does not count idle
  // time.
  void record_post(NicId peer, std::uint64_t size, WallTime now);
  void record_completion(NicId peer, WallTime now);
  // `peer` has reported that `packet_count` packets arrived. A pause would have come first.
  void record_acknowledgement(NicId peer, std::uint32_t packet_count);
  void record_retransmission(NicId peer, std::uint32_t packet_count, Picoseconds now);
  // Whether `peer` has sent a pause that no ACK of data has followed. Other senders then fill the
  // queue before it, in which every further control packet displaces data.
  [[nodiscard]] bool is_losing_to_other_senders(NicId peer) const {
    return peer < connections_.size() && connections_[peer].pause_backoff != Picoseconds{0};
  }
  // A probe has returned from `peer`. Until data is acknowledged, no query precedes `round_trip`,
  // or a multiple that grows with the stall.
  void record_probe_round_trip(NicId peer, Picoseconds round_trip, Picoseconds now);
  [[nodiscard]] Picoseconds get_probe_round_trip(NicId peer) const {
    return peer < connections_.size() ? connections_[peer].probe_round_trip : Picoseconds{0};
  }
  // Whether the stall of the connection is short beside that round trip, so that a full queue
  // explains it. MTU probes and route searches would then take the place of the data.
  [[nodiscard]] bool may_have_full_queue(NicId peer, Picoseconds now) const;
  void handle_command(const FlowCommand& command, Picoseconds now);

  void end_expired_pauses(Picoseconds now);
  [[nodiscard]] Picoseconds get_next_deadline() const {
    return pauses_.empty() ? kNever : pauses_.begin()->first;
  }

 private:
  enum class State : std::uint8_t { kOpen, kStarting, kPaused };

  struct Connection {
    State state = State::kOpen;
    std::uint32_t write_count = 0;  // Outstanding.
    WallTime restart_time;          // From then on, a post on the idle connection starts small.
    std::uint32_t packet_limit = UINT32_MAX;
    Picoseconds probe_round_trip{0};      // The latest since the last ACK of data.
    Picoseconds stall_query_interval{0};  // From that round trip.
    LossBackoff loss_backoff;
    Picoseconds pause_backoff{
        0};  // A query interval that grows with each pause until data arrives.
    Picoseconds pause_end_time{0};
    Picoseconds min_query_interval{0};  // From the longest pause of its latest writes.
    std::uint64_t start_size = 0;       // Bytes posted since it last started small.
    bool was_paused = false;            // Since it was last idle.
  };

  void set_state(NicId peer, State state, std::uint32_t packet_limit);
  void apply_limits(NicId peer);

  transport::Endpoint& endpoint_;
  std::uint32_t start_packet_count_;
  std::uint32_t request_packet_count_;
  Picoseconds max_pause_time_;
  std::vector<Connection> connections_;             // By peer.
  std::set<std::pair<Picoseconds, NicId>> pauses_;  // By end time.
};

}  // namespace spray::udp
