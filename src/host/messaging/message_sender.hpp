#pragma once

#include <map>

#include "host/messaging/buffer_window.hpp"
#include "host/messaging/ring_writer.hpp"

namespace spray::messaging {

// The sends to one peer, from their post to their completion.
class MessageSender {
 public:
  MessageSender(ChannelContext& context, WriteQueue& writes, RingWriter& ring)
      : context_(context), writes_(writes), ring_(ring) {}

  // A send waits in a backlog while the ring is absent or full. An injected one is refused instead,
  // since its buffer is valid only during the call. So is an inject call at the peer's limit.
  [[nodiscard]] bool post_send(const Operation& operation);

  // Ends the confirmed sends. Appends the backlog as far as the ring has space, and then the
  // granted payloads.
  void flush_sends();

  // These three throw ProtocolError. After fail_sends, a grant or a receipt may be that of a send
  // that has already failed, and is ignored.
  void handle_grant(const RecordHeader& grant);
  void handle_receipts(std::uint32_t count);
  void handle_buffer_credit(std::uint32_t size) { window_.handle_credit(size); }
  void handle_buffer_extension() { window_.handle_extension(); }

  // Ends every send that waits for the peer. One whose payload is still being written ends in a
  // call after that write.
  void fail_sends(spray_write_status status);

  [[nodiscard]] std::size_t get_announced_count() const { return announced_sends_.size(); }
  [[nodiscard]] bool has_backlog() const { return !backlog_.empty(); }
  [[nodiscard]] bool is_waiting() const {
    return has_backlog() || !announced_sends_.empty() || !unconfirmed_sends_.empty() ||
           !probed_sends_.empty() || needs_ring();
  }
  // Whether a send has yet to probe the current ring.
  [[nodiscard]] bool needs_ring() const { return !unprobed_sends_.empty(); }

 private:
  struct AnnouncedSend {
    Operation operation;
    std::vector<std::byte> injected_bytes;
    bool is_granted = false;
  };

  // The success of a payload's write is no confirmation: the peer's side of the channel may have
  // failed, and ended the receive with an error, before it polled that write's completion.
  struct UnconfirmedSend {
    Operation operation;
    std::uint64_t receipt_number = 0;
    std::size_t write_count = 0;  // Outstanding writes that read its buffer.
  };

  // Nor is the success of a record behind a write that the peer cannot revoke: the record can be
  // placed before the peer's side fails, and notified afterwards, when that write arrives. A probe
  // of the ring after that write's completion excludes this, and needs no poll of the peer. The
  // probe fails if the peer takes the message and closes, so a receipt confirms the send too.
  struct TentativeSend {
    Operation operation;
    std::uint64_t receipt_number = 0;
    std::uint64_t write_number = 0;  // Of the irrevocable write, and later of the probe.
  };

  // These return false if the ring lacks the space, or the peer the buffer for an inject.
  bool append_message(const Operation& operation);
  bool append_eager_message(const Operation& operation, RecordHeader header);
  bool append_announcement(const Operation& operation, RecordHeader header);

  void append_payload(const RecordHeader& grant);
  void append_probe();
  // Ends the confirmed sends and, unless `failure` is SPRAY_WRITE_OK, the others too.
  void finish_unconfirmed_sends(spray_write_status failure);

  ChannelContext& context_;
  WriteQueue& writes_;
  RingWriter& ring_;
  std::list<Operation> backlog_;
  std::list<UnconfirmedSend> unconfirmed_sends_;  // In the order of their receipts.
  std::list<TentativeSend> probed_sends_;
  std::list<TentativeSend> unprobed_sends_;
  std::uint64_t last_receipt_number_ = 0;  // Receipts are numbered from 1.
  std::uint64_t receipt_count_ = 0;        // Those that have arrived.
  std::map<std::uint32_t, AnnouncedSend> announced_sends_;
  std::list<RecordHeader> grants_;
  BufferWindow window_{writes_};
  std::uint32_t last_id_ = 0;
  bool has_failed_ = false;
};

}  // namespace spray::messaging
