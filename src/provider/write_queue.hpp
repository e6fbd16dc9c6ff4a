#pragma once

#include <deque>
#include <optional>
#include <spray/spray.hpp>
#include <vector>

#include "provider/operation.hpp"

namespace spray::provider {

// What the channels of one endpoint share.
struct ChannelContext {
  Endpoint& endpoint;
  CompletionList& transmit_completions;
  CompletionList& receive_completions;
  std::size_t write_count = 0;           // Outstanding, in all write queues.
  std::size_t injected_write_count = 0;  // Those of them that the application regards as finished.
};

// The outstanding writes to one peer, which complete in order.
//
// When the peer rejects an RMA write of the application, libspray flushes the writes behind it.
// They are not at fault and the peer has been told of none of them, so the queue posts them again.
class WriteQueue {
 public:
  struct Entry {
    spray_write write;
    std::vector<std::byte> staged_bytes = {};           // The source, if it is not empty.
    std::optional<Operation> operation = std::nullopt;  // Ends with this write.
  };

  WriteQueue(ChannelContext& context, spray_peer peer) : context_(context), peer_(peer) {}

  // Sets the write's peer. After a failure, it ends the entry's operation at once.
  void post_entry(Entry entry);

  // Takes the completion of the oldest outstanding write.
  void handle_completion(spray_write_status status);

  // Ends the use of the peer, with `status` as the cause.
  void fail_queue(spray_write_status status);

  // Posts `write` although the queue has failed, unless an earlier write is still outstanding.
  void post_after_failure(const spray_write& write);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

  // SPRAY_WRITE_OK while the peer is usable.
  [[nodiscard]] spray_write_status get_failure() const { return failure_; }

 private:
  void append_entry(Entry entry);
  void finish_entry(const Entry& entry, spray_write_status status);

  ChannelContext& context_;
  spray_peer peer_;
  std::deque<Entry> entries_;
  std::size_t flushed_count_ = 0;  // The prefix of `entries_` that waits to be posted again.
  spray_write_status failure_ = SPRAY_WRITE_OK;
};

}  // namespace spray::provider
