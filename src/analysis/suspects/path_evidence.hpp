#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "analysis/metrics/keyed_table.hpp"
#include "analysis/metrics/link_id.hpp"
#include "analysis/suspects/event_sample.hpp"
#include "transport/packet.hpp"

// What the endpoints observed about their paths. None of it comes from the fabric's counters or
// from the scenario's faults.
namespace spray::metrics {

// One of a uniform sample of the data stripes that the NICs of a leaf received.
struct SampledStripe {
  Picoseconds first_time = kNever;  // Of the first member to arrive.
  NicId source = 0;
  NicId destination = 0;
  PlaneMask planes = 0;
  std::uint16_t spine = kNoSpine;
  transport::MemberMask arrived = 0;  // Untrimmed.
  transport::MemberMask marked = 0;   // With an ECN mark, or trimmed.
  // By member, after `first_time`.
  std::array<std::uint32_t, transport::kMaxStripeSize> arrival_offsets_ns{};
  std::uint64_t last_payload_size = 0;  // Of the last member; the others have a full MTU.

  [[nodiscard]] std::uint32_t get_member_index(std::uint32_t plane) const {
    return std::popcount(planes & ((PlaneMask{1} << plane) - 1));
  }
  [[nodiscard]] bool has_arrived(std::uint32_t plane) const {
    return (planes >> plane & arrived >> get_member_index(plane) & 1) != 0;
  }
  auto operator<=>(const SampledStripe&) const = default;
};

// Both ends of a connection log the same sample of its data stripes. Together the two logs show
// which packets never arrived, and when they were sent.
struct StripeDeparture {
  std::uint64_t key = 0;  // A hash of the header.
  Picoseconds time{0};
  NicId source = 0;
  NicId destination = 0;
  PlaneMask planes = 0;
  std::uint16_t spine = kNoSpine;
  std::uint16_t missing_size = 0;  // The MTU less the last member's payload, at most UINT16_MAX.
};
struct StripeReceipt {
  std::uint64_t key = 0;
  Picoseconds time = kNever;  // Of the first member to arrive.
  PlaneMask arrived = 0;      // Untrimmed.
  PlaneMask marked = 0;       // With an ECN mark, or trimmed.
};
// Of each of a leaf's logs. Only retransmissions far beyond the planned traffic reach it.
inline constexpr std::size_t kMaxLoggedStripeCount = 1 << 18;
// Retransmissions can multiply the logged stripes. This bounds the work of their analysis.
inline constexpr std::size_t kMaxAnalyzedStripeCount = 1 << 17;

struct LinkTraffic {
  std::uint64_t data_packets = 0;    // Sent and received.
  std::uint64_t marked_packets = 0;  // Received with an ECN mark, or trimmed.

  void merge(const LinkTraffic& other) {
    data_packets += other.data_packets;
    marked_packets += other.marked_packets;
  }
};

// Tells an outage from random loss: in an outage, nothing arrives through the link either.
struct LinkOutages {
  std::uint64_t loss_count = 0;
  std::uint64_t outage_loss_count = 0;
  std::uint64_t outage_count = 0;

  void merge(const LinkOutages& other);
};

// What the NICs of one leaf observed.
struct LeafEvidence {
  std::array<EventSample, kEvidenceKindCount> events;
  // Of the NICs' links by NIC index and plane, then of the leaf's by spine and plane; empty without
  // traffic. With entropy labels, all fabric links of a plane count as that of spine 0.
  std::vector<LinkTraffic> traffic;
  HashedTable<LinkId, LinkOutages> outages;
  std::vector<SampledStripe> stripes;
  std::uint64_t sampling_period = 0;  // Received stripes for each of `stripes`.
  std::vector<StripeDeparture> departures;
  std::vector<StripeReceipt> receipts;  // Incomplete if there are kMaxLoggedStripeCount.
  std::uint64_t logging_period = 0;     // Sent stripes for each of `departures`, in all leaves.

  [[nodiscard]] const EventSample& get_events(EvidenceKind kind) const {
    return events.at(static_cast<std::size_t>(kind));
  }
  // Takes the evidence of the next step.
  void merge(const LeafEvidence& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    for (EventSample& sample : events) {
      archive(sample);
    }
    archive(traffic, outages, stripes, sampling_period, departures, receipts, logging_period);
  }
};

using PathEvidence = KeyedTable<std::uint32_t, LeafEvidence>;  // By leaf.

}  // namespace spray::metrics
