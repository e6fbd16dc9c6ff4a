#pragma once

#include <cstdint>
#include <optional>

#include "base/units.hpp"

namespace spray {

enum class NicPorts : std::uint8_t { kAllPlanes, kOnePlane };

// The order in which a plane's NICs attach to its leaves: by id, or by (index in host, host).
enum class Cabling : std::uint8_t { kSequential, kRailOptimized };

// The narrowest part of the fabric that has both ends of a route. A route has 2, 4 or 6 links.
enum class Distance : std::uint8_t { kLeaf, kPod, kFabric };

// Between a NIC and a leaf, a leaf and a spine, and a spine and a core. A route of a Distance has
// two links of the tier with the same value, and two of each lower one.
enum class LinkTier : std::uint8_t { kNic, kUplink, kCore };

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
  double ecn_probability = 1.0;  // At `ecn_max_share`. Every packet above that is marked.
  bool trimming = true;
  Picoseconds signal_delay = std::chrono::microseconds{10};
  std::uint32_t pod_count = 1;
  std::uint32_t core_count = 0;  // For each plane and spine index.
  // Each is unset if it equals that of the tier below.
  std::optional<LinkRate> uplink_rate{};
  std::optional<LinkRate> core_link_rate{};
  std::optional<Picoseconds> core_link_delay{};

  [[nodiscard]] std::uint32_t get_nic_count() const { return host_count * nics_per_host; }
  [[nodiscard]] bool has_pods() const { return pod_count > 1; }
  [[nodiscard]] Distance get_max_distance() const {
    return has_pods() ? Distance::kFabric : Distance::kPod;
  }

  [[nodiscard]] LinkRate get_rate(LinkTier tier) const {
    const LinkRate rate = tier == LinkTier::kNic ? link_rate : uplink_rate.value_or(link_rate);
    return tier == LinkTier::kCore ? core_link_rate.value_or(rate) : rate;
  }
  [[nodiscard]] Picoseconds get_delay(LinkTier tier) const {
    return tier == LinkTier::kCore ? core_link_delay.value_or(link_delay) : link_delay;
  }
  // In multiples of `link_rate`.
  [[nodiscard]] double get_relative_rate(LinkTier tier) const {
    return static_cast<double>(get_rate(tier).get_bits_per_second()) /
           static_cast<double>(link_rate.get_bits_per_second());
  }
  // Of one leaf switch's uplinks, in multiples of `link_rate`.
  [[nodiscard]] double get_uplink_capacity() const {
    return spine_count * get_relative_rate(LinkTier::kUplink);
  }
  // Of one pod's core links in one plane, likewise.
  [[nodiscard]] double get_core_capacity() const {
    return spine_count * core_count * get_relative_rate(LinkTier::kCore);
  }
  [[nodiscard]] bool has_oversubscribed_leaves() const {
    return get_uplink_capacity() < nics_per_leaf;
  }

  // Calls `visit` with each tier of a route, upwards.
  static void visit_tiers(Distance distance, auto visit) {
    for (int tier = 0; tier <= static_cast<int>(distance); ++tier) {
      visit(static_cast<LinkTier>(tier));
    }
  }
  [[nodiscard]] LinkRate get_min_rate(Distance distance) const {
    LinkRate rate = link_rate;
    visit_tiers(distance, [&](LinkTier tier) {
      rate = std::ranges::min(rate, get_rate(tier), {}, &LinkRate::get_bits_per_second);
    });
    return rate;
  }
  [[nodiscard]] LinkRate get_min_rate() const { return get_min_rate(get_max_distance()); }
  // Of `size` wire bytes, summed over the links of a route.
  [[nodiscard]] Picoseconds sum_serialization_delays(Distance distance, std::uint32_t size) const {
    Picoseconds sum{0};
    visit_tiers(distance, [&](LinkTier tier) {
      sum += 2 * get_rate(tier).compute_serialization_delay(size);
    });
    return sum;
  }

  // Propagation and switch latency between two NICs and back, without serialization.
  [[nodiscard]] Picoseconds get_unloaded_round_trip(Distance distance) const {
    Picoseconds sum = -2 * switch_latency;
    visit_tiers(distance, [&](LinkTier tier) { sum += 4 * (get_delay(tier) + switch_latency); });
    return sum;
  }
  // The longest.
  [[nodiscard]] Picoseconds get_unloaded_round_trip() const {
    return get_unloaded_round_trip(get_max_distance());
  }

  bool operator==(const FabricConfig&) const = default;
};

inline constexpr std::uint32_t kMaxNicCount = 1 << 24;
inline constexpr std::uint32_t kMaxSpineCount = 4096;
inline constexpr std::uint32_t kMaxNicsPerLeaf = 4096;
inline constexpr std::uint32_t kMaxCorePortCount = 4096;  // Of Topology::count_core_ports.

}  // namespace spray
