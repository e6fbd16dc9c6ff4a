#pragma once

#include "host/messaging/write_queue.hpp"

namespace spray::messaging {

// Writes records into the receive ring that one peer holds for this endpoint. It requests the ring
// when the first record needs it.
class RingWriter {
 public:
  explicit RingWriter(WriteQueue& writes) : writes_(writes) {}

  // Returns the write that carries the record, or null if the ring is absent or lacks the space.
  // With `is_payload_stable`, that write may read `payload` until it ends.
  [[nodiscard]] WriteQueue::Entry* append_record(RecordHeader header,
                                                 std::span<const std::byte> payload = {},
                                                 bool is_payload_stable = false);

  // Holds a record without payload until flush_requests finds space for it.
  void queue_request(const RecordHeader& header) { requests_.push_back(header); }
  void flush_requests();
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

  // These two throw ProtocolError.
  void handle_size(std::uint32_t size);
  void handle_key(spray_key key);
  // A credit for a released ring precedes the next ring's key, which resets the count.
  void handle_credit(std::uint32_t size) { free_size_ += size; }

  // Returns the ring, if there is one, to the peer.
  void release_ring();

  // 0 without a ring.
  [[nodiscard]] std::size_t get_ring_size() const { return ring_size_; }

 private:
  WriteQueue& writes_;
  std::list<RecordHeader> requests_;
  spray_key key_ = 0;
  bool is_requested_ = false;
  std::size_t offered_size_ = 0;
  std::size_t ring_size_ = 0;
  std::size_t free_size_ = 0;
  std::size_t offset_ = 0;
  std::uint32_t stream_offset_ = 0;
};

}  // namespace spray::messaging
