#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"
#include "metrics/leaf_context.hpp"
#include "metrics/path_evidence.hpp"
#include "transport/packet.hpp"
#include "transport/route_observation.hpp"

namespace spray::metrics {

// The spines that a path label can tell apart.
inline std::uint32_t count_named_spines(const Scenario& scenario) {
  return scenario.transport.path_label == transport::PathLabel::kSourceRoute
             ? scenario.fabric.spine_count
             : 0;
}

// Collects the PathEvidence of the NICs of one leaf. It takes only what a real NIC could log: its
// packets, its ports' signals and its transport's observations.
class EvidenceCollector {
 public:
  explicit EvidenceCollector(const LeafContext& context);

  void record_sent_data(std::uint32_t nic_index, const transport::PacketHeader& header) {
    LinkCounters* const ports = get_ports(nic_index);
    LinkCounters* const uplinks = get_uplinks(header.destination, header.label);
    visit_planes(header.plane_mask, [=](std::uint32_t plane) {
      ++ports[plane].sent_count;
      ++uplinks[plane].sent_count;
    });
  }

  // Takes every packet that arrives with an intact header.
  [[gnu::always_inline]] void record_arrival(std::uint32_t nic_index,
                                             const transport::PacketHeader& header,
                                             transport::Member member, bool is_data) {
    using transport::PacketMarks;
    const bool is_marked = (member.marks & (PacketMarks::kEcn | PacketMarks::kTrimmed)) != 0;
    // Both addresses come first: a store to a counter could alias the members that they depend on.
    LinkCounters& port = get_ports(nic_index)[member.plane];
    LinkCounters& uplink = get_uplinks(header.source, header.label)[member.plane];
    const std::uint64_t increments = (is_data ? 1 : 0) + (is_marked ? kMarkedIncrement : 0);
    port.count_arrival(increments);
    uplink.count_arrival(increments);
  }

  void record_observation(std::uint32_t nic_index, const transport::RouteObservation& observation,
                          Picoseconds time);
  // `kind` is kCorrupt or kDuplicate.
  void record_discarded_packet(const transport::PacketHeader& header, std::uint32_t plane,
                               EvidenceKind kind, Picoseconds time) {
    add_events({header.destination, header.source, 1, time, 0}, header.label, plane, kind);
  }
  // `kind` is kPortDown or kPortSlow.
  void record_port_event(NicId nic, std::uint32_t plane, EvidenceKind kind, Picoseconds time) {
    add_events({nic, nic, 1, time, 0}, /*label=*/0, plane, kind);
  }

  [[nodiscard]] PathEvidence end_step();

  void prefetch_nic(std::uint32_t nic_index) const {
    prefetch_bytes(&counters_[std::size_t{nic_index} * plane_count_],
                   plane_count_ * sizeof(LinkCounters));
  }
  void prefetch_route(const transport::PacketHeader& header) const {
    prefetch_nic(nic_count_ + std::min<std::uint32_t>(header.label, last_spine_));
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counters_, histories_, evidence_);
  }

 private:
  static constexpr std::uint64_t kMarkedIncrement = std::uint64_t{1} << 32;

  // Data packets. The sent ones run on across steps, modulo 2^32.
  struct alignas(16) LinkCounters {
    std::uint32_t sent_count = 0;
    std::uint32_t sent_count_at_arrival = 0;  // Of the latest packet of any kind.
    std::uint64_t arrival_counts = 0;  // Marked packets times kMarkedIncrement, plus all packets.

    void count_arrival(std::uint64_t increments) {
      sent_count_at_arrival = sent_count;
      arrival_counts += increments;
    }
  };

  // What the packets do not touch.
  struct LinkHistory {
    std::uint32_t sent_count_at_step = 0;
    std::uint32_t sent_count_at_outage = UINT32_MAX;  // sent_count_at_arrival in the last outage.
  };

  [[nodiscard]] LinkCounters* get_ports(std::uint32_t nic_index) {
    return &counters_[std::size_t{nic_index} * plane_count_];
  }
  // A route inside the leaf gets a row of counters that is never read.
  [[nodiscard]] LinkCounters* get_uplinks(NicId peer, std::uint32_t label) {
    return get_ports(nic_count_ +
                     (members_.contains(peer) ? last_spine_ + 1 : std::min(label, last_spine_)));
  }
  [[nodiscard]] bool has_spine(NicId peer, std::uint32_t label) const {
    return !members_.contains(peer) && label < count_named_spines(*context_.scenario);
  }
  void add_events(const RouteEvents& events, std::uint16_t label, std::uint32_t plane,
                  EvidenceKind kind);
  // Returns whether the link is in an outage.
  bool count_loss(LinkId link, const LinkCounters& counters);

  std::vector<LinkCounters> counters_;  // As LeafTraffic::links.
  LeafMembers members_;
  std::uint32_t plane_count_;
  std::uint32_t nic_count_;
  std::uint32_t last_spine_;
  LeafContext context_;
  std::vector<LinkHistory> histories_;  // As counters_.
  PathEvidence evidence_;
};

}  // namespace spray::metrics
