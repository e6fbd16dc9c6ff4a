#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/fabric_config.hpp"
#include "transport/config.hpp"

// A validated scenario with every default and drawn fault filled in. docs/scenario.md describes
// the keys.
namespace spray {

enum class PayloadMode : std::uint8_t { kSynthetic, kBytes };

struct JobConfig {
  std::uint32_t step_count = 1;
  Picoseconds step_period = std::chrono::milliseconds{300};
  PayloadMode payload = PayloadMode::kSynthetic;
};

enum class TrafficPattern : std::uint8_t { kAllToAll, kRing, kPermutation, kIncast, kList };
enum class HostPlacement : std::uint8_t { kContiguous, kStrided, kRandom };

struct ListedWrite {
  NicId source;
  NicId destination;
  std::uint64_t size;
  Picoseconds start;
};

struct TrafficBlock {
  TrafficPattern pattern = TrafficPattern::kAllToAll;
  std::uint64_t min_size = 0;  // Log-uniform up to max_size.
  std::uint64_t max_size = 0;
  std::uint32_t first_host = 0;
  std::uint32_t last_host = 0;   // Inclusive.
  std::uint32_t group_size = 0;  // 0: one group.
  HostPlacement placement = HostPlacement::kContiguous;
  double skew = 0.0;
  std::uint32_t write_count = 1;
  std::uint32_t round_count = 1;
  Picoseconds start{0};
  Picoseconds jitter{0};
  std::uint32_t sender_count = 512;
  NicId receiver = 0;
  std::filesystem::path file;
  std::vector<ListedWrite> listed_writes;  // In a canonical order, whatever the file's row order.
};

enum class FaultTarget : std::uint8_t { kFabricLink, kNicLink, kNic, kLeaf, kSpine, kPlane, kHost };
enum class FaultKind : std::uint8_t {
  kDown,
  kFlap,
  kDrop,
  kCorrupt,
  kDuplicate,
  kDegrade,
  kDelay,
  kCrash,
  kPause
};
enum class FaultDirection : std::uint8_t { kBoth, kUp, kDown };

// One fault on one target. Coordinates and parameters that do not apply keep their defaults.
struct Fault {
  FaultTarget target = FaultTarget::kFabricLink;
  FaultKind kind = FaultKind::kDown;
  FaultDirection direction = FaultDirection::kBoth;
  bool is_silent = false;
  std::uint32_t plane = 0;
  std::uint32_t leaf = 0;
  std::uint32_t spine = 0;
  NicId nic = 0;
  std::uint32_t host = 0;
  Picoseconds start{0};
  Picoseconds end = kNever;
  Picoseconds period{0};
  Picoseconds down_time{0};
  double probability = 0.0;
  std::uint64_t bits_per_second = 0;
  Picoseconds extra_delay{0};
};

struct OutputConfig {
  // Share of the connections in writes.csv; 0: no file; unset: at most 10 million rows.
  std::optional<double> write_share;
  Picoseconds bin = std::chrono::microseconds{10};
  bool watches_all_nics = false;
  std::vector<NicId> watched_nics;  // Sorted.
};

struct Scenario {
  std::uint64_t seed = 1;
  FabricConfig fabric;
  transport::TransportConfig transport;
  JobConfig job;
  std::vector<TrafficBlock> traffic;
  std::vector<Fault> faults;
  OutputConfig output;
};

}  // namespace spray
