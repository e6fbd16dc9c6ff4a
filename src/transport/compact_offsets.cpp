#include "transport/compact_offsets.hpp"

namespace spray::transport {
namespace {

constexpr std::uint32_t kCodeBits = 4;
constexpr std::uint32_t kMaxCode = (1U << kCodeBits) - 1;

// The code whose square is nearest to the index.
constexpr auto kCodes = [] {
  std::array<std::uint8_t, 256> codes{};
  std::uint32_t code = 0;
  for (std::uint32_t offset = 0; offset < codes.size(); ++offset) {
    code += code < kMaxCode && offset > code * (code + 1) ? 1 : 0;
    codes[offset] = static_cast<std::uint8_t>(code);
  }
  return codes;
}();

}  // namespace

void insert_compact_offsets(PacketHeader& header, const ArrivalOffsets& offsets) {
  std::array<LinkCode, 4>& links = header.ack.advertisement.retired_links;
  if (links[2] != kNoLink) {
    return;
  }
  std::uint32_t codes = 0;
  for (std::uint32_t index = 0; index < kMaxStripeSize; ++index) {
    codes |= std::uint32_t{kCodes[offsets[index]]} << (kCodeBits * index);
  }
  links[2] = static_cast<LinkCode>(codes);
  links[3] = static_cast<LinkCode>(codes >> 16);
  header.flags |= HeaderFlags::kHasCompactOffsets;
}

ArrivalOffsets extract_compact_offsets(const PacketHeader& header) {
  ArrivalOffsets offsets{};
  if ((header.flags & HeaderFlags::kHasCompactOffsets) != 0) {
    const std::array<LinkCode, 4>& links = header.ack.advertisement.retired_links;
    std::uint32_t codes = links[2] | std::uint32_t{links[3]} << 16;
    for (std::uint8_t& offset : offsets) {
      offset = static_cast<std::uint8_t>((codes & kMaxCode) * (codes & kMaxCode));
      codes >>= kCodeBits;
    }
  }
  return offsets;
}

}  // namespace spray::transport
