#include "provider/message_sender.hpp"

#include <utility>

#include "base/error.hpp"
#include "provider/limits.hpp"

namespace spray::provider {

bool MessageSender::post_send(const Operation& operation) {
  if (backlog_.empty() && append_message(operation)) {
    return true;
  }
  if (!operation.is_injected) {
    backlog_.push_back(operation);
  }
  return !operation.is_injected;
}

void MessageSender::flush_sends() {
  finish_unconfirmed_sends(SPRAY_WRITE_OK);
  while (!backlog_.empty() && append_message(backlog_.front())) {
    backlog_.pop_front();
  }
  // In one post with a payload, a grant could arrive after most of it. The two directions of an
  // exchange would then take turns.
  if (!grants_.empty()) {
    writes_.flush_entries();
  }
  for (const RecordHeader& grant : std::exchange(grants_, {})) {
    append_payload(grant);
  }
}

bool MessageSender::append_message(const Operation& operation) {
  const int flags = (operation.is_tagged() ? RecordHeader::kIsTagged : 0) |
                    (operation.remote_data ? RecordHeader::kHasRemoteData : 0);
  const RecordHeader header{.flags = static_cast<std::uint16_t>(flags),
                            .size = operation.buffer.size(),
                            .remote_data = operation.remote_data.value_or(0),
                            .tag = operation.tag};
  // An inject call has ended for the application, which may close the endpoint before any match.
  const bool has_ended = operation.is_injected && !operation.reports_success;
  // A rendezvous ends in the receive buffer, which satisfies every completion level.
  const bool is_eager =
      has_ended || (operation.level != CompletionLevel::kMatch &&
                    header.size <= compute_max_eager_size(ring_.get_ring_size()) &&
                    buffered_size_ + compute_buffered_size(header.size) <= kMaxBufferedSize);
  return is_eager ? append_eager_message(operation, header)
                  : append_announcement(operation, header);
}

bool MessageSender::append_eager_message(const Operation& operation, RecordHeader header) {
  const bool needs_receipt = operation.level == CompletionLevel::kDelivery;
  if (needs_receipt) {
    header.flags |= RecordHeader::kNeedsReceipt;
  }
  WriteQueue::Entry* entry = ring_.append_record(header, operation.buffer);
  if (entry == nullptr) {
    return false;
  }
  buffered_size_ += compute_buffered_size(header.size);
  if (needs_receipt) {
    unconfirmed_sends_.push_back({operation});
  } else {
    entry->operations.push_back(operation);
  }
  return true;
}

bool MessageSender::append_announcement(const Operation& operation, RecordHeader header) {
  do {
    last_id_ = (last_id_ + 1) & kNotificationValueMask;
  } while (announced_sends_.contains(last_id_));
  header.kind = RecordKind::kAnnouncement;
  header.id = last_id_;
  if (ring_.append_record(header) == nullptr) {
    return false;
  }
  const auto copied_bytes = operation.buffer.first(operation.is_injected ? header.size : 0);
  announced_sends_[header.id] = {operation, {copied_bytes.begin(), copied_bytes.end()}};
  ++context_.announced_count;
  return true;
}

void MessageSender::append_payload(const RecordHeader& grant) {
  const auto node = announced_sends_.extract(grant.id);
  SPRAY_CHECK(!node.empty() && grant.size <= node.mapped().operation.buffer.size());
  --context_.announced_count;
  auto& [operation, injected_bytes] = node.mapped();
  std::size_t& write_count =
      unconfirmed_sends_.emplace_back(UnconfirmedSend{operation}).write_count;
  WriteQueue::Entry& entry =
      writes_.append_payload(grant.destination_key, operation.buffer.first(grant.size),
                             {NotificationKind::kPayload, grant.id}, write_count);
  injected_bytes.resize(operation.is_injected ? grant.size : 0);
  entry.staged_bytes = std::move(injected_bytes);
}

void MessageSender::finish_unconfirmed_sends(spray_write_status failure) {
  while (!unconfirmed_sends_.empty() && unconfirmed_sends_.front().write_count == 0 &&
         (receipt_count_ != 0 || failure != SPRAY_WRITE_OK)) {
    const bool has_receipt = receipt_count_ != 0;
    writes_.finish_transmit(unconfirmed_sends_.front().operation,
                            has_receipt ? SPRAY_WRITE_OK : failure);
    unconfirmed_sends_.pop_front();
    receipt_count_ -= has_receipt ? 1 : 0;
  }
}

void MessageSender::fail_sends(spray_write_status status) {
  has_failed_ = true;
  grants_.clear();
  context_.announced_count -= announced_sends_.size();
  for (const auto& [id, send] : std::exchange(announced_sends_, {})) {
    writes_.finish_transmit(send.operation, status);
  }
  finish_unconfirmed_sends(status);
  for (const Operation& operation : std::exchange(backlog_, {})) {
    writes_.finish_transmit(operation, status);
  }
}

}  // namespace spray::provider
