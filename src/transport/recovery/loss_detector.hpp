#pragma once

#include "transport/policy_variant.hpp"
#include "transport/recovery/fabric_loss_detector.hpp"
#include "transport/recovery/host_loss_detector.hpp"

namespace spray::transport {

// Decides when one NIC's outstanding packets are lost, and when a silent peer is probed or has
// failed. Never from a sequence gap. A detector has these functions:
//
//   // After LossRecovery::apply_ack has left members of the stripe outstanding.
//   void handle_partial_ack(LossRecovery&, context, ack, ack_result, is_nic_idle);
//   // The ACK `header` names no recorded stripe.
//   void handle_late_ack(LossRecovery&, profile, header, was_idle, stall_time, now);
//   // The timer of a stripe with outstanding members has expired.
//   TimeoutResult handle_stripe_timeout(LossRecovery&, context, stripe_id, load);
//   // May change the route of the query that handle_stripe_timeout has asked for.
//   void route_query(context, stripe, timeout_result, header);
//   // After that query.
//   void finish_stripe_timeout(LossRecovery&, context, timeout_result);
//   ProbeTimers& get_probe_timers();
//   ProbeDecision handle_probe_timeout(LossRecovery&, context);
//   // Returns whether the reply shows that the connection's peer answers.
//   bool handle_probe_reply(LossRecovery&, context, header, plane);
//   void handle_peer_probe(context, header, plane);
//   // A peer has evidence that data locks control packets out of a port.
//   void request_pause(const LossRecovery&, profile, now);
//   // The end of the current pause of all data, or `now` if there is none.
//   Picoseconds find_pause_end(now) const;
using LossDetector = PolicyVariant<FabricLossDetector, HostLossDetector>;

}  // namespace spray::transport
