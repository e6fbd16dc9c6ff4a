#include "analysis/verdicts/degraded_ports.hpp"

#include <algorithm>
#include <map>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/surviving_ports.hpp"

namespace spray::metrics {
namespace {

struct DuplexPorts {
  DuplexPorts(const LeafContext& context, const StepFaults& schedule, NicId nic)
      : outbound(context, schedule.faults, nic, FaultDirection::kUp, schedule.horizon),
        inbound(context, schedule.faults, nic, FaultDirection::kDown, schedule.horizon),
        has_degraded_port(inbound.has_degraded_port()) {}

  SurvivingPorts outbound;
  SurvivingPorts inbound;
  bool has_degraded_port;
};

// When a packet of `wire_size` bytes that is sent at `time` has crossed a port at each end.
Picoseconds compute_arrival_time(const DuplexPorts& source, const DuplexPorts& destination,
                                 Picoseconds time, std::uint64_t wire_size) {
  const auto size = static_cast<double>(wire_size);
  return destination.inbound.compute_packet_finish_time(
      source.outbound.compute_packet_finish_time(time, size), size);
}

}  // namespace

std::vector<Picoseconds> compute_ack_durations(const LeafContext& context,
                                               const StepFaults& schedule,
                                               std::span<const WriteRecord> writes,
                                               const OutageTable& outages) {
  if (writes.empty()) {
    return {};
  }
  const DuplexPorts ports(context, schedule, writes.front().destination);
  if (!ports.has_degraded_port) {
    return std::vector<Picoseconds>(writes.size());
  }
  std::vector<Picoseconds> durations = ports.outbound.compute_ack_durations(writes, outages);
  for (std::size_t index = 0; index < writes.size(); ++index) {
    durations[index] += compute_mean_round_trip(*context.scenario, writes[index].size);
  }
  return durations;
}

std::vector<Picoseconds> compute_min_round_trips(const LeafContext& context,
                                                 const StepFaults& schedule,
                                                 std::span<const WriteRecord> writes) {
  std::map<NicId, DuplexPorts> ports;
  const auto get_ports = [&](NicId nic) -> const DuplexPorts& {
    return ports.try_emplace(nic, context, schedule, nic).first->second;
  };
  std::vector<Picoseconds> round_trips(writes.size());
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const WriteRecord& write = writes[index];
    const DuplexPorts& sender = get_ports(write.source);
    const DuplexPorts& receiver = get_ports(write.destination);
    if (sender.has_degraded_port || receiver.has_degraded_port) {
      const std::uint64_t wire_size =
          std::min<std::uint64_t>(write.size, context.scenario->transport.mtu) + kHeaderSize;
      const Picoseconds arrival_time =
          compute_arrival_time(sender, receiver, write.post_time, wire_size);
      round_trips[index] =
          compute_arrival_time(receiver, sender, arrival_time, kHeaderSize) - write.post_time +
          get_round_trip(context.scenario->fabric,
                         is_local_connection(*context.topology, write.source, write.destination));
    }
  }
  return round_trips;
}

}  // namespace spray::metrics
