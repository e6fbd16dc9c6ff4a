#pragma once

#include "transport/arrival_offsets.hpp"
#include "transport/congestion_feedback.hpp"
#include "transport/path/path_health.hpp"
#include "transport/policy_registry.hpp"
#include "transport/recovery/sent_stripes.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

struct RouteRequest {
  std::uint32_t connection_index;
  PortPacer::ReadyPorts ready;
  SpineSequence* spines;       // Of the write, if the stripe is part of a turn. Otherwise null.
  std::uint32_t lost_spine;    // kNoIndex unless the packets were lost there, and not trimmed.
  std::uint32_t peer_count;    // Connections of the NIC that are sending.
  std::int64_t nic_backlog;    // Wire bytes that they have yet to send.
  std::uint32_t train_length;  // Stripes that are likely to take the route.
  std::uint64_t paced_stripe_count;  // Through the uplinks of an oversubscribed leaf.
  bool is_congested;
  bool is_core_paced = false;  // The stripe is, and `paced_stripe_count` counts such stripes.
  Picoseconds now;
};

struct Route {
  PlaneMask planes;  // If empty, `idle_planes` or `skipped_planes` is not.
  std::uint32_t label;
  PlaneMask idle_planes = 0;     // Ports that skip this slot.
  PlaneMask skipped_planes = 0;  // Ports that skip this label, and are free for the next stripe.
  std::uint8_t core_code = 0;    // See RouteLabelFormat. `label` is only the spine.
};

// What the ACK `header` is the first to report about a stripe.
struct StripeReport {
  std::uint32_t stripe_id;
  const SentStripe& stripe;
  const PacketHeader& header;
  MemberOutcomes outcomes;
  const CongestionFeedback& feedback;
};

// The members of a stripe that a timer has found lost.
struct StripeLoss {
  std::uint32_t stripe_id;
  const SentStripe& stripe;
  MemberMask members;
  std::uint32_t leaf;  // Of the peer.
  bool is_route_loss;  // Congestion does not explain it.
  float backlog;       // Wire bytes that the connection has yet to send.
  Picoseconds now;
};

// The base of a path policy. Its defaults give each stripe a random label. A policy hides those
// that do not suit it, and adds:
//
//   static constexpr PathTraits kTraits;
//   static constexpr std::string_view kName;  // Its value of `path_selection`.
class PathPolicyBase {
 public:
  static constexpr std::string_view kName = "adaptive";

  static std::string_view get_selected_name(const TransportConfig& config) {
    return list_path_selections()[static_cast<std::size_t>(config.path_selection)];
  }

  // Bytes of state for each connection, for the memory estimate.
  [[nodiscard]] static std::size_t get_connection_size(const Profile& /*profile*/) { return 0; }
  static void add_connection(NicContext& /*nic*/) {}
  // Returns the spines of a write that is being posted. `is_nic_idle`: no connection is sending.
  static SpineSequence plan_write(const Profile& /*profile*/, const WriteRequest& /*request*/,
                                  bool /*is_nic_idle*/) {
    return {};
  }

  // The subset of the NIC's `planes` on which data may go to the peer. Never empty.
  [[nodiscard]] static PlaneMask get_peer_planes(const NicContext& /*nic*/, const PeerPaths& paths,
                                                 PlaneMask planes) {
    return PathHealth::get_usable_planes(paths, planes);
  }
  // Returns a label and the subset of the ready planes on which it may be used.
  [[nodiscard]] static Route select_route(NicContext& nic, const PathHealth& /*health*/,
                                          SendConnection& /*connection*/,
                                          const RouteRequest& request) {
    return {request.ready.planes, nic.draw_label()};
  }
  // The stripe of `request` takes `route`: the selected one, or that of the probe that has ended a
  // silence.
  static void record_route(const Profile& /*profile*/, const RouteRequest& /*request*/,
                           const Route& /*route*/) {}
  // The route of the next probe to a silent peer: up to `plane_count` planes, whatever their
  // health.
  [[nodiscard]] static Route select_probe_route(NicContext& nic, SendConnection& connection,
                                                std::uint32_t plane_count, bool uses_down_planes) {
    const PlaneMask planes = uses_down_planes ? nic.location.plane_mask : nic.get_up_planes();
    return {PortPacer::take_in_rotation(planes, plane_count, connection.next_plane),
            nic.draw_label()};
  }

  // `stripe` is about to be sent.
  static void record_stripe(NicContext& /*nic*/, const SendConnection& /*connection*/,
                            std::uint32_t /*stripe_id*/, const SentStripe& /*stripe*/) {}
  static void record_report(NicContext& /*nic*/, const StripeReport& /*report*/) {}
  static void record_loss(NicContext& /*nic*/, const StripeLoss& /*loss*/) {}
  static void handle_probe_reply(const PeerPaths& /*paths*/, std::uint32_t /*connection_index*/,
                                 std::uint32_t /*plane*/, const PacketHeader& /*reply*/) {}

  static void prefetch_connection(std::uint32_t /*connection_index*/) {}
  static void prefetch_stripe(std::uint32_t /*stripe_id*/) {}
  static void prefetch_report(const SentStripe& /*stripe*/, const AckFields& /*ack*/) {}
  [[nodiscard]] static std::size_t get_memory_size() { return 0; }

  template <typename Archive>
  static void visit_state(Archive& /*archive*/) {}
};

}  // namespace spray::transport
