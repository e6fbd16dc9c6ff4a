#include "host/messaging/message_receiver.hpp"

#include <algorithm>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {

std::uint64_t MessageReceiver::accept_message(const RecordHeader& header) {
  if ((header.flags & RecordHeader::kNeedsReceipt) != 0) {
    add_receipt(next_sequence_, (header.flags & RecordHeader::kIsProbed) != 0);
  }
  return next_sequence_++;
}

void MessageReceiver::add_receipt(std::uint64_t sequence, bool is_probed) {
  unacknowledged_receipts_[sequence] = is_probed;
  unsent_receipts_.push_back(sequence);
  has_unprobed_message_ |= is_probed;
}

bool MessageReceiver::awaits_receipt(std::uint64_t sequence) const {
  const auto receipt = unacknowledged_receipts_.find(sequence);
  return receipt != unacknowledged_receipts_.end() &&
         !(receipt->second && sequence < probed_sequence_end_);
}

void MessageReceiver::handle_probe() {
  has_unprobed_message_ = false;
  probed_sequence_end_ = next_sequence_;
  report_completions();
}

void MessageReceiver::deliver_message(std::uint64_t sequence, const Record& message,
                                      const Operation& receive) {
  consume_message(sequence, message, receive, make_receive_entry(receive, message.header));
}

void MessageReceiver::discard_message(std::uint64_t sequence, const Record& message,
                                      const std::optional<Completion>& entry) {
  consume_message(sequence, message, std::nullopt, entry);
}

void MessageReceiver::consume_message(std::uint64_t sequence, const Record& message,
                                      const std::optional<Operation>& receive,
                                      const std::optional<Completion>& entry) {
  const RecordHeader& header = message.header;
  std::span<std::byte> destination;
  if (receive) {
    destination = receive->buffer.first(std::min(header.size, receive->buffer.size()));
  }
  if (header.kind == RecordKind::kAnnouncement) {
    matched_receives_.push_back({header.id, sequence, receive, destination, header.tag});
    pending_completions_[sequence].entry = entry;
    return;
  }
  std::copy_n(message.payload.begin(), destination.size(), destination.begin());
  add_ready_completion(sequence, entry);
  unreported_credit_ += static_cast<std::uint32_t>(compute_buffered_size(header.size));
  if (unreported_credit_ >= kBufferCreditThreshold) {
    append_credit();
  }
}

void MessageReceiver::append_credit() {
  writes_.append_notification(
      {NotificationKind::kBufferCredit, std::exchange(unreported_credit_, 0)});
  is_sender_blocked_ = false;
}

void MessageReceiver::flush_credit() {
  if (is_sender_blocked_ && unreported_credit_ != 0) {
    append_credit();
  }
}

void MessageReceiver::extend_buffer() {
  writes_.append_notification(make_status_notification(PeerStatus::kBufferExtended));
  is_sender_blocked_ = false;
}

void MessageReceiver::handle_payload(std::uint32_t id, std::uint64_t size) {
  check_protocol(!granted_receives_.empty() && granted_receives_.front().id == id &&
                     size == compute_last_part_size(granted_receives_.front().destination.size(),
                                                    kMaxPayloadWriteSize),
                 "a payload whose id or size is not that of the oldest grant");
  pending_completions_[granted_receives_.front().sequence].is_ready = true;
  add_receipt(granted_receives_.front().sequence, /*is_probed=*/false);
  granted_receives_.pop_front();
}

void MessageReceiver::handle_remote_write(std::uint64_t size, std::uint32_t remote_data) {
  add_ready_completion(
      next_sequence_++,
      Completion{.size = size, .remote_data = remote_data, .kind = OperationKind::kRemoteWrite});
}

// A closing endpoint has discarded its receives, so it confirms nothing.
void MessageReceiver::flush_receipts() {
  for (; !sent_receipts_.empty() && writes_.has_completed(sent_receipts_.front().write_number);
       sent_receipts_.pop_front()) {
    unacknowledged_receipts_.erase(sent_receipts_.front().sequence);
  }
  report_completions();
  if (unsent_receipts_.empty() || context_.is_closing) {
    return;
  }
  const auto count = static_cast<std::uint32_t>(unsent_receipts_.size());
  const auto is_probed = [this](std::uint64_t sequence) {
    return unacknowledged_receipts_.at(sequence);
  };
  if (std::ranges::all_of(unsent_receipts_, is_probed)) {
    // After its probe the peer may close, and a close must not wait for this write's timeout.
    writes_.append_notification({NotificationKind::kReceipt, count})
        .attach_counter(optional_receipt_write_count_);
  } else {
    writes_.append_receipts(count);
  }
  for (const std::uint64_t sequence : std::exchange(unsent_receipts_, {})) {
    sent_receipts_.push_back({sequence, writes_.get_last_number()});
  }
}

void MessageReceiver::flush_grants() {
  while (!matched_receives_.empty() && !context_.is_closing) {
    GrantedReceive& receive = matched_receives_.front();
    // A registration costs a round trip to a simulated cluster. Granted receives end in order, so
    // consecutive empty ones share the region of the last.
    const bool shares_region = receive.destination.empty() && !granted_receives_.empty() &&
                               granted_receives_.back().destination.empty();
    receive.region = shares_region ? std::move(granted_receives_.back().region)
                                   : context_.endpoint.register_memory(receive.destination);
    ring_.queue_request({.kind = RecordKind::kGrant,
                         .id = receive.id,
                         .size = receive.destination.size(),
                         .destination_key = receive.region.get_key()});
    granted_receives_.splice(granted_receives_.end(), matched_receives_, matched_receives_.begin());
  }
}

void MessageReceiver::revoke_regions() {
  // An exception in flush_grants leaves a matched receive with a region.
  for (auto* receives : {&matched_receives_, &granted_receives_}) {
    for (GrantedReceive& receive : *receives) {
      receive.region = {};
    }
  }
}

void MessageReceiver::fail_receives(spray_write_status status) {
  unacknowledged_receipts_.clear();
  unsent_receipts_.clear();
  sent_receipts_.clear();
  granted_receives_.splice(granted_receives_.end(), matched_receives_);
  for (const GrantedReceive& receive : std::exchange(granted_receives_, {})) {
    PendingCompletion& completion = pending_completions_[receive.sequence];
    completion.is_ready = true;
    if (receive.operation) {
      completion.entry.emplace(context_.end_operation(*receive.operation, status)).tag =
          receive.message_tag;
    }
  }
  report_completions();
}

void MessageReceiver::add_ready_completion(std::uint64_t sequence,
                                           const std::optional<Completion>& entry) {
  if (entry && pending_completions_.empty() && !awaits_receipt(sequence)) {
    context_.receive_completions.push_back(*entry);
    return;
  }
  pending_completions_[sequence] = {entry, true};
  report_completions();
}

void MessageReceiver::report_completions() {
  for (auto first = pending_completions_.begin();
       first != pending_completions_.end() && first->second.is_ready &&
       !awaits_receipt(first->first);
       first = pending_completions_.erase(first)) {
    if (const std::optional<Completion>& entry = first->second.entry) {
      context_.receive_completions.push_back(*entry);
    }
  }
}

}  // namespace spray::messaging
