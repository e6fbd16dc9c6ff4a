#pragma once

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "transport/packet.hpp"
#include "transport/route_observation.hpp"

namespace spray::transport {

// What one endpoint observed on one plane. spray_plane_evidence describes the fields.
struct PlaneEvidence {
  std::uint64_t sent_packets = 0;
  std::uint64_t lost_packets = 0;  // With the spurious ones.
  std::uint64_t spurious_losses = 0;
  std::uint64_t late_packets = 0;
  std::uint64_t received_packets = 0;
  std::uint64_t marked_packets = 0;
  std::uint64_t trimmed_packets = 0;
  std::uint64_t corrupt_packets = 0;
  std::uint64_t port_outages = 0;

  void merge(const PlaneEvidence& other) {
    sent_packets += other.sent_packets;
    lost_packets += other.lost_packets;
    spurious_losses += other.spurious_losses;
    late_packets += other.late_packets;
    received_packets += other.received_packets;
    marked_packets += other.marked_packets;
    trimmed_packets += other.trimmed_packets;
    corrupt_packets += other.corrupt_packets;
    port_outages += other.port_outages;
  }
};

// Counts the PlaneEvidence of an endpoint from its inputs and outputs. Its driver owns it, so that
// an endpoint whose evidence nobody reads pays nothing.
class PlaneEvidenceCounter {
 public:
  explicit PlaneEvidenceCounter(std::uint32_t plane_count) : planes_(plane_count) {}

  void count_sent_stripe(const PacketHeader& header) {
    visit_planes(is_data_class(header) && !is_parity(header) ? header.plane_mask : 0,
                 [](PlaneEvidence& plane) { ++plane.sent_packets; });
  }

  // For a stripe whose members share one plane.
  void count_sent_packets(std::uint32_t plane, std::uint32_t count) {
    planes_.at(plane).sent_packets += count;
  }

  void count_arrival(const PacketHeader& header, Member member) {
    if (is_data_class(header) && !is_parity(header)) {
      PlaneEvidence& plane = planes_.at(member.plane);
      ++plane.received_packets;
      plane.marked_packets += (member.marks & PacketMarks::kEcn) != 0 ? 1 : 0;
      plane.trimmed_packets += (member.marks & PacketMarks::kTrimmed) != 0 ? 1 : 0;
      plane.corrupt_packets += (member.marks & PacketMarks::kCorruptPayload) != 0 ? 1 : 0;
    }
  }

  void count_link_signal(std::uint32_t plane, bool is_up) {
    planes_.at(plane).port_outages += is_up ? 0 : 1;
  }

  // Polls all route observations of `endpoint`.
  void drain_observations(auto& endpoint) {
    drain_observations(endpoint, [](const RouteObservation&) {});
  }
  // The same, and passes each to `handle_observation`.
  void drain_observations(auto& endpoint, auto handle_observation) {
    using Kind = RouteObservation::Kind;
    while (const auto observation = endpoint.poll_route_observation()) {
      handle_observation(*observation);
      visit_planes(observation->planes, [kind = observation->kind](PlaneEvidence& plane) {
        plane.late_packets += kind == Kind::kLate ? 1 : 0;
        plane.lost_packets += kind == Kind::kLost ? 1 : 0;
        plane.spurious_losses += kind == Kind::kSpuriousLoss ? 1 : 0;
      });
    }
  }

  [[nodiscard]] const std::vector<PlaneEvidence>& get_planes() const { return planes_; }
  // Restarts every count from 0.
  std::vector<PlaneEvidence> take_planes() {
    return std::exchange(planes_, std::vector<PlaneEvidence>(planes_.size()));
  }

 private:
  void visit_planes(PlaneMask planes, auto visit) {
    for (; planes != 0; planes &= planes - 1) {
      visit(planes_.at(std::countr_zero(planes)));
    }
  }

  std::vector<PlaneEvidence> planes_;
};

}  // namespace spray::transport
