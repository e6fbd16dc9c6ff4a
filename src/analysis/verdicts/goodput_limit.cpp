#include "analysis/verdicts/goodput_limit.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "analysis/metrics/capacity.hpp"
#include "base/flat_map.hpp"
#include "sim/fabric/fault_schedule.hpp"

namespace spray::metrics {
namespace {

// One NIC's writes to a receiver.
struct Sender {
  NicId nic;
  double size;
  bool is_finished;
};

// Of the posted writes; without `progress`, of all in the step.
std::vector<Sender> list_senders(const workload::TrafficPlan& plan, std::uint32_t step,
                                 NicId receiver, const GoodputLimit::Progress* progress) {
  std::vector<Sender> senders;
  FlatMap<std::uint32_t> positions;
  positions.reserve(plan.get_incoming_count(receiver));
  for (std::uint32_t index = 0; index < plan.get_incoming_count(receiver); ++index) {
    if (progress != nullptr && !progress->posted->contains(index)) {
      continue;
    }
    const workload::PlannedWrite write = plan.get_incoming_write(step, receiver, index);
    const std::uint32_t* position = positions.find(write.source);
    if (position == nullptr) {
      position = &positions.insert(write.source, static_cast<std::uint32_t>(senders.size()));
      senders.push_back({.nic = write.source, .size = 0.0, .is_finished = true});
    }
    Sender& sender = senders[*position];
    sender.size += static_cast<double>(write.size);
    sender.is_finished =
        sender.is_finished && progress != nullptr && progress->delivered->contains(index);
  }
  return senders;
}

}  // namespace

GoodputLimit::GoodputLimit(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes)
    : context_(context),
      outgoing_sizes_(&outgoing_sizes),
      port_count_(context.scenario->fabric.nic_ports == NicPorts::kOnePlane
                      ? 1
                      : context.scenario->fabric.plane_count),
      link_goodput_(context.scenario->fabric.link_rate.get_bytes_per_picosecond() *
                    context.scenario->transport.mtu /
                    (context.scenario->transport.mtu + kHeaderSize)) {}

bool GoodputLimit::is_reached(double size, const Interval& interval, const FaultList& faults,
                              const Progress& progress) {
  const std::vector<Fault>& all_faults = context_.scenario->faults;
  if (segments_.empty() || interval.step != step_ || all_faults.size() != all_faults_.size() ||
      all_faults.data() != all_faults_.data()) {
    step_ = interval.step;
    all_faults_ = all_faults;
    segments_.assign(context_.get_nics().size(), {});
  }
  select_nic_faults(interval, faults);
  // This does not depend on the progress, so most windows need no pass over the senders.
  if (size >= compute_allowed_size(interval, nullptr)) {
    return true;
  }
  NicSegments& cache = segments_[interval.nic_index];
  std::vector<Segment>& segments = cache.current;
  const std::uint64_t delivered_count = progress.delivered->get_count();
  if (std::exchange(cache.posted_count, progress.posted->get_count()) !=
      progress.posted->get_count()) {
    segments.clear();
  }
  std::erase_if(segments,
                [&](const Segment& segment) { return segment.delivered_count > delivered_count; });
  // A delivery never raises the limit, so the cached one is recomputed only if it is not reached.
  if (size >= compute_allowed_size(interval, &progress)) {
    return true;
  }
  const auto outdated_count = std::erase_if(
      segments, [&](const Segment& segment) { return segment.delivered_count != delivered_count; });
  return outdated_count != 0 && size >= compute_allowed_size(interval, &progress);
}

void GoodputLimit::select_nic_faults(const Interval& interval, const FaultList& faults) {
  NicSegments& cache = segments_[interval.nic_index];
  if (cache.faults_begin <= interval.begin && interval.end <= cache.faults_end) {
    return;
  }
  cache = {.maximum = {},
           .current = {},
           .faults = {},
           .faults_begin = interval.begin,
           .faults_end = interval.end + kLookahead};
  const NicId nic = context_.get_nics()[interval.nic_index];
  std::vector<Sender> senders;
  const auto covers_sender = [&](const Fault& fault) {
    if (senders.empty()) {
      senders = list_senders(*context_.plan, step_, nic, nullptr);
    }
    return std::ranges::any_of(senders, [&](const Sender& sender) {
      return covers_paths(fault, *context_.topology, sender.nic);
    });
  };
  std::ranges::copy_if(faults, std::back_inserter(cache.faults), [&](const Fault* fault) {
    // A fault without a change costs no segment, so it is not worth a pass over the senders.
    return fault->start < cache.faults_end && fault->end > cache.faults_begin &&
           (fabric::find_next_change(*fault, cache.faults_begin) >= cache.faults_end ||
            covers_paths(*fault, *context_.topology, nic) || covers_sender(*fault));
  });
}

double GoodputLimit::compute_allowed_size(const Interval& interval, const Progress* progress) {
  const Picoseconds begin = interval.begin;
  const Picoseconds end = interval.end;
  const NicId nic = context_.get_nics()[interval.nic_index];
  NicSegments& cache = segments_[interval.nic_index];
  std::vector<Segment>& segments = progress == nullptr ? cache.maximum : cache.current;
  std::erase_if(segments, [&](const Segment& segment) { return segment.end <= begin; });

  double capacity_integral = 0.0;
  // A segment ends at a fault's change or after the interval, so the cache cannot alter the sum.
  for (Picoseconds time = begin; time < end;) {
    auto segment = std::ranges::find_if(segments, [&](const Segment& candidate) {
      return candidate.begin <= time && time < candidate.end;
    });
    if (segment == segments.end()) {
      segment = segments.insert(
          segment, {time, std::min(get_next_change(cache.faults, time), cache.faults_end),
                    compute_capacity(nic, cache.faults, time, progress),
                    progress == nullptr ? 0 : progress->delivered->get_count()});
    }
    const Picoseconds next_time = std::min(segment->end, end);
    capacity_integral += segment->capacity * static_cast<double>((next_time - time).count());
    time = next_time;
  }
  return capacity_integral * link_goodput_;
}

double GoodputLimit::compute_capacity(NicId receiver, const FaultList& faults, Picoseconds time,
                                      const Progress* progress) const {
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
    return sum_capacities(
        compute_connection_capacities(topology, active_faults, sender, receiver, time));
  };

  // Senders on other full leaves without a local fault all have the same capacity.
  std::optional<double> common_capacity;
  double weighted_sum = 0.0;
  double total_weight = 0.0;
  double max_capacity = 0.0;
  double offered_sum = 0.0;
  const std::vector<Sender> senders = list_senders(*context_.plan, step_, receiver, progress);
  const bool has_finished_sender = std::ranges::any_of(senders, &Sender::is_finished);
  const std::shared_ptr<const OutgoingSizes> sent_sizes =
      has_finished_sender ? outgoing_sizes_->get_sizes(context_, step_) : nullptr;
  for (const Sender& sender : senders) {
    const std::uint32_t leaf = topology.get_location(sender.nic).leaf;
    const bool is_common =
        leaf != context_.leaf && leaf + 1 != topology.get_leaf_count() &&
        std::none_of(local_faults.begin(), local_faults.end(), [&](const Fault* fault) {
          return covers_paths(*fault, topology, sender.nic);
        });
    if (is_common && !common_capacity) {
      common_capacity = compute_connection(sender.nic);
    }
    const double capacity = is_common ? *common_capacity : compute_connection(sender.nic);
    weighted_sum += sender.size * capacity;
    total_weight += sender.size;
    max_capacity = std::max(max_capacity, capacity);
    if (has_finished_sender && !sender.is_finished) {
      offered_sum += capacity * sender.size /
                     std::max(static_cast<double>(sent_sizes->get_size(sender.nic)), 1.0);
    }
  }
  if (progress == nullptr) {
    return max_capacity;
  }
  const double mean_capacity = total_weight > 0.0 ? weighted_sum / total_weight : 0.0;
  return has_finished_sender ? std::min(mean_capacity, offered_sum) : mean_capacity;
}

}  // namespace spray::metrics
