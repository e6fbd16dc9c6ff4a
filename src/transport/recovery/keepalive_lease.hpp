#pragma once

#include <algorithm>

#include "transport/profile.hpp"

namespace spray::transport {

// A sender's record that control packets saturate the links into its peer, or into its own NIC.
// While it lasts, the silence of that peer has a known cause.
struct KeepaliveLease {
  [[nodiscard]] static Picoseconds get_keepalive_interval(const Profile& profile) {
    return profile.config.timeout / 4;
  }

  // `round_time` is KeepaliveScheduler::get_round_time(). With 0 the lease ends.
  void renew(const Profile& profile, Picoseconds round_time, Picoseconds now) {
    // The requests of all peers take a quarter of the link, and each has four within
    // Profile::kMaxStallTimeoutCount timeouts.
    constexpr std::int64_t kRoundsPerRequest = 4;
    const Picoseconds timeout = profile.config.timeout;
    const Picoseconds bounded_time = std::min(round_time, timeout);
    request_interval = kRoundsPerRequest * bounded_time;
    // It outlasts the wait for the next keepalive, which takes up to a round on slow ports.
    end_time =
        round_time.count() <= 0
            ? std::min(end_time, now)
            : now + std::clamp(2 * bounded_time, 2 * get_keepalive_interval(profile), timeout);
  }

  // Between two queries or probes of a connection; 0 once the lease has ended.
  [[nodiscard]] Picoseconds get_request_interval(Picoseconds now) const {
    return now < end_time ? request_interval : Picoseconds{0};
  }

  // Whether a packet of `send_time` has met a backlog that has ended. Its delay then says nothing
  // about later packets.
  [[nodiscard]] bool has_ended_since(Picoseconds send_time, Picoseconds now) const {
    return send_time < end_time && end_time <= now;
  }

  // The time before which no timer declares a packet of `send_time` lost. Each of the connection's
  // `packet_count` packets in flight takes one request interval.
  [[nodiscard]] Picoseconds find_loss_time(const Profile& profile, Picoseconds send_time,
                                           std::int64_t packet_count) const {
    const Picoseconds max_wait = profile.config.timeout * (Profile::kMaxStallTimeoutCount / 2);
    return std::min(
        end_time,
        send_time + std::min(request_interval, max_wait / std::max<std::int64_t>(packet_count, 1)) *
                        packet_count);
  }

  Picoseconds end_time{0};
  Picoseconds request_interval{0};
};

}  // namespace spray::transport
