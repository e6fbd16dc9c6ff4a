#pragma once

#include "host/messaging/matcher.hpp"
#include "host/messaging/message_receiver.hpp"
#include "host/messaging/message_sender.hpp"
#include "host/messaging/read_queue.hpp"

namespace spray::messaging {

// Both directions of the protocol with one peer. Once the peer is unreachable, every operation that
// involves it ends with an error. The writes that a call causes leave in flush_writes.
//
// A failure has three steps, so that no message is dropped whose send has succeeded:
// revoke_regions, then handle_completion for all that libspray has queued, and then flush_writes,
// which fails the operations that still wait.
class Channel {
 public:
  Channel(ChannelContext& context, Matcher& matcher, spray_peer peer)
      : context_(context), matcher_(matcher), peer_(peer) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // Must precede post_transmit. It has no effect if either side has already greeted.
  void send_greeting(spray_key peer_contact_key, spray_key local_contact_key);

  // `target` applies to RMA only. Returns false if the application must retry.
  [[nodiscard]] bool post_transmit(const Operation& operation, RmaTarget target);

  void deliver_message(const UnexpectedMessage& message, const Operation& receive) {
    receiver_.deliver_message(message.sequence, {message.header, message.payload}, receive);
  }
  void discard_message(const UnexpectedMessage& message, const std::optional<Completion>& entry) {
    receiver_.discard_message(message.sequence, {message.header, message.payload}, entry);
  }

  // Takes a completion of libspray that concerns the peer. In this function and the next two, an
  // Error of libspray or a ProtocolError is logged, and causes fail_channel. After any other
  // exception of any function, only revoke_regions and the destructor may be called.
  void handle_completion(const spray_completion& completion);

  void flush_writes();

  // If an operation depends on the peer and no write is outstanding, appends one, so that a dead
  // peer causes a timeout instead of an endless wait. After a failure it repeats the report to the
  // peer, whose receives may wait for the lost messages. Called periodically.
  // Returns whether flush_writes is due.
  bool check_liveness();

  // A directed peek has found no message, so the application may be polling for one.
  void record_empty_peek() { has_retried_operation_ = true; }

  // Whether the peer refuses injects, because this side buffers its limit.
  [[nodiscard]] bool is_sender_blocked() const {
    return receiver_.is_sender_blocked() && !has_failed();
  }
  void extend_buffer() { receiver_.extend_buffer(); }

  // The application has named the peer in an operation.
  void record_use() { peer_use_ = PeerUse::kNamed; }

  // Frees both sides' rings once the peer agrees or has failed. A later message gets a new ring.
  void remove_peer();

  // The default `status` is for a failure of this process or its endpoint.
  void fail_channel(spray_write_status status = SPRAY_WRITE_HOST_CRASHED) {
    writes_.fail_queue(status);
  }

  // After a failure: WriteQueue::report_failure.
  void report_failure();
  [[nodiscard]] bool has_failed_report() const { return writes_.has_failed_report(); }

  // Makes the peer's further records, payloads and replies fail. For a failure or a close.
  void revoke_regions();

  // Whether the channel has failed, and revoke_regions has not been called since.
  [[nodiscard]] bool needs_revocation() const { return has_failed() && !is_failure_handled_; }

  [[nodiscard]] bool is_peer_closing() const { return is_peer_closing_; }
  [[nodiscard]] bool has_outstanding_writes() const { return !writes_.is_empty(); }
  [[nodiscard]] std::size_t get_unobserved_count() const {
    return writes_.get_unobserved_count() + receiver_.get_unprobed_receipt_count();
  }

  // Whether the peer may wait for a later poll of this side: for a write that flush_writes has
  // left, for the receipt of a payload, or for the report of a failure. A receipt can still fail,
  // and then needs that report.
  [[nodiscard]] bool needs_progress() const {
    if (has_failed()) {
      return peer_use_ != PeerUse::kRemoved && writes_.has_unreported_status();
    }
    return get_unobserved_count() != 0 || writes_.has_deferred_entries() ||
           ring_writer_.has_requests() || reads_.has_replies() || receiver_.is_waiting();
  }

  [[nodiscard]] spray_peer get_peer() const { return peer_; }
  // 0 until either side has greeted.
  [[nodiscard]] spray_key get_contact_key() const { return writes_.get_contact_key(); }

  // SPRAY_WRITE_OK while the peer is usable.
  [[nodiscard]] spray_write_status get_failure() const { return writes_.get_failure(); }

  // Whether a receive from any source may be waiting for a message that this peer cannot deliver.
  // That takes a lost operation: a write of the protocol also fails when a peer has simply closed.
  [[nodiscard]] bool is_failed_source() const {
    const bool has_lost_operation = writes_.has_lost_transmit() || has_lost_receive_;
    if (peer_use_ == PeerUse::kUnnamed) {
      return has_peer_lost_transmit_ && !has_failed_undirected_receive_;
    }
    return peer_use_ == PeerUse::kNamed && (has_peer_lost_transmit_ || has_lost_operation);
  }

  // The application may have no address with which to remove a peer that it has never named, so
  // such a peer is a failed source only until this call.
  void record_failed_undirected_receive() { has_failed_undirected_receive_ = true; }

 private:
  enum class PeerUse : std::uint8_t { kUnnamed, kNamed, kRemoved };

  template <typename Function>
  void run_or_fail(Function function);

  void handle_notification(Notification notification, std::uint64_t size);
  void handle_peer_status(PeerStatus status);
  void handle_records(std::size_t offset, std::size_t size);
  void handle_message(Record message);
  // Fails the channel if the endpoint buffers more than EndpointSettings::buffer_limit allows.
  void check_buffer_limit();
  void release_ring_if_due();
  void fail_waiting_operations(spray_write_status status);

  [[nodiscard]] bool has_transmit_space(const Operation& operation) const;
  [[nodiscard]] bool has_failed() const { return get_failure() != SPRAY_WRITE_OK; }

  ChannelContext& context_;
  Matcher& matcher_;
  spray_peer peer_;
  std::uint32_t upper_bits_ = 0;  // The value of the peer's latest kUpperBits.
  std::uint32_t unanswered_check_count_ = 0;
  PeerUse peer_use_ = PeerUse::kUnnamed;
  bool has_retried_operation_ = false;  // A refused post or an empty peek, since check_liveness.
  bool is_ring_recalled_ = false;
  bool is_ring_release_due_ = false;
  bool is_peer_closing_ = false;
  bool has_lost_receive_ = false;
  bool has_peer_lost_transmit_ = false;
  bool has_failed_undirected_receive_ = false;
  bool has_invalid_input_ = false;  // The peer's later notifications are ignored.
  bool is_failure_handled_ = false;
  bool has_failed_operations_ = false;  // The last step of a failure has run.
  WriteQueue writes_{context_, peer_};
  RingWriter ring_writer_{writes_};
  std::optional<ReceiveRing> receive_ring_;
  MessageSender sender_{context_, writes_, ring_writer_};
  MessageReceiver receiver_{context_, writes_, ring_writer_};
  ReadQueue reads_{context_, writes_, ring_writer_};
};

}  // namespace spray::messaging
