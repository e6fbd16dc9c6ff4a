#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/suspects/evidence.hpp"
#include "base/route_label.hpp"
#include "transport/route_observation.hpp"

namespace spray::suspects {

// The bytes of all leaves' logs for the planned traffic. A run with more logs a sample.
inline constexpr double kPlannedLogSize = 16 << 20;
// Retransmissions and probes add to that. A leaf samples a log that exceeds its share of these.
inline constexpr double kMaxDataLogSize = 14 << 20;
inline constexpr double kMaxControlLogSize = 3 << 20;

// The bytes that complete logs of the planned stripes and their ACKs would take.
double estimate_complete_log_size(const Scenario& scenario, const workload::TrafficPlan& plan);

// Collects the Evidence of the NICs of one leaf. It takes only what a real NIC could log: its
// packets with their timestamps, its ports' signals and its transport's observations. An unmarked
// packet outside the sample costs two multiplications and no memory access.
class EvidenceCollector {
 public:
  explicit EvidenceCollector(const metrics::LeafContext& context);

  // `end_times` has, by plane, the time at which the stripe's member leaves its port.
  [[gnu::always_inline]] void record_departure(const transport::PacketHeader& header,
                                               const Picoseconds* end_times) {
    if (hash_stripe(header) < counting_threshold_) [[unlikely]] {
      record_sampled_departure(header, end_times);
    }
  }

  // Takes every packet that arrives with an intact header. `is_data` is that of `header`.
  [[gnu::always_inline]] void record_arrival(const transport::PacketHeader& header,
                                             transport::Member member, bool is_data,
                                             Picoseconds time) {
    if (hash_stripe(header) < counting_threshold_) [[unlikely]] {
      record_sampled_arrival(header, member, time);
    }
    if (is_data ? (member.marks & congestion_marks_) != 0 : get_echoed_marks(header) != 0)
        [[unlikely]] {
      record_congestion(header, time);
    }
  }

  // Bit 0 is set if record_arrival needs the unmarked members of the data stripe `header`, and bit
  // 1 if it needs those with an ECN mark.
  [[nodiscard, gnu::always_inline]] std::uint32_t get_recorded_marks(
      const transport::PacketHeader& header) const {
    return (hash_stripe(header) < counting_threshold_ ? 3U : 0U) |
           (congestion_marks_ & transport::PacketMarks::kEcn) << 1U;
  }

  void record_observation(NicId nic, const transport::RouteObservation& observation,
                          Picoseconds time);
  // `kind` is kCorrupt or kDuplicate.
  void record_discarded_packet(const transport::PacketHeader& header, std::uint32_t plane,
                               EventKind kind, Picoseconds time);
  void record_port_event(NicId nic, std::uint32_t plane, PortState state, Picoseconds time) {
    evidence_.ports[{nic, static_cast<std::uint16_t>(plane), state}].merge({time, time, 1});
  }

  [[nodiscard]] Evidence end_step(Picoseconds end_time);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counting_threshold_, counting_period_, pending_counts_, congestion_detector_,
            evidence_);
  }

 private:
  // The arguments of count_traffic. The counters are not in the cache, so they are updated in bulk.
  struct PendingCount {
    NicId nic;
    NicId peer;
    PlaneMask planes;
    std::uint16_t label;
    std::uint16_t packet_count;
  };

  // Below PacketLog::kHashCount.
  [[gnu::always_inline]] static std::uint64_t hash_stripe(const transport::PacketHeader& header) {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    static_assert(offsetof(transport::PacketHeader, plane_mask) == 2 * sizeof(NicId));
    std::uint64_t connection = 0;  // The source and the destination, in one load.
    std::memcpy(&connection, &header, sizeof(connection));
    // With one multiplication, a connection's selected stripes would come in runs.
    const std::uint64_t product = (connection + header.sequence + header.words[0]) * kGoldenRatio;
    return (product ^ product >> 32) * kGoldenRatio >> 32;
  }
  [[nodiscard]] transport::MemberMask get_echoed_marks(
      const transport::PacketHeader& header) const {
    if (header.kind != transport::PacketKind::kAck) {
      return 0;
    }
    return congestion_marks_ == transport::PacketMarks::kEcn ? header.ack.marked
                                                             : header.ack.trimmed;
  }

  void record_sampled_departure(const transport::PacketHeader& header,
                                const Picoseconds* end_times);
  void record_sampled_arrival(const transport::PacketHeader& header, transport::Member member,
                              Picoseconds time);
  void record_congestion(const transport::PacketHeader& header, Picoseconds time);
  // Adds a sampled stripe to the links of this leaf on the route between its `nic` and `peer`.
  void count_traffic(NicId nic, NicId peer, std::uint16_t label, PlaneMask planes);
  void apply_pending_counts();
  void limit_log_size(PacketLog& log);
  [[nodiscard]] PacketLog& get_log(const transport::PacketHeader& header);
  [[nodiscard]] std::uint16_t get_spine(NicId peer, std::uint16_t label) const;
  [[nodiscard]] std::uint8_t get_core_code(std::uint16_t label) const {
    return static_cast<std::uint8_t>(label_format_.get_core_code(label));
  }
  // As in LeafEvidence.
  [[nodiscard]] std::uint32_t get_uplink_index(std::uint32_t label) const;
  [[nodiscard]] LeafEvidence make_empty_evidence() const;

  std::uint64_t counting_threshold_ = 0;  // At least the logs' thresholds.
  std::uint8_t counting_period_ = 1;
  std::uint8_t congestion_marks_;
  std::uint32_t link_count_;
  CongestionDetector congestion_detector_;
  RouteLabelFormat label_format_;
  metrics::LeafMembers members_;
  metrics::LeafContext context_;
  std::vector<PendingCount> pending_counts_;
  LeafEvidence evidence_;
};

}  // namespace spray::suspects
