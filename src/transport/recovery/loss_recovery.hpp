#pragma once

#include "transport/arrival_offsets.hpp"
#include "transport/path/path_health.hpp"
#include "transport/recovery/rtt_estimator.hpp"
#include "transport/recovery/sent_stripes.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

// What the rest of the sender knows when a stripe's timer expires.
struct SenderLoad {
  bool is_nic_idle = false;  // No connection can send.
  CongestionStatus congestion{};

  [[nodiscard]] bool has_overflow_evidence(const SentStripe& stripe) const {
    return stripe.has_congestion || congestion.is_receiver_overloaded;
  }
};

// What the sender must do about an expired timer.
struct TimeoutResult {
  MemberMask lost = 0;
  bool is_congestion_loss = false;
  bool is_route_loss = false;
  std::uint8_t query_plane_count = 0;    // 0 if no query is due.
  bool follows_stripe = false;           // The query takes the stripe's shared plane and label.
  bool replaces_retransmission = false;  // The query is sent instead of an early one.
  bool begins_silence = false;
  bool has_timed_out = false;
};

// Two planes, since a fault that loses ACKs loses queries too; all, if the peer may be cut off.
[[nodiscard]] inline std::uint8_t count_query_planes(const ConnectionLiveness& liveness,
                                                     const SentStripe& stripe) {
  return stripe.query_count > 1 && liveness.last_answer_time <= stripe.send_time ? kMaxStripeSize
                                                                                 : 2;
}

// Tracks one NIC's packets from their transmission until they are acknowledged, measures their
// round trips, and keeps the lost ones for retransmission. A NACK or the LossDetector makes a
// packet lost. The symptoms that congestion does not explain go to PathHealth.
class LossRecovery {
 public:
  // The connection of the stripe at hand.
  struct Context {
    NicContext& nic;
    PathHealth& health;
    SendConnection& connection;
    std::uint32_t connection_index;
    Picoseconds now;

    [[nodiscard]] const Profile& get_profile() const { return connection.paths.get_profile(nic); }
  };

  // What one ACK is the first to report. Times are in picoseconds.
  struct AckResult {
    std::uint32_t stripe_id;
    MemberOutcomes outcomes;
    Picoseconds arrival_time;  // Of the ACK, without its hold time.
    float min_rtt = 0;
    float queueing_delay = 0;
  };

  explicit LossRecovery(const Profile& profile)
      : rtts_{RttEstimator(profile),
              RttEstimator(profile.pod_profile ? *profile.pod_profile : profile),
              RttEstimator(profile)},
        stripes_(rtts_[0].get_query_timeout()) {
    stripes_.set_expiry_age(rtts_[1].get_query_timeout(), /*is_in_own_pod=*/true);
  }

  [[nodiscard]] SentStripes& get_stripes() { return stripes_; }
  [[nodiscard]] const SentStripes& get_stripes() const { return stripes_; }
  // The outstanding and the lost members of all stripes.
  [[nodiscard]] std::uint32_t get_unacknowledged_count() const { return unacknowledged_count_; }
  // Of the longest routes.
  [[nodiscard]] RttEstimator& get_rtt() { return rtts_[0]; }
  [[nodiscard]] const RttEstimator& get_rtt() const { return rtts_[0]; }
  [[nodiscard]] RttEstimator& get_rtt(const SendConnection& connection) {
    return rtts_[get_rtt_index(connection)];
  }
  [[nodiscard]] const RttEstimator& get_rtt(const SendConnection& connection) const {
    return rtts_[get_rtt_index(connection)];
  }
  // Call after raising the estimate of the connection's round trip.
  void update_expiry_age(const SendConnection& connection) {
    stripes_.set_expiry_age(get_shared_rtt(connection).get_query_timeout(),
                            connection.paths.is_in_own_pod);
  }

  // Records `stripe`, starts its timer and returns its id.
  std::uint32_t add_stripe(SendConnection& connection, const SentStripe& stripe) {
    return emplace_stripe(connection, [&](SentStripe& record) { record = stripe; });
  }
  // See SentStripes::emplace_stripe.
  template <typename Fill>
  std::uint32_t emplace_stripe(SendConnection& connection, Fill fill) {
    const std::uint32_t stripe_id = stripes_.emplace_stripe(fill, connection.paths.is_in_own_pod);
    const SentStripe& stripe = stripes_[stripe_id];
    if (unacknowledged_count_ == 0) {
      for (RttEstimator& rtt : rtts_) {
        rtt.record_start(stripe.send_time);
      }
    }
    connection.flight.packet_count =
        static_cast<std::uint16_t>(connection.flight.packet_count + count_bits(stripe.outstanding));
    unacknowledged_count_ += count_bits(stripe.outstanding);

    if (get_rtt_index(connection) == kTimelyRttIndex) [[unlikely]] {
      stripes_.set_timer(stripe_id, stripe.send_time + get_rtt(connection).get_query_timeout());
    }
    return stripe_id;
  }
  void set_slot_time(std::uint32_t stripe_id, Picoseconds time) {
    SentStripe& stripe = stripes_[stripe_id];
    stripe.slot_age = CompactNumber::encode(static_cast<float>((time - stripe.send_time).count()));
  }
  void set_shared_plane(std::uint32_t stripe_id, std::uint32_t plane) {
    stripes_[stripe_id].has_shared_plane = true;
    stripes_[stripe_id].shared_plane = plane & 31U;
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
                                 Picoseconds now) {
    if (connection.flight.packet_count == 0 && connection.writes.has_unacknowledged_packets()) {
      track_missing_packet(connection, connection_index, now);
    }
  }

  // Resolves what the cumulative sequence covers of the stripes before `stripe` in its train.
  void resolve_train(SendConnection& connection, const SentStripe& stripe);
  // An ACK of a known stripe takes these two calls. Between them the stripe is still unchanged.
  [[nodiscard]] AckResult measure_ack(const Context& context, std::uint32_t stripe_id,
                                      const AckFields& ack);
  // Returns the members that the receiver has not placed.
  MemberMask apply_ack(const Context& context, const AckFields& ack, const AckResult& result);

  // These three are a shortcut of the two above, for an ACK that completes its stripe while
  // PathHealth::has_plain_routes(). The first returns the skew of its members in picoseconds, or
  // nothing on any sign of a delay. The others require that it has returned `skew`.
  [[nodiscard]] std::optional<float> find_timely_skew(const Context& context,
                                                      const SentStripe& stripe,
                                                      const AckFields& ack) const;
  [[nodiscard]] AckResult measure_plain_ack(const Context& context, std::uint32_t stripe_id,
                                            const AckFields& ack, float skew);
  void resolve_stripe(SendConnection& connection, std::uint32_t stripe_id);

  [[nodiscard]] std::optional<std::uint32_t> poll_expired_stripe(Picoseconds now) {
    return stripes_.poll_expired_stripe(now);
  }
  // Takes the expiry of the stripe's timer. Returns nothing if the LossDetector must handle it.
  [[nodiscard]] std::optional<TimeoutResult> begin_timeout(const Context& context,
                                                           std::uint32_t stripe_id,
                                                           const SenderLoad& load);

  // For a LossDetector. The outstanding members are about to be declared lost, and have `rtt_count`
  // more round trips to turn up.
  void suspect_members(const Context& context, std::uint32_t stripe_id, std::int64_t rtt_count = 2);
  // Returns those of `candidates` that were outstanding.
  MemberMask declare_lost(const Context& context, std::uint32_t stripe_id,
                          MemberMask candidates = UINT8_MAX);
  // These two tell PathHealth, and the arbiters of the links.
  [[gnu::noinline]] void attribute_losses(const Context& context, const SentStripe& stripe,
                                          MemberMask members, bool may_overflow);
  [[gnu::noinline]] static void report_losses(const Context& context, const SentStripe& stripe,
                                              MemberMask members);

  // Whether no round trip between leaves has ever been as short as configured.
  [[nodiscard]] bool is_nominal_rtt_unconfirmed() const { return !is_round_trip_confirmed_; }
  // Whether a route has lately lost a packet.
  [[nodiscard]] bool has_recent_fault(Picoseconds now) const { return now < fault_end_time_; }
  // Whether a loss was confirmed, by the packets that were sent since. Idle time does not end it.
  static constexpr std::uint64_t kLossyPacketCount = 100'000;
  [[nodiscard]] bool is_lossy(const NicContext& nic) const {
    return nic.counters.data_packets < lossy_end_count_;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(rtts_, unacknowledged_count_, stripes_, fault_end_time_, lossy_end_count_,
            is_round_trip_confirmed_);
  }

 private:
  static constexpr std::size_t kTimelyRttIndex = 2;

  [[nodiscard]] static std::size_t get_rtt_index(const SendConnection& connection) {
    return connection.liveness.rtt_class == ConnectionLiveness::RttClass::kTimely
               ? kTimelyRttIndex
               : std::size_t{connection.paths.is_in_own_pod};
  }
  [[nodiscard]] RttEstimator& get_shared_rtt(const SendConnection& connection) {
    return rtts_[connection.paths.is_in_own_pod ? 1 : 0];
  }
  [[gnu::noinline]] void track_missing_packet(SendConnection& connection,
                                              std::uint32_t connection_index, Picoseconds now);
  MemberMask record_rtt(const Context& context, const AckFields& ack, AckResult& result);
  void record_majority_rtt(const Context& context, Picoseconds send_time, float rtt);
  void update_timers(const Context& context, const SentStripe& stripe, float skew);
  void resolve_members(SendConnection& connection, SentStripe& stripe, MemberMask members);
  void release_if_resolved(std::uint32_t stripe_id);
  void mark_lost(const Context& context, std::uint32_t stripe_id, MemberMask members);
  [[gnu::noinline]] static void cancel_losses(const Context& context, SentStripe& stripe,
                                              const AckFields& ack);
  [[gnu::noinline]] static void attribute_delay(const Context& context, const SentStripe& stripe,
                                                MemberMask members, MemberMask marked,
                                                float excess_delay);

  void confirm_losses(const Context& context, SentStripe& stripe, const SenderLoad& load);
  [[nodiscard]] bool await_delayed_routes(const Context& context, std::uint32_t stripe_id);

  // The second is for PeerPaths::is_in_own_pod, and the third for RttClass::kTimely.
  std::array<RttEstimator, 3> rtts_;
  std::uint32_t unacknowledged_count_ = 0;
  SentStripes stripes_;
  Picoseconds fault_end_time_{0};
  std::uint64_t lossy_end_count_ = 0;  // Of Counters::data_packets.

  // An ACK from another leaf has come within the configured round trip and one queue.
  bool is_round_trip_confirmed_ = false;
};

}  // namespace spray::transport
