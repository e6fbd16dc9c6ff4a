#include "host/messaging/ring_writer.hpp"

#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {
namespace {

// Joining longer records would copy them again as their buffer grows, and save no packet. The copy
// of a longer payload costs more than a separate write for its header.
constexpr std::size_t kMaxJoinedSize = 32 << 10;

}  // namespace

WriteQueue::Entry* RingWriter::append_record(RecordHeader header,
                                             std::span<const std::byte> payload,
                                             bool is_payload_stable) {
  if (!std::exchange(is_requested_, true)) {
    writes_.append_notification({NotificationKind::kRingRequest});
  }
  // A record does not wrap around: it skips the rest of the ring.
  const std::size_t size = sizeof(header) + payload.size();
  const bool is_wrapping = offset_ + size > ring_size_;
  const std::size_t required_size = size + (is_wrapping ? ring_size_ - offset_ : 0);
  if (ring_size_ == 0 || required_size > free_size_) {
    return nullptr;
  }
  const std::size_t offset = is_wrapping ? 0 : offset_;
  header.stream_offset = stream_offset_;
  stream_offset_ += static_cast<std::uint32_t>(size);
  offset_ = offset + size;
  free_size_ -= required_size;
  const auto header_bytes = std::as_bytes(std::span{&header, 1});
  if (is_payload_stable && size > kMaxJoinedSize) {
    writes_.append_write({key_, offset}, {}, std::nullopt)
        .staged_bytes.assign(header_bytes.begin(), header_bytes.end());
    return &writes_.append_write(
        {key_, offset + sizeof(header)}, payload,
        Notification{NotificationKind::kRecords, static_cast<std::uint32_t>(offset) | kIsSplit});
  }
  WriteQueue::Entry* entry = writes_.find_last_deferred_entry();
  if (entry == nullptr || entry->write.key != key_ || entry->staged_bytes.empty() || is_wrapping ||
      entry->staged_bytes.size() + size > kMaxJoinedSize) {
    entry = &writes_.append_write(
        {key_, offset}, {},
        Notification{NotificationKind::kRecords, static_cast<std::uint32_t>(offset)});
    entry->staged_bytes.reserve(size);
  }
  for (const auto bytes : {header_bytes, payload}) {
    entry->staged_bytes.insert(entry->staged_bytes.end(), bytes.begin(), bytes.end());
  }
  return entry;
}

void RingWriter::flush_requests() {
  while (!requests_.empty() && append_record(requests_.front()) != nullptr) {
    requests_.pop_front();
  }
}

void RingWriter::handle_size(std::uint32_t size) {
  check_protocol(size >= kMinRingSize && size <= kMaxRingSize, "a ring size outside its bounds");
  offered_size_ = size;
}

void RingWriter::handle_key(spray_key key) {
  check_protocol(offered_size_ != 0 && ring_size_ == 0,
                 "a ring key without a size, or a second one");
  stream_offset_ = key_ = key;
  ring_size_ = free_size_ = offered_size_;
  writes_.set_ring_key(key);
}

void RingWriter::release_ring() {
  if (ring_size_ != 0) {
    writes_.set_ring_key(0);
    writes_.append_notification({NotificationKind::kRingRelease});
    ring_size_ = offset_ = 0;
    is_requested_ = false;
  }
}

}  // namespace spray::messaging
