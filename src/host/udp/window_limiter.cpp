#include "host/udp/window_limiter.hpp"

#include <algorithm>
#include <utility>

namespace spray::udp {
namespace {

constexpr std::uint32_t kNoPacketLimit = UINT32_MAX;

// Twice TCP's initial window, after half of the idle time at which TCP returns to that.
constexpr std::uint32_t kStartWindowSize = 32 << 10;
constexpr std::chrono::milliseconds kRestartIdleTime{100};

// Longer writes need a second round trip anyway. With this, a receiver's default socket buffers
// hold the requests of 4,000 senders.
constexpr std::uint32_t kRequestSize = 4 << 10;

// A pause grows with the number of senders, so this bounds the rate of all their queries.
constexpr std::int64_t kMaxQueriesPerPause = 64;

// A sender whose packets are all lost sends nothing until its next query, however long the timeout.
constexpr Picoseconds kMaxPauseBackoff = std::chrono::milliseconds{1250};

// A longer one includes a pause of the peer, which must not delay the next repair.
constexpr Picoseconds kMaxProbeRoundTrip = std::chrono::seconds{1};

// In round trips of a probe: the longest query interval, and the stall that a queue explains.
constexpr std::int64_t kMaxBackoffRoundTripCount = 8;
constexpr std::int64_t kQueueStallRoundTripCount = 32;

}  // namespace

WindowLimiter::WindowLimiter(transport::Endpoint& endpoint,
                             const transport::TransportConfig& config)
    : endpoint_(endpoint),
      start_packet_count_((kStartWindowSize - 1) / config.mtu + 1),
      request_packet_count_((kRequestSize - 1) / config.mtu + 1),
      // A paused connection has no timer that would notice the receiver's death.
      max_pause_time_(config.timeout / 4) {}

void WindowLimiter::record_post(NicId peer, std::uint64_t size, WallTime now) {
  connections_.resize(std::max<std::size_t>(connections_.size(), peer + 1));
  Connection& connection = connections_[peer];
  if (connection.write_count++ == 0 && now >= connection.restart_time) {
    connection.start_size = 0;
    connection.loss_backoff = {};
    connection.pause_backoff = Picoseconds{0};
    set_state(peer, State::kStarting, start_packet_count_);
  }
  connection.start_size += size;
  if (connection.state == State::kStarting && connection.start_size > kStartWindowSize) {
    set_state(peer, State::kStarting, request_packet_count_);
  }
}

void WindowLimiter::record_completion(NicId peer, WallTime now) {
  Connection& connection = connections_[peer];
  if (--connection.write_count == 0) {
    if (!connection.was_paused) {
      connection.min_query_interval = Picoseconds{0};
    }
    connection.restart_time =
        std::exchange(connection.was_paused, false) ? now : now + kRestartIdleTime;
    if (connection.state != State::kOpen) {
      set_state(peer, State::kOpen, kNoPacketLimit);
    }
  }
}

void WindowLimiter::record_acknowledgement(NicId peer, std::uint32_t packet_count) {
  if (peer >= connections_.size()) {
    return;
  }
  Connection& connection = connections_[peer];
  const Picoseconds probe_round_trip = std::exchange(connection.probe_round_trip, Picoseconds{0});
  connection.stall_query_interval = Picoseconds{0};
  const bool has_new_backoff = connection.loss_backoff.record_deliveries(packet_count);
  const Picoseconds pause_backoff = std::exchange(connection.pause_backoff, Picoseconds{0});
  if (connection.state == State::kStarting) {
    set_state(peer, State::kOpen, kNoPacketLimit);
  } else if (has_new_backoff || pause_backoff != Picoseconds{0} ||
             probe_round_trip != Picoseconds{0}) {
    apply_limits(peer);
  }
}

void WindowLimiter::record_retransmission(NicId peer, std::uint32_t packet_count, Picoseconds now) {
  if (connections_[peer].loss_backoff.record_losses(packet_count, now)) {
    apply_limits(peer);
  }
}

// The transport measures round trips only on data. A full queue that passes only small packets
// would leave its timers short, and the queries and their replies would keep that queue full.
void WindowLimiter::record_probe_round_trip(NicId peer, Picoseconds round_trip, Picoseconds now) {
  if (peer < connections_.size() && connections_[peer].write_count != 0) {
    Connection& connection = connections_[peer];
    connection.probe_round_trip = std::min({round_trip, max_pause_time_ / 4, kMaxProbeRoundTrip});
    const Picoseconds backoff =
        std::min({endpoint_.get_stall_time(peer, now) / 2, kMaxBackoffRoundTripCount * round_trip,
                  max_pause_time_, kMaxProbeRoundTrip});
    connection.stall_query_interval = std::max(connection.probe_round_trip, backoff);
    apply_limits(peer);
  }
}

// A peer that answers fails a stalled write only after two timeouts, so one is left for the search.
bool WindowLimiter::may_have_full_queue(NicId peer, Picoseconds now) const {
  return endpoint_.get_stall_time(peer, now) <
         std::min(kQueueStallRoundTripCount * get_probe_round_trip(peer), 4 * max_pause_time_);
}

void WindowLimiter::handle_command(const FlowCommand& command, Picoseconds now) {
  const NicId peer = command.peer;
  if (peer >= connections_.size() || connections_[peer].write_count == 0) {
    return;
  }
  Connection& connection = connections_[peer];
  if (!std::exchange(connection.was_paused, true)) {
    connection.min_query_interval = Picoseconds{0};
  }
  if (command.is_admitted) {
    set_state(peer, State::kOpen, kNoPacketLimit);
  } else if (command.pause_time == Picoseconds{0}) {
    set_state(peer, State::kStarting, start_packet_count_);
  } else {
    connection.min_query_interval = std::clamp(command.pause_time / kMaxQueriesPerPause,
                                               connection.min_query_interval, max_pause_time_ / 4);
    connection.pause_backoff =
        std::min(std::max(4 * connection.pause_backoff, connection.min_query_interval),
                 std::min(max_pause_time_, kMaxPauseBackoff));
    set_state(peer, State::kPaused, 0);
    connection.pause_end_time = now + std::min(command.pause_time, max_pause_time_);
    pauses_.emplace(connection.pause_end_time, peer);
  }
}

// One packet asks the receiver for another pause or an admission.
void WindowLimiter::end_expired_pauses(Picoseconds now) {
  while (get_next_deadline() <= now) {
    set_state(pauses_.begin()->second, State::kStarting, 1);
  }
}

void WindowLimiter::set_state(NicId peer, State state, std::uint32_t packet_limit) {
  Connection& connection = connections_[peer];
  if (std::exchange(connection.state, state) == State::kPaused) {
    pauses_.erase({connection.pause_end_time, peer});
  }
  connection.packet_limit = packet_limit;
  apply_limits(peer);
}

void WindowLimiter::apply_limits(NicId peer) {
  const Connection& connection = connections_[peer];
  const Picoseconds pause_interval =
      connection.state == State::kOpen ? Picoseconds{0} : connection.min_query_interval;
  endpoint_.limit_flow(
      peer, {connection.packet_limit,
             std::max({pause_interval, connection.stall_query_interval, connection.pause_backoff,
                       connection.loss_backoff.get_interval()})});
}

}  // namespace spray::udp
