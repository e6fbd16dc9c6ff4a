#include "analysis/metrics/transfer_timer.hpp"

#include <algorithm>
#include <utility>

namespace spray::metrics {

using Segment = workload::TrafficPlan::Segment;

TransferTimer::TransferTimer(const LeafContext& context) : context_(context) {
  for (const NicId nic : context.get_nics()) {
    activities_.emplace_back(context.plan->get_segments(nic).size());
  }
}

TransferTimer::Activity& TransferTimer::get_activity(std::uint32_t nic_index,
                                                     std::uint32_t outgoing_index) {
  const auto segments = context_.plan->get_segments(context_.get_nics()[nic_index]);
  const auto segment =
      std::ranges::upper_bound(segments, outgoing_index, {}, &Segment::outgoing_end);
  return activities_[nic_index][segment - segments.begin()];
}

void TransferTimer::record_post(std::uint32_t nic_index, const workload::PlannedWrite& write,
                                Picoseconds time) {
  Activity& activity = get_activity(nic_index, write.outgoing_index);
  if (activity.first_post_time == kNever) {
    activity.first_post_time = time;
  } else if (activity.open_count == 0) {
    activity.idle_duration += time - activity.last_completion_time;
  }
  ++activity.open_count;
  activity.posted_size += write.size;
}

void TransferTimer::record_completion(std::uint32_t nic_index, std::uint32_t outgoing_index,
                                      Picoseconds time) {
  Activity& activity = get_activity(nic_index, outgoing_index);
  activity.last_completion_time = time;
  --activity.open_count;
}

void TransferTimer::end_step(KeyedTable<std::uint32_t, TransferTime>& times) {
  const std::uint32_t nics_per_host = context_.scenario->fabric.nics_per_host;
  for (std::uint32_t nic_index = 0; nic_index < activities_.size(); ++nic_index) {
    const auto segments = context_.plan->get_segments(context_.get_nics()[nic_index]);
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const Activity activity = std::exchange(activities_[nic_index][index], {});
      const TrafficBlock& block = context_.plan->get_config(segments[index].traffic_block);
      if (activity.first_post_time == kNever || block.has_graph()) {
        continue;
      }
      TransferTime& time = times[segments[index].traffic_block];
      Picoseconds duration = activity.last_completion_time - activity.first_post_time;
      if (block.round_count > 1 || block.pattern == TrafficPattern::kList) {
        duration -= activity.idle_duration;
      }
      time.max_nic_duration = std::max(time.max_nic_duration, duration);
      if (block.pattern == TrafficPattern::kList) {
        continue;  // A list has no groups.
      }
      const std::uint32_t member = segments[index].member;
      const std::uint32_t group = member / nics_per_host / block.get_full_group_size();
      if (group < block.hosts.get_host_count() / block.get_full_group_size()) {
        time.full_group_payload_size += activity.posted_size;
        ++time.full_group_sender_count;
      }
      if (block.round_count > 1) {
        time.rings[group * nics_per_host + member % nics_per_host].merge(
            {activity.first_post_time, activity.last_completion_time});
      }
    }
  }
}

}  // namespace spray::metrics
