#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_eq.h>
#include <spray/spray.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>

namespace spray::provider {

// The entries of a completion queue, errors included, in the order of their occurrence.
using CompletionList = std::deque<fi_cq_err_entry>;

// A send, receive or write of the application.
struct Operation {
  std::span<std::byte> buffer;
  void* context = nullptr;
  std::uint64_t completion_flags = 0;  // Such as FI_MSG | FI_SEND.
  std::optional<std::uint32_t> remote_data = std::nullopt;
  bool reports_success = true;
  bool is_injected = false;  // `buffer` is valid only during the call.
};

// Appends the end of `operation` to `completions`. A receive takes `size` from the message, which
// is truncated if it exceeds the buffer.
void complete_operation(CompletionList& completions, const Operation& operation,
                        spray_write_status status, std::size_t size = 0);

// Appends an error entry with the positive libfabric code `error`.
void fail_operation(CompletionList& completions, const Operation& operation, int error,
                    spray_write_status status);

}  // namespace spray::provider
