#pragma once

#include "transport/arrival_offsets.hpp"
#include "transport/path/path_health.hpp"
#include "transport/recovery/rtt_estimator.hpp"
#include "transport/recovery/sent_stripes.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

// Decides when an outstanding packet is lost, and keeps the lost ones for retransmission. Never
// from a sequence gap: only from a NACK, from the arrival of packets that met the same queues, or
// from the bound on the queueing delay. It reports the symptoms that congestion does not explain to
// PathHealth. loss_recovery.cpp has the bookkeeping and the ACKs, and loss_timers.cpp the timers.
class LossRecovery {
 public:
  // The connection of the stripe at hand, and what the rest of the sender knows about it.
  struct Context {
    NicContext& nic;
    PathHealth& health;
    SendConnection& connection;
    Picoseconds now;
  };
  struct Load {
    bool is_nic_idle = false;             // No connection can send.
    bool is_receiver_overloaded = false;  // Since the stripe was sent.
    bool may_overflow = false;    // A full queue may have dropped the packet with no other sign.
    bool follows_outage = false;  // Probes were lost since the stripe was sent.
    bool has_progress_timeout = false;
    Picoseconds min_query_interval{0};  // Of FlowLimit.
    // In which the granted rate delivers the packets in flight. A deep buffer can hold them all.
    Picoseconds flight_time{0};
  };

  // What one ACK is the first to report. Times are in picoseconds.
  struct AckResult {
    std::uint32_t stripe_id;
    MemberOutcomes outcomes;
    Picoseconds arrival_time;  // Of the ACK, without its hold time.
    float min_rtt = 0;
    float queueing_delay = 0;
  };

  // What the sender must do about an expired timer.
  struct TimeoutResult {
    MemberMask lost = 0;
    bool is_congestion_loss = false;
    bool is_route_loss = false;
    std::uint8_t query_plane_count = 0;  // 0 if no query is due.
    bool follows_stripe = false;         // The query takes the stripe's shared plane and label.
    bool replaces_repeat = false;        // The query is sent instead of an early retransmission.
    bool begins_silence = false;
    bool has_timed_out = false;
  };

  explicit LossRecovery(const Profile& profile)
      : rtt_(profile), stripes_(rtt_.get_query_timeout()) {}

  [[nodiscard]] const SentStripes& get_stripes() const { return stripes_; }
  // The outstanding and the lost members of all stripes.
  [[nodiscard]] std::uint32_t get_unacknowledged_count() const { return unacknowledged_count_; }
  [[nodiscard]] const RttEstimator& get_rtt_estimator() const { return rtt_; }
  // The stripe of the ACK `header` is no longer recorded. `was_stalled`: its connection had
  // stalled.
  void record_late_ack(const Profile& profile, const PacketHeader& header, bool was_stalled,
                       Picoseconds now);
  // That of RttEstimator.
  void record_probe_rtt(const Profile& profile, Picoseconds rtt, Picoseconds now) {
    rtt_.record_probe_rtt(profile, rtt, now);
    stripes_.set_expiry_age(rtt_.get_query_timeout());
  }

  // Records `stripe`, starts its timer and returns its id.
  std::uint32_t add_stripe(SendConnection& connection, const SentStripe& stripe) {
    if (unacknowledged_count_ == 0) {
      rtt_.record_start(stripe.send_time);
      only_connection_index_ = stripe.connection_index;
    } else if (only_connection_index_ != stripe.connection_index) {
      only_connection_index_ = kNoIndex;
    }
    connection.flight.packet_count =
        static_cast<std::uint16_t>(connection.flight.packet_count + count_bits(stripe.outstanding));
    unacknowledged_count_ += count_bits(stripe.outstanding);
    return stripes_.add_stripe(stripe);
  }
  void set_shared_plane(std::uint32_t stripe_id, std::uint32_t plane) {
    stripes_[stripe_id].has_shared_plane = true;
    stripes_[stripe_id].shared_plane = static_cast<std::uint8_t>(plane);
  }
  // The connection's oldest stripe with a member to retransmit, or null.
  SentStripe* find_lost_stripe(SendConnection& connection);
  // Gives `sent` the first lost packets of `lost_stripe`, one for each of its planes.
  void take_lost_packets(NicContext& nic, SendConnection& connection, SentStripe& lost_stripe,
                         SentStripe& sent);
  // Ends the incarnation's packets in flight. Their stripes remain until their timers expire.
  void abandon_packets(SendConnection& connection);
  // Requires a stripe of an incarnation that has ended.
  void discard_stripe(std::uint32_t stripe_id);
  // Call after each change of the packets in flight.
  void track_cumulative_sequence(SendConnection& connection, std::uint32_t connection_index,
                                 Picoseconds now);

  // An ACK of a known stripe takes these two calls. Between them the stripe is still unchanged.
  [[nodiscard]] AckResult measure_ack(const Context& context, std::uint32_t stripe_id,
                                      const AckFields& ack, bool has_nic_backlog);
  // Returns the members that the receiver has not placed.
  MemberMask apply_ack(const Context& context, const AckFields& ack, const AckResult& result,
                       bool is_nic_idle);

  [[nodiscard]] std::optional<std::uint32_t> poll_expired_stripe(Picoseconds now) {
    return stripes_.poll_expired_stripe(now);
  }
  [[nodiscard]] TimeoutResult handle_timeout(const Context& context, std::uint32_t stripe_id,
                                             const Load& load);

  // Whether a route has lately lost a packet.
  [[nodiscard]] bool has_recent_fault(Picoseconds now) const { return now < fault_end_time_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(rtt_, unacknowledged_count_, stripes_, fault_end_time_, next_stalled_query_time_,
            only_connection_index_, is_round_trip_confirmed_);
  }

 private:
  // loss_recovery.cpp
  MemberMask record_rtt(const Context& context, const AckFields& ack, bool has_nic_backlog,
                        AckResult& result);
  void update_timers(const Context& context, const SentStripe& stripe, float skew,
                     bool has_nic_backlog);
  void resolve_members(SendConnection& connection, SentStripe& stripe, MemberMask members);
  void release_if_resolved(std::uint32_t stripe_id);
  void mark_lost(const Context& context, std::uint32_t stripe_id, MemberMask members);
  [[gnu::noinline]] void attribute_losses(const Context& context, const SentStripe& stripe,
                                          MemberMask members, bool may_overflow);
  [[gnu::noinline]] static void report_losses(const Context& context, const SentStripe& stripe,
                                              MemberMask members);
  [[gnu::noinline]] static void cancel_losses(const Context& context, SentStripe& stripe,
                                              const AckFields& ack);
  [[gnu::noinline]] static void attribute_delay(const Context& context, const SentStripe& stripe,
                                                MemberMask members, MemberMask marked,
                                                float excess_delay);

  // loss_timers.cpp
  [[nodiscard]] bool has_known_fault(const Context& context) const;
  [[nodiscard]] bool may_have_undeclared_latency(const Context& context,
                                                 const SentStripe& stripe) const;
  [[nodiscard]] bool is_repeat_due(const Context& context, const SentStripe& stripe,
                                   const Load& load) const;
  [[nodiscard]] Picoseconds estimate_queue_time(const Context& context, const Load& load) const;
  [[nodiscard]] Picoseconds get_max_age(const Context& context, const SentStripe& stripe,
                                        bool is_nic_idle) const;
  void confirm_losses(const Context& context, SentStripe& stripe, const Load& load);
  [[nodiscard]] bool await_delayed_routes(const Context& context, std::uint32_t stripe_id);
  TimeoutResult handle_overdue_stripe(const Context& context, std::uint32_t stripe_id,
                                      const Load& load);
  TimeoutResult handle_lost_stripe(const Context& context, std::uint32_t stripe_id,
                                   const Load& load);
  [[nodiscard]] std::uint8_t admit_query(const Context& context, const SentStripe& stripe,
                                         const Load& load);
  void suspect_members(const Context& context, std::uint32_t stripe_id);
  MemberMask repeat_early(const Context& context, std::uint32_t stripe_id, bool has_overflow);
  static void attribute_stripe_loss(const Context& context, const SentStripe& stripe);
  MemberMask declare_lost(const Context& context, std::uint32_t stripe_id);

  // host_timers.cpp
  [[gnu::noinline]] void handle_host_report(const Context& context, std::uint32_t stripe_id,
                                            const AckFields& ack);
  TimeoutResult handle_host_timeout(const Context& context, std::uint32_t stripe_id,
                                    Picoseconds min_interval);

  RttEstimator rtt_;
  std::uint32_t unacknowledged_count_ = 0;
  SentStripes stripes_;
  Picoseconds fault_end_time_{0};
  Picoseconds next_stalled_query_time_{0};
  // That of every stripe since none was unacknowledged, or kNoIndex if they differ.
  std::uint32_t only_connection_index_ = kNoIndex;
  // An ACK from another leaf has come within the configured round trip and one queue.
  bool is_round_trip_confirmed_ = false;
};

}  // namespace spray::transport
