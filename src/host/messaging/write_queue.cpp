#include "host/messaging/write_queue.hpp"

#include <algorithm>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {
namespace {

std::uint32_t encode_notification(Notification notification) {
  return static_cast<std::uint32_t>(notification.kind) << kNotificationValueBitCount |
         (notification.value & kNotificationValueMask);
}

spray_write make_write(spray_peer peer, RmaTarget target, std::span<const std::byte> source,
                       std::optional<Notification> notification) {
  spray_write write{};
  write.peer = peer;
  write.key = target.key;
  write.remote_offset = target.offset;
  write.source = source.data();
  write.size = source.size();
  if (notification) {
    write.flags = SPRAY_WRITE_WITH_IMMEDIATE;
    write.immediate = encode_notification(*notification);
  }
  return write;
}

bool is_rejected_rma_write(const WriteQueue::Entry& entry, spray_write_status status) {
  return (status == SPRAY_WRITE_INVALID_KEY || status == SPRAY_WRITE_OUT_OF_BOUNDS) &&
         entry.rejection == SPRAY_WRITE_OK && !entry.operations.empty() &&
         entry.operations.front().kind == OperationKind::kWrite;
}

}  // namespace

WriteQueue::Entry& WriteQueue::append_write(RmaTarget target, std::span<const std::byte> source,
                                            std::optional<Notification> notification) {
  if (notification && has_upper_bits(notification->kind) &&
      notification->value >> kNotificationValueBitCount != upper_bits_) {
    upper_bits_ = notification->value >> kNotificationValueBitCount;
    append_entry({contact_key_}, {}, Notification{NotificationKind::kUpperBits, upper_bits_});
  }
  return append_entry(target, source, notification);
}

WriteQueue::Entry& WriteQueue::append_entry(RmaTarget target, std::span<const std::byte> source,
                                            std::optional<Notification> notification) {
  Entry& entry = deferred_entries_.emplace_back(
      Entry{.write = make_write(peer_, target, source, notification)});
  if (target.key == contact_key_) {
    last_irrevocable_number_ = get_last_number();
  }
  return entry;
}

WriteQueue::Entry& WriteQueue::append_payload(spray_key key, std::span<const std::byte> source,
                                              Notification notification, std::size_t& write_count) {
  std::size_t offset = 0;
  for (; source.size() - offset > kMaxPayloadWriteSize; offset += kMaxPayloadWriteSize) {
    append_write({key, offset}, source.subspan(offset, kMaxPayloadWriteSize), std::nullopt)
        .attach_counter(write_count);
  }
  Entry& entry = append_write({key, offset}, source.subspan(offset), notification);
  entry.attach_counter(write_count);
  return entry;
}

void WriteQueue::begin_transmit(const Operation& operation) {
  ++context_.transmit_count;
  ++transmit_count_;
  unobserved_count_ += operation.is_unobserved() ? 1 : 0;
}

void WriteQueue::finish_transmit(const Operation& operation, spray_write_status status) {
  --context_.transmit_count;
  --transmit_count_;
  has_lost_transmit_ |= status != SPRAY_WRITE_OK && status == failure_;
  unobserved_count_ -= operation.is_unobserved() ? 1 : 0;
  if (status != SPRAY_WRITE_OK || operation.reports_success) {
    context_.transmit_completions.push_back(context_.end_operation(operation, status));
  }
  if (status != SPRAY_WRITE_OK && context_.is_closing && operation.is_unobserved()) {
    context_.close_status = status;
  }
}

// libspray delays a write by a round trip if it overlaps an outstanding one, unless it repeats the
// previous write from the same source address. Equal consecutive sources therefore share one copy.
WriteQueue::SharedBytes WriteQueue::copy_injected_bytes(std::span<const std::byte> source) const {
  if (!entries_.empty()) {
    const SharedBytes& previous_bytes = entries_.back().injected_bytes;
    if (previous_bytes && std::ranges::equal(*previous_bytes, source)) {
      return previous_bytes;
    }
  }
  return std::make_shared<const std::vector<std::byte>>(source.begin(), source.end());
}

bool WriteQueue::post_rma_write(const Operation& operation, RmaTarget target) {
  // The write may need a kUpperBits too.
  if (get_free_write_count() < deferred_entries_.size() + 2) {
    return false;
  }
  std::optional<Notification> notification;
  if (operation.remote_data) {
    notification = {NotificationKind::kRemoteWrite, *operation.remote_data};
  }
  std::span<const std::byte> source = operation.buffer;
  SharedBytes injected_bytes;
  if (operation.is_injected) {
    injected_bytes = copy_injected_bytes(source);
    source = *injected_bytes;
  }
  Entry& entry = append_write(target, source, notification);
  entry.injected_bytes = std::move(injected_bytes);
  entry.operations.push_back(operation);
  try {
    flush_entries();
  } catch (const Error& error) {
    if (error.get_result() != SPRAY_ERROR_INVALID_ARGUMENT) {
      context_.settings.handle_failure(error.what());
    }
    deferred_entries_.pop_back();
    last_irrevocable_number_ = std::min(last_irrevocable_number_, get_last_number());
    throw;
  }
  last_irrevocable_number_ = get_last_number();
  return true;
}

void WriteQueue::flush_entries() {
  while (failure_ != SPRAY_WRITE_OK && !deferred_entries_.empty()) {
    finish_first_entry(deferred_entries_, failure_);
  }
  post_deferred_entries();
}

void WriteQueue::report_failure() {
  flush_entries();
  if (has_unreported_status() && entries_.empty() && has_contact_key() &&
      get_free_write_count() != 0) {
    context_.endpoint.reset_peer(peer_);
    append_status(get_failure_status());
    post_deferred_entries();
    outstanding_report_ = get_failure_status();
  }
}

void WriteQueue::handle_failure_report() {
  reported_status_ = std::max(reported_status_, PeerStatus::kFailed);
  fail_queue(SPRAY_WRITE_TIMEOUT);
}

// No write may overtake those that wait to be posted again. libspray's error state does not ensure
// that, since spray_connect_peer clears it.
std::size_t WriteQueue::get_free_write_count() const {
  if (flushed_count_ != 0) {
    return 0;
  }
  const std::size_t count = SPRAY_MAX_OUTSTANDING_WRITES - context_.write_count;
  return repost_window_ ? std::min(count, *repost_window_ - entries_.size()) : count;
}

void WriteQueue::post_deferred_entries() {
  const std::size_t count = std::min(deferred_entries_.size(), get_free_write_count());
  if (count == 0) {
    return;
  }
  std::vector<spray_write> writes;
  writes.reserve(count);
  auto entry = deferred_entries_.begin();
  for (; writes.size() < count; ++entry) {
    spray_write& write = writes.emplace_back(entry->write);
    write.flags |= context_.settings.has_high_priority ? SPRAY_WRITE_HIGH_PRIORITY : 0;
    if (!entry->staged_bytes.empty()) {
      write.source = entry->staged_bytes.data();
      write.size = entry->staged_bytes.size();
    }
  }
  context_.endpoint.post_writes(writes);
  context_.write_count += count;
  entries_.splice(entries_.end(), deferred_entries_, deferred_entries_.begin(), entry);
  if (deferred_entries_.empty()) {
    repost_window_.reset();
  }
}

void WriteQueue::handle_completion(spray_write_status status) {
  if (const auto report = std::exchange(outstanding_report_, std::nullopt)) {
    // The contact key is invalid only if the peer has closed.
    if (status == SPRAY_WRITE_OK || status == SPRAY_WRITE_INVALID_KEY) {
      reported_status_ = *report;
    } else {
      has_failed_report_ = true;
    }
  }
  --context_.write_count;
  if (status == SPRAY_WRITE_FLUSHED && failure_ == SPRAY_WRITE_OK) {
    ++flushed_count_;
  } else if (Entry& entry =
                 *std::next(entries_.begin(), static_cast<std::ptrdiff_t>(flushed_count_));
             status == SPRAY_WRITE_OK) {
    completed_count_ += failure_ == SPRAY_WRITE_OK ? 1 : 0;
    if (repost_window_ && entry.rejection == SPRAY_WRITE_OK) {
      ++*repost_window_;
    }
    finish_first_entry(entries_, entry.rejection);
  } else if (failure_ == SPRAY_WRITE_OK && is_rejected_rma_write(entry, status)) {
    entry.write = make_write(peer_, {contact_key_}, {}, std::nullopt);
    entry.rejection = status;
    ++flushed_count_;
  } else {
    // A peer revokes the protocol's regions when it closes, or has timed out on this endpoint.
    fail_queue(status == SPRAY_WRITE_INVALID_KEY ? SPRAY_WRITE_TIMEOUT : status);
    finish_first_entry(entries_, failure_);
  }
  if (flushed_count_ != 0 && flushed_count_ == entries_.size()) {
    context_.endpoint.reset_peer(peer_);
    deferred_entries_.splice(deferred_entries_.begin(), entries_);
    flushed_count_ = 0;
    repost_window_ = 2;  // The replacement of the rejected write, and the next write.
  }
}

void WriteQueue::fail_queue(spray_write_status status) {
  if (failure_ == SPRAY_WRITE_OK) {
    failure_ = status;
  }
  for (; flushed_count_ != 0; --flushed_count_) {
    finish_first_entry(entries_, failure_);
  }
}

void WriteQueue::finish_first_entry(std::list<Entry>& entries, spray_write_status status) {
  const Entry& entry = entries.front();
  for (const Operation& operation : entry.operations) {
    finish_transmit(operation, status);
  }
  if (entry.counter != nullptr) {
    *entry.counter -= entry.counter_increment;
  }
  entries.pop_front();
}

}  // namespace spray::messaging
