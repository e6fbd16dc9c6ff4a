#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <vector>

#include "transport/plane_evidence.hpp"
#include "transport/work.hpp"

// What an attached client program gives to its NIC and gets back. These structs also cross the
// connection to libspray: a change of layout needs a new attach::kProtocolVersion.
namespace spray::nic {

// Names one client on one NIC. Never reused while the cluster is served; 0 is none.
using ClientId = std::uint32_t;

// A NIC holds a copy of each outstanding write's uploaded bytes.
inline constexpr std::uint64_t kMaxClientWriteSize = std::uint64_t{1} << 30;

struct ClientCommand {
  enum class Kind : std::uint32_t {
    kRegister,  // `key`, `size`.
    kRevoke,    // `key`.
    kUpload,    // Only source bytes, of a write of `size` bytes that a later kPost completes.
    kPost,
    kClose,  // Revokes every region. The endpoint still acknowledges what it has placed.
    kCrash,  // The endpoint stops answering.
    // The plane `key`, leaf `peer`, spine `generation` and NIC `peer_nic`. The outage starts at
    // the time `remote_offset`, and lasts for `size`: picoseconds, up to kMaxDrainTime each.
    kDrain,
  };

  // Bits of `flags`.
  static constexpr std::uint32_t kHasImmediate = 1;
  static constexpr std::uint32_t kHasHighPriority = 2;
  static constexpr std::uint32_t kHasCount = 4;       // Of successors, in place of the round.
  static constexpr std::uint32_t kIsFanIn = 1 << 14;  // That count, which has 11 bits.
  static constexpr int kRoundShift = 3;  // Of WriteRequest::exchange_round, in 12 bits.
  static constexpr std::uint32_t kIsFirstPart = 1 << 15;  // Of a split write.
  // The bits from this one on count the earlier parts of a split write. No other write to `peer` is
  // outstanding when a part is posted, but others can follow the last part at once.
  static constexpr int kPartCountShift = 16;
  static constexpr std::uint64_t kPartSize = std::uint64_t{1} << 20;

  static constexpr Picoseconds kMaxDrainTime{INT64_MAX / 2};

  [[nodiscard]] static bool is_part(std::uint32_t flags) { return flags >= kIsFirstPart; }

  Kind kind = Kind::kUpload;
  std::uint32_t payload_size = 0;  // The command's share of ClientInput::payload.
  transport::MemoryKey key = 0;
  ClientId peer = 0;
  NicId peer_nic = 0;
  // After a failure, the writes to `peer` are flushed until this rises.
  std::uint32_t generation = 0;
  std::uint32_t immediate = 0;
  std::uint32_t flags = 0;
  std::uint64_t remote_offset = 0;
  std::uint64_t size = 0;
  // Of a kPost whose bytes are in the attach::StagingFile, and not uploaded; otherwise 0. The
  // parts of a split write are always uploaded.
  std::uint64_t staging_address = 0;
};
static_assert(std::has_unique_object_representations_v<ClientCommand>);

// The first input of a new client restarts the NIC's endpoint.
struct ClientInput {
  ClientId client = 0;
  NicId nic = 0;
  std::uint64_t request_number = 0;  // Returned once the commands are applied; 0 for no reply.
  std::vector<ClientCommand> commands;
  std::vector<std::byte> payload;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(client, nic, request_number, commands, payload);
  }
};

// `size` bytes belong at `offset` in the region of `key`: those at `staging_address` or, if that is
// 0, the next of ClientOutput::payload.
struct ClientPlacement {
  std::uint64_t offset;
  std::uint64_t size;
  transport::MemoryKey key;
  NicId source_nic;
  std::uint64_t staging_address = 0;

  [[nodiscard]] bool has_payload() const { return size != 0 && staging_address == 0; }
};

struct ClientDelivery {
  std::uint64_t size;
  std::uint32_t immediate;
  NicId source_nic;
  std::uint32_t incarnation;
  ClientId source;  // The NIC leaves this 0: a packet names only its source NIC.
};

// For a client, this status means that its own host has crashed.
inline constexpr std::uint32_t kHostCrashedStatus =
    static_cast<std::uint32_t>(transport::WriteStatus::kHostCrashed);

// Ends the oldest outstanding write to `peer`.
struct ClientCompletion {
  ClientId peer;
  NicId peer_nic;
  std::uint32_t status;
};

// Relates a completion to its receiver's deliveries.
struct ClientCompletedWrite {
  std::uint32_t incarnation = UINT32_MAX;  // The default if the transport never had the write.
  std::uint32_t has_immediate = 0;
};

// The next delivery of `incarnation` at `peer` ends a write of `size` bytes. If the write fails
// instead, that incarnation has no further delivery.
struct ClientSplitWrite {
  std::uint64_t size;
  ClientId peer;
  NicId peer_nic;
  std::uint32_t incarnation;
  std::uint32_t padding = 0;
};

// The events of one round at one NIC. Placements precede everything else.
struct ClientOutput {
  static constexpr std::uint32_t kNoIncarnation = UINT32_MAX;

  ClientId client = 0;
  NicId nic = 0;
  std::uint64_t request_number = 0;
  // Of the client's first write, once. Lower incarnations belong to the NIC's earlier clients.
  std::uint32_t first_incarnation = kNoIncarnation;
  transport::Counters counter_increments;
  std::vector<ClientPlacement> placements;
  std::vector<ClientDelivery> deliveries;
  std::vector<ClientCompletion> completions;
  std::vector<std::byte> payload;
  std::vector<transport::PlaneEvidence> evidence_increments;  // By plane.
  std::vector<ClientSplitWrite> split_writes;                 // For the gateway.
  std::vector<ClientCompletedWrite> completed_writes;  // For the gateway, one for each completion.

  // Whether a call of the client program can return because of these events.
  [[nodiscard]] bool wakes_program() const {
    return !deliveries.empty() || !completions.empty() || request_number != 0;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(client, nic, request_number, first_incarnation, counter_increments, placements,
            deliveries, completions, payload, evidence_increments, split_writes, completed_writes);
  }
};

}  // namespace spray::nic
