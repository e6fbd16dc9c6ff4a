#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_eq.h>
#include <spray/spray.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "host/provider/protocol.hpp"

namespace spray::provider {

// The entries of a completion queue, errors included, in the order of their occurrence.
using CompletionList = std::deque<fi_cq_err_entry>;

// An internal flag of an error entry: the first fi_cq_read that reaches it returns the negated
// error in place of -FI_EAVAIL, and clears the flag.
inline constexpr std::uint64_t kFailsQueueRead = std::uint64_t{1} << 63;

// What the success of a send means; see fi_cq(3).
enum class CompletionLevel : std::uint8_t {
  kTransmit,  // The message is in the peer's memory.
  kDelivery,  // The peer has processed it, and has filled a matching receive if one was posted.
  kMatch,     // A receive has matched it, or the peer has discarded it.
};

// A send, receive, write or read of the application.
struct Operation {
  std::span<std::byte> buffer;
  void* context = nullptr;
  std::uint64_t completion_flags = 0;  // Such as FI_MSG | FI_SEND.
  std::uint64_t tag = 0;
  std::uint64_t ignored_tag_bits = 0;
  std::optional<std::uint32_t> remote_data = std::nullopt;
  CompletionLevel level = CompletionLevel::kTransmit;
  bool reports_success = true;
  bool is_injected = false;  // `buffer` is valid only during the call.

  [[nodiscard]] bool is_tagged() const { return (completion_flags & FI_TAGGED) != 0; }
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

// `error` is a positive libfabric code, or 0.
fi_cq_err_entry make_entry(const Operation& operation, int error = 0);

// The entry of an operation that ended with the transport's `status`. For
// ChannelContext::end_operation.
fi_cq_err_entry make_status_entry(const Operation& operation, spray_write_status status);

// Describes the whole of `message`, whatever the size of the operation's buffer.
fi_cq_err_entry make_peek_entry(const Operation& receive, const RecordHeader& message);

// Has FI_ETRUNC if `message` exceeds the buffer. Returns nothing for an unreported success.
std::optional<fi_cq_err_entry> make_receive_entry(const Operation& receive,
                                                  const RecordHeader& message);

}  // namespace spray::provider
