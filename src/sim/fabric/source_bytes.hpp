#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/hash.hpp"
#include "transport/config.hpp"

namespace spray::fabric {

// A prime, so that no shift by a whole number of packets below the period preserves the content.
inline constexpr std::uint32_t kSourcePeriod = 262'139;

// The random bytes that a scenario's writes send, which are equal in every process: one period,
// then its start again so that any packet is contiguous.
inline std::span<const std::byte> get_source_bytes() {
  static const std::vector<std::byte> kSourceBytes = [] {
    std::vector<std::byte> bytes(kSourcePeriod + transport::kMaxMtu);
    for (std::uint32_t index = 0; index < bytes.size(); ++index) {
      bytes[index] = static_cast<std::byte>(mix_bits(index % kSourcePeriod + 1));
    }
    return bytes;
  }();
  return kSourceBytes;
}

}  // namespace spray::fabric
