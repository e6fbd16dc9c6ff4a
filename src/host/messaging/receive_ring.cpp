#include "host/messaging/receive_ring.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {

Record take_record(std::span<const std::byte>& bytes) {
  RecordHeader header;
  check_protocol(bytes.size() >= sizeof(header), "an incomplete record header");
  std::memcpy(&header, bytes.data(), sizeof(header));
  check_protocol(header.kind <= RecordKind::kReadRequest, "a record of an unknown kind");
  check_protocol(header.flags < 2 * RecordHeader::kIsUnreported, "a record with an unknown flag");
  check_protocol(header.id <= kNotificationValueMask, "a record whose id exceeds 28 bits");
  bytes = bytes.subspan(sizeof(header));
  const std::size_t payload_size = header.kind == RecordKind::kEagerMessage ? header.size : 0;
  check_protocol(bytes.size() >= payload_size, "a record whose size exceeds its write");
  return {header, std::exchange(bytes, bytes.subspan(payload_size)).first(payload_size)};
}

ReceiveRing::ReceiveRing(ChannelContext& context, WriteQueue& writes)
    : writes_(writes),
      size_(std::clamp(std::bit_floor(kTotalRingSize / context.peer_count), kMinRingSize,
                       kMaxRingSize)),
      bytes_(new std::byte[size_]),
      region_(context.endpoint.register_memory({bytes_.get(), size_})),
      stream_offset_(get_key()) {
  writes.append_notification({NotificationKind::kRingSize, static_cast<std::uint32_t>(size_)});
  writes.append_notification({NotificationKind::kRingKey, get_key()});
}

std::span<const std::byte> ReceiveRing::consume_bytes(std::size_t offset, std::size_t size) {
  check_protocol((offset == offset_ || offset == 0) && offset + size <= size_,
                 "records at an offset of the ring that does not follow the previous ones");
  unreported_size_ += size + (offset == offset_ ? 0 : size_ - offset_);
  offset_ = offset + size;
  stream_offset_ += static_cast<std::uint32_t>(size);
  // The other three quarters hold the largest record and the bytes that it may skip.
  if (unreported_size_ >= size_ / 4) {
    writes_.append_notification({NotificationKind::kRingCredit,
                                 static_cast<std::uint32_t>(std::exchange(unreported_size_, 0))});
  }
  return {bytes_.get() + offset, size};
}

bool ReceiveRing::may_have_record() const {
  // The next record follows the previous one, or has wrapped around.
  return std::ranges::any_of(std::array{offset_, std::size_t{0}}, [this](std::size_t offset) {
    RecordHeader header;
    if (offset + sizeof(header) > size_) {
      return false;
    }
    std::memcpy(&header, bytes_.get() + offset, sizeof(header));
    return header.stream_offset == stream_offset_;
  });
}

}  // namespace spray::messaging
