#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/fabric_config.hpp"
#include "base/hash.hpp"
#include "sim/fabric/link.hpp"
#include "sim/fabric/packet.hpp"

namespace spray::fabric {

// Probabilistic marking, inverted: each packet draws a threshold uniformly between the two
// configured queue sizes, and is marked if more bytes than that wait behind it when it is dequeued.
class EcnMarker {
 public:
  EcnMarker(const FabricConfig& config, std::uint32_t full_wire_size, std::uint64_t seed)
      : seed_(hash_values(seed, 0x65636e)) {
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      const double rank = (static_cast<double>(level) + 0.5) / kLevelCount;
      const double fraction = rank < config.ecn_probability ? rank / config.ecn_probability : 1.0;
      const double share =
          config.ecn_min_share + fraction * (config.ecn_max_share - config.ecn_min_share);
      sizes_[level] = static_cast<std::uint32_t>(share * config.port_buffer_size);
      packet_counts_[level] = sizes_[level] / full_wire_size + 1;
      short_packet_counts_[level] =
          static_cast<std::uint8_t>(std::min(packet_counts_[level], 255U));
    }
  }

  // Selects the draws of the ports of `hop` in `plane`.
  [[nodiscard]] std::uint64_t get_multiplier(Hop hop, std::uint32_t plane) const {
    return hash_values(seed_, hop, plane) | 1;
  }

  // The largest queue size in bytes at which the packet that arrived with `key` stays unmarked.
  [[nodiscard]] std::uint32_t draw_threshold(std::uint64_t multiplier, OrderKey key) const {
    return sizes_[draw_level(multiplier, key)];
  }

  // The fewest full-size packets that exceed that threshold.
  [[nodiscard]] std::uint32_t draw_packet_count(std::uint64_t multiplier, OrderKey key) const {
    return packet_counts_[draw_level(multiplier, key)];
  }

  // draw_packet_count for each value of the highest byte of `key` * `multiplier`, or 255 if larger.
  [[nodiscard]] const std::uint8_t* get_short_packet_counts() const {
    return short_packet_counts_.data();
  }

 private:
  static constexpr int kLevelBitCount = 8;
  static constexpr std::size_t kLevelCount = 1 << kLevelBitCount;

  static std::size_t draw_level(std::uint64_t multiplier, OrderKey key) {
    return key * multiplier >> (64 - kLevelBitCount);
  }

  std::uint64_t seed_;
  std::array<std::uint32_t, kLevelCount> sizes_{};
  std::array<std::uint32_t, kLevelCount> packet_counts_{};
  alignas(64) std::array<std::uint8_t, kLevelCount> short_packet_counts_{};
};

}  // namespace spray::fabric
