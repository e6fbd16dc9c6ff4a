#pragma once

#include <cstdint>

namespace spray::transport {

// A connection has the highest priority of its open writes, and keeps their order.
enum class Priority : std::uint8_t { kNormal, kHigh };

}  // namespace spray::transport
