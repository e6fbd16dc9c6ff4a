#pragma once

#include "transport/recovery/loss_recovery.hpp"
#include "transport/recovery/silence_prober.hpp"

namespace spray::transport {

// Loss detection where only queues of known size delay a packet: from the arrival of packets that
// met the same queues, or from the bound on the queueing delay. LossDetector describes the
// functions. fabric_loss_detector.cpp has the timers of stripes, and fabric_probes.cpp the probes.
class FabricLossDetector {
 public:
  using Context = LossRecovery::Context;

  [[nodiscard]] static bool is_selected(const Profile& profile) { return profile.is_fabric(); }

  [[gnu::noinline]] static void handle_partial_ack(LossRecovery& recovery, const Context& context,
                                                   const AckFields& ack,
                                                   const LossRecovery::AckResult& result,
                                                   bool is_nic_idle);
  void handle_late_ack(LossRecovery& recovery, const Context& context, const PacketHeader& header,
                       bool was_idle, Picoseconds stall_time);
  [[nodiscard]] TimeoutResult handle_stripe_timeout(LossRecovery& recovery, const Context& context,
                                                    std::uint32_t stripe_id,
                                                    const SenderLoad& load);
  static void route_query(const Context& context, const SentStripe& stripe,
                          const TimeoutResult& result, PacketHeader& header);
  void finish_stripe_timeout(const LossRecovery& recovery, const Context& context,
                             const TimeoutResult& result);

  [[nodiscard]] ProbeTimers& get_probe_timers() { return prober_.get_timers(); }
  [[nodiscard]] ProbeDecision handle_probe_timeout(const LossRecovery& recovery,
                                                   const Context& context);
  [[nodiscard]] bool handle_probe_reply(LossRecovery& recovery, const Context& context,
                                        const PacketHeader& header, std::uint32_t plane);
  void handle_peer_probe(const Context& context, const PacketHeader& header, std::uint32_t plane);

  void record_own_backlog(const Profile& profile, Picoseconds round_time, Picoseconds now) {
    prober_.record_own_backlog(profile, round_time, now);
  }

  void request_pause(const LossRecovery& recovery, const Profile& profile, Picoseconds now) {
    data_pause_.request_pause(profile, recovery.get_rtt().get_loss_timeout(profile), now);
  }
  [[nodiscard]] Picoseconds find_pause_end(Picoseconds now) const {
    return data_pause_.is_active(now) ? data_pause_.get_end_time() : now;
  }

  [[nodiscard]] std::size_t get_memory_size() const { return prober_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(prober_, data_pause_, next_stalled_query_time_);
  }

 private:
  [[nodiscard]] bool is_retransmission_due(const LossRecovery& recovery, const Context& context,
                                           const SentStripe& stripe, const SenderLoad& load) const;
  TimeoutResult handle_overdue_stripe(LossRecovery& recovery, const Context& context,
                                      std::uint32_t stripe_id, const SenderLoad& load);
  TimeoutResult handle_lost_stripe(LossRecovery& recovery, const Context& context,
                                   std::uint32_t stripe_id, const SenderLoad& load);
  [[nodiscard]] std::uint8_t admit_query(const Context& context, const SentStripe& stripe,
                                         const SenderLoad& load);

  [[nodiscard]] bool is_reply_overtaken(const LossRecovery& recovery, const Context& context,
                                        const ProbeFields& probe) const;
  bool pause_on_lockout(const LossRecovery& recovery, const Context& context);

  SilenceProber prober_;
  DataPause data_pause_;
  Picoseconds next_stalled_query_time_{0};
};

}  // namespace spray::transport
