#pragma once

#include <cstdint>

#include "transport/config.hpp"

// The address spaces of a simulated NIC. The transport treats addresses as opaque, so they can
// carry what the placement check needs, and no packet needs a table lookup by connection.
//
//   destination address:  0 | incoming index (27 bits)                     | offset (36 bits)
//   source address:       0 | real payload (1) | step (16) | index tag (10) | offset (36 bits)
namespace spray::workload {

inline constexpr int kOffsetBits = 36;
inline constexpr std::uint64_t kOffsetMask = (std::uint64_t{1} << kOffsetBits) - 1;
static_assert(transport::kMaxWriteSize <= kOffsetMask + 1);

inline constexpr std::uint32_t kMaxWritesPerNic = (1U << 27) - 1;

inline constexpr int kIndexTagBits = 10;
inline constexpr std::uint32_t kIndexTagMask = (1U << kIndexTagBits) - 1;
inline constexpr std::uint32_t kStepTagMask = 0xffff;
inline constexpr std::uint64_t kRealPayloadBit = std::uint64_t{1} << 62;

constexpr std::uint64_t get_buffer_address(std::uint32_t incoming_index) {
  return std::uint64_t{incoming_index} << kOffsetBits;
}

// The address of a write's first source byte. It doubles as the content of a synthetic payload.
constexpr std::uint64_t get_source_address(std::uint32_t step, std::uint32_t incoming_index,
                                           bool has_real_payload) {
  const std::uint64_t tag =
      (step & kStepTagMask) << kIndexTagBits | (incoming_index & kIndexTagMask);
  return (has_real_payload ? kRealPayloadBit : 0) | tag << kOffsetBits;
}

}  // namespace spray::workload
