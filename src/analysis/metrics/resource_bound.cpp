#include "analysis/metrics/resource_bound.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "analysis/metrics/added_delay.hpp"
#include "base/bucket_sort.hpp"
#include "scenario/limits.hpp"

namespace spray::metrics {
namespace {

// What is known of the sources and of the destinations of the bytes that cross `resource`.
std::pair<PathEnd, PathEnd> get_path_ends(const Topology& topology, const Resource& resource) {
  switch (resource.kind) {
    case ResourceKind::kNicOutbound:
      return {make_path_end(topology, resource.index), {}};
    case ResourceKind::kNicInbound:
      return {{}, make_path_end(topology, resource.index)};
    case ResourceKind::kLeafUplinks:
      return {{resource.index, std::nullopt, topology.get_pod(resource.index)}, {}};
    case ResourceKind::kLeafDownlinks:
      return {{}, {resource.index, std::nullopt, topology.get_pod(resource.index)}};
    case ResourceKind::kPodUplinks:
      return {{std::nullopt, std::nullopt, resource.index}, {}};
    case ResourceKind::kPodDownlinks:
      return {{}, {std::nullopt, std::nullopt, resource.index}};
    default:
      return {make_path_end(topology, resource.index),
              make_path_end(topology, resource.destination)};
  }
}

// Yields demands by start time. A few calls mostly take all, so the first ones only partition.
class DemandQueue {
 public:
  explicit DemandQueue(std::span<Demand> demands)
      : demands_(demands), is_sorted_(std::ranges::is_sorted(demands, {}, &Demand::start)) {
    select_next_demand();
  }

  [[nodiscard]] bool is_empty() const { return demands_.empty(); }
  [[nodiscard]] Picoseconds get_next_start() const { return demands_.front().start; }

  // Those that start by `last_start`, in any order.
  std::span<const Demand> take_demands(Picoseconds last_start) {
    const auto is_due = [&](const Demand& demand) { return demand.start <= last_start; };
    const auto end = is_sorted_ ? std::ranges::find_if_not(demands_, is_due)
                                : std::ranges::partition(demands_, is_due).begin();
    const std::span<const Demand> due_demands(demands_.begin(), end);
    demands_ = demands_.subspan(due_demands.size());
    select_next_demand();
    return due_demands;
  }

 private:
  static constexpr int kMaxPartitionCount = 2;

  void select_next_demand() {
    if (is_sorted_ || demands_.empty()) {
      return;
    }
    is_sorted_ = ++partition_count_ > kMaxPartitionCount;
    if (is_sorted_) {
      sort_by_buckets(demands_, [](const Demand& demand) { return demand.start.count(); });
    } else {
      std::swap(demands_.front(), *std::ranges::min_element(demands_, {}, &Demand::start));
    }
  }

  std::span<Demand> demands_;
  bool is_sorted_;
  int partition_count_ = 0;
};

}  // namespace

ResourceTimeline::ResourceTimeline(const Scenario& scenario, const Topology& topology,
                                   const StepFaults& schedule, Resource resource)
    : scenario_(&scenario),
      topology_(&topology),
      schedule_(&schedule),
      resource_(resource),
      faults_(scenario, topology, schedule, resource) {
  std::ranges::copy_if(schedule.get_delay_candidates(), std::back_inserter(delay_faults_),
                       [](const Fault* fault) { return fault->kind == FaultKind::kDelay; });
}

fabric::Hop ResourceTimeline::get_hop() const {
  switch (resource_.kind) {
    case ResourceKind::kLeafUplinks:
      return fabric::Hop::kLeafToSpine;
    case ResourceKind::kPodUplinks:
      return fabric::Hop::kSpineToCore;
    case ResourceKind::kPodDownlinks:
      return fabric::Hop::kCoreToSpine;
    case ResourceKind::kLeafDownlinks:
      return fabric::Hop::kSpineToLeaf;
    case ResourceKind::kNicInbound:
      return fabric::Hop::kLeafToNic;
    default:
      return fabric::Hop::kNicToLeaf;
  }
}

Picoseconds ResourceTimeline::compute_lead_time(const Demand& demand) const {
  if (faults_.get_faults().empty()) {
    return Picoseconds{0};  // It has no effect at a constant capacity.
  }
  const FabricConfig& config = scenario_->fabric;
  const std::span<const fabric::Hop> hops = fabric::list_hops(demand.distance);
  const std::span earlier_hops(hops.begin(), std::ranges::find(hops, get_hop()));
  Picoseconds time = scenario_->hardware.nic_latency.min +
                     demand.forwarding_delay * std::ssize(earlier_hops) / (std::ssize(hops) - 1);
  for (const fabric::Hop hop : earlier_hops) {
    time += config.get_delay(fabric::get_tier(hop)) + config.switch_latency;
  }
  return time;
}

Picoseconds ResourceTimeline::carry_bytes(Picoseconds start, std::uint64_t wire_size,
                                          Picoseconds lead_time) {
  auto remaining_size = static_cast<double>(wire_size);
  for (Picoseconds offset = add_saturating(start, lead_time); offset < kMaxRunTime;
       offset = next_change_) {
    if (offset >= next_change_ || offset < rate_start_) {
      update_rate(offset);
    }
    const Picoseconds interval = std::min(next_change_, kMaxRunTime) - offset;
    const double interval_size = static_cast<double>(interval.count()) * bytes_per_picosecond_;
    if (remaining_size <= interval_size) {
      // The margin keeps a quotient that is exact in decimal from rounding down.
      const double duration = remaining_size / bytes_per_picosecond_ + 1e-3;
      return offset + Picoseconds{static_cast<std::int64_t>(duration)} - lead_time;
    }
    remaining_size -= interval_size;
  }
  return kNever;
}

Picoseconds ResourceTimeline::compute_finish_time(const Demand& demand) {
  return carry_bytes(demand.start, demand.wire_size, compute_lead_time(demand));
}

EndTimes ResourceTimeline::compute_bound(const Demand& demand) {
  return add_latency(demand, compute_finish_time(demand));
}

EndTimes ResourceTimeline::compute_bound(std::vector<Demand>& demands) {
  std::erase_if(demands, [](const Demand& demand) { return demand.wire_size == 0; });
  DemandQueue queue(demands);
  EndTimes bound;
  std::size_t period_count = 0;
  while (!queue.is_empty()) {
    Demand period;
    Picoseconds finish_time = queue.get_next_start();
    // Each iteration serves the demands that started during the previous one.
    for (Picoseconds last_start = finish_time;
         !queue.is_empty() && queue.get_next_start() <= last_start;
         last_start = add_saturating(finish_time, Picoseconds{-1})) {
      const Demand served = period;
      for (const Demand& demand : queue.take_demands(last_start)) {
        period.merge(demand);
      }
      const Picoseconds lead_time = compute_lead_time(period);
      finish_time = served.wire_size != 0 && compute_lead_time(served) == lead_time
                        ? carry_bytes(finish_time, period.wire_size - served.wire_size, lead_time)
                        : compute_finish_time(period);
    }
    bound.merge(add_latency(period, finish_time));
    demands[period_count++] = period;
  }
  demands.resize(period_count);
  return bound;
}

EndTimes ResourceTimeline::add_latency(const Demand& demand, Picoseconds finish_time) const {
  if (finish_time == kNever) {
    return {kNever, kNever};
  }
  const Picoseconds ack_latency = get_ack_latency(*scenario_, demand.distance);
  Picoseconds delivery =
      finish_time + demand.forwarding_delay + get_data_latency(*scenario_, demand.distance);
  if (delay_faults_.empty()) {
    return {delivery, delivery + ack_latency};
  }
  const auto [source, destination] = get_path_ends(*topology_, resource_);
  const Picoseconds origin = schedule_->step_start;
  delivery += compute_data_delay(demand, finish_time, delivery);
  const Picoseconds ack_delay =
      AddedDelay(*topology_, delay_faults_, destination, source, demand.distance)
          .compute_packet_delay(origin + delivery, origin + delivery + ack_latency);
  return {delivery, delivery + ack_latency + ack_delay};
}

Picoseconds ResourceTimeline::compute_data_delay(const Demand& demand, Picoseconds finish_time,
                                                 Picoseconds delivery_time) const {
  const auto [source, destination] = get_path_ends(*topology_, resource_);
  const Picoseconds origin = schedule_->step_start;
  const Picoseconds start = origin + demand.start;
  // The resource's queue can bridge the gap that a delay on an earlier link leaves when it starts.
  TransferStart transfer{start,
                         faults_.has_destination_port() ? fabric::Hop::kLeafToNic : get_hop(),
                         faults_.compute_max_packet_duration()};
  const Picoseconds delay =
      AddedDelay(*topology_, delay_faults_, source, destination, demand.distance, transfer)
          .compute_transfer_delay(faults_.compute_capacities(faults_.get_faults(), start), start,
                                  origin + finish_time, origin + delivery_time);
  if (get_next_change(faults_.get_faults(), start) > origin + delivery_time + delay) {
    return delay;
  }
  // Delayed bytes can meet a higher capacity, so only the last byte's way from here is certain.
  transfer.ignores_earlier_links = true;
  return AddedDelay(*topology_, delay_faults_, source, destination, demand.distance, transfer)
      .compute_packet_delay(origin + finish_time, origin + delivery_time);
}

void ResourceTimeline::update_rate(Picoseconds offset) {
  const Picoseconds time = schedule_->step_start + offset;
  FaultList faults = faults_.get_faults();
  if (time >= schedule_->horizon) {
    std::erase_if(faults, [](const Fault* fault) { return fault->kind == FaultKind::kFlap; });
  }
  const CapacityInterval interval = find_capacity_interval(
      faults, time, get_packet_duration(*scenario_), [&](const FaultList& subset) {
        return sum_capacities(faults_.compute_capacities(subset, time));
      });
  bytes_per_picosecond_ =
      interval.capacity * topology_->get_config().link_rate.get_bytes_per_picosecond();
  rate_start_ = offset;
  next_change_ = interval.end == kNever ? kNever : interval.end - schedule_->step_start;
}

}  // namespace spray::metrics
