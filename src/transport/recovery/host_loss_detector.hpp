#pragma once

#include "transport/recovery/loss_recovery.hpp"
#include "transport/recovery/probe_timers.hpp"

namespace spray::transport {

// Loss detection where delay has no bound, since the peer may not be running. A packet is lost only
// if the peer reports it missing after a later packet or a query has arrived.
// SentStripe::has_sibling records that report. LossDetector describes the functions.
class HostLossDetector {
 public:
  using Context = LossRecovery::Context;

  [[nodiscard]] static bool is_selected(const Profile& profile) { return !profile.is_fabric(); }

  static void handle_partial_ack(LossRecovery& recovery, const Context& context,
                                 const AckFields& ack, const LossRecovery::AckResult& result,
                                 bool is_nic_idle);
  static void handle_late_ack(LossRecovery& recovery, const Context& context,
                              const PacketHeader& header, bool was_idle, Picoseconds stall_time);
  [[nodiscard]] static TimeoutResult handle_stripe_timeout(LossRecovery& recovery,
                                                           const Context& context,
                                                           std::uint32_t stripe_id,
                                                           const SenderLoad& load);
  static void route_query(const Context& context, const SentStripe& stripe,
                          const TimeoutResult& result, PacketHeader& header);
  void finish_stripe_timeout(const LossRecovery& recovery, const Context& context,
                             const TimeoutResult& result);

  [[nodiscard]] ProbeTimers& get_probe_timers() { return timers_; }
  [[nodiscard]] ProbeDecision handle_probe_timeout(const LossRecovery& recovery,
                                                   const Context& context);
  [[nodiscard]] static bool handle_probe_reply(LossRecovery& recovery, const Context& context,
                                               const PacketHeader& header, std::uint32_t plane);
  static void handle_peer_probe(const Context& /*context*/, const PacketHeader& /*header*/,
                                std::uint32_t /*plane*/) {}

  static void request_pause(const LossRecovery& /*recovery*/, const Profile& /*profile*/,
                            Picoseconds /*now*/) {}
  [[nodiscard]] static Picoseconds find_pause_end(Picoseconds now) { return now; }

  [[nodiscard]] std::size_t get_memory_size() const { return timers_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(timers_);
  }

 private:
  [[nodiscard]] Picoseconds draw_probe_time(const Context& context) const;

  ProbeTimers timers_;
};

}  // namespace spray::transport
