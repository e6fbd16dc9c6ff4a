#pragma once

#include <optional>

#include "transport/nic_context.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

// What the sender must do about the expired probe timer of a connection.
struct ProbeDecision {
  enum class Action : std::uint8_t {
    kNone,            // The connection is active again, or has no write.
    kProbe,           // The other fields describe the probe.
    kStaggeredProbe,  // The latest probe, on its next plane.
    kDataProbe,       // The connection may send data in the place of a probe.
    kTimeout,
  };

  Action action = Action::kNone;
  std::uint32_t plane_count = 1;
  bool uses_down_planes = false;
  std::uint8_t flags = 0;        // HeaderFlags.
  std::uint8_t reply_flags = 0;  // Further ones, unless the probe would wait at the NIC's own port.

  [[nodiscard]] bool has_probe() const {
    return action == Action::kProbe || action == Action::kStaggeredProbe;
  }
};

// Uniform between a half and one and a half of `mean_interval`, so that the probes cannot lock on
// to a flapping link.
inline Picoseconds draw_interval(NicContext& nic, Picoseconds mean_interval) {
  constexpr std::uint32_t kStepCount = 256;
  return mean_interval / 2 + mean_interval / kStepCount * nic.draw_below(kStepCount);
}

// The timers of one NIC's silent connections, and the changes of their states.
class ProbeTimers {
 public:
  static constexpr std::int64_t kHeaderSlotsPerProbe = 32;

  [[nodiscard]] std::size_t get_count() const { return timers_.get_size(); }
  [[nodiscard]] Picoseconds get_next_deadline() const {
    return timers_.is_empty() ? kNever : timers_.get_top().key;
  }
  // Returns the index of a connection whose timer has expired.
  [[nodiscard]] std::optional<std::uint32_t> poll_expired_connection(Picoseconds now) {
    return get_next_deadline() <= now ? std::optional(timers_.pop().index) : std::nullopt;
  }
  void set_timer(const SendConnection& connection, std::uint32_t connection_index,
                 Picoseconds time) {
    timers_.push(time, {connection_index, connection.rank});
  }

  // The first probe of a stall is due at once, and a later one at `draw_probe_time()`.
  template <typename DrawProbeTime>
  void begin_silence(const Profile& profile, SendConnection& connection,
                     std::uint32_t connection_index, Picoseconds now,
                     DrawProbeTime draw_probe_time) {
    ConnectionLiveness& liveness = connection.liveness;
    liveness.state = ConnectionLiveness::State::kSilent;
    if (!liveness.has_probe_timer) {
      liveness.has_probe_timer = true;
      set_timer(
          connection, connection_index,
          liveness.get_stall_time(now) <= 2 * profile.loss_deadline ? now : draw_probe_time());
    }
  }

  // Takes the expiry of the connection's timer. Returns false if that is not to be set again: the
  // connection has then timed out if it is still silent.
  [[nodiscard]] static bool continue_silence(SendConnection& connection, bool is_past_deadline) {
    using State = ConnectionLiveness::State;
    ConnectionLiveness& liveness = connection.liveness;
    // Data that was to replace a probe can wait for its turn at a busy NIC until the timeout.
    if (liveness.state == State::kDataProbe && connection.flight.packet_count == 0) {
      liveness.state = State::kSilent;
    }
    if (connection.writes.is_empty()) {
      liveness.state = State::kActive;
    }
    liveness.has_probe_timer = liveness.is_silent() && !is_past_deadline;
    return liveness.has_probe_timer;
  }

  // Data that always follows a probe's reply can always miss the up time of a flapping link. So if
  // the path flaps, or the peer has answered for most of the stall, the data is sometimes the
  // probe. No probe is sent until its loss timeout, so half of the timeout is left to probes.
  [[nodiscard]] bool try_data_probe(NicContext& nic, SendConnection& connection,
                                    std::uint32_t connection_index, Picoseconds loss_timeout,
                                    Picoseconds now) {
    constexpr std::uint32_t kProbesPerDataProbe = 4;
    ConnectionLiveness& liveness = connection.liveness;
    const Picoseconds silent_time = now - liveness.last_answer_time;
    const bool may_flap = liveness.is_flapping() ||
                          (connection.paths.has_verified_route &&
                           silent_time < liveness.get_stall_time(liveness.last_answer_time));
    if (liveness.is_flapping()) {
      --liveness.fast_probe_count;
    }
    if (!may_flap || silent_time + loss_timeout > nic.profile->config.timeout / 2 ||
        nic.draw_below(kProbesPerDataProbe) != 0) {
      return false;
    }
    liveness.state = ConnectionLiveness::State::kDataProbe;
    set_timer(connection, connection_index, now + loss_timeout);
    return true;
  }

  // Probes that saturate a link displace their own replies. Those of the silent connections
  // therefore take a small part of the NIC's share of the uplinks, which may be degraded. The few
  // with little `remaining_time` until their timeout exceed that part.
  [[nodiscard]] Picoseconds compute_min_interval(const Profile& profile,
                                                 Picoseconds remaining_time) const {
    constexpr std::int64_t kMinRemainingProbeCount = 14;
    const Picoseconds header_slot_time =
        profile.slot_time / (profile.packet_time / profile.header_time);
    return std::min(
        kHeaderSlotsPerProbe * header_slot_time * static_cast<std::int64_t>(get_count() + 1),
        remaining_time / kMinRemainingProbeCount);
  }

  [[nodiscard]] std::size_t get_memory_size() const { return timers_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(timers_);
  }

 private:
  IndexHeap<Picoseconds> timers_;
};

}  // namespace spray::transport
