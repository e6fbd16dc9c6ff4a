#include "metrics/inbound_ports.hpp"

#include <algorithm>
#include <functional>
#include <queue>
#include <unordered_map>
#include <utility>

#include "metrics/capacity.hpp"
#include "metrics/resource_bound.hpp"

namespace spray::metrics {

InboundPorts::InboundPorts(const LeafContext& context, const FaultList& faults, NicId nic,
                           Picoseconds end_time)
    : context_(context), nic_(nic), end_time_(end_time) {
  std::ranges::copy_if(faults, std::back_inserter(faults_), [&](const Fault* fault) {
    return get_covered_ports(*fault, *context.topology, nic) != 0;
  });
}

double InboundPorts::carry_bytes(Picoseconds& time, Picoseconds deadline, double size) const {
  const FaultList no_faults;
  while (size > 0.0 && time < deadline) {
    const FaultList& faults = time < end_time_ ? faults_ : no_faults;
    const CapacityInterval interval = find_capacity_interval(
        faults, time, get_packet_duration(*context_.scenario), [&](const FaultList& subset) {
          return sum_capacities(compute_port_capacities(*context_.topology, subset, nic_,
                                                        FaultDirection::kDown, time));
        });
    const double rate =
        context_.scenario->fabric.link_rate.get_bytes_per_picosecond() * interval.capacity;
    const Picoseconds next_time =
        faults.empty() ? deadline : std::min({interval.end, end_time_, deadline});
    const double capacity = rate * static_cast<double>((next_time - time).count());
    if (capacity >= size) {
      time += Picoseconds{static_cast<std::int64_t>(size / rate)};
      return 0.0;
    }
    size -= capacity;
    time = next_time;
  }
  return std::max(size, 0.0);
}

Picoseconds InboundPorts::compute_finish_time(Picoseconds time, double size) const {
  carry_bytes(time, kNever, size);
  return time;
}

// Processor sharing in virtual time: the bytes that a connection that is always active has got.
std::vector<Picoseconds> InboundPorts::compute_fair_durations(
    std::span<const WriteRecord> writes) const {
  using FinishTag = std::pair<double, std::size_t>;  // A virtual time and an index in `writes`.
  std::priority_queue<FinishTag, std::vector<FinishTag>, std::greater<>> open_writes;
  std::unordered_map<NicId, double> last_tags;  // Of the active connections.
  std::vector<Picoseconds> durations(writes.size());
  Picoseconds time{0};
  double virtual_time = 0.0;
  const auto run_until = [&](Picoseconds deadline) {
    for (; !open_writes.empty(); open_writes.pop()) {
      const auto [tag, index] = open_writes.top();
      const auto connection_count = static_cast<double>(last_tags.size());
      const double remaining_size =
          carry_bytes(time, deadline, (tag - virtual_time) * connection_count);
      virtual_time = tag - remaining_size / connection_count;
      if (remaining_size > 0.0) {
        break;
      }
      durations[index] = time - writes[index].post_time;
      if (last_tags.at(writes[index].source) == tag) {
        last_tags.erase(writes[index].source);
      }
    }
    time = deadline;
  };
  for (std::size_t index = 0; index < writes.size(); ++index) {
    run_until(writes[index].post_time);
    double& tag = last_tags.try_emplace(writes[index].source, virtual_time).first->second;
    tag += static_cast<double>(get_wire_size(writes[index].size, context_.scenario->transport.mtu));
    open_writes.emplace(tag, index);
  }
  run_until(kNever);
  return durations;
}

}  // namespace spray::metrics
