#include "transport/write_queue.hpp"

namespace spray::transport {
namespace {

// A repeat of `previous` carries the same bytes, since a source does not change while a write from
// it is outstanding. The order in which the two are placed is therefore immaterial.
bool is_repeat(const QueuedWrite& previous, const QueuedWrite& write) {
  return previous.key == write.key && previous.peer_boot_count == write.peer_boot_count &&
         previous.source_address == write.source_address &&
         previous.remote_offset == write.remote_offset && previous.size == write.size;
}

bool continues_run(const QueuedWrite& previous, const QueuedWrite& write) {
  return is_repeat(previous, write) ||
         (previous.key == write.key && previous.peer_boot_count == write.peer_boot_count &&
          previous.remote_offset + previous.size <= write.remote_offset);
}

}  // namespace

bool has_overlap(const QueuedWrite& first, const QueuedWrite& second) {
  return first.peer_boot_count != second.peer_boot_count ||
         (first.key == second.key &&
          std::max(first.remote_offset, second.remote_offset) <
              std::min(first.remote_offset + first.size, second.remote_offset + second.size));
}

std::uint32_t WriteQueue::push(WritePool& pool, const WriteRequest& request,
                               std::uint32_t packet_count) {
  const std::uint32_t index = pool.allocate();
  pool[index] = QueuedWrite{.remote_offset = request.remote_offset,
                            .source_address = request.source_address,
                            .size = request.size & DataFields::kWriteSizeMask,
                            .peer_boot_count = request.peer_boot_count & kBootCountMask,
                            .has_immediate = request.has_immediate,
                            .priority = request.priority,
                            .is_ordered = false,
                            .parity_row_count = 0,
                            .status = WriteStatus::kOk,
                            .context = request.context,
                            .key = request.key,
                            .immediate = request.immediate,
                            .first_sequence = 0,
                            .packet_count = packet_count,
                            .next = kNoIndex,
                            .spines = {}};
  priority_ = std::max(priority_, request.priority);
  if (is_empty()) {
    oldest_ = index;
    newest_ = kNoIndex;
  } else {
    pool[newest_].next = index;
  }
  if (current_ == kNoIndex) {
    start_write(pool, newest_, index);
  }
  newest_ = index;
  return index;
}

const QueuedWrite& WriteQueue::pop_oldest(WritePool& pool) {
  const QueuedWrite& write = pool[oldest_];
  pool.release(oldest_);
  oldest_ = write.next;
  if (write.priority == Priority::kHigh) {
    priority_ = Priority::kNormal;
    for (std::uint32_t index = oldest_; index != kNoIndex && priority_ == Priority::kNormal;
         index = pool[index].next) {
      priority_ = pool[index].priority;
    }
  }
  return write;
}

std::uint32_t WriteQueue::find_write(const WritePool& pool, std::uint32_t sequence) const {
  if (sequence - acknowledged_sequence_ >= next_sequence_ - acknowledged_sequence_) {
    return kNoIndex;
  }
  std::uint32_t index = oldest_;
  while (compute_distance(pool[index].get_end_sequence(), sequence) >= 0) {
    index = pool[index].next;
  }
  return index;
}

void WriteQueue::start_write(WritePool& pool, std::uint32_t previous_index, std::uint32_t index) {
  current_ = index;
  if (index == kNoIndex) {
    return;
  }
  QueuedWrite& write = pool[index];
  write.first_sequence = next_sequence_;
  is_repeat_ = previous_index != kNoIndex && is_repeat(pool[previous_index], write);
  if (previous_index == kNoIndex || !continues_run(pool[previous_index], write)) {
    run_sequence_ = next_sequence_;
  } else if (compute_distance(run_sequence_, acknowledged_sequence_) > 0) {
    run_sequence_ = acknowledged_sequence_;  // Keeps it comparable across wraparound.
  }
}

bool WriteQueue::is_next_write_blocked(const WritePool& pool) const {
  if (current_ == kNoIndex || pool[current_].next == kNoIndex) {
    return false;
  }
  const QueuedWrite& write = pool[current_];
  return has_overlap(write, pool[write.next]) && !continues_run(write, pool[write.next]);
}

}  // namespace spray::transport
