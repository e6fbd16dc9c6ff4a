#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray {

enum class NicPorts : std::uint8_t { kAllPlanes, kOnePlane };

// The order in which a plane's NICs attach to its leaves: by id, or by (index in host, host).
enum class Cabling : std::uint8_t { kSequential, kRailOptimized };

// The static shape of the fabric: the [fabric] table of a scenario.
struct FabricConfig {
  std::uint32_t host_count = 0;
  std::uint32_t nics_per_host = 8;
  std::uint32_t plane_count = 8;
  NicPorts nic_ports = NicPorts::kAllPlanes;
  Cabling cabling = Cabling::kSequential;
  std::uint32_t nics_per_leaf = 32;
  std::uint32_t spine_count = 32;
  LinkRate link_rate{100'000'000'000};
  Picoseconds link_delay = std::chrono::microseconds{1};
  Picoseconds switch_latency{0};
  std::uint32_t port_buffer_size = 128 * 1024;
  std::uint32_t control_buffer_size = 128 * 1024;
  double ecn_min_share = 0.2;
  double ecn_max_share = 0.8;
  bool trimming = true;
  Picoseconds signal_delay = std::chrono::microseconds{10};

  [[nodiscard]] std::uint32_t get_nic_count() const { return host_count * nics_per_host; }

  // Propagation and switch latency between NICs on different leaves and back, without
  // serialization.
  [[nodiscard]] Picoseconds get_unloaded_round_trip() const {
    return 8 * link_delay + 6 * switch_latency;
  }

  bool operator==(const FabricConfig&) const = default;
};

inline constexpr std::uint32_t kMaxNicCount = 1 << 24;
inline constexpr std::uint32_t kMaxSpineCount = 4096;
inline constexpr std::uint32_t kMaxNicsPerLeaf = 4096;

}  // namespace spray
