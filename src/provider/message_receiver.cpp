#include "provider/message_receiver.hpp"

#include <algorithm>
#include <utility>

#include "provider/limits.hpp"

namespace spray::provider {

std::uint64_t MessageReceiver::accept_message(const RecordHeader& header) {
  unreported_receipt_count_ += (header.flags & RecordHeader::kNeedsReceipt) != 0 ? 1 : 0;
  return next_sequence_++;
}

void MessageReceiver::deliver_message(std::uint64_t sequence, const Record& message,
                                      const std::optional<Operation>& receive) {
  const RecordHeader& header = message.header;
  std::span<std::byte> destination;
  std::optional<fi_cq_err_entry> entry;
  if (receive) {
    destination = receive->buffer.first(std::min(header.size, receive->buffer.size()));
    entry = make_receive_entry(*receive, header);
  }
  if (header.kind == RecordKind::kAnnouncement) {
    granted_receives_.push_back(
        {header.id, sequence, receive, context_.endpoint.register_memory(destination)});
    ring_.queue_request({.kind = RecordKind::kGrant,
                         .id = header.id,
                         .size = destination.size(),
                         .destination_key = granted_receives_.back().region.get_key()});
    if (receive) {
      pending_completions_[sequence].entry = entry;
    }
    return;
  }
  std::copy_n(message.payload.begin(), destination.size(), destination.begin());
  add_ready_completion(sequence, entry);
  unreported_credit_ += static_cast<std::uint32_t>(sizeof(header) + header.size);
  if (unreported_credit_ >= kBufferCreditThreshold) {
    writes_.append_notification(
        {NotificationKind::kBufferCredit, std::exchange(unreported_credit_, 0)});
  }
}

void MessageReceiver::handle_payload(std::uint32_t id) {
  if (granted_receives_.empty() || granted_receives_.front().id != id) {
    return;  // The receive has already failed. Without a receipt, so does the send.
  }
  pending_completions_[granted_receives_.front().sequence].is_ready = true;
  granted_receives_.pop_front();
  ++unreported_receipt_count_;
  report_completions();
}

void MessageReceiver::handle_remote_write(std::uint64_t size, std::uint32_t remote_data) {
  fi_cq_err_entry entry{};
  entry.flags = FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA;
  entry.len = size;
  entry.data = remote_data;
  add_ready_completion(next_sequence_++, entry);
}

void MessageReceiver::flush_receipts() {
  if (unreported_receipt_count_ != 0) {
    const std::uint32_t count = std::exchange(unreported_receipt_count_, 0);
    writes_.append_notification({NotificationKind::kReceipt, count})
        .attach_counter(context_.unobserved_count);
  }
}

void MessageReceiver::fail_receives(spray_write_status status) {
  for (const GrantedReceive& receive : std::exchange(granted_receives_, {})) {
    if (receive.operation) {
      pending_completions_[receive.sequence] = {make_status_entry(*receive.operation, status),
                                                true};
    }
  }
  report_completions();
}

void MessageReceiver::add_ready_completion(std::uint64_t sequence,
                                           const std::optional<fi_cq_err_entry>& entry) {
  pending_completions_[sequence] = {entry, true};
  report_completions();
}

void MessageReceiver::report_completions() {
  for (auto first = pending_completions_.begin();
       first != pending_completions_.end() && first->second.is_ready;
       first = pending_completions_.erase(first)) {
    if (const std::optional<fi_cq_err_entry>& entry = first->second.entry) {
      context_.receive_completions.push_back(*entry);
    }
  }
}

}  // namespace spray::provider
