#pragma once

#include "provider/ring_writer.hpp"

namespace spray::provider {

// RMA reads in both directions with one peer. libspray has only writes, so the target's provider
// answers a request with a write into the initiator's buffer.
class ReadQueue {
 public:
  ReadQueue(ChannelContext& context, WriteQueue& writes, RingWriter& ring)
      : context_(context), writes_(writes), ring_(ring) {}

  void post_read(const Operation& operation, RmaTarget target);
  void handle_status(std::uint32_t status);
  void handle_reply(std::uint32_t id);
  void fail_reads(spray_write_status status);

  void answer_request(const RecordHeader& request);

  [[nodiscard]] bool is_waiting() const { return !reads_.empty(); }

 private:
  struct Read {
    std::uint32_t id;
    Operation operation;
    Region region;
  };

  ChannelContext& context_;
  WriteQueue& writes_;
  RingWriter& ring_;
  std::list<Read> reads_;
  std::uint32_t next_id_ = 0;
  spray_write_status next_status_ = SPRAY_WRITE_OK;  // Of the next reply.
};

}  // namespace spray::provider
