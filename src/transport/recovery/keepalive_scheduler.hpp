#pragma once

#include <optional>

#include "base/flat_map.hpp"
#include "transport/nic_context.hpp"
#include "transport/recovery/backlog_detector.hpp"
#include "transport/recovery/held_probes.hpp"

namespace spray::transport {

// While the queries and probes of its peers saturate a NIC's links, they cause the silence that
// they measure. The NIC then tells each peer in turn that it is alive, and how often it may ask.
class KeepaliveScheduler {
 public:
  struct Keepalive {
    NicId peer;
    PlaneMask plane;
    std::optional<HeldProbes::Probe> probe;  // Its reply takes the place of the keepalive.
  };

  [[nodiscard]] bool is_active() const { return header_time_.count() != 0; }
  // The time in which a link carries one header of each peer, or 0 unless is_active().
  [[nodiscard]] Picoseconds get_round_time() const {
    return header_time_ * static_cast<std::int64_t>(timers_.get_size());
  }

  // Takes a query, a probe, a probe's reply or a trimmed header. Returns whether all
  // `receive_planes` are slow and the one of `plane` has a backlog now.
  bool record_arrival(const Profile& profile, NicId source, std::uint32_t plane,
                      PlaneMask receive_planes, Picoseconds now);
  // `peer` has a packet or an incomplete write here. Requires is_active().
  void add_peer(const Profile& profile, NicId peer, Picoseconds now);
  // Returns true if the reply to `probe` waits for its peer's turn, and replaces any that did.
  [[nodiscard]] bool defer_probe(const Profile& profile, const HeldProbes::Probe& probe,
                                 Picoseconds now);
  // Takes each outgoing control packet while is_active(). Returns false if it is to be dropped.
  [[nodiscard]] bool admit_packet(const Profile& profile, PacketHeader& header, Picoseconds now);

  [[nodiscard]] Picoseconds get_next_deadline() const {
    return timers_.is_empty() ? kNever : std::max(timers_.get_top().key, port_ready_time_);
  }
  // The keepalive takes an idle port of `planes`. A peer gets none a timeout after
  // its last packet, unless `has_incomplete_write(peer)`.
  template <typename Predicate>
  [[nodiscard]] std::optional<Keepalive> poll_keepalive(NicContext& nic, PlaneMask planes,
                                                        Predicate has_incomplete_write,
                                                        Picoseconds now) {
    while (get_next_deadline() <= now) {
      if (const std::optional<Keepalive> keepalive =
              take_turn(nic, planes, has_incomplete_write(timers_.get_top().index), now)) {
        return keepalive;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return detector_.get_memory_size() + peers_.get_memory_size() + timers_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(header_time_, arrival_time_, port_ready_time_, detector_, peers_, timers_);
  }

 private:
  struct Peer {
    Picoseconds arrival_time;         // Of its latest packet.
    Picoseconds reply_time;           // Of the latest keepalive or probe reply to it.
    Picoseconds probe_time = kNever;  // Of the arrival of `probe`; kNever if none is deferred.
    HeldProbes::Probe probe{};
  };

  // Whether the NIC's own ports are too slow for both the replies and the keepalives.
  [[nodiscard]] bool is_overdue(const Profile& profile, Picoseconds now) const {
    return is_active() && !timers_.is_empty() &&
           now - timers_.get_top().key > header_time_ + profile.round_trip;
  }

  // Takes the first timer. Returns nothing if its peer gets no keepalive now.
  [[nodiscard]] std::optional<Keepalive> take_turn(NicContext& nic, PlaneMask planes,
                                                   bool has_incomplete_write, Picoseconds now);

  Picoseconds header_time_{0};
  Picoseconds arrival_time_{0};  // Of the latest packet that was answered.
  Picoseconds port_ready_time_{0};
  BacklogDetector detector_;
  FlatMap<Peer> peers_;
  IndexHeap<Picoseconds> timers_;  // One for each of `peers_`.
};

}  // namespace spray::transport
