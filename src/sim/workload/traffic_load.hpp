#pragma once

#include <cstdint>

namespace spray::workload {

enum class EdgeDirection : std::uint8_t { kOutgoing, kIncoming };

// The load of one step. Where sizes are drawn or skewed, bytes and packets are expectations.
struct TrafficLoad {
  std::uint64_t write_count = 0;
  std::uint64_t connection_count = 0;  // An upper bound: traffic blocks can share a connection.
  double payload_bytes = 0.0;
  double packet_count = 0.0;

  TrafficLoad& operator+=(const TrafficLoad& other) {
    write_count += other.write_count;
    connection_count += other.connection_count;
    payload_bytes += other.payload_bytes;
    packet_count += other.packet_count;
    return *this;
  }

  // The same connections carry the writes `count` times.
  [[nodiscard]] TrafficLoad repeat_writes(std::uint64_t count) const {
    return {write_count * count, connection_count, payload_bytes * static_cast<double>(count),
            packet_count * static_cast<double>(count)};
  }
};

}  // namespace spray::workload
