#pragma once

#include <spray/spray.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "host/messaging/protocol.hpp"

namespace spray::messaging {

enum class OperationKind : std::uint8_t {
  kSend,
  kReceive,
  kWrite,
  kRead,
  kRemoteWrite,  // Completions only: a peer's write with remote data is placed.
};

enum class CompletionError : std::uint8_t {
  kNone,
  kTransport,  // Completion::status has the cause.
  kTruncated,  // The message exceeds the receive buffer, which holds its start.
  kCanceled,
  kNoMessage,  // A peek has found none.
};

// The result of an operation.
struct Completion {
  void* context = nullptr;
  std::uint64_t tag = 0;
  std::uint64_t size = 0;            // Not for a transmit.
  std::uint64_t truncated_size = 0;  // The bytes that the receive buffer lacks.
  std::optional<std::uint32_t> remote_data = std::nullopt;
  spray_write_status status = SPRAY_WRITE_OK;
  OperationKind kind = OperationKind::kSend;
  CompletionError error = CompletionError::kNone;
  bool is_tagged = false;
  // A peer has failed an operation that has no context and reports no success, so the application
  // can attribute this entry to no request.
  bool is_untracked_failure = false;
};

// Errors included, in the order of their occurrence.
using CompletionList = std::deque<Completion>;

// What the success of a send means.
enum class CompletionLevel : std::uint8_t {
  kTransmit,  // The message is in the peer's memory.
  kDelivery,  // The peer has processed it, and has filled a matching receive if one was posted.
  kMatch,     // A receive has matched it, or the peer has discarded it.
};

// A send, receive, write or read of the application.
struct Operation {
  std::span<std::byte> buffer;
  void* context = nullptr;
  OperationKind kind = OperationKind::kSend;
  bool is_tagged = false;
  std::uint64_t tag = 0;
  std::uint64_t ignored_tag_bits = 0;
  std::optional<std::uint32_t> remote_data = std::nullopt;
  CompletionLevel level = CompletionLevel::kTransmit;
  bool reports_success = true;
  bool is_injected = false;  // `buffer` is valid only during the call.

  // Whether the application may close the endpoint while this operation is outstanding, and still
  // expect its effect.
  [[nodiscard]] bool is_unobserved() const { return is_injected || !reports_success; }
};

// The remote range of an RMA operation, whose size is that of the local buffer.
struct RmaTarget {
  spray_key key = 0;
  std::uint64_t offset = 0;
};

constexpr bool is_peer_failure(spray_write_status status) {
  return status == SPRAY_WRITE_TIMEOUT || status == SPRAY_WRITE_HOST_CRASHED;
}

// For an error message. `status` satisfies is_peer_failure.
const char* describe_peer_failure(spray_write_status status);

Completion make_entry(const Operation& operation, CompletionError error = CompletionError::kNone);

// The entry of an operation that ended with the transport's `status`. For
// ChannelContext::end_operation.
Completion make_status_entry(const Operation& operation, spray_write_status status);

// Describes the whole of `message`, whatever the size of the operation's buffer.
Completion make_peek_entry(const Operation& receive, const RecordHeader& message);

// Has kTruncated if `message` exceeds the buffer. Returns nothing for an unreported success.
std::optional<Completion> make_receive_entry(const Operation& receive, const RecordHeader& message);

}  // namespace spray::messaging
