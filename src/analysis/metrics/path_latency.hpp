#pragma once

#include <algorithm>
#include <cstdint>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

// The least times that the fabric and the NICs take without queues and faults.
namespace spray::metrics {

// Of a write of `size` payload bytes. A 0-byte write is one packet.
constexpr std::uint64_t get_wire_size(std::uint64_t size, std::uint32_t mtu) {
  return size + kHeaderSize * std::max<std::uint64_t>(1, (size + mtu - 1) / mtu);
}

// From a post to a placement, without serialization: the fetch, the path and the reception.
inline Picoseconds get_data_latency(const Scenario& scenario, Distance distance) {
  return scenario.fabric.get_unloaded_round_trip(distance) / 2 +
         2 * scenario.hardware.nic_latency.min;
}

// From a delivery to the sender's completion. An ACK is not fetched.
inline Picoseconds get_ack_latency(const Scenario& scenario, Distance distance) {
  return scenario.fabric.get_unloaded_round_trip(distance) / 2 + scenario.hardware.nic_latency.min;
}

// Of a full packet on the slowest healthy link.
inline Picoseconds get_packet_duration(const Scenario& scenario) {
  return scenario.fabric.get_min_rate().compute_serialization_delay(scenario.transport.mtu +
                                                                    kHeaderSize);
}

// The time that all links of a route but one, whose rate is `rate`, take to serialize the smallest
// packet of a write of `size` payload bytes.
Picoseconds compute_forwarding_delay(const Scenario& scenario, std::uint64_t size,
                                     Distance distance, LinkRate rate);

// The time that the ports of `source` take to serialize a write of `size` payload bytes.
Picoseconds compute_serialization_time(const Scenario& scenario, const Topology& topology,
                                       NicId source, std::uint64_t size);

// From the post of a write of `size` payload bytes to its delivery, with store-and-forward.
Picoseconds compute_unloaded_delivery_time(const Scenario& scenario, const Topology& topology,
                                           NicId source, NicId destination, std::uint64_t size);

// The mean round trip on the longest route of the largest packet of a write of `size` payload bytes
// and its ACK, with store-and-forward and the hardware's delays.
Picoseconds compute_mean_round_trip(const Scenario& scenario, std::uint64_t size);

// kNever if either argument is.
constexpr Picoseconds add_saturating(Picoseconds time, Picoseconds duration) {
  return time == kNever || duration == kNever ? kNever : time + duration;
}

}  // namespace spray::metrics
