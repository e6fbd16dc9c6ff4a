#pragma once

#include <memory>
#include <spray/spray.hpp>
#include <unordered_map>

#include "host/messaging/operation.hpp"
#include "host/messaging/settings.hpp"

namespace spray::messaging {

// A region that peers may read, shared with the replies that have yet to copy from it.
struct ReadableRegion {
  std::span<const std::byte> memory;  // Empty once the region is closed.
};

// What the channels of one endpoint share.
struct ChannelContext {
  Endpoint& endpoint;
  CompletionList& transmit_completions;
  CompletionList& receive_completions;
  EndpointSettings settings = {};
  std::unordered_map<spray_key, std::shared_ptr<ReadableRegion>> readable_regions = {};
  std::size_t peer_count = 1;       // An estimate, for the size of a new ring.
  std::size_t transmit_count = 0;   // Outstanding sends, writes and reads.
  std::size_t announced_count = 0;  // Those of them that wait for a matching receive.
  std::size_t write_count = 0;      // Outstanding writes of libspray.
  bool is_closing = false;
  bool needs_acknowledgement = false;  // Of a write that has arrived, before the call returns.
  // Of the last unobserved transmit that has failed while `is_closing`.
  spray_write_status close_status = SPRAY_WRITE_OK;

  // Returns the entry of an operation that has ended with `status`. Every peer failure reaches the
  // application through this function, which applies EndpointSettings::handle_failure.
  [[nodiscard]] Completion end_operation(const Operation& operation,
                                         spray_write_status status) const;
};

}  // namespace spray::messaging
