#pragma once

#include "transport/recovery/data_pause.hpp"
#include "transport/recovery/keepalive_lease.hpp"
#include "transport/recovery/probe_timers.hpp"

namespace spray::transport {

// Probes the peers of one NIC on a fabric that have stopped answering, until they answer or time
// out.
class SilenceProber {
 public:
  void begin_silence(NicContext& nic, SendConnection& connection, std::uint32_t connection_index,
                     Picoseconds now, const DataPause& pause = {});
  // A silent peer has answered.
  void end_silence(Picoseconds now) { silence_end_time_ = now; }
  // Takes any probe reply of the connection's peer. Ignores it if that was never silent.
  void record_reply(const Profile& profile, const PacketHeader& header, std::uint32_t plane,
                    ConnectionLiveness& liveness, std::uint32_t connection_index, Picoseconds now);
  // Takes what any probe reply or keepalive says about the queues into the connection's peer.
  void record_congestion(NicContext& nic, const PacketHeader& header,
                         std::uint32_t connection_index, Picoseconds now);
  void record_own_backlog(const Profile& profile, Picoseconds round_time, Picoseconds now) {
    own_lease_.renew(profile, round_time, now);
  }
  // The later of its peer's and its NIC's.
  [[nodiscard]] KeepaliveLease get_lease(std::uint32_t connection_index) const;
  // Takes the token for a query or a probe of any kind. There is no limit without a lease.
  [[nodiscard]] bool admit_request(NicContext& nic, std::uint32_t connection_index,
                                   Picoseconds now);
  // The round trip of the connection's recent probes, if every plane has delayed them. Otherwise 0.
  [[nodiscard]] Picoseconds find_slow_rtt(const Profile& profile, std::uint32_t connection_index,
                                          Picoseconds now) const;
  // A packet of the connection has reached its peer, although that may be no progress.
  void record_arrival(std::uint32_t connection_index, Picoseconds now) {
    get_silence(connection_index).arrival_time = now;
  }
  // Whether the connection fails for lack of progress, even if its peer answers.
  [[nodiscard]] bool has_progress_timeout(const Profile& profile,
                                          const ConnectionLiveness& liveness,
                                          std::uint32_t connection_index, Picoseconds loss_timeout,
                                          Picoseconds now) const;

  // The connection's queries or probes have had no answer for several round trips. If its peer has
  // lately returned from another such outage, its path flaps.
  void record_outage(const Profile& profile, const ConnectionLiveness& liveness,
                     std::uint32_t connection_index, Picoseconds now);
  // Whether some peer has left probes unanswered for several round trips, after `time`.
  [[nodiscard]] bool has_outage_since(Picoseconds time) const { return last_outage_time_ > time; }

  [[nodiscard]] ProbeTimers& get_timers() { return timers_; }
  [[nodiscard]] ProbeDecision handle_timeout(NicContext& nic, SendConnection& connection,
                                             std::uint32_t connection_index,
                                             Picoseconds loss_timeout, Picoseconds now,
                                             const DataPause& pause = {});
  // The peer of a silent connection has sent a probe. Returns whether to probe it at once.
  [[nodiscard]] bool admit_triggered_probe(std::uint32_t connection_index);

  [[nodiscard]] std::size_t get_memory_size() const {
    return timers_.get_memory_size() + silences_.get_memory_size();
  }

  // Whether a probe that the connection sent after `send_time` has had a timely reply.
  [[nodiscard]] bool has_timely_probe_since(std::uint32_t connection_index,
                                            Picoseconds send_time) const {
    return connection_index < silences_.size() &&
           silences_[connection_index].timely_probe_time > send_time;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(timers_, silences_, silence_end_time_, last_outage_time_, probe_loss_end_time_,
            own_lease_);
  }

 private:
  // Of a connection's latest silence.
  struct Silence {
    std::int64_t has_begun = 0;         // 0 if the connection was never silent.
    Picoseconds first_probe_time{0};    // kNever until that probe.
    Picoseconds congestion_time{0};     // See ProbeFields::congestion_age_ps.
    Picoseconds reply_time{0};          // Of the latest reply.
    Picoseconds probe_rtt{0};           // Of that reply.
    std::int64_t unanswered_count = 0;  // Probes since then.
    Picoseconds min_probe_rtt{kNever};  // Of all replies, also those of earlier silences.
    std::int64_t triggered_count = 0;   // Triggered probes since the latest one of the timer.
    Picoseconds urgent_probe_time = -kNever / 2;  // Of the latest one.
    Picoseconds timely_probe_time{0};             // Of the latest probe without a slow round trip.
    std::int64_t fast_probe_renewal_count = 0;    // By replies, since the last progress.
    Picoseconds interval_end_time{0};             // Of the current probe interval.
    std::int64_t staggered_count = 0;             // Staggered probes that are due before then.
    std::uint64_t slow_planes = 0;                // With a slow reply since the latest timely one.
    Picoseconds outage_time = -kNever / 2;        // When requests were last found unanswered.
    Picoseconds flap_end_time{0};                 // Until then, the probes do not back off.
    Picoseconds arrival_time{0};  // Of the latest ACK in a stall that reported a packet.
    KeepaliveLease lease;
    Picoseconds request_time{0};  // From which the next query or probe is admitted under a lease.

    [[nodiscard]] Picoseconds estimate_queueing_delay(const Profile& profile,
                                                      const ConnectionLiveness& liveness,
                                                      Picoseconds now) const;
  };

  [[nodiscard]] Silence& get_silence(std::uint32_t connection_index) {
    silences_.resize(std::max<std::size_t>(silences_.size(), connection_index + 1));
    return silences_[connection_index];
  }
  // The time from which a timeout runs that would otherwise run from `start_time`.
  [[nodiscard]] Picoseconds postpone_start(const Profile& profile, std::uint32_t connection_index,
                                           Picoseconds start_time) const;
  // `is_staggered`: the probe takes one plane now, and the others later in its interval.
  [[nodiscard]] ProbeDecision describe_probe(NicContext& nic, SendConnection& connection,
                                             std::uint32_t connection_index, bool is_staggered,
                                             Picoseconds now);
  // The HeaderFlags with which the connection's next probe asks for more than one reply.
  [[nodiscard]] std::uint8_t draw_reply_flags(NicContext& nic, std::uint32_t connection_index,
                                              Picoseconds now) const;
  // Returns whether the next probe takes the control class, on one plane, because those of low
  // priority may all be queued or dropped.
  [[nodiscard]] bool admit_urgent_probe(const Profile& profile, const ConnectionLiveness& liveness,
                                        std::uint32_t connection_index, Picoseconds now);
  // The planes on which the next probe goes out.
  [[nodiscard]] std::uint32_t count_probe_planes(const ConnectionLiveness& liveness,
                                                 Picoseconds now) const;
  [[nodiscard]] Picoseconds compute_progress_allowance(const Profile& profile,
                                                       const ConnectionLiveness& liveness,
                                                       std::uint32_t connection_index,
                                                       Picoseconds now) const;
  void begin_probe_interval(NicContext& nic, const SendConnection& connection,
                            std::uint32_t connection_index, Picoseconds now,
                            const DataPause& pause);
  [[nodiscard]] Picoseconds get_deadline(const Profile& profile, const ConnectionLiveness& liveness,
                                         std::uint32_t connection_index, Picoseconds now) const;
  [[nodiscard]] Picoseconds draw_probe_time(NicContext& nic, const ConnectionLiveness& liveness,
                                            std::uint32_t connection_index, Picoseconds now) const;

  ProbeTimers timers_;
  FlatArray<Silence> silences_;  // By connection.
  Picoseconds silence_end_time_{0};
  Picoseconds last_outage_time_{0};
  Picoseconds probe_loss_end_time_{0};  // Until then, a path is known to lose most probes.
  KeepaliveLease own_lease_;
};

}  // namespace spray::transport
