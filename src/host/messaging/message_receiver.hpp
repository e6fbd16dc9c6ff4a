#pragma once

#include <map>

#include "host/messaging/receive_ring.hpp"
#include "host/messaging/ring_writer.hpp"

namespace spray::messaging {

// One peer's messages, from their match to their completion. Matched messages and writes with
// remote data complete in the peer's posting order; an unmatched message delays nothing.
//
// A receive whose send needs a receipt completes only when that receipt is acknowledged, a probe
// replaces it, or the channel fails. The application may exit as soon as it has the completion.
class MessageReceiver {
 public:
  MessageReceiver(ChannelContext& context, WriteQueue& writes, RingWriter& ring)
      : context_(context), writes_(writes), ring_(ring) {}

  // Returns the sequence number of a message that has arrived. The caller delivers or buffers the
  // message before flush_receipts.
  [[nodiscard]] std::uint64_t accept_message(const RecordHeader& header);

  // These make no call of libspray, which could fail. The `entry` of a discard is reported like
  // that of a receive, but also succeeds if the channel fails.
  void deliver_message(std::uint64_t sequence, const Record& message, const Operation& receive);
  void discard_message(std::uint64_t sequence, const Record& message,
                       const std::optional<Completion>& entry);

  // `size` is that of the payload's last write. Throws ProtocolError.
  void handle_payload(std::uint32_t id, std::uint64_t size);
  void handle_remote_write(std::uint64_t size, std::uint32_t remote_data);

  // The peer's sends with kIsProbed need no receipt so far.
  void handle_probe();

  // The peer has refused an inject, until flush_credit or extend_buffer answers.
  void handle_full_buffer() { is_sender_blocked_ = true; }
  [[nodiscard]] bool is_sender_blocked() const { return is_sender_blocked_; }
  void extend_buffer();

  void flush_credit();
  // Also reports the completions whose receipts are acknowledged.
  void flush_receipts();
  // Registers the buffers of the announced messages that have matched, and queues their grants.
  void flush_grants();

  // Fails the peer's further payloads. Those that are placed can still be handled.
  void revoke_regions();

  // Ends every receive that waits for a payload. One that waits for its receipt succeeds.
  void fail_receives(spray_write_status status);

  [[nodiscard]] bool is_waiting() const {
    return !matched_receives_.empty() || !granted_receives_.empty();
  }

  // The outstanding receipts that only sends with kIsProbed wait for.
  [[nodiscard]] std::size_t get_unprobed_receipt_count() const {
    return has_unprobed_message_ ? optional_receipt_write_count_ : 0;
  }

 private:
  struct GrantedReceive {
    std::uint32_t id;
    std::uint64_t sequence;
    std::optional<Operation> operation;
    std::span<std::byte> destination;
    std::uint64_t message_tag;
    Region region = {};
  };

  struct PendingCompletion {
    std::optional<Completion> entry;
    bool is_ready = false;
  };

  struct SentReceipt {
    std::uint64_t sequence;
    std::uint64_t write_number;
  };

  // `receive` is empty for a discard.
  void consume_message(std::uint64_t sequence, const Record& message,
                       const std::optional<Operation>& receive,
                       const std::optional<Completion>& entry);
  void add_receipt(std::uint64_t sequence, bool is_probed);
  [[nodiscard]] bool awaits_receipt(std::uint64_t sequence) const;
  void add_ready_completion(std::uint64_t sequence, const std::optional<Completion>& entry);
  void report_completions();
  void append_credit();

  ChannelContext& context_;
  WriteQueue& writes_;
  RingWriter& ring_;
  std::list<GrantedReceive> matched_receives_;  // These wait for flush_grants.
  std::list<GrantedReceive> granted_receives_;  // In the order in which the payloads arrive.
  std::map<std::uint64_t, PendingCompletion> pending_completions_;  // By sequence number.
  std::uint64_t next_sequence_ = 0;
  // Whether the message has kIsProbed, by sequence number, until its receipt is acknowledged.
  std::map<std::uint64_t, bool> unacknowledged_receipts_;
  std::vector<std::uint64_t> unsent_receipts_;  // Sequence numbers.
  std::list<SentReceipt> sent_receipts_;
  std::uint64_t probed_sequence_end_ = 0;  // `next_sequence_` at the latest probe.
  std::size_t optional_receipt_write_count_ = 0;
  bool has_unprobed_message_ = false;
  bool is_sender_blocked_ = false;
  std::uint32_t unreported_credit_ = 0;
};

}  // namespace spray::messaging
