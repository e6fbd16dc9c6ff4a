#pragma once

#include <memory>

#include "host/messaging/write_queue.hpp"

namespace spray::messaging {

struct Record {
  RecordHeader header;
  std::span<const std::byte> payload;
};

// Removes the first record from `bytes`. Throws ProtocolError if it is incomplete or invalid.
Record take_record(std::span<const std::byte>& bytes);

// The region into which one peer writes records. Each record is consumed when its notification is
// polled, so no record waits for the application and blocks those behind it.
class ReceiveRing {
 public:
  // Offers the ring to the peer.
  ReceiveRing(ChannelContext& context, WriteQueue& writes);

  // Returns the bytes of a kRecords write, which are valid until `writes` is flushed.
  [[nodiscard]] std::span<const std::byte> consume_bytes(std::size_t offset, std::size_t size);

  [[nodiscard]] spray_key get_key() const { return region_.get_key(); }

  // Fails the peer's further writes. Those that are placed can still be consumed.
  void revoke_region() { region_ = {}; }

  // After revoke_region: false if no further write can be notified. The notification of a placed
  // write waits for all earlier writes, which a paused peer can supply at any later time.
  [[nodiscard]] bool may_have_record() const;

 private:
  WriteQueue& writes_;
  std::size_t size_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): uninitialized pages take no physical memory.
  std::unique_ptr<std::byte[]> bytes_;
  Region region_;
  std::uint32_t stream_offset_;  // Of the next record.
  std::size_t offset_ = 0;
  std::size_t unreported_size_ = 0;
};

}  // namespace spray::messaging
