#pragma once

#include <cstdint>
#include <string_view>

#include "transport/packet.hpp"
#include "transport/priority.hpp"

// What an application gives to an endpoint and gets back. Addresses are opaque to the transport:
// it adds offsets to them and never dereferences one.
namespace spray::transport {

// Says that a write is part of an all-to-all of about equal sizes, whose members post to ranks + 1,
// + 2, and so on. It affects only the order and the spines of the packets.
struct AllToAllHint {
  std::uint32_t group_size = 0;  // 0 if there is no hint.
  std::uint32_t rank = 0;        // Of the sender; below `group_size`.
  std::uint32_t peer_rank = 0;   // Of the destination.
  NicId root = 0;                // The member of rank 0.
};

inline constexpr std::uint32_t kMaxExchangeRound = 4095;
inline constexpr std::uint32_t kMaxSuccessorCount = 4095;
inline constexpr std::uint32_t kMaxFanIn = 4095;

struct WriteRequest {
  NicId destination = 0;
  MemoryKey key = 0;
  std::uint64_t remote_offset = 0;  // In the region of `key`.
  std::uint64_t source_address = 0;
  std::uint64_t size = 0;     // At most kMaxWriteSize.
  std::uint64_t context = 0;  // Returned in the sender's completion.
  std::uint32_t immediate = 0;
  bool has_immediate = false;  // The receiver gets a completion only if this is set.
  Priority priority = Priority::kNormal;
  // From 1, in a pairwise exchange of about equal sizes, whose members write to ranks + 1, + 2, and
  // so on with a few writes open; otherwise 0. It affects only when the packets are sent.
  std::uint16_t exchange_round = 0;
  // The writes that follow this one in a chain, such as a ring's later rounds. Each goes to the
  // same peer, has about this size, and is posted about a round trip after the previous one was
  // sent. It affects only when the packets are sent.
  std::uint16_t successor_count = 0;
  // The destination is about to receive this many writes of about this size at once, as an expert
  // of an uneven all-to-all does; 0 if unknown. It affects only when the packets are sent.
  std::uint16_t fan_in = 0;
  AllToAllHint all_to_all{};
  std::uint32_t peer_boot_count = 0;  // That of the destination when it registered `key`.
};

// A fabric link has a leaf and a spine, a NIC's link only a NIC, and a switch only its own index.
// With none, it is the whole plane.
struct DrainedComponent {
  static constexpr std::uint32_t kAny = UINT32_MAX;

  std::uint32_t plane;
  std::uint32_t leaf = kAny;
  std::uint32_t spine = kAny;
  NicId nic = kAny;
  std::uint32_t pod = kAny;   // Of a spine or a core link, among several.
  std::uint32_t core = kAny;  // A core or its link also has a spine.

  bool operator==(const DrainedComponent&) const = default;
};

// An operator's hint that a component will be down from `start` to `end`, which may be kNever.
struct Drain {
  DrainedComponent component;
  Picoseconds start;
  Picoseconds end;

  [[nodiscard]] Drain shift_times(Picoseconds delay) const {
    return {component, start + std::min(delay, kNever - start),
            end + std::min(delay, kNever - end)};
  }
};

enum class WriteStatus : std::uint8_t {
  kOk,
  kTimeout,      // The peer did not answer for TransportConfig::timeout.
  kInvalidKey,   // The key is unknown or revoked.
  kOutOfBounds,  // The range is not inside the region.
  kFlushed,      // An earlier write on the connection failed.
  kHostCrashed,  // The receiver restarted. It may have delivered the write before its crash.
};

// The name in output files, such as "ok" or "invalid_key".
std::string_view get_status_name(WriteStatus status);

enum class CompletionKind : std::uint8_t { kSend, kReceive };

struct Completion {
  CompletionKind kind;
  WriteStatus status;  // Always kOk for kReceive.
  NicId peer;
  std::uint32_t incarnation;  // Of the connection.
  std::uint32_t immediate;    // kReceive only.
  std::uint64_t context;      // kSend only.
  std::uint64_t size;
};

// An instruction to the driver: copy the packet's payload to `address`.
struct Placement {
  std::uint64_t address;  // The region's base address plus the offset of the payload.
  std::uint32_t size;     // 0 for a 0-byte write.
};

// Totals since the endpoint was created; they survive Endpoint::reset.
struct Counters {
  std::uint64_t data_packets = 0;  // First transmissions.
  std::uint64_t retransmitted_packets = 0;
  std::uint64_t parity_packets = 0;
  std::uint64_t marked_packets = 0;    // Untrimmed data packets that arrived with an ECN mark.
  std::uint64_t spurious_packets = 0;  // Data packets of which a copy had arrived before.
  std::uint64_t control_packets = 0;   // ACKs, NACKs, probes and notices sent.
  std::uint64_t timeouts =
      0;  // Losses detected over 6 unloaded round trips after the transmission.
  std::uint64_t rejected_packets = 0;    // Stale incarnation, bad key or bounds, or malformed.
  std::uint64_t opened_connections = 0;  // As the sender.
};

// A change in an endpoint's opinion of a link.
struct PathEvent {
  enum class Scope : std::uint8_t {
    kFabricLink,  // Between `spine` and leaf `node` in `plane`.
    kNicLink,     // The port of NIC `node` in `plane`.
    kCoreLink,    // No endpoint names one: see metrics::make_core_link.
  };
  Picoseconds time;
  std::uint32_t node;
  std::uint16_t spine;
  std::uint8_t plane;
  Scope scope;
  bool is_retired;  // False: back in use.
};

}  // namespace spray::transport
