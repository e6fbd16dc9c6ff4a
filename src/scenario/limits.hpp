#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/units.hpp"

// The parser refuses input past these limits. docs/scenario.md lists them.
namespace spray {

inline constexpr std::uint32_t kScenarioFormatVersion = 1;

// A fault's start plus its duration stays far below the 106 days that Picoseconds can hold.
inline constexpr Picoseconds kMaxRunTime = std::chrono::days{30};
// The offset of a block in its step, summed over the steps, which may overrun their period.
inline constexpr Picoseconds kMaxTotalPostDelay = std::chrono::days{100};
inline constexpr Picoseconds kMaxDelay = std::chrono::hours{1};
inline constexpr Picoseconds kMaxHopDelay = std::chrono::milliseconds{100};
inline constexpr Picoseconds kMaxHardwareDelay = std::chrono::milliseconds{1};

inline constexpr std::uint64_t kMinLinkRate = 1'000'000;
inline constexpr std::uint64_t kMaxLinkRate = 10'000'000'000'000;
inline constexpr std::uint64_t kMaxIntraHostRate = 1000 * kMaxLinkRate;
inline constexpr std::uint32_t kMaxBufferSize = 1 << 30;
inline constexpr std::uint32_t kMaxNicsPerHost = 1024;
inline constexpr std::uint32_t kMaxRepeatCount = 1'000'000;  // Of steps, writes and rounds.
inline constexpr std::uint32_t kMaxOverlappingWriteCount = 1024;
inline constexpr double kMaxSkew = 10.0;
inline constexpr std::size_t kMaxTrafficBlockCount = 8192;
inline constexpr std::size_t kMaxBlockNameSize = 100;
inline constexpr std::size_t kMaxBlockNicCount =
    1 << 26;  // The sum over the blocks of their hosts' NICs.
inline constexpr std::uint32_t kMaxFaultCount = 100'000;
inline constexpr std::uint32_t kMaxStreamedFaultCount = 100'000'000;  // In a forecast.
inline constexpr std::size_t kMaxScenarioFileSize = std::size_t{64} << 20;
inline constexpr std::size_t kMaxListFileSize = std::size_t{2} << 30;
inline constexpr std::size_t kMaxListRowSize = std::size_t{256} << 10;
inline constexpr std::size_t kMaxListRowCount = 50'000'000;
inline constexpr std::uint32_t kMaxChannelCount = 64;
inline constexpr std::uint64_t kMaxCollectiveSize = std::uint64_t{16} << 40;
inline constexpr double kMaxStragglerFactor = 1000.0;
inline constexpr std::size_t kMaxGraphFileSize = std::size_t{4} << 30;
// With every repetition counted: of one program, and of all distinct programs of a graph.
inline constexpr std::uint32_t kMaxProgramNodeCount = 20'000'000;
inline constexpr std::uint64_t kMaxGraphNodeCount = 200'000'000;
inline constexpr std::uint64_t kMaxGraphEdgeCount = 1'000'000'000;

}  // namespace spray
