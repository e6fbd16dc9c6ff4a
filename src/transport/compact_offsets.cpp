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

std::uint32_t encode_compact_offsets(const ArrivalOffsets& offsets) {
  std::uint32_t codes = 0;
  for (std::uint32_t index = 0; index < kMaxStripeSize; ++index) {
    codes |= std::uint32_t{kCodes[offsets[index]]} << (kCodeBits * index);
  }
  return codes;
}

ArrivalOffsets decode_compact_offsets(std::uint32_t codes) {
  ArrivalOffsets offsets{};
  for (std::uint8_t& offset : offsets) {
    offset = static_cast<std::uint8_t>((codes & kMaxCode) * (codes & kMaxCode));
    codes >>= kCodeBits;
  }
  return offsets;
}

}  // namespace spray::transport
