#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/suspects/path_evidence.hpp"
#include "base/prefetch.hpp"
#include "transport/packet.hpp"
#include "transport/route_observation.hpp"

namespace spray::metrics {

// Of a run's planned stripes, in all leaves. This bounds the work of fault localization.
inline constexpr double kSampledStripeCount = 1 << 15;

// Sent stripes for each logged one.
// All leaves have the same, so that both ends of a connection log the same stripes.
std::uint64_t compute_logging_period(const Scenario& scenario, const workload::TrafficPlan& plan);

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

  void record_sent_data(std::uint32_t nic_index, const transport::PacketHeader& header,
                        Picoseconds time) {
    const PlaneMask planes = header.plane_mask;
    for (LinkCounters* const row :
         {get_ports(nic_index), get_uplinks(header.destination, header.label)}) {
      if (row[std::countr_zero(planes)].is_half_full()) [[unlikely]] {
        flush_counters();
      }
      visit_planes(planes, [row](std::uint32_t plane) { row[plane].count_sent_packet(); });
    }
    if (hash_sequence(header) < logging_threshold_) [[unlikely]] {
      record_departure(header, time);
    }
  }

  // Takes every packet that arrives with an intact header.
  [[gnu::always_inline]] void record_arrival(std::uint32_t nic_index,
                                             const transport::PacketHeader& header,
                                             transport::Member member, bool is_data,
                                             Picoseconds time) {
    LinkCounters* const column = &counters_[member.plane];
    LinkCounters& uplink = column[get_uplink_row(header.source, header.label) * plane_count_];
    LinkCounters& port = column[nic_index * plane_count_];
    port.unanswered_count = uplink.unanswered_count = 0;
    if (!is_data) {
      return;
    }
    ++port.packet_count;
    ++uplink.packet_count;
    if (is_marked(member.marks) && (++port.marked_count | ++uplink.marked_count) > INT16_MAX)
        [[unlikely]] {
      flush_counters();
    }
    if (hash_sequence(header) < max_threshold_) [[unlikely]] {
      record_selected_member(header, member, time);
    }
  }

  void record_observation(std::uint32_t nic_index, const transport::RouteObservation& observation,
                          Picoseconds time);
  // `kind` is kCorrupt or kDuplicate.
  void record_discarded_packet(const transport::PacketHeader& header, std::uint32_t plane,
                               EvidenceKind kind, Picoseconds time) {
    add_event({header.destination, header.source, get_spine(header.source, header.label),
               static_cast<std::uint8_t>(plane), kind, 1, time, 0});
  }
  // `kind` is kPortDown or kPortSlow.
  void record_port_event(NicId nic, std::uint32_t plane, EvidenceKind kind, Picoseconds time) {
    add_event({nic, nic, kNoSpine, static_cast<std::uint8_t>(plane), kind, 1, time, 0});
  }

  [[nodiscard]] PathEvidence end_step();

  void prefetch_nic(std::uint32_t nic_index) const {
    prefetch_bytes(&counters_[nic_index * plane_count_], plane_count_ * sizeof(LinkCounters));
  }
  void prefetch_route(const transport::PacketHeader& header) const {
    prefetch_nic(nic_count_ + std::min<std::uint32_t>(header.label, last_spine_));
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counters_, outage_ids_, stripes_, receipts_, evidence_);
  }

 private:
  // Data packets. The planes of a NIC or a spine share a cache line, and flush_counters keeps the
  // first two from wrapping.
  struct alignas(8) LinkCounters {
    std::uint32_t packet_count = 0;  // Sent or received.
    std::uint16_t marked_count = 0;
    std::uint16_t unanswered_count = 0;  // Sent since the latest arrival of any packet.

    // One addition, which vectorizes across the planes.
    void count_sent_packet() {
      *this = std::bit_cast<LinkCounters>(std::bit_cast<std::uint64_t>(*this) +
                                          std::bit_cast<std::uint64_t>(LinkCounters{1, 0, 1}));
    }
    [[nodiscard]] bool is_half_full() const { return packet_count > INT32_MAX; }
  };

  static bool is_marked(std::uint8_t marks) {
    return (marks & (transport::PacketMarks::kEcn | transport::PacketMarks::kTrimmed)) != 0;
  }

  // Selects a stripe for a sample if it is below that sample's threshold.
  [[gnu::always_inline]] static std::uint64_t hash_sequence(const transport::PacketHeader& header) {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    static_assert(offsetof(transport::PacketHeader, plane_mask) == 2 * sizeof(NicId));
    std::uint64_t connection = 0;  // The source and the destination, in one load.
    std::memcpy(&connection, &header, sizeof(connection));
    return (connection + header.sequence) * kGoldenRatio;
  }
  [[nodiscard, gnu::always_inline]] LinkCounters* get_ports(std::uint32_t nic_index) {
    return &counters_[nic_index * plane_count_];
  }
  // A route inside the leaf gets a row of counters that is never reported.
  [[nodiscard, gnu::always_inline]] std::uint32_t get_uplink_row(NicId peer,
                                                                 std::uint32_t label) const {
    return nic_count_ + (members_.contains(peer) ? last_spine_ + 1 : std::min(label, last_spine_));
  }
  [[nodiscard, gnu::always_inline]] LinkCounters* get_uplinks(NicId peer, std::uint32_t label) {
    return get_ports(get_uplink_row(peer, label));
  }
  [[nodiscard]] std::uint16_t get_spine(NicId peer, std::uint16_t label) const;

  void record_departure(const transport::PacketHeader& header, Picoseconds time);
  void record_selected_member(const transport::PacketHeader& header, transport::Member member,
                              Picoseconds time);
  void record_sampled_member(const transport::PacketHeader& header, std::uint32_t member_index,
                             std::uint8_t marks, Picoseconds time);
  void add_event(const RouteEvents& event);
  // `row` has the counters of `link` in every plane. Returns whether the link is in an outage.
  bool count_loss(LinkId link, const LinkCounters* row);
  // Moves the packet counts to `evidence_`.
  void flush_counters();
  [[nodiscard]] LeafEvidence make_empty_evidence() const;

  std::vector<LinkCounters> counters_;  // As LeafEvidence::traffic.
  LeafMembers members_;
  std::size_t plane_count_;
  std::uint32_t nic_count_;
  std::uint32_t last_spine_;
  std::uint64_t sampling_threshold_;
  std::uint64_t logging_threshold_;
  std::uint64_t max_threshold_;  // Of those two.
  LeafContext context_;
  // The packet count, modulo 2^16, at which each link's latest outage began.
  HashedTable<LinkId, std::uint16_t> outage_ids_;
  HashedTable<std::uint64_t, SampledStripe> stripes_;   // By a hash of the header.
  HashedTable<std::uint64_t, StripeReceipt> receipts_;  // The same.
  LeafEvidence evidence_;
};

}  // namespace spray::metrics
