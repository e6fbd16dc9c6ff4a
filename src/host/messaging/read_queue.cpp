#include "host/messaging/read_queue.hpp"

#include <algorithm>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {
namespace {

constexpr std::size_t kMaxReplyPartSize = 256 << 10;
constexpr std::size_t kMaxStagedReplySize = 4 << 20;  // For each peer.
constexpr std::size_t kWriteOverhead = 512;           // The memory of a write here and in libspray.

}  // namespace

void ReadQueue::post_read(const Operation& operation, RmaTarget target) {
  const std::uint32_t id = next_id_++ & kNotificationValueMask;
  reads_.push_back({id, operation, context_.endpoint.register_memory(operation.buffer)});
  ring_.queue_request({.kind = RecordKind::kReadRequest,
                       .id = id,
                       .size = operation.buffer.size(),
                       .destination_key = reads_.back().region.get_key(),
                       .region_key = target.key,
                       .region_offset = target.offset});
}

void ReadQueue::handle_status(std::uint32_t status) {
  check_protocol(status == SPRAY_WRITE_INVALID_KEY || status == SPRAY_WRITE_OUT_OF_BOUNDS,
                 "an unknown status of a read");
  next_status_ = static_cast<spray_write_status>(status);
}

void ReadQueue::handle_reply(std::uint32_t id, std::uint64_t size) {
  check_protocol(!reads_.empty() && reads_.front().id == id &&
                     (next_status_ != SPRAY_WRITE_OK ||
                      size == compute_last_part_size(reads_.front().operation.buffer.size(),
                                                     kMaxReplyPartSize)),
                 "a reply whose id or size is not that of the oldest read");
  writes_.finish_transmit(reads_.front().operation, std::exchange(next_status_, SPRAY_WRITE_OK));
  reads_.pop_front();
}

void ReadQueue::revoke_regions() {
  for (Read& read : reads_) {
    read.region = {};
  }
}

void ReadQueue::fail_reads(spray_write_status status) {
  replies_.clear();
  for (const Read& read : std::exchange(reads_, {})) {
    writes_.finish_transmit(read.operation, status);
  }
}

void ReadQueue::handle_request(const RecordHeader& request) {
  const auto region = context_.readable_regions.find(request.region_key);
  replies_.push_back(
      {request, region == context_.readable_regions.end() ? nullptr : region->second});
}

void ReadQueue::flush_replies() {
  while (!replies_.empty() && staged_size_ < kMaxStagedReplySize) {
    if (append_reply_part(replies_.front())) {
      replies_.pop_front();
    }
  }
}

bool ReadQueue::append_reply_part(Reply& reply) {
  const RecordHeader& request = reply.request;
  const Notification notification{NotificationKind::kReadReply, request.id};
  const auto refuse_request = [&](spray_write_status status) {
    writes_.append_notification({NotificationKind::kReadStatus, status});
    writes_.append_notification(notification).attach_counter(staged_size_, 2 * kWriteOverhead);
    return true;
  };
  if (!reply.region) {
    return refuse_request(SPRAY_WRITE_INVALID_KEY);
  }
  const std::span<const std::byte> memory = reply.region->memory;
  if (request.region_offset > memory.size() ||
      request.size > memory.size() - request.region_offset) {
    return refuse_request(SPRAY_WRITE_OUT_OF_BOUNDS);
  }
  const auto part = memory.subspan(request.region_offset + reply.copied_size,
                                   std::min(request.size - reply.copied_size, kMaxReplyPartSize));
  const bool is_last = reply.copied_size + part.size() == request.size;
  std::vector bytes(part.begin(), part.end());
  WriteQueue::Entry& entry =
      writes_.append_write({request.destination_key, reply.copied_size}, {},
                           is_last ? std::optional{notification} : std::nullopt);
  entry.staged_bytes = std::move(bytes);
  entry.attach_counter(staged_size_, part.size() + kWriteOverhead);
  reply.copied_size += part.size();
  return is_last;
}

}  // namespace spray::messaging
