#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "host/attach/staging_file.hpp"
#include "net/channel/channel.hpp"
#include "sim/nic/client_messages.hpp"

// The messages between libspray and the gateway of `spray serve`, on a cluster::Channel. The two
// can be different builds, so no struct has padding and kProtocolVersion covers every layout.
namespace spray::attach {

// The gateway refuses a client of any other version.
inline constexpr std::uint32_t kProtocolVersion = 7;
inline constexpr NicId kAnyNic = UINT32_MAX;
// The NIC answers this request number once it has the client.
inline constexpr std::uint64_t kAttachRequestNumber = 1;

// The gateway disconnects a client that exceeds a limit.
//
// A batch has at most this size, and one that ends within a write has no less. It stays in the
// processor's cache on its way through the gateway.
inline constexpr std::size_t kMaxBatchSize = std::size_t{256} << 10;
inline constexpr std::size_t kMaxRegionCount = std::size_t{1} << 22;
inline constexpr std::uint64_t kMaxOpenRequestCount = 1 << 16;  // One for each waiting thread.

// A write to a NIC is uploaded once less than AttachReply::peer_window_size is outstanding behind
// the oldest write to that NIC, or if it is the only outstanding one with high priority. That
// bounds the cluster's memory, and keeps the NIC busy until the oldest write's completion has
// returned.
inline constexpr std::uint64_t kMinPeerWindowSize = std::uint64_t{16} << 20;
// It also waits until less than this is outstanding to all peers.
inline constexpr std::uint64_t kClientWindowSize = std::uint64_t{4} << 30;
// Each peer may have this much outstanding although kClientWindowSize is full, so that peers that
// have stopped do not block the others. A larger write is then split.
inline constexpr std::uint64_t kReservedPeerSize = std::uint64_t{2} << 20;

// A client sends a batch only while less than this lacks an UploadCredit.
inline constexpr std::uint64_t kUploadWindowSize = std::uint64_t{4} << 20;

// A write's share of a window: its bytes, and its records at the NIC.
inline std::uint64_t get_charged_size(std::uint64_t write_size) { return write_size + 256; }

// `total_size` and `peer_size` are the charged sizes of the outstanding writes.
inline bool fits_client_window(std::uint64_t total_size, std::uint64_t peer_size,
                               std::uint64_t write_size) {
  return total_size < kClientWindowSize ||
         peer_size + get_charged_size(write_size) <= kReservedPeerSize;
}

// The first message. AttachRequest and AttachReply::error keep their layouts in every version.
struct AttachRequest {
  static constexpr std::array<char, 8> kMagic{'l', 'i', 'b', 's', 'p', 'r', 'a', 'y'};

  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kProtocolVersion;
  NicId nic = kAnyNic;
};

struct ClientAddress {
  std::uint64_t cluster_id = 0;
  nic::ClientId client = 0;
  NicId nic = 0;
  std::uint64_t plane_mask = 0;
};

struct AttachReply {
  std::string error;  // If it is not empty, nothing follows.
  bool is_input_error = false;
  ClientAddress address;
  cluster::Liveness liveness;
  StagingLocation staging;
  std::uint64_t peer_window_size = kMinPeerWindowSize;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(error, is_input_error);
    if (error.empty()) {
      archive(address, liveness, staging, peer_window_size);
    }
  }
};

// ---- From the client.

// A kRegister, kRevoke, kDrain or kClose command. It survives a restart.
struct RegionRequest {
  std::uint64_t request_number = 0;
  nic::ClientCommand command;
};

// kUpload and kPost commands. The gateway discards a batch from before the latest restart.
struct WriteBatch {
  std::uint32_t restart_count = 0;
  std::vector<nic::ClientCommand> commands;
  cluster::Bytes payload;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(restart_count, commands, payload);
  }
};

// A batch's share of kUploadWindowSize.
inline std::uint64_t get_charged_size(const WriteBatch& batch) {
  return get_charged_size(batch.payload.size() +
                          batch.commands.size() * sizeof(nic::ClientCommand));
}

// The client has applied its oldest unconfirmed NicEvents for which needs_confirmation holds.
struct Confirmation {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

struct TimeRequest {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// Whether the client's process can act at the current simulated time.
enum class ProgramState : std::uint64_t {
  kRunning,
  kWaiting,   // No thread is runnable, except in a polling loop.
  kComputing  // It has run for ThreadMonitor::kMaxRunningTime without a wait.
};

// Follows every RegionRequest, the last WriteBatch of an upload, and every message from the gateway
// that needs one. One report can cover several of those. Another one follows a report of kRunning.
struct StateReport {
  std::uint64_t event_count = 0;  // Of those messages from the gateway, since the attachment.
  ProgramState state = ProgramState::kRunning;
};

// Answers a Ping, whatever the program does.
struct PingReply {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

using ClientMessage =
    std::variant<RegionRequest, WriteBatch, Confirmation, TimeRequest, StateReport, PingReply>;

// ---- On the confirmation channel, a client's optional second connection.
//
// An exit resets a connection that has input, which discards its unsent confirmations. Here the
// gateway sends only an echo of the first message, so the kernel delivers everything after an exit.

struct ConfirmationChannelRequest {
  static constexpr std::array<char, 8> kMagic{'c', 'o', 'n', 'f', 'i', 'r', 'm', 's'};

  std::array<char, 8> magic = kMagic;
  ClientAddress address;
};

// The number of Confirmation messages so far. It precedes each poll of a new receive completion.
struct ConfirmationCount {
  std::uint64_t count = 0;
};

// Disables the keepalives or the timeout of a cluster::Liveness.
inline constexpr cluster::Milliseconds kInfiniteInterval = std::chrono::years{100};

// ---- From the gateway.

struct NicEvents {
  Picoseconds time{0};
  nic::ClientOutput output;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(time, output);
  }
};

inline bool needs_confirmation(const nic::ClientOutput& output) {
  return !output.placements.empty() || !output.deliveries.empty();
}

inline bool needs_state_report(const nic::ClientOutput& output) {
  return needs_confirmation(output) || output.wakes_program();
}

// The cluster has rolled back: no write that was posted before this message will complete.
// It needs a StateReport.
struct NicRestarted {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

struct TimeReply {
  Picoseconds time{0};
  std::uint64_t needs_state_report = 0;
};

// Asks for a StateReport.
struct StateQuery {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// Distinguishes a stopped client from one that is late with its StateReport.
struct Ping {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// Batches of this charged size have left the gateway, or were discarded.
struct UploadCredit {
  std::uint64_t size = 0;
};

// Raises AttachReply::peer_window_size, after the injection of a delay.
struct PeerWindowUpdate {
  std::uint64_t size = 0;
};

using GatewayMessage = std::variant<NicEvents, NicRestarted, TimeReply, StateQuery, Ping,
                                    UploadCredit, PeerWindowUpdate>;

}  // namespace spray::attach
