#pragma once

#include "base/flat_array.hpp"
#include "base/hash.hpp"
#include "transport/port_pacer.hpp"
#include "transport/profile.hpp"
#include "transport/route_observation.hpp"
#include "transport/work.hpp"

namespace spray::transport {

// What the mechanisms of one endpoint share: its identity, its ports and its output queues.
struct NicContext {
  NicContext(const Profile& shared_profile, NicId nic)
      : profile(&shared_profile),
        id(nic),
        location(shared_profile.get_location(nic)),
        up_planes(location.plane_mask),
        random_state(hash_values(shared_profile.seed, nic)),
        leaf_shares{shared_profile.equal_uplink_share, 1, 0} {}

  // The ports with a link signal, or all if none has one.
  [[nodiscard]] PlaneMask get_up_planes() const {
    return select_nonempty(up_planes, location.plane_mask);
  }
  // Whether a control packet would wait for over a round trip at each port in `planes`. Earlier
  // probes may then be queued rather than lost, and more packets would delay their replies.
  [[nodiscard]] bool has_port_backlog(PlaneMask planes, Picoseconds now) const {
    return ports.find_earliest_idle_time(planes) > now + profile->round_trip;
  }

  void wake_arbiters(Picoseconds time) { arbiter_time = std::min(arbiter_time, time); }

  // Queues a control packet on each of `planes`, and returns its header for the remaining fields.
  PacketHeader& queue_control_packet(PacketKind kind, NicId destination, PlaneMask planes,
                                     std::uint32_t label) {
    PacketHeader& header = control_packets.append();
    header = {.source = id,
              .destination = destination,
              .plane_mask = planes,
              .label = static_cast<std::uint16_t>(label),
              .kind = kind,
              .flags = 0,
              .incarnation = 0,
              .sequence = 0,
              .words = {}};
    return header;
  }

  PacketHeader& queue_probe(NicId destination, PlaneMask planes, std::uint32_t label,
                            Picoseconds now) {
    PacketHeader& header = queue_control_packet(PacketKind::kProbe, destination, planes, label);
    header.probe = {.send_time_ps = now.count(),
                    .congestion_age_ps = 0,
                    .test_id = 0,
                    .label_difference = 0,
                    .request_plane_code = 0,
                    .reply_plane_code = 0,
                    .round_time_ps = 0};
    return header;
  }

  void record_path_event(const PathEvent& event) {
    constexpr std::uint32_t kMaxEventCount = 64;
    if (path_events.get_size() == kMaxEventCount) {
      path_events.pop_front();
    }
    path_events.append() = event;
  }

  void record_route_observation(const RouteObservation& observation) {
    constexpr std::uint32_t kMaxObservationCount = 256;
    if (route_observations.get_size() < kMaxObservationCount) {
      route_observations.append() = observation;
    }
  }

  // Uniform in [0, `bound`). The stream belongs to this NIC, so no partition can change it.
  std::uint32_t draw_below(std::uint32_t bound) {
    return reduce_to_range(mix_bits(++random_state), bound);
  }

  std::uint16_t draw_label() {
    return static_cast<std::uint16_t>(draw_below(profile->label_count));
  }
  // Requires `planes` != 0.
  std::uint8_t draw_plane(PlaneMask planes) {
    for (std::uint32_t count = draw_below(count_bits(planes)); count != 0; --count) {
      planes &= planes - 1;
    }
    return static_cast<std::uint8_t>(find_lowest_bit(planes));
  }
  // Uniform in [0, 1).
  float draw_fraction() { return static_cast<float>(draw_below(1U << 24)) * 0x1p-24F; }

  [[nodiscard]] std::size_t get_memory_size() const {
    return control_packets.get_memory_size() + completions.get_memory_size() +
           path_events.get_memory_size() + route_observations.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(up_planes, random_state, control_packets, completions, path_events, counters, ports,
            leaf_shares, arbiter_time, route_observations);
  }

  const Profile* profile;
  NicId id;
  NicLocation location;
  PlaneMask up_planes;  // By the link signal.
  std::uint64_t random_state;
  RingQueue<PacketHeader> control_packets;
  RingQueue<Completion> completions;
  RingQueue<PathEvent> path_events;
  RingQueue<RouteObservation> route_observations;
  Counters counters;
  PortPacer ports;
  ShareFields leaf_shares;            // From the LeafArbiter.
  Picoseconds arbiter_time = kNever;  // Of the LeafArbiter, the CorePacer and announcements.
};

}  // namespace spray::transport
