#include "provider/read_queue.hpp"

#include <utility>

#include "base/error.hpp"

namespace spray::provider {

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
  SPRAY_CHECK(status <= SPRAY_WRITE_OUT_OF_BOUNDS);
  next_status_ = static_cast<spray_write_status>(status);
}

void ReadQueue::handle_reply(std::uint32_t id) {
  if (reads_.empty() || reads_.front().id != id) {
    return;  // The read has already failed.
  }
  context_.finish_transmit(reads_.front().operation, std::exchange(next_status_, SPRAY_WRITE_OK));
  reads_.pop_front();
}

void ReadQueue::fail_reads(spray_write_status status) {
  for (const Read& read : std::exchange(reads_, {})) {
    context_.finish_transmit(read.operation, status);
  }
}

void ReadQueue::answer_request(const RecordHeader& request) {
  const Notification reply{NotificationKind::kReadReply, request.id};
  const auto refuse_request = [&](spray_write_status status) {
    writes_.append_notification({NotificationKind::kReadStatus, status});
    writes_.append_notification(reply);
  };
  const auto region = context_.readable_regions.find(request.region_key);
  if (region == context_.readable_regions.end()) {
    refuse_request(SPRAY_WRITE_INVALID_KEY);
    return;
  }
  auto& [memory, reply_count] = region->second;
  if (request.region_offset > memory.size() ||
      request.size > memory.size() - request.region_offset) {
    refuse_request(SPRAY_WRITE_OUT_OF_BOUNDS);
    return;
  }
  const auto source = memory.subspan(request.region_offset, request.size);
  writes_.append_payload(request.destination_key, source, reply).attach_counter(reply_count);
}

}  // namespace spray::provider
