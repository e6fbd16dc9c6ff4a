#pragma once

#include <cstdint>
#include <vector>

#include "metrics/keyed_table.hpp"
#include "metrics/link_id.hpp"

// What the endpoints observed about their paths. None of it comes from the fabric's counters or
// from the scenario's faults.
namespace spray::metrics {

enum class EvidenceKind : std::uint8_t {
  kLost,        // The sender declared a data packet lost.
  kStripeLost,  // The same for many packets of one stripe, which no single link explains.
  kOutage,     // Also a kLost: nothing was arriving through one of the sender's links on the route.
  kCorrupt,    // It arrived with a corrupt payload.
  kDuplicate,  // It arrived after another copy, so the sender had given up on one of the two.
  kLate,       // It arrived much later than the rest of its stripe.
  kPortDown,   // A NIC's own port signalled an outage.
  kPortSlow,   // It sent a packet below the nominal rate.
};
inline constexpr std::size_t kEvidenceKindCount =
    static_cast<std::size_t>(EvidenceKind::kPortSlow) + 1;

constexpr bool is_port_event(EvidenceKind kind) {
  return kind == EvidenceKind::kPortDown || kind == EvidenceKind::kPortSlow;
}

// The events on the routes between two NICs. For a port's own events, both are the same.
struct RouteEvents {
  NicId observer;
  NicId peer;
  std::int64_t count;  // Losses that proved spurious are subtracted.
  Picoseconds first_time;
  std::int64_t excess_delay_ns;  // The sum over late packets.
};

// Events of one kind that were observed behind one link.
struct EvidenceKey {
  // For routes inside a leaf and for entropy labels. `node` is then a NIC id, and else a leaf.
  static constexpr std::uint16_t kNoSpine = UINT16_MAX;

  std::uint32_t node;
  std::uint16_t spine;
  std::uint8_t plane;
  EvidenceKind kind;

  auto operator<=>(const EvidenceKey&) const = default;
};

// A bottom-k sample of the routes of one EvidenceKey. A failed switch fills the samples of its own
// links, and leaves those of other links complete.
struct RouteSample {
  static constexpr std::size_t kMaxRouteCount = 32;

  std::int64_t event_count = 0;     // On all routes.
  std::vector<RouteEvents> routes;  // Those with the smallest hashes, in that order.

  void add_events(const RouteEvents& events);
  void merge(const RouteSample& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(event_count, routes);
  }
};

struct LinkTraffic {
  std::uint64_t data_packets = 0;    // Sent and received.
  std::uint64_t marked_packets = 0;  // Received with an ECN mark, or trimmed.
};

// The traffic that the NICs of one leaf saw on their own links and, with source routes, on the
// leaf's. With entropy labels, all fabric links of a plane count as that of spine 0.
struct LeafTraffic {
  std::vector<LinkTraffic> links;  // By NIC index and plane, then by spine and plane.

  void merge(const LeafTraffic& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(links);
  }
};

// Tells an outage from random loss: in an outage, nothing arrives through the link either.
struct LinkOutages {
  std::uint64_t loss_count = 0;
  std::uint64_t outage_loss_count = 0;
  std::uint64_t outage_count = 0;

  void merge(const LinkOutages& other);
};

struct PathEvidence {
  HashedTable<EvidenceKey, RouteSample> samples;
  KeyedTable<std::uint32_t, LeafTraffic> traffic;  // By leaf.
  HashedTable<LinkId, LinkOutages> outages;

  void merge(const PathEvidence& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(samples, traffic, outages);
  }
};

}  // namespace spray::metrics
