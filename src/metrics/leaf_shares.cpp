#include "metrics/leaf_shares.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <queue>
#include <unordered_map>
#include <utility>

#include "base/flat_array.hpp"
#include "metrics/capacity.hpp"
#include "metrics/path_latency.hpp"
#include "scenario/limits.hpp"

namespace spray::metrics {
namespace {

constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

// Rounded up. kNever beyond the longest run.
Picoseconds compute_fluid_duration(double size, double rate) {
  return size < rate * static_cast<double>(kMaxRunTime.count())
             ? Picoseconds{static_cast<std::int64_t>(std::ceil(size / rate))}
             : kNever;
}

// Connections to one NIC that all have the same rate.
class ShareGroup {
 public:
  [[nodiscard]] double count_connections() const { return static_cast<double>(tags_.size()); }
  void set_rate(double rate) { rate_ = rate; }

  void add_write(const InboundWrite& write) {
    RingQueue<const InboundWrite*>& writes = open_writes_[write.source];
    if (writes.is_empty()) {
      tags_.emplace(virtual_time_ + static_cast<double>(write.wire_size), write.source);
    }
    writes.append() = &write;
  }

  // Until the next write ends; kNever if none does.
  [[nodiscard]] Picoseconds compute_remaining_duration() const {
    return tags_.empty() ? kNever
                         : compute_fluid_duration(tags_.top().first - virtual_time_, rate_);
  }

  // Calls `handle_end` with each write that ends.
  void advance_time(Picoseconds duration, auto handle_end) {
    // Rounding must not leave a write open.
    const double min_time = duration >= compute_remaining_duration() ? tags_.top().first : 0.0;
    virtual_time_ =
        tags_.empty()
            ? 0.0
            : std::max(virtual_time_ + rate_ * static_cast<double>(duration.count()), min_time);
    while (!tags_.empty() && tags_.top().first <= virtual_time_) {
      const auto [tag, source] = tags_.top();
      tags_.pop();
      RingQueue<const InboundWrite*>& writes = open_writes_.at(source);
      handle_end(*writes[0]);
      writes.pop_front();
      if (!writes.is_empty()) {
        tags_.emplace(tag + static_cast<double>(writes[0]->wire_size), source);
      }
    }
  }

 private:
  using Tag = std::pair<double, NicId>;  // When a source's first open write ends, in virtual time.

  double rate_ = 0.0;
  double virtual_time_ = 0.0;  // The bytes of a connection that is always active.
  std::priority_queue<Tag, std::vector<Tag>, std::greater<>> tags_;
  std::unordered_map<NicId, RingQueue<const InboundWrite*>> open_writes_;
};

struct ReceiverShares {
  [[nodiscard]] double compute_equal_rate() const {
    return port_rate / std::max(remote.count_connections() + local.count_connections(), 1.0);
  }

  void apply_rate_limit(double rate_limit) {
    const double remote_rate = std::min(compute_equal_rate(), rate_limit);
    was_limited =
        was_limited || (remote.count_connections() != 0 && rate_limit < compute_equal_rate());
    remote.set_rate(remote_rate);
    local.set_rate((port_rate - remote_rate * remote.count_connections()) /
                   std::max(local.count_connections(), 1.0));
  }

  double port_rate = 0.0;
  ShareGroup remote;
  ShareGroup local;
  bool was_limited = false;
};

// Progressive filling of links with a total of `link_rate`.
double compute_rate_limit(std::span<const ReceiverShares> receivers, double link_rate) {
  for (double rate_limit = 0.0;;) {
    double spare_rate = link_rate;
    double limited_count = 0.0;
    for (const ReceiverShares& receiver : receivers) {
      if (receiver.compute_equal_rate() > rate_limit) {
        limited_count += receiver.remote.count_connections();
      } else {
        spare_rate -= receiver.compute_equal_rate() * receiver.remote.count_connections();
      }
    }
    // An outage has its own allowance, for each connection.
    if (limited_count == 0.0 || link_rate == 0.0) {
      return kUnlimitedRate;
    }
    if (spare_rate / limited_count <= rate_limit) {
      return rate_limit;
    }
    rate_limit = spare_rate / limited_count;
  }
}

// Sets the port rates of `receivers` at `time`, and returns the rate of the leaf's links in
// `planes`.
double update_capacities(const LeafContext& context, const FaultList& faults, PlaneMask planes,
                         Picoseconds time, std::span<ReceiverShares> receivers) {
  const double line_rate = context.scenario->fabric.link_rate.get_bytes_per_picosecond();
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    receivers[index].port_rate =
        line_rate *
        sum_capacities(compute_port_capacities(*context.topology, faults, context.get_nics()[index],
                                               FaultDirection::kDown, time));
  }
  const PlaneCapacities capacities =
      compute_leaf_capacities(*context.topology, faults, context.leaf, FaultDirection::kDown, time);
  double capacity = 0.0;
  visit_planes(planes, [&](std::uint32_t plane) { capacity += capacities[plane]; });
  return line_rate * capacity;
}

FaultList select_inbound_faults(const LeafContext& context, FaultList faults) {
  std::erase_if(faults, [&](const Fault* fault) {
    return fault->kind == FaultKind::kFlap || !reduces_capacity(*fault, FaultDirection::kDown) ||
           !covers_fabric_links(*fault, context.leaf);
  });
  return faults;
}

bool can_be_oversubscribed(const FabricConfig& fabric, const FaultList& inbound_faults) {
  return fabric.spine_count < fabric.nics_per_leaf || !inbound_faults.empty();
}

}  // namespace

LeafShares::LeafShares(const LeafContext& context, const FaultList& faults,
                       std::span<const InboundWrite> writes)
    : context_(context) {
  const FaultList inbound_faults = select_inbound_faults(context, faults);
  if (!can_be_oversubscribed(context.scenario->fabric, inbound_faults)) {
    return;
  }
  std::map<PlaneMask, std::vector<InboundWrite>> writes_by_planes;
  for (const InboundWrite& write : writes) {
    writes_by_planes[context.topology->get_location(write.destination).plane_mask].push_back(write);
  }
  for (auto& [planes, plane_writes] : writes_by_planes) {
    std::ranges::sort(plane_writes);
    share_links(inbound_faults, planes, plane_writes);
  }
}

void LeafShares::share_links(const FaultList& faults, PlaneMask planes,
                             std::span<const InboundWrite> writes) {
  const Topology& topology = *context_.topology;
  std::vector<ReceiverShares> receivers(context_.get_nics().size());
  double link_rate = 0.0;
  Picoseconds next_change{0};
  for (Picoseconds time = writes.front().post_time;;) {
    for (; !writes.empty() && writes.front().post_time <= time; writes = writes.subspan(1)) {
      const InboundWrite& write = writes.front();
      ReceiverShares& receiver = receivers[topology.get_location(write.destination).index];
      (is_local_connection(topology, write.source, write.destination) ? receiver.local
                                                                      : receiver.remote)
          .add_write(write);
    }
    if (time >= next_change) {
      link_rate = update_capacities(context_, faults, planes, time, receivers);
      next_change = get_next_change(faults, time);
    }
    const double rate_limit = compute_rate_limit(receivers, link_rate);
    rate_limits_[planes].push_back({time, rate_limit});
    Picoseconds end_time = writes.empty() ? kNever : writes.front().post_time;
    for (ReceiverShares& receiver : receivers) {
      receiver.apply_rate_limit(rate_limit);
      for (const ShareGroup* group : {&receiver.remote, &receiver.local}) {
        if (group->count_connections() != 0) {
          end_time = std::min(
              {end_time, next_change, add_saturating(group->compute_remaining_duration(), time)});
        }
      }
    }
    if (end_time >= kMaxRunTime) {
      return;
    }
    for (ReceiverShares& receiver : receivers) {
      receiver.local.advance_time(end_time - time, [](const InboundWrite& /*write*/) {});
      receiver.remote.advance_time(end_time - time, [&](const InboundWrite& write) {
        if (receiver.was_limited) {
          durations_[{write.destination, write.source, write.message}] = end_time - write.post_time;
        }
      });
    }
    time = end_time;
  }
}

Picoseconds LeafShares::get_duration(const WriteRecord& write) const {
  const auto entry = durations_.find({write.destination, write.source, write.message});
  return entry == durations_.end() ? Picoseconds{0} : entry->second;
}

Picoseconds LeafShares::compute_share_duration(const WriteRecord& write, Picoseconds start,
                                               Picoseconds end, double wire_size,
                                               Picoseconds port_duration) const {
  const auto entry =
      rate_limits_.find(context_.topology->get_location(write.destination).plane_mask);
  if (entry == rate_limits_.end() || start < entry->second.front().start ||
      is_local_connection(*context_.topology, write.source, write.destination)) {
    return Picoseconds{0};
  }
  const std::vector<RateLimit>& limits = entry->second;
  auto limit = std::ranges::upper_bound(limits, start, {}, &RateLimit::start) - 1;
  const double first_rate = limit->rate;
  const double port_rate = wire_size / std::max(static_cast<double>(port_duration.count()), 1.0);
  double size = 0.0;
  for (; limit != limits.end() && limit->start < end; ++limit) {
    const Picoseconds limit_end = limit + 1 == limits.end() ? end : std::min(limit[1].start, end);
    size += std::min(limit->rate, port_rate) *
            static_cast<double>((limit_end - std::max(limit->start, start)).count());
  }
  const double mean_rate =
      end > start ? size / static_cast<double>((end - start).count()) : first_rate;
  return std::min<Picoseconds>(compute_fluid_duration(wire_size, std::min(first_rate, mean_rate)),
                               kMaxRunTime);
}

}  // namespace spray::metrics
