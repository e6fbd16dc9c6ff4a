#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/units.hpp"

namespace spray::transport {

enum class PathLabel : std::uint8_t { kSourceRoute, kEntropy };
// Indexes into the lists of policy_registry.hpp. A further policy needs no enumerator.
enum class PathSelection : std::uint8_t { kAdaptive, kReps, kOblivious, kSinglePath, kEcmp };
enum class CongestionControl : std::uint8_t { kAdaptive, kNscc, kDcqcn };

inline constexpr std::uint32_t kMinMtu = 256;
inline constexpr std::uint32_t kMaxMtu = 65'536;
inline constexpr std::uint64_t kMaxWriteSize = std::uint64_t{64} << 30;
inline constexpr std::uint32_t kMaxTrainLength = 4;

// The [transport] table of a scenario. All endpoints that communicate need the same `mtu`.
struct TransportConfig {
  PathLabel path_label = PathLabel::kSourceRoute;
  PathSelection path_selection = PathSelection::kAdaptive;
  CongestionControl congestion_control = CongestionControl::kAdaptive;
  bool tail_parity = true;  // With adaptive path selection and congestion control, on a fabric.
  std::uint32_t mtu = 4096;
  Picoseconds timeout = std::chrono::milliseconds{100};
  // First sequence number of every connection; a value near 2^32 exercises wraparound.
  std::uint32_t initial_sequence = 0;
  // Stripes of a train. 2 takes about an eighth off the main job's simulation at the same step
  // time. It is off because its bursts lower the pace after a fault: use it for surveys of step
  // times, and not to judge P3 (journal/stripe-trains.md).
  std::uint32_t train_length = 1;

  std::uint32_t queue_pair_count = 1;  // Of PathSelection::kEcmp.
  // Those that the scenario sets, in the order of list_gains.
  std::array<std::optional<double>, 32> gains{};

  bool operator==(const TransportConfig&) const = default;
};

}  // namespace spray::transport
