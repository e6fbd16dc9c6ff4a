#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/metrics/keyed_table.hpp"
#include "analysis/suspects/congestion_log.hpp"
#include "analysis/suspects/event_sample.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "transport/packet.hpp"

// What the endpoints observed. None of it comes from the switches or from the scenario's faults.
namespace spray::suspects {

// The queues of a switch port.
enum class PacketClass : std::uint8_t { kData, kControl, kHeader };

// A stripe that a NIC sent.
struct Departure {
  // Of PacketLog::compute_key.
  std::uint64_t key = 0;
  Picoseconds time = kNever;  // When its first member had left its port.
  NicId source = 0;
  NicId destination = 0;
  PlaneMask planes = 0;
  std::uint32_t last_wire_size = 0;  // The other members of a data stripe have a full MTU.
  std::uint16_t spine = kNoSpine;
  std::uint16_t core_code = 0;  // See RouteLabelFormat.
  std::uint8_t packet_class = 0;
  std::uint8_t is_expedited = 0;
  std::uint16_t congestion = 0;  // See append_step_evidence.
  // By member, after `time`, in units of get_offset_unit.
  std::array<std::uint16_t, transport::kMaxStripeSize> time_offsets{};
};

inline Picoseconds get_offset_unit(const Scenario& scenario) {
  return scenario.fabric.link_rate.compute_serialization_delay(scenario.transport.mtu) / 16 +
         Picoseconds{1};
}

// A packet that a NIC received with an intact header.
struct Receipt {
  std::uint64_t key : 55;
  std::uint64_t plane : 5;
  std::uint64_t marks : 4;  // transport::PacketMarks.
  Picoseconds time;
};

// The logs are most of a small run's memory, so they grow by a quarter at a time.
template <typename Entry>
void append_entries(std::vector<Entry>& entries, std::span<const Entry> others) {
  if (const std::size_t size = entries.size() + others.size(); size > entries.capacity()) {
    entries.reserve(std::max(size, entries.size() + entries.size() / 4 + 16));
  }
  entries.insert(entries.end(), others.begin(), others.end());
}

// The stripes that the NICs of one leaf sent and received, of those whose hash is below a
// threshold. Both ends of a route therefore log the same stripes, without any coordination.
struct PacketLog {
  static constexpr std::uint64_t kHashCount = std::uint64_t{1} << 32;
  static constexpr int kHashShift = 23;

  std::uint64_t threshold = kHashCount;
  std::uint64_t max_size = UINT64_MAX;  // Bytes.
  std::vector<Departure> departures;
  std::vector<Receipt> receipts;

  // Identifies a stripe whose hash is `hash`.
  static std::uint64_t compute_key(const transport::PacketHeader& header, std::uint64_t hash);
  static std::uint64_t get_hash(std::uint64_t key) { return key >> kHashShift; }

  // Halves `threshold` until the log fits in `max_size`.
  void limit_size();
  // Takes the same leaf's log of the next step.
  void merge(const PacketLog& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(threshold, max_size, departures, receipts);
  }
};

// What the transports report about any of their packets, logged or not.
enum class EventKind : std::uint8_t {
  kLost,          // The sender declared a data packet lost.
  kSpuriousLoss,  // It then learned that the packet had arrived.
  kLate,          // It found the packet much later than its others.
  kCorrupt,       // The receiver discarded a corrupt payload.
  kDuplicate,     // It already had the payload.
};
inline constexpr std::size_t kEventKindCount = static_cast<std::size_t>(EventKind::kDuplicate) + 1;

enum class PortState : std::uint16_t { kDown, kSlow };  // NOLINT(*-enum-size): leaves no padding.

struct PortKey {
  NicId nic;
  std::uint16_t plane;
  PortState state;

  auto operator<=>(const PortKey&) const = default;
};

// The outages that a NIC's port signalled, or the packets that it sent below the nominal rate.
struct PortEvents {
  Picoseconds first_time = kNever;
  Picoseconds last_time{0};
  std::uint64_t count = 0;

  void merge(const PortEvents& other) {
    last_time = std::max(last_time, other.last_time);
    first_time = std::min(first_time, other.first_time);
    count += other.count;
  }
};

// What the NICs of one leaf observed. Its links are those of its NICs, then its uplinks; with
// entropy labels, one stands for all uplinks. The vectors are empty until they have a value.
struct LeafEvidence {
  PacketLog data_log;
  PacketLog control_log;
  Picoseconds end_time{0};  // No later arrival is in the logs.
  std::array<EventSample, kEventKindCount> events;
  metrics::HashedTable<PortKey, PortEvents> ports;
  // By link, then plane: the data packets that its NICs sent or received, estimated from a sample.
  std::vector<std::uint64_t> traffic;
  CongestionLog congestion;  // Of one step. append_step_evidence consumes it.

  // Takes the evidence of the next step.
  void merge(const LeafEvidence& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    for (EventSample& sample : events) {
      archive(sample);
    }
    archive(data_log, control_log, end_time, ports, traffic, congestion);
  }
};

using Evidence = metrics::KeyedTable<std::uint32_t, LeafEvidence>;  // By leaf.

// Adds the evidence of all leaves in the next step to that of the run. It first sets `congestion`
// in each departure and reported loss to the worst Congestion on its route at its time.
void append_step_evidence(const Scenario& scenario, const Topology& topology,
                          Evidence step_evidence, Evidence& run_evidence,
                          std::uint32_t thread_count = 1);

// The spines that a path label can tell apart.
inline std::uint32_t count_named_spines(const Scenario& scenario) {
  return scenario.transport.path_label == transport::PathLabel::kSourceRoute
             ? scenario.fabric.spine_count
             : 0;
}

}  // namespace spray::suspects
