#include "host/messaging/message_sender.hpp"

#include <algorithm>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {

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
  append_probe();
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

void MessageSender::handle_grant(const RecordHeader& grant) {
  if (has_failed_) {
    return;
  }
  const auto send = announced_sends_.find(grant.id);
  check_protocol(send != announced_sends_.end() && !send->second.is_granted,
                 "a grant whose id is not that of an announced message");
  check_protocol(grant.size <= send->second.operation.buffer.size(),
                 "a grant whose size exceeds its message");
  send->second.is_granted = true;
  grants_.push_back(grant);
}

void MessageSender::handle_receipts(std::uint32_t count) {
  if (!has_failed_) {
    check_protocol(receipt_count_ + count <= last_receipt_number_, "more receipts than are due");
    receipt_count_ += count;
  }
}

bool MessageSender::append_message(const Operation& operation) {
  const int flags = (operation.is_tagged ? RecordHeader::kIsTagged : 0) |
                    (operation.remote_data ? RecordHeader::kHasRemoteData : 0);
  const RecordHeader header{.flags = static_cast<std::uint16_t>(flags),
                            .size = operation.buffer.size(),
                            .remote_data = operation.remote_data.value_or(0),
                            .tag = operation.tag};
  // An inject call has ended for the application, which may close the endpoint before any match.
  if (operation.is_injected && !operation.reports_success) {
    return window_.admit_inject() && append_eager_message(operation, header);
  }
  // A rendezvous ends in the receive buffer, which satisfies every completion level.
  const bool is_eager = operation.level != CompletionLevel::kMatch &&
                        header.size <= compute_max_eager_size(ring_.get_ring_size()) &&
                        window_.admits_send(header.size);
  return is_eager ? append_eager_message(operation, header)
                  : append_announcement(operation, header);
}

bool MessageSender::append_eager_message(const Operation& operation, RecordHeader header) {
  const bool needs_receipt = operation.level == CompletionLevel::kDelivery;
  const std::uint64_t irrevocable_number = writes_.get_last_irrevocable_number();
  const bool is_tentative = !writes_.has_completed(irrevocable_number);
  if (needs_receipt) {
    header.flags |= RecordHeader::kNeedsReceipt;
  } else if (is_tentative) {
    header.flags |= RecordHeader::kNeedsReceipt | RecordHeader::kIsProbed;
  } else if (!operation.reports_success) {
    header.flags |= RecordHeader::kIsUnreported;
  }
  // A send with a receipt can fail before its write has ended.
  WriteQueue::Entry* entry =
      ring_.append_record(header, operation.buffer, /*is_payload_stable=*/!needs_receipt &&
                                                        !is_tentative && !operation.is_injected);
  if (entry == nullptr) {
    return false;
  }
  window_.add_message(header.size);
  if (needs_receipt) {
    unconfirmed_sends_.push_back({operation, ++last_receipt_number_});
  } else if (is_tentative) {
    unprobed_sends_.push_back({operation, ++last_receipt_number_, irrevocable_number});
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
  --context_.announced_count;
  auto& [operation, injected_bytes, is_granted] = node.mapped();
  std::size_t& write_count =
      unconfirmed_sends_.emplace_back(UnconfirmedSend{operation, ++last_receipt_number_})
          .write_count;
  WriteQueue::Entry& entry =
      writes_.append_payload(grant.destination_key, operation.buffer.first(grant.size),
                             {NotificationKind::kPayload, grant.id}, write_count);
  injected_bytes.resize(operation.is_injected ? grant.size : 0);
  entry.staged_bytes = std::move(injected_bytes);
}

void MessageSender::append_probe() {
  const auto end = std::ranges::find_if(unprobed_sends_, [this](const TentativeSend& send) {
    return !writes_.has_completed(send.write_number);
  });
  if (end == unprobed_sends_.begin()) {
    return;
  }
  writes_.append_ring_probe(end == unprobed_sends_.end()
                                ? std::optional{make_status_notification(PeerStatus::kProbed)}
                                : std::nullopt);
  for (auto send = unprobed_sends_.begin(); send != end; ++send) {
    send->write_number = writes_.get_last_number();
  }
  probed_sends_.splice(probed_sends_.end(), unprobed_sends_, unprobed_sends_.begin(), end);
}

void MessageSender::finish_unconfirmed_sends(spray_write_status failure) {
  // Returns false if the first of `sends` must wait.
  const auto finish_first_send = [&](auto& sends, bool has_successful_probe) {
    const bool is_confirmed =
        has_successful_probe || sends.front().receipt_number <= receipt_count_;
    if (!is_confirmed && failure == SPRAY_WRITE_OK) {
      return false;
    }
    writes_.finish_transmit(sends.front().operation, is_confirmed ? SPRAY_WRITE_OK : failure);
    sends.pop_front();
    return true;
  };
  while (
      !probed_sends_.empty() &&
      finish_first_send(probed_sends_, writes_.has_completed(probed_sends_.front().write_number))) {
  }
  while (!unprobed_sends_.empty() && finish_first_send(unprobed_sends_, false)) {
  }
  while (!unconfirmed_sends_.empty() && unconfirmed_sends_.front().write_count == 0 &&
         finish_first_send(unconfirmed_sends_, false)) {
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

}  // namespace spray::messaging
