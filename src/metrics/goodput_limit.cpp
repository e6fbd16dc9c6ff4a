#include "metrics/goodput_limit.hpp"

#include <algorithm>
#include <optional>

#include "metrics/capacity.hpp"

namespace spray::metrics {
namespace {

// The ports of `nic`, limited to its equal share of its leaf's fabric links.
PlaneCapacities compute_fabric_access(const Topology& topology, const FaultList& faults, NicId nic,
                                      FaultDirection direction, Picoseconds time) {
  const std::uint32_t leaf = topology.get_location(nic).leaf;
  const auto nic_count = std::min<std::size_t>(topology.get_leaf_nics(leaf).size(),
                                               topology.get_config().nics_per_leaf);
  PlaneCapacities capacities = compute_port_capacities(topology, faults, nic, direction, time);
  limit_capacities(capacities, compute_leaf_capacities(topology, faults, leaf, direction, time),
                   1.0 / static_cast<double>(nic_count));
  return capacities;
}

}  // namespace

GoodputLimit::GoodputLimit(const LeafContext& context)
    : context_(context),
      port_count_(context.scenario->fabric.nic_ports == NicPorts::kOnePlane
                      ? 1
                      : context.scenario->fabric.plane_count),
      link_goodput_(context.scenario->fabric.link_rate.get_bytes_per_picosecond() *
                    context.scenario->transport.mtu /
                    (context.scenario->transport.mtu + kHeaderSize)) {}

double GoodputLimit::compute_allowed_size(std::uint32_t step, std::uint32_t nic_index,
                                          const FaultList& faults, Picoseconds begin,
                                          Picoseconds end) {
  if (segments_.empty() || step != step_ || context_.scenario->faults.size() != fault_count_) {
    step_ = step;
    fault_count_ = context_.scenario->faults.size();
    segments_.assign(context_.get_nics().size(), {});
  }
  std::vector<Segment>& segments = segments_[nic_index];
  std::erase_if(segments, [&](const Segment& segment) { return segment.end <= begin; });
  if (!segments.empty() && segments.front().begin > begin) {
    segments.clear();
  }

  double capacity_integral = 0.0;
  auto segment = segments.begin();
  // The sum follows the faults' changes, not the segments, so that the cache cannot alter it.
  for (Picoseconds time = begin; time < end;) {
    segment = std::find_if(segment, segments.end(),
                           [&](const Segment& candidate) { return candidate.end > time; });
    const Picoseconds next_change = get_next_change(faults, time);
    if (segment == segments.end()) {
      segment = segments.insert(segment,
                                {time, std::min(next_change, time + kLookahead),
                                 compute_capacity(context_.get_nics()[nic_index], faults, time)});
    }
    const Picoseconds next_time = std::min(next_change, end);
    capacity_integral += segment->capacity * static_cast<double>((next_time - time).count());
    time = next_time;
  }
  return capacity_integral * link_goodput_;
}

double GoodputLimit::compute_capacity(NicId receiver, const FaultList& faults,
                                      Picoseconds time) const {
  const Topology& topology = *context_.topology;
  FaultList active_faults;
  FaultList local_faults;  // Those that do not affect every leaf alike.
  for (const Fault* fault : faults) {
    if (fault->start <= time && time < fault->end) {
      active_faults.push_back(fault);
      if (fault->target != FaultTarget::kSpine && fault->target != FaultTarget::kPlane) {
        local_faults.push_back(fault);
      }
    }
  }
  const auto compute_connection = [&](NicId sender) {
    const auto compute_end = topology.get_location(sender).leaf == context_.leaf
                                 ? compute_port_capacities
                                 : compute_fabric_access;
    PlaneCapacities capacities =
        compute_end(topology, active_faults, sender, FaultDirection::kUp, time);
    limit_capacities(capacities,
                     compute_end(topology, active_faults, receiver, FaultDirection::kDown, time));
    return sum_capacities(capacities);
  };

  // Senders on other full leaves without a local fault all have the same capacity.
  std::optional<double> common_capacity;
  double weighted_sum = 0.0;
  double total_weight = 0.0;
  for (std::uint32_t index = 0; index < context_.plan->get_incoming_count(receiver); ++index) {
    const workload::PlannedWrite write = context_.plan->get_incoming_write(step_, receiver, index);
    const std::uint32_t leaf = topology.get_location(write.source).leaf;
    const bool is_common =
        leaf != context_.leaf && leaf + 1 != topology.get_leaf_count() &&
        std::none_of(local_faults.begin(), local_faults.end(), [&](const Fault* fault) {
          return covers_paths(*fault, topology, write.source);
        });
    if (is_common && !common_capacity) {
      common_capacity = compute_connection(write.source);
    }
    const auto weight = static_cast<double>(write.size);
    weighted_sum += weight * (is_common ? *common_capacity : compute_connection(write.source));
    total_weight += weight;
  }
  return total_weight > 0.0 ? weighted_sum / total_weight : 0.0;
}

}  // namespace spray::metrics
