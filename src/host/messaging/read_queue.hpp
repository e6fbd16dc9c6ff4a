#pragma once

#include "host/messaging/ring_writer.hpp"

namespace spray::messaging {

// RMA reads in both directions with one peer. libspray has only writes, so the target
// answers a request with a write into the initiator's buffer. The source of that write is a copy,
// since libspray needs a constant source and the application may change the region at any time.
class ReadQueue {
 public:
  ReadQueue(ChannelContext& context, WriteQueue& writes, RingWriter& ring)
      : context_(context), writes_(writes), ring_(ring) {}

  void post_read(const Operation& operation, RmaTarget target);
  // These two throw ProtocolError. `size` is that of the reply's last write.
  void handle_status(std::uint32_t status);
  void handle_reply(std::uint32_t id, std::uint64_t size);
  // Fails the peer's further replies. Those that are placed can still be handled.
  void revoke_regions();
  // Ends the reads, and drops the replies that have not been copied.
  void fail_reads(spray_write_status status);

  void handle_request(const RecordHeader& request);
  // Appends the replies, as far as the limit of their copies allows.
  void flush_replies();

  [[nodiscard]] bool is_waiting() const { return !reads_.empty(); }
  [[nodiscard]] bool has_replies() const { return !replies_.empty(); }

 private:
  struct Read {
    std::uint32_t id;
    Operation operation;
    Region region;
  };

  struct Reply {
    RecordHeader request;
    std::shared_ptr<const ReadableRegion> region;  // Null if the key is unknown.
    std::size_t copied_size = 0;
  };

  // Returns whether that part was the last.
  bool append_reply_part(Reply& reply);

  ChannelContext& context_;
  WriteQueue& writes_;
  RingWriter& ring_;
  std::list<Read> reads_;
  std::list<Reply> replies_;
  std::size_t staged_size_ = 0;  // The memory of the outstanding parts of replies.
  std::uint32_t next_id_ = 0;
  spray_write_status next_status_ = SPRAY_WRITE_OK;  // Of the next reply.
};

}  // namespace spray::messaging
