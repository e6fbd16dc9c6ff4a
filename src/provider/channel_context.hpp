#pragma once

#include <spray/spray.hpp>
#include <unordered_map>

#include "provider/operation.hpp"

namespace spray::provider {

// A region with FI_REMOTE_READ access.
struct ReadableRegion {
  std::span<const std::byte> memory;
  std::size_t reply_count = 0;  // Outstanding writes whose source is in `memory`.
};

// What the channels of one endpoint share.
struct ChannelContext {
  Endpoint& endpoint;
  CompletionList& transmit_completions;
  CompletionList& receive_completions;
  std::unordered_map<spray_key, ReadableRegion> readable_regions = {};
  std::size_t peer_count = 1;      // An estimate, for the size of a new ring.
  std::size_t transmit_count = 0;  // Outstanding sends, writes and reads.
  // Outstanding injected operations and receipts, for which the application cannot wait.
  std::size_t unobserved_count = 0;

  void begin_transmit(const Operation& operation) {
    ++transmit_count;
    unobserved_count += operation.is_injected ? 1 : 0;
  }

  void finish_transmit(const Operation& operation, spray_write_status status) {
    --transmit_count;
    unobserved_count -= operation.is_injected ? 1 : 0;
    if (status != SPRAY_WRITE_OK || operation.reports_success) {
      transmit_completions.push_back(make_status_entry(operation, status));
    }
  }
};

}  // namespace spray::provider
