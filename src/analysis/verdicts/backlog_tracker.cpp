#include "analysis/verdicts/backlog_tracker.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace spray::metrics {
namespace {

// A drain time of at least this many picoseconds is kNever.
constexpr double kMaxDrainTime = 1e18;

double invert_rate(double rate) { return rate > 0.0 ? 1.0 / rate : kMaxDrainTime; }

}  // namespace

BacklogTracker::BacklogTracker(const LeafContext& context)
    : context_(context),
      members_(context),
      filter_shift_(std::bit_width((context.scenario->fabric.get_nic_count() - 1) / kFilterSize)),
      nics_(context.get_nics().size()) {}

void BacklogTracker::begin_period(const FailurePeriod& period, const FaultList& faults) {
  for (NicBacklog& nic : nics_) {
    nic = {.unsent_sizes = nic.unsent_sizes, .unacknowledged_count = nic.unacknowledged_count};
  }
  source_filter_ = {};
  period_start_ = period.start;
  failed_planes_ = 0;
  covered_leaves_.clear();
  covered_nics_.clear();
  partial_backlogs_.clear();
  partial_indexes_ = {};
  recent_connections_ = {};
  capacities_.clear();
  rated_capacity_ = nullptr;
  period_capacity_ = &get_capacity(faults, period_start_);

  for (const NicId nic : context_.get_nics()) {
    add_to_filter(nic);
  }
  for (const Fault* failure : period.failures) {
    add_failure(*failure);
  }
  std::ranges::sort(covered_leaves_);
  std::ranges::sort(covered_nics_);
  if ((find_dead_planes(
           period_capacity_->compute_capacities(ResourceKind::kLeafDownlinks, context_.leaf)) &
       failed_planes_) != 0) {
    source_filter_.fill(true);
  }
}

void BacklogTracker::restore_period(const FaultList& faults) {
  if (period_capacity_ == nullptr) {
    period_capacity_ = &get_capacity(faults, period_start_);
  }
}

void BacklogTracker::end_step() { std::ranges::fill(nics_, NicBacklog{}); }

void BacklogTracker::add_to_filter(NicId source) { source_filter_[source >> filter_shift_] = true; }

void BacklogTracker::add_failure(const Fault& failure) {
  if (failure.target != FaultTarget::kPlane) {
    failed_planes_ |= PlaneMask{1} << failure.plane;
  }
  if (failure.target == FaultTarget::kNicLink) {
    covered_nics_.push_back(failure.nic);
    add_to_filter(failure.nic);
    if (members_.contains(failure.nic)) {
      source_filter_.fill(true);
    }
  } else if (failure.target == FaultTarget::kFabricLink || failure.target == FaultTarget::kLeaf) {
    covered_leaves_.push_back(failure.leaf);
    for (const NicId nic : context_.topology->get_leaf_nics(failure.leaf)) {
      add_to_filter(nic);
    }
  }
}

std::size_t BacklogTracker::get_sender_class(NicId source) const {
  const std::uint32_t leaf = context_.topology->get_location(source).leaf;
  const bool is_covered = std::ranges::binary_search(covered_leaves_, leaf) ||
                          std::ranges::binary_search(covered_nics_, source);
  return (leaf == context_.leaf ? 1 : 0) | (is_covered ? 2 : 0);
}

std::size_t BacklogTracker::classify_backlog(std::uint32_t nic_index, NicId source,
                                             std::int64_t size) {
  RecentConnection& connection = recent_connections_[source % kRecentConnectionCount];
  if (connection.source != source || connection.nic_index != nic_index) {
    return replace_connection(connection, nic_index, source, size);
  }
  connection.pending_size += size;
  return connection.sender_class;
}

[[gnu::noinline]] std::size_t BacklogTracker::replace_connection(RecentConnection& connection,
                                                                 std::uint32_t nic_index,
                                                                 NicId source, std::int64_t size) {
  flush_connection(connection);
  connection = {source, nic_index, get_sender_class(source), size};
  return connection.sender_class;
}

void BacklogTracker::flush_connection(RecentConnection& connection) {
  const std::int64_t size = std::exchange(connection.pending_size, 0);
  if (size == 0) {
    return;
  }
  const NicId source = connection.source;
  const NicId destination = context_.get_nics()[connection.nic_index];
  const std::uint32_t source_leaf = context_.topology->get_location(source).leaf;
  for (PlaneMask planes = period_capacity_->get_connection(source, destination).dead_planes &
                          failed_planes_ & context_.topology->get_location(destination).plane_mask;
       planes != 0; planes &= planes - 1) {
    const std::uint32_t plane = std::countr_zero(planes);
    add_partial_backlog(ResourceKind::kNicOutbound, source, plane, size);
    add_partial_backlog(ResourceKind::kNicInbound, destination, plane, size);
    if (source_leaf != context_.leaf) {
      add_partial_backlog(ResourceKind::kLeafUplinks, source_leaf, plane, size);
      add_partial_backlog(ResourceKind::kLeafDownlinks, context_.leaf, plane, size);
    }
  }
}

void BacklogTracker::add_partial_backlog(ResourceKind kind, std::uint32_t index,
                                         std::uint32_t plane, std::int64_t size) {
  static_assert(std::uint64_t{kMaxNicCount} * kMaxPlaneCount * 4 <= UINT32_MAX);
  const std::uint32_t key = (index * kMaxPlaneCount + plane) * 4 + static_cast<std::uint32_t>(kind);
  const std::uint32_t* position = partial_indexes_.find(key);
  if (position == nullptr) {
    position = &partial_indexes_.insert(key, static_cast<std::uint32_t>(partial_backlogs_.size()));
    partial_backlogs_.push_back(
        {0, 0.0, index, static_cast<std::uint16_t>(kind), static_cast<std::uint16_t>(plane)});
  }
  partial_backlogs_[*position].size += size;
}

SurvivingCapacity& BacklogTracker::get_capacity(const FaultList& faults, Picoseconds time) {
  Picoseconds change_time{0};
  for (const Fault* fault : faults) {
    if (fault->start <= time) {
      change_time = std::max(change_time, fault->end <= time ? fault->end : fault->start);
    }
  }
  return capacities_.try_emplace(change_time, context_, faults, time).first->second;
}

void BacklogTracker::update_byte_times(const SurvivingCapacity& capacity) {
  if (std::exchange(rated_capacity_, &capacity) != &capacity) {
    const PlaneMask isolated_planes =
        failed_planes_ &
        find_dead_planes(capacity.compute_capacities(ResourceKind::kLeafUplinks, context_.leaf));
    nic_byte_times_.clear();
    for (const NicId nic : context_.get_nics()) {
      nic_byte_times_.push_back(
          {invert_rate(capacity.compute_rate(ResourceKind::kNicInbound, nic)),
           invert_rate(capacity.compute_rate(ResourceKind::kNicOutbound, nic)),
           invert_rate(capacity.compute_rate(ResourceKind::kNicOutbound, nic, isolated_planes))});
    }
    uplink_byte_time_ =
        invert_rate(capacity.compute_rate(ResourceKind::kLeafUplinks, context_.leaf));
    downlink_byte_time_ =
        invert_rate(capacity.compute_rate(ResourceKind::kLeafDownlinks, context_.leaf));
    rated_partial_count_ = 0;
  }
  for (; rated_partial_count_ < partial_backlogs_.size(); ++rated_partial_count_) {
    PartialBacklog& backlog = partial_backlogs_[rated_partial_count_];
    backlog.byte_time = invert_rate(capacity.compute_rate(
        static_cast<ResourceKind>(backlog.kind), backlog.index, PlaneMask{1} << backlog.plane));
  }
}

Picoseconds BacklogTracker::sample_drain_time(const FaultList& faults, Picoseconds time) {
  for (RecentConnection& connection : recent_connections_) {
    flush_connection(connection);
  }
  update_byte_times(get_capacity(faults, time));
  double drain_time = 0.0;
  const auto add_resource = [&](std::int64_t size, double byte_time) {
    drain_time = std::max(drain_time, static_cast<double>(size) * byte_time);
  };
  std::int64_t uplink_size = 0;
  std::int64_t downlink_size = 0;
  for (std::size_t index = 0; index < nics_.size(); ++index) {
    NicBacklog& nic = nics_[index];
    const float unacknowledged_share = static_cast<float>(nic.unacknowledged_count) /
                                       static_cast<float>(std::max(nic.flight_count, 1U));
    const float unplaced_share = std::clamp(2 * unacknowledged_share - 1, 0.0F, 1.0F);
    const auto get_outgoing_size = [&](std::size_t locality) {
      return nic.unsent_sizes[locality] +
             static_cast<std::int64_t>(unplaced_share * nic.flight_sizes[locality]);
    };
    const std::int64_t remote_outgoing_size = get_outgoing_size(0);
    const std::int64_t local_outgoing_size = get_outgoing_size(1);
    nic.flight_sizes = {unacknowledged_share * nic.flight_sizes[0],
                        unacknowledged_share * nic.flight_sizes[1]};
    nic.flight_count = nic.flight_count == 0 ? 0 : nic.unacknowledged_count;
    const std::int64_t remote_incoming_size = nic.unplaced_sizes[0] + nic.unplaced_sizes[2];
    add_resource(remote_outgoing_size, nic_byte_times_[index].remote_outbound);
    add_resource(remote_outgoing_size + local_outgoing_size, nic_byte_times_[index].outbound);
    add_resource(remote_incoming_size + nic.unplaced_sizes[1] + nic.unplaced_sizes[3],
                 nic_byte_times_[index].inbound);
    uplink_size += remote_outgoing_size;
    downlink_size += remote_incoming_size;
  }
  add_resource(uplink_size, uplink_byte_time_);
  add_resource(downlink_size, downlink_byte_time_);
  for (const PartialBacklog& backlog : partial_backlogs_) {
    add_resource(backlog.size, backlog.byte_time);
  }
  return drain_time < kMaxDrainTime ? Picoseconds{static_cast<std::int64_t>(drain_time)} : kNever;
}

}  // namespace spray::metrics
