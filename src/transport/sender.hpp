#pragma once

#include "base/flat_map.hpp"
#include "transport/neighbor_monitor.hpp"
#include "transport/path/label_balancer.hpp"
#include "transport/path_selector.hpp"
#include "transport/post_batch.hpp"
#include "transport/prefetch_level.hpp"
#include "transport/recovery/data_pause.hpp"
#include "transport/recovery/loss_recovery.hpp"
#include "transport/recovery/silence_prober.hpp"
#include "transport/scheduler.hpp"
#include "transport/send_connection.hpp"
#include "transport/uplink_balancer.hpp"
#include "transport/uplink_timetable.hpp"

namespace spray::transport {

// The sending half of an endpoint. sender.cpp has the life cycle of writes and connections,
// sender_transmit.cpp the choice of what to send, sender_feedback.cpp ACKs, sender_timers.cpp
// what happens when they do not come, and sender_uplinks.cpp what an oversubscribed leaf adds.
class Sender {
 public:
  Sender(const Profile& profile, std::uint32_t first_incarnation)
      : recovery_(profile),
        first_incarnation_(first_incarnation),
        unused_incarnation_(first_incarnation) {}

  void reserve_connections(std::uint32_t count);
  void limit_window(NicId peer, std::uint32_t packet_limit);
  std::uint32_t post_write(NicContext& nic, const WriteRequest& request, Picoseconds now);

  [[nodiscard]] bool poll_data(NicContext& nic, const PathHealth& health, Picoseconds now,
                               Stripe& stripe);
  [[nodiscard]] const MemberLabels& get_member_labels() const {
    return label_balancer_.get_member_labels();
  }
  // Something that may have blocked transmission has changed.
  void wake_transmission() { next_send_time_ = std::min(next_send_time_, port_ready_time_); }
  // The set of usable ports has changed.
  void wake_ports() { next_send_time_ = port_ready_time_ = Picoseconds{0}; }
  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }

  void handle_ack(NicContext& nic, PathHealth& health, const PacketHeader& header, Picoseconds now);
  [[gnu::noinline]] void handle_probe_reply(NicContext& nic, PathHealth& health,
                                            const PacketHeader& header, std::uint32_t plane,
                                            Picoseconds now);
  // Takes evidence that data may be locking control packets out of a port.
  void request_data_pause(const Profile& profile, Picoseconds now) {
    data_pause_.request_pause(profile, recovery_.get_rtt_estimator().get_loss_timeout(profile),
                              now);
  }
  [[gnu::noinline]] void handle_poll(NicContext& nic, const PacketHeader& header, Picoseconds now);
  [[gnu::noinline]] void run_timers(NicContext& nic, PathHealth& health, Picoseconds now);
  [[nodiscard]] Picoseconds get_next_timer_time() const {
    return std::min(recovery_.get_stripes().get_next_deadline(), prober_.get_next_deadline());
  }

  // Requires Profile::balances_uplinks.
  [[nodiscard]] NicBacklog get_backlog() const {
    return {static_cast<float>(local_backlog_ + remote_backlog_),
            static_cast<float>(remote_backlog_)};
  }

  void prefetch_state(PrefetchLevel level, std::uint32_t turn_count) const;
  void prefetch_ack_state(PrefetchLevel level, std::uint32_t stripe_id) const;
  [[nodiscard]] std::uint32_t get_unused_incarnation() const { return unused_incarnation_; }
  [[nodiscard]] double get_window(const Profile& profile, NicId peer) const;
  [[nodiscard]] std::size_t get_memory_size() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_send_time_, port_ready_time_, virtual_time_, weight_sum_, posted_weight_sum_,
            has_latin_square_, has_stale_keys_, congestion_, connections_, writes_, scheduler_,
            repair_queue_, paced_connections_, posted_writes_, recovery_, prober_, data_pause_,
            path_selector_, label_balancer_, uplink_balancer_, timetable_, neighbors_,
            connection_indices_, local_backlog_, remote_backlog_, first_incarnation_,
            unused_incarnation_);
  }

 private:
  enum class Turn : std::uint8_t {
    kSent,
    kFinished,  // Sent new data, and the next connection is due.
    kBlocked,   // The connection waits for an ACK or a post.
    kPaced,     // It waits for its next send time.
    kNotDue,    // It waits for its next slot in the timetable.
    kNoPort,    // It waits for a port that reaches its peer.
    kWaiting,   // The whole NIC waits, and the connection keeps its turn.
  };
  struct SendOpportunity {
    Picoseconds now;
    PlaneMask usable_planes;
    PortPacer::ReadyPorts ready;
  };

  // sender.cpp
  std::uint32_t open_connection(NicContext& nic, NicId peer);
  void add_backlog(const NicContext& nic, SendConnection& connection, std::uint64_t wire_size);
  void set_backlog(const NicContext& nic, SendConnection& connection, float backlog) {
    if (nic.profile->balances_uplinks) {
      (is_uplink_paced(nic, connection) ? remote_backlog_ : local_backlog_) +=
          static_cast<std::int64_t>(backlog) - static_cast<std::int64_t>(connection.backlog);
    }
    connection.backlog = backlog;
  }
  void clear_backlog(const NicContext& nic, SendConnection& connection);
  void complete_writes(NicContext& nic, std::uint32_t connection_index);
  [[gnu::noinline]] void fail_connection(NicContext& nic, std::uint32_t connection_index,
                                         WriteStatus status);

  // sender_transmit.cpp
  [[nodiscard]] std::uint32_t count_sending_connections() const {
    return static_cast<std::uint32_t>(scheduler_.get_size() + paced_connections_.get_size());
  }
  // Whether every posted packet has been sent at least once.
  [[nodiscard]] bool is_draining() const { return weight_sum_ == 0; }
  void schedule_connection(std::uint32_t connection_index);

  [[gnu::noinline]] void admit_posted_writes(NicContext& nic, const PathHealth& health,
                                             Picoseconds now);
  [[gnu::noinline]] bool poll_repairs(NicContext& nic, const PathHealth& health,
                                      SendOpportunity& opportunity, Stripe& stripe);
  bool poll_scheduler(NicContext& nic, const PathHealth& health, SendOpportunity& opportunity,
                      Stripe& stripe);
  Turn take_turn(NicContext& nic, const PathHealth& health, std::uint32_t connection_index,
                 SendOpportunity& opportunity, Stripe& stripe);
  void idle_unreaching_ports(NicContext& nic, std::uint32_t connection_index, PlaneMask peer_planes,
                             const SendOpportunity& opportunity) const;
  Route select_route(NicContext& nic, const PathHealth& health, std::uint32_t connection_index,
                     const SentStripe* repair, bool uses_turn, PortPacer::ReadyPorts ready,
                     Picoseconds now);

  [[nodiscard]] Picoseconds estimate_slack(const Profile& profile,
                                           std::uint32_t connection_index) const;
  void take_new_packets(NicContext& nic, SentStripe& sent);
  void record_transmission(const NicContext& nic, SendConnection& connection,
                           const PacketHeader& header, bool is_new, Picoseconds now);
  void emit_stripe(NicContext& nic, const SentStripe& sent, Stripe& stripe);

  // sender_feedback.cpp
  void handle_stripe_ack(NicContext& nic, PathHealth& health, const PacketHeader& header,
                         Picoseconds now);
  [[gnu::noinline]] void update_labels(NicContext& nic, const PacketHeader& header,
                                       MemberOutcomes outcomes, const CongestionFeedback& feedback);
  void handle_congestion(NicContext& nic, const PathHealth& health, std::uint32_t connection_index,
                         CongestionFeedback feedback, Picoseconds now);

  // sender_uplinks.cpp
  [[nodiscard]] static bool is_uplink_paced(const NicContext& nic,
                                            const SendConnection& connection) {
    return nic.profile->paces_uplinks && connection.paths.leaf != nic.location.leaf;
  }
  [[nodiscard]] bool is_in_timetable(const Profile& profile, std::uint32_t connection_index) const {
    return profile.balances_uplinks && timetable_.controls_connection(connection_index);
  }
  void plan_timetable(NicContext& nic, const PathHealth& health, Picoseconds now);
  [[gnu::noinline]] PlaneMask find_due_planes(const NicContext& nic, std::uint32_t connection_index,
                                              PlaneMask peer_planes, Picoseconds now);
  [[gnu::noinline]] void record_uplink_slots(NicContext& nic, std::uint32_t connection_index,
                                             const Route& route, PlaneMask sent_planes,
                                             bool is_repair, const SendOpportunity& opportunity);
  [[gnu::noinline]] Route select_paced_route(NicContext& nic, const PathHealth& health,
                                             std::uint32_t connection_index,
                                             const SentStripe* repair, bool uses_turn,
                                             PortPacer::ReadyPorts ready, Picoseconds now);
  void record_paced_slots(const NicContext& nic, const SendConnection& connection,
                          const Route& route, PlaneMask sent_planes, bool is_repair,
                          const SendOpportunity& opportunity);
  [[gnu::noinline]] void balance_uplinks(NicContext& nic, const PathHealth& health,
                                         const PacketHeader& header, MemberOutcomes outcomes,
                                         const CongestionFeedback& feedback, Picoseconds now);

  // sender_timers.cpp
  [[nodiscard]] LossRecovery::Load get_load(const NicContext& nic, const PathHealth& health,
                                            const SentStripe& stripe);
  void handle_stripe_timeout(NicContext& nic, PathHealth& health, std::uint32_t stripe_id,
                             Picoseconds now);
  void send_query(NicContext& nic, const PathHealth& health, std::uint32_t stripe_id,
                  std::uint32_t plane_count);
  void probe_silent_peer(NicContext& nic, std::uint32_t connection_index, Picoseconds now);
  bool pause_on_lockout(const Profile& profile, const SendConnection& connection, Picoseconds now);

  Picoseconds next_send_time_ = kNever;
  Picoseconds port_ready_time_{0};  // No usable port takes data earlier.
  std::uint64_t virtual_time_ = 0;
  std::uint64_t weight_sum_ = 0;  // Of the connections with a backlog.
  float posted_weight_sum_ = 1;   // The same at the latest post.
  bool has_latin_square_ = false;
  bool has_stale_keys_ = false;  // In the scheduler, until the posted writes are admitted.

  CongestionController congestion_;

  FlatArray<SendConnection> connections_;
  WritePool writes_;
  Scheduler scheduler_;
  RingQueue<std::uint32_t> repair_queue_;  // Connections with lost packets go first.
  IndexHeap<Picoseconds> paced_connections_;
  FlatArray<PostedWrite> posted_writes_;  // Since the last poll.
  LossRecovery recovery_;
  SilenceProber prober_;
  DataPause data_pause_;
  PathSelector path_selector_;
  LabelBalancer label_balancer_;
  UplinkBalancer uplink_balancer_;
  UplinkTimetable timetable_;
  NeighborMonitor neighbors_;
  FlatMap<std::uint32_t> connection_indices_;
  // Sums of SendConnection::backlog, with Profile::balances_uplinks.
  std::int64_t local_backlog_ = 0;
  std::int64_t remote_backlog_ = 0;
  std::uint32_t first_incarnation_;
  std::uint32_t unused_incarnation_;  // Above every incarnation so far.
};

}  // namespace spray::transport
