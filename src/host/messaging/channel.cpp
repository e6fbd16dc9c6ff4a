#include "host/messaging/channel.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.hpp"
#include "host/messaging/limits.hpp"

namespace spray::messaging {
namespace {

// A send with neither a buffer nor a completion holds nothing of the application. It is the usual
// acknowledgement of an upper layer, whose completion handler cannot read the queue for a retry.
bool is_unreported_empty_send(const Operation& operation) {
  return operation.kind == OperationKind::kSend && operation.buffer.empty() &&
         !operation.reports_success && !operation.is_injected;
}

}  // namespace

template <typename Function>
void Channel::run_or_fail(Function function) {
  try {
    function();
  } catch (const Error& error) {
    context_.settings.log_error(error);
    fail_channel();
  } catch (const ProtocolError& error) {
    // What follows could take the position of a lost message.
    has_invalid_input_ = has_peer_lost_transmit_ = true;
    context_.settings.handle_failure(error.what());
    context_.settings.log_error(error);
    fail_channel();
  }
}

void Channel::send_greeting(spray_key peer_contact_key, spray_key local_contact_key) {
  if (!writes_.has_contact_key()) {
    writes_.set_contact_key(peer_contact_key);
    writes_.append_notification({NotificationKind::kGreeting, local_contact_key});
  }
}

bool Channel::has_transmit_space(const Operation& operation) const {
  const std::size_t reserved_count =
      is_unreported_empty_send(operation)
          ? kReservedEmptySendCount
          : std::max<std::size_t>(kQueueSize / context_.peer_count, 1);
  return context_.transmit_count - context_.announced_count < kQueueSize ||
         writes_.get_transmit_count() - sender_.get_announced_count() < reserved_count;
}

bool Channel::post_transmit(const Operation& operation, RmaTarget target) {
  bool is_accepted = true;
  if (has_failed()) {
    writes_.begin_transmit(operation);
    writes_.finish_transmit(operation, get_failure());
    return true;
  }
  if (!has_transmit_space(operation)) {
    has_retried_operation_ = true;
    return false;
  }
  if (operation.kind == OperationKind::kSend) {
    is_accepted = sender_.post_send(operation);
  } else if (operation.kind == OperationKind::kRead) {
    reads_.post_read(operation, target);
  } else if (operation.remote_data && sender_.has_backlog()) {
    is_accepted = false;  // Its completion at the peer would overtake those of the backlog.
  } else {
    is_accepted = writes_.post_rma_write(operation, target);
  }
  if (is_accepted) {
    writes_.begin_transmit(operation);
  }
  has_retried_operation_ |= !is_accepted;
  return is_accepted;
}

void Channel::handle_completion(const spray_completion& completion) {
  if (completion.kind == SPRAY_COMPLETION_SEND) {
    run_or_fail([&] { writes_.handle_completion(completion.status); });
    return;
  }
  const auto kind =
      static_cast<NotificationKind>(completion.immediate >> kNotificationValueBitCount);
  context_.needs_acknowledgement |=
      kind != NotificationKind::kRecords || !context_.settings.defers_acknowledgements;
  const std::uint32_t upper_bits = has_upper_bits(kind) ? upper_bits_ : 0;
  run_or_fail([&] {
    if (!has_invalid_input_) {
      handle_notification({kind, upper_bits << kNotificationValueBitCount |
                                     (completion.immediate & kNotificationValueMask)},
                          completion.size);
    }
    // A peer that was only paused or partitioned does not know of the failure.
    if (has_failed()) {
      writes_.report_failure();
    }
  });
}

void Channel::handle_notification(Notification notification, std::uint64_t size) {
  const std::uint32_t value = notification.value;
  switch (notification.kind) {
    using enum NotificationKind;
    case kGreeting:
      writes_.set_contact_key(value);
      break;
    case kUpperBits:
      upper_bits_ = value;
      break;
    case kRingRequest:
      if (!has_failed()) {
        receive_ring_.emplace(context_, writes_);
        is_ring_recalled_ = false;
      }
      break;
    case kRingSize:
      ring_writer_.handle_size(value);
      break;
    case kRingKey:
      ring_writer_.handle_key(value);
      break;
    case kRingCredit:
      ring_writer_.handle_credit(value);
      break;
    case kRingRecall:
      is_ring_release_due_ = true;
      break;
    case kRingRelease:
      receive_ring_.reset();
      break;
    case kRecords:
      handle_records(value & ~kIsSplit,
                     size + ((value & kIsSplit) != 0 ? sizeof(RecordHeader) : 0));
      break;
    case kBufferCredit:
      sender_.handle_buffer_credit(value);
      break;
    case kReceipt:
      sender_.handle_receipts(value);
      break;
    case kPayload:
      if (!has_failed_operations_) {  // Without a receipt, the send fails as its receive has.
        receiver_.handle_payload(value, size);
      }
      break;
    case kRemoteWrite:
      receiver_.handle_remote_write(size, value);
      break;
    case kReadStatus:
      reads_.handle_status(value);
      break;
    case kReadReply:
      if (!has_failed_operations_) {
        reads_.handle_reply(value, size);
      }
      break;
    case kPeerStatus:
      handle_peer_status(static_cast<PeerStatus>(value));
  }
}

void Channel::handle_peer_status(PeerStatus status) {
  if (status == PeerStatus::kWaiting) {
    // A failed side drops it, and reports instead.
    writes_.append_status(context_.is_closing ? PeerStatus::kClosing : PeerStatus::kAlive);
  } else if (status == PeerStatus::kAlive || status == PeerStatus::kClosing) {
    unanswered_check_count_ = 0;
    is_peer_closing_ = status == PeerStatus::kClosing;
  } else if (status == PeerStatus::kProbed) {
    receiver_.handle_probe();
  } else if (status == PeerStatus::kBufferFull) {
    receiver_.handle_full_buffer();
  } else if (status == PeerStatus::kBufferExtended) {
    sender_.handle_buffer_extension();
  } else {
    has_peer_lost_transmit_ |= status == PeerStatus::kLostTransmit;
    writes_.handle_failure_report();
  }
}

void Channel::handle_records(std::size_t offset, std::size_t size) {
  check_protocol(receive_ring_.has_value(), "a record without a ring");
  const std::size_t earlier_buffered_size = matcher_.get_buffered_size();
  for (auto bytes = receive_ring_->consume_bytes(offset, size); !bytes.empty();) {
    const Record record = take_record(bytes);
    context_.needs_acknowledgement |= (record.header.flags & RecordHeader::kIsUnreported) == 0;
    if (record.header.kind == RecordKind::kGrant) {
      sender_.handle_grant(record.header);
    } else if (record.header.kind == RecordKind::kReadRequest) {
      reads_.handle_request(record.header);
    } else {
      handle_message(record);
    }
  }
  if (matcher_.get_buffered_size() > earlier_buffered_size && !has_failed()) {
    check_buffer_limit();
  }
}

void Channel::check_buffer_limit() {
  const std::size_t limit = context_.settings.buffer_limit;
  if (matcher_.get_buffered_size() > context_.peer_count * kMaxBufferedSize + limit) {
    const std::string cause = fmt::format(
        "messages without a matching receive exceed {} MiB (SPRAY_BUFFER_LIMIT_MIB) and {} MiB for "
        "each of {} peers; post the receives earlier, or raise that limit",
        limit >> 20, kMaxBufferedSize >> 20, context_.peer_count);
    context_.settings.handle_failure(cause);
    context_.settings.log_error(RunError(cause));
    fail_channel();
  }
}

void Channel::handle_message(Record message) {
  if (has_failed_operations_ && (message.header.flags & RecordHeader::kNeedsReceipt) != 0) {
    // Its send fails, and so may have the receive that was posted for it. As an announcement it
    // fails the receive that matches it, before the peer's later writes with remote data complete.
    message.header.kind = RecordKind::kAnnouncement;
    message.header.flags &= RecordHeader::kIsTagged | RecordHeader::kHasRemoteData;
    message.payload = {};
  }
  const std::uint64_t sequence = receiver_.accept_message(message.header);
  if (const auto receive = matcher_.take_receive(peer_, message.header)) {
    receiver_.deliver_message(sequence, message, *receive);
  } else {
    matcher_.add_message(
        {peer_, sequence, message.header, {message.payload.begin(), message.payload.end()}});
  }
}

// The connection is ordered, so grants go before payloads: behind one, a grant would keep the
// opposite direction idle.
void Channel::flush_writes() {
  if (!has_failed()) {
    run_or_fail([this] {
      release_ring_if_due();
      receiver_.flush_credit();
      receiver_.flush_receipts();
      receiver_.flush_grants();
      ring_writer_.flush_requests();
      sender_.flush_sends();
      reads_.flush_replies();
      release_ring_if_due();
      writes_.flush_entries();
    });
  } else if (is_failure_handled_) {
    writes_.flush_entries();
    fail_waiting_operations(writes_.get_failure());
    if (is_ring_recalled_ && receive_ring_ && !receive_ring_->may_have_record()) {
      receive_ring_.reset();
    }
  }
}

void Channel::report_failure() {
  run_or_fail([this] { writes_.report_failure(); });
}

bool Channel::check_liveness() {
  if (has_failed()) {
    if (peer_use_ == PeerUse::kNamed) {
      report_failure();
    }
    return false;
  }
  const bool depends_on_peer = std::exchange(has_retried_operation_, false) ||
                               matcher_.has_receive(peer_) || sender_.is_waiting() ||
                               receiver_.is_waiting() || reads_.is_waiting() ||
                               (is_ring_recalled_ && receive_ring_);
  if (!depends_on_peer || !writes_.is_empty()) {
    return false;
  }
  // A notification fetches the report of a peer whose side has failed, but stays in the queue of
  // one that does not poll. Their number therefore grows with the logarithm of the time.
  if (std::has_single_bit(++unanswered_check_count_)) {
    writes_.append_status(PeerStatus::kWaiting);
  } else {
    writes_.append_empty_write();
  }
  return true;
}

void Channel::remove_peer() {
  peer_use_ = PeerUse::kRemoved;
  is_ring_release_due_ = true;
  if (receive_ring_ && !std::exchange(is_ring_recalled_, true)) {
    writes_.append_notification({NotificationKind::kRingRecall});
  }
}

void Channel::release_ring_if_due() {
  if (is_ring_release_due_ && !sender_.needs_ring()) {
    is_ring_release_due_ = false;
    ring_writer_.release_ring();
  }
}

void Channel::revoke_regions() {
  is_failure_handled_ = has_failed();
  if (receive_ring_) {
    receive_ring_->revoke_region();
  }
  receiver_.revoke_regions();
  reads_.revoke_regions();
}

void Channel::fail_waiting_operations(spray_write_status status) {
  has_failed_operations_ = true;
  has_lost_receive_ |= receiver_.is_waiting() || matcher_.has_receive(peer_);
  sender_.fail_sends(status);
  receiver_.fail_receives(status);
  reads_.fail_reads(status);
  for (const Operation& receive : matcher_.take_receives(peer_)) {
    context_.receive_completions.push_back(context_.end_operation(receive, status));
  }
}

}  // namespace spray::messaging
