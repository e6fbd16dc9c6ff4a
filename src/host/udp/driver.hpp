#pragma once

#include <deque>
#include <optional>
#include <span>

#include "host/backend/options.hpp"
#include "host/udp/batch_receiver.hpp"
#include "host/udp/batch_sender.hpp"
#include "host/udp/close_handshake.hpp"
#include "host/udp/drain_timer.hpp"
#include "host/udp/flow_control.hpp"
#include "host/udp/fragments.hpp"
#include "host/udp/pack_receiver.hpp"
#include "host/udp/parallel_receiver.hpp"
#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"
#include "host/udp/post_queue.hpp"
#include "host/udp/protocol_clock.hpp"
#include "host/udp/route_search.hpp"
#include "host/udp/silence_monitor.hpp"
#include "transport/endpoint.hpp"
#include "transport/plane_evidence.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {

// Runs one transport::Endpoint on UDP sockets. It never blocks, and is not thread-safe. The calls
// that backend::Backend also has are documented there.
class Driver {
 public:
  explicit Driver(const backend::Options& options);
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;

  [[nodiscard]] spray_address get_address() const { return encode_address(sockets_.get_address()); }
  [[nodiscard]] bool register_region(spray_key key, std::span<std::byte> memory);
  [[nodiscard]] bool revoke_region(spray_key key);
  [[nodiscard]] spray_peer connect_peer(const spray_address& address);
  void reset_peer(spray_peer peer);
  void plan_drain(const transport::DrainedComponent& component, Picoseconds delay,
                  Picoseconds duration);
  // With `may_hold`, the caller will soon make another call, and writes behind several outstanding
  // ones may wait for it. Returns whether they do.
  bool post_writes(std::span<const spray_write> writes, bool may_hold = false);
  [[nodiscard]] spray_counters get_counters() const;
  [[nodiscard]] const std::vector<transport::PlaneEvidence>& get_plane_evidence() const {
    return evidence_.get_planes();
  }

  // Receives one batch from each plane, runs the timers and sends one batch. Returns whether it
  // received or sent anything. With `defers_sending`, it returns before the batch if a write of a
  // peer has completed; the next call or post sends it, except that ACKs wait kMaxReplyDelay for a
  // post.
  bool make_progress(bool defers_sending = false);

  // make_progress is due at this time, or earlier if one of get_poll_descriptors() is readable.
  [[nodiscard]] WallTime get_next_deadline() const {
    return std::min({clock_.convert_to_wall_time(get_protocol_deadline()),
                     drains_.get_next_change_time(), silence_monitor_.get_release_time(),
                     port_checker_.get_probe_expiry_time()});
  }
  [[nodiscard]] std::span<const pollfd> get_poll_descriptors() const {
    return receiver_.get_poll_descriptors();
  }

  // Of the latest make_progress or post_writes.
  [[nodiscard]] WallTime get_wall_time() const { return wall_time_; }
  // Of the latest reading of all sockets.
  [[nodiscard]] WallTime get_round_time() const { return round_time_; }
  // Whether post_writes has held a write for as long as it may.
  [[nodiscard]] bool has_overdue_post(WallTime now) const { return now >= hold_end_time_; }

  [[nodiscard]] bool has_completion() const { return visible_completion_count_ != 0; }
  [[nodiscard]] std::size_t take_completions(std::span<spray_completion> completions);

  // See host/api/abort.hpp.
  void begin_abort();

  // From now on the driver touches no application memory: it only repeats acknowledgements.
  void begin_close();
  // As make_progress, after begin_close. Returns the time of the next call, unless a socket is
  // readable earlier, or nothing once the close has ended.
  [[nodiscard]] std::optional<WallTime> continue_close();

 private:
  // A query must not overtake the data in another plane's socket, or its reply reports a loss.
  struct DeferredQuery {
    transport::DecodedPacket packet;
    std::chrono::nanoseconds arrival_time;
    PlaneMask lagging_planes;
  };

  void check_peer(spray_peer peer) const;
  [[nodiscard]] Picoseconds get_protocol_deadline() const {
    if (!deferred_queries_.empty() || visible_completion_count_ != completions_.get_size() ||
        (posts_.has_new_writes() && !is_closing_) || !sender_.is_empty() ||
        !postponed_acks_.empty()) {
      return Picoseconds{0};
    }
    return std::min({endpoint_.get_next_deadline(), flow_control_.get_next_deadline(),
                     route_search_.get_next_deadline()});
  }
  void advance_clock();
  // Returns whether a socket was readable.
  bool receive_round();
  [[nodiscard]] bool can_skip_round() const;
  // Returns whether there was one. With `postpones_acks`, its ACKs go to `postponed_acks_`.
  bool receive_predicted_message(bool postpones_acks);
  void handle_postponed_acks();
  // Whether a deferred batch still waits for a post.
  [[nodiscard]] bool is_awaiting_reply() const;
  void finish_round();
  // Handles those of the first `count` deferred queries that no earlier datagram can follow.
  void handle_deferred_queries(std::size_t count);
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);
  void handle_datagram(const ReceivedDatagram& datagram);
  void handle_introduction(const ReceivedDatagram& datagram);
  [[nodiscard]] Route draw_route(std::uint32_t plane) const;
  void request_address(Peer& peer);
  void handle_notice(NicId source, const ReceivedDatagram& datagram);
  void handle_fragment(NicId source, ReceivedDatagram datagram);
  // Returns false if `datagram` is malformed.
  bool handle_packets(NicId source, const ReceivedDatagram& datagram);
  void handle_packet(const transport::DecodedPacket& packet, std::span<const std::byte> payload,
                     bool is_pack = false);
  // With `holds_acks`, a batch of only ACKs stays in `sender_`.
  bool send_batch(bool holds_acks = false);
  void add_stripe(transport::Stripe& stripe);
  void drain_observations();
  void collect_completions();

  PlaneSockets sockets_;
  PeerTable peers_;
  BatchReceiver receiver_;
  Reassembler reassembler_;
  PathMtuDiscovery path_mtu_;
  BatchSender sender_;
  ParallelReceiver parallel_receiver_;
  transport::Profile profile_;
  transport::Endpoint endpoint_;
  transport::PlaneEvidenceCounter evidence_;
  DrainTimer drains_;
  PackReceiver packs_;
  FlowControl flow_control_;
  RouteSearch route_search_;
  PortChecker port_checker_;
  SilenceMonitor silence_monitor_;
  CloseHandshake close_handshake_;
  // A peer that has been silent for longer gets every copy of a query or probe.
  WallTime::duration max_answer_age_;
  WallTime wall_time_;
  ProtocolClock clock_;
  PostQueue::CompletionQueue completions_;
  PostQueue posts_;
  // The application gets a completion only after the ACK of its write has left.
  std::size_t visible_completion_count_ = 0;
  std::deque<DeferredQuery> deferred_queries_;
  std::optional<WallTime> deferral_time_;  // Set while a batch is deferred.
  // They arrived with a request, whose reply leaves sooner if they are handled after it.
  std::vector<transport::DecodedPacket> postponed_acks_;
  bool postpones_acks_ = false;
  bool skips_next_poll_ = false;
  WallTime hold_end_time_ = WallTime::max();
  WallTime round_time_ = WallTime::min();
  bool has_new_receive_completion_ = false;
  bool is_closing_ = false;
  bool has_final_acknowledgements_ = false;
  std::uint64_t retransmission_count_ = 0;  // The endpoint's, at the latest stripe.
  std::uint64_t stray_count_ = 0;
  std::uint64_t malformed_count_ = 0;
};

}  // namespace spray::udp
