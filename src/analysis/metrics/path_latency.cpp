#include "analysis/metrics/path_latency.hpp"

#include <bit>

namespace spray::metrics {

Picoseconds compute_forwarding_delay(const Scenario& scenario, std::uint64_t size,
                                     Distance distance, LinkRate rate) {
  const auto last_payload_size =
      static_cast<std::uint32_t>(size == 0 ? 0 : (size - 1) % scenario.transport.mtu + 1);
  return scenario.fabric.sum_serialization_delays(distance, last_payload_size + kHeaderSize) -
         rate.compute_serialization_delay(last_payload_size + kHeaderSize);
}

Picoseconds compute_serialization_time(const Scenario& scenario, const Topology& topology,
                                       NicId source, std::uint64_t size) {
  const double bytes_per_picosecond = std::popcount(topology.get_location(source).plane_mask) *
                                      scenario.fabric.link_rate.get_bytes_per_picosecond();
  return Picoseconds{static_cast<std::int64_t>(
      static_cast<double>(get_wire_size(size, scenario.transport.mtu)) / bytes_per_picosecond)};
}

Picoseconds compute_unloaded_delivery_time(const Scenario& scenario, const Topology& topology,
                                           NicId source, NicId destination, std::uint64_t size) {
  const Distance distance = topology.get_distance(source, destination);
  const LinkRate rate = scenario.fabric.link_rate;
  const std::uint32_t mtu = scenario.transport.mtu;
  // A packet is not divided between planes, so the busiest port sends this many of the largest.
  const std::uint64_t port_count = std::popcount(topology.get_location(source).plane_mask);
  const auto packet_count = static_cast<std::int64_t>(
      std::max<std::uint64_t>(1, (size / mtu + port_count - 1) / port_count));
  const auto payload_size = static_cast<std::uint32_t>(std::min<std::uint64_t>(size, mtu));
  const Picoseconds largest_packet_time =
      packet_count * rate.compute_serialization_delay(payload_size + kHeaderSize) +
      compute_forwarding_delay(scenario, payload_size, distance, rate);
  const Picoseconds last_byte_time = compute_serialization_time(scenario, topology, source, size) +
                                     compute_forwarding_delay(scenario, size, distance, rate);
  return std::max(largest_packet_time, last_byte_time) + get_data_latency(scenario, distance);
}

Picoseconds compute_mean_round_trip(const Scenario& scenario, std::uint64_t size) {
  const auto payload_size =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(size, scenario.transport.mtu));
  const HardwareConfig& hardware = scenario.hardware;
  return scenario.fabric.get_unloaded_round_trip() +
         scenario.fabric.sum_serialization_delays(scenario.fabric.get_max_distance(),
                                                  payload_size + 2 * kHeaderSize) +
         (3 * hardware.nic_latency.min + hardware.get_max_round_trip_delay()) / 2;
}

}  // namespace spray::metrics
