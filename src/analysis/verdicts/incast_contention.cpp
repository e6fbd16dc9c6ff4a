#include "analysis/verdicts/incast_contention.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <tuple>
#include <utility>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/fault_coverage.hpp"
#include "analysis/verdicts/link_shares.hpp"
#include "analysis/verdicts/tail_selection.hpp"

namespace spray::metrics {
namespace {

// Competing rates are averaged over this many intervals of a block's time scale.
constexpr int kIntervalCount = 128;
// The least `interval_divisor` of kPossible and kQueued, which only decide whether a fair-share
// time reaches a third of the p99. Their intervals grow only beyond half of the p99 from a post.
constexpr int kMinIntervalDivisor = kIntervalCount / 8;
// An interval's cost is proportional to the step's writes, so a step with fewer writes gets a
// larger `interval_divisor`: this budget over its write count.
constexpr std::size_t kIntervalBudget = std::size_t{1} << 22;
// A fault that removes more is an outage, for which each write has its own allowance.
constexpr double kMinCapacityShare = 0.5;

// Which writes count as competitors.
enum class Contention : std::uint8_t {
  kMeasured,  // Those to other NICs whose placements show when they crossed.
  kPossible,  // All, at IncastTotals::kMaxTailRatio times their mean rates.
  kQueued     // As kPossible, but all writes to the receiver queue on their connections.
};

using LinkSet = std::pair<ResourceKind, std::uint32_t>;

std::vector<LinkSet> list_link_sets(const Topology& topology, NicId source, NicId destination) {
  if (is_local_connection(topology, source, destination)) {
    return {{ResourceKind::kNicOutbound, source}};
  }
  return {{ResourceKind::kNicOutbound, source},
          {ResourceKind::kLeafUplinks, topology.get_location(source).leaf},
          {ResourceKind::kLeafDownlinks, topology.get_location(destination).leaf}};
}

// Two to four times the p99. Blocks with the same one share a LinkShares.
Picoseconds compute_time_scale(const std::vector<DurationRatio>& ratios) {
  const auto duration = static_cast<std::uint64_t>(select_tail_ratio(ratios).duration.count());
  return Picoseconds{static_cast<std::int64_t>(std::bit_ceil(2 * duration + kIntervalCount))};
}

// The competing writes of one step, by the resources that they cross.
class StepContention {
 public:
  // The arguments must outlive the object.
  StepContention(const Scenario& scenario, const Topology& topology, const ResultChunk& chunk)
      : scenario_(&scenario), topology_(&topology) {
    Picoseconds end_time = chunk.start_time;
    for (const LeafRows& rows : chunk.rows) {
      for (const CompetingWrite& write : rows.competing_writes) {
        writes_.push_back(&write);
        end_time = std::max(end_time, write.placement_time);
      }
    }
    std::ranges::sort(writes_, {}, [](const CompetingWrite* write) {
      return std::tuple(write->post_time, write->source, write->destination,
                        write->first_placement_time, write->placement_time, write->traffic_block,
                        write->size);
    });
    faults_ = select_faults(scenario.faults, chunk.start_time, end_time);
    FaultCoverage coverage(topology, faults_);
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      const CompetingWrite& write = *writes_[index];
      has_faults_.push_back(coverage.has_faults_on_all_paths(write));
      for (const LinkSet& resource : list_link_sets(topology, write.source, write.destination)) {
        resources_[resource].push_back(index);
      }
    }
  }

  // Raises the references of each block to the p99 of its writes' times on their slowest resources.
  void raise_references(LateIncasts& blocks, Contention contention) const {
    std::map<std::uint64_t, Picoseconds> time_scales;
    for (const auto& [block, incast] : blocks) {
      time_scales[block] = compute_time_scale(incast.ratios);
    }
    std::vector<Picoseconds> durations(writes_.size());
    for (const auto& [resource, indexes] : resources_) {
      if (has_single_destination(resource)) {
        continue;
      }
      for (const auto& [time_scale, block_indexes] :
           select_judged_writes(indexes, time_scales, contention)) {
        raise_durations(blocks, resource, contention, block_indexes, time_scale, durations);
      }
    }
    std::map<std::uint64_t, std::vector<Picoseconds>> block_durations;
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      if (const CompetingWrite& write = *writes_[index];
          time_scales.contains(write.traffic_block)) {
        block_durations[write.traffic_block].push_back(
            durations[index] + compute_mean_round_trip(*scenario_, write.size));
      }
    }
    for (auto& [block, fair_durations] : block_durations) {
      const Picoseconds fair_tail = select_tail(std::move(fair_durations));
      for (DurationRatio& ratio : blocks.at(static_cast<std::uint32_t>(block)).ratios) {
        ratio.reference = std::max(ratio.reference, fair_tail);
      }
    }
  }

  // Removes each stall in which a fair share can be below IncastTotals::kStallPacketCount packets.
  void remove_contended_stalls(LateIncasts& blocks) const {
    std::map<LinkSet, std::vector<LateIncast::Stall*>> resource_stalls;
    for (auto& [block, incast] : blocks) {
      for (LateIncast::Stall& stall : incast.stalls) {
        for (const LinkSet& resource :
             list_link_sets(*topology_, static_cast<NicId>(stall.ratio.index),
                            scenario_->traffic[block].receiver)) {
          resource_stalls[resource].push_back(&stall);
        }
      }
    }
    const double min_size =
        IncastTotals::kStallPacketCount * (scenario_->transport.mtu + kHeaderSize);
    for (const auto& [resource, stalls] : resource_stalls) {
      if (has_single_destination(resource)) {
        continue;
      }
      const LinkShares shares = make_shares(resource, Contention::kPossible, kNever);
      for (LateIncast::Stall* stall : stalls) {
        const Picoseconds duration = stall->ratio.duration;
        if (duration != kUnset &&
            shares.compute_fair_rate(stall->start_time, stall->start_time + duration) *
                    static_cast<double>(duration.count()) <
                min_size) {
          stall->ratio = {};
        }
      }
    }
    for (auto& [block, incast] : blocks) {
      std::erase_if(incast.stalls,
                    [](const LateIncast::Stall& stall) { return stall.ratio.duration == kUnset; });
    }
  }

 private:
  using BlockIndexes = std::map<std::uint64_t, std::vector<std::size_t>>;

  // The writes of `indexes` that the fluid model serves together, by time scale: each late block's,
  // or with kQueued all to its receiver, under the block with the longest time scale.
  [[nodiscard]] std::map<Picoseconds, BlockIndexes> select_judged_writes(
      const std::vector<std::size_t>& indexes,
      const std::map<std::uint64_t, Picoseconds>& time_scales, Contention contention) const {
    std::map<Picoseconds, BlockIndexes> judged_indexes;
    std::map<NicId, std::pair<Picoseconds, std::uint64_t>> receivers;  // Time scale and block.
    for (const std::size_t index : indexes) {
      const auto entry = time_scales.find(writes_[index]->traffic_block);
      if (entry == time_scales.end()) {
        continue;
      }
      if (contention == Contention::kQueued) {
        auto& receiver = receivers[writes_[index]->destination];
        receiver = std::max(receiver, std::pair(entry->second, entry->first));
      } else if (contention == Contention::kPossible || !has_faults_[index]) {
        judged_indexes[entry->second][entry->first].push_back(index);
      }
    }
    for (const std::size_t index : indexes) {
      if (const auto entry = receivers.find(writes_[index]->destination);
          entry != receivers.end()) {
        judged_indexes[entry->second.first][entry->second.second].push_back(index);
      }
    }
    return judged_indexes;
  }

  // The judgement at the receiver's ports covers all the traffic of such a resource.
  [[nodiscard]] bool has_single_destination(const LinkSet& resource) const {
    const std::vector<std::size_t>& indexes = resources_.at(resource);
    return std::ranges::all_of(indexes, [&](std::size_t index) {
      return writes_[index]->destination == writes_[indexes.front()]->destination;
    });
  }

  // A packet that is sent at a post is placed half a round trip later, so placements are moved back
  // by that time. The first packet can have crossed as much earlier again.
  [[nodiscard]] LinkShares::Transfer make_transfer(std::size_t index, Contention contention,
                                                   bool starts_at_post) const {
    const CompetingWrite& write = *writes_[index];
    const Picoseconds latency = compute_mean_round_trip(*scenario_, write.size) / 2;
    return {write.source,
            write.destination,
            write.traffic_block,
            contention == Contention::kPossible ? write.traffic_block : write.destination,
            static_cast<double>(get_wire_size(write.size, scenario_->transport.mtu)),
            write.post_time,
            starts_at_post ? write.post_time
                           : std::max(write.post_time, write.first_placement_time - 2 * latency),
            std::max(write.post_time, write.placement_time - latency)};
  }

  [[nodiscard]] double compute_capacity(const LinkSet& resource, const FaultList& faults,
                                        Picoseconds time) const {
    const auto& [kind, index] = resource;
    const FaultDirection direction =
        kind == ResourceKind::kLeafDownlinks ? FaultDirection::kDown : FaultDirection::kUp;
    return scenario_->fabric.link_rate.get_bytes_per_picosecond() *
           sum_capacities(
               kind == ResourceKind::kNicOutbound
                   ? compute_port_capacities(*topology_, faults, index, direction, time)
                   : compute_leaf_capacities(*topology_, faults, index, direction, time));
  }

  [[nodiscard]] LinkShares make_shares(const LinkSet& resource, Contention contention,
                                       Picoseconds time_scale) const {
    std::vector<LinkShares::Transfer> transfers;
    transfers.reserve(resources_.at(resource).size());
    std::map<std::pair<NicId, NicId>, Picoseconds> busy_ends;  // By connection.
    for (const std::size_t index : resources_.at(resource)) {
      const CompetingWrite& write = *writes_[index];
      if (contention != Contention::kMeasured) {
        transfers.push_back(
            make_transfer(index, contention, /*starts_at_post=*/!has_faults_[index]));
        transfers.back().wire_size *= IncastTotals::kMaxTailRatio;
      } else if (!has_faults_[index] && !scenario_->traffic[write.traffic_block].overlaps &&
                 write.placement_time - write.first_placement_time <= time_scale) {
        transfers.push_back(make_transfer(index, contention, /*starts_at_post=*/false));
        // A connection has one share, however many blocks use it: that of its oldest open write.
        LinkShares::Transfer& transfer = transfers.back();
        Picoseconds& busy_end = busy_ends[{write.source, write.destination}];
        transfer.post_time = std::max(transfer.post_time, busy_end);
        busy_end = std::max(busy_end, transfer.end_time);
      }
    }
    const double healthy_capacity = compute_capacity(resource, {}, Picoseconds{0});
    return {std::move(transfers),
            [this, resource, contention, healthy_capacity](Picoseconds time) {
              return contention == Contention::kMeasured
                         ? healthy_capacity
                         : std::max(compute_capacity(resource, faults_, time),
                                    kMinCapacityShare * healthy_capacity);
            },
            compute_capacity({ResourceKind::kNicOutbound, 0}, {}, Picoseconds{0})};
  }

  void raise_durations(const LateIncasts& late_blocks, const LinkSet& resource,
                       Contention contention, const BlockIndexes& block_indexes,
                       Picoseconds time_scale, std::vector<Picoseconds>& durations) const {
    LinkShares shares = make_shares(resource, contention, time_scale);
    const Picoseconds resolution = time_scale / kIntervalCount;
    // Averaging moves competing bytes by up to an interval, which must not excuse a miss.
    const Picoseconds error_margin =
        contention == Contention::kMeasured ? resolution : Picoseconds{0};
    const int interval_divisor =
        std::max(contention == Contention::kMeasured ? kIntervalCount : kMinIntervalDivisor,
                 static_cast<int>(kIntervalBudget / writes_.size()));
    Picoseconds first_post_time = kNever;
    for (const auto& [block, indexes] : block_indexes) {
      first_post_time = std::min(first_post_time, writes_[indexes.front()]->post_time);
    }
    for (const auto& [block, indexes] : block_indexes) {
      std::vector<LinkShares::Transfer> transfers;
      transfers.reserve(indexes.size());
      for (const std::size_t index : indexes) {
        transfers.push_back(make_transfer(index, contention, /*starts_at_post=*/true));
        transfers.back().needs_duration =
            late_blocks.contains(static_cast<std::uint32_t>(writes_[index]->traffic_block));
      }
      const std::vector<Picoseconds> fair_durations =
          shares.compute_fair_durations(transfers, first_post_time, resolution, interval_divisor);
      for (std::size_t position = 0; position < indexes.size(); ++position) {
        Picoseconds& duration = durations[indexes[position]];
        duration = std::max(duration, fair_durations[position] - error_margin);
      }
    }
  }

  const Scenario* scenario_;
  const Topology* topology_;
  FaultList faults_;
  std::vector<const CompetingWrite*> writes_;              // Sorted by post time.
  std::vector<bool> has_faults_;                           // By write: on all its paths.
  std::map<LinkSet, std::vector<std::size_t>> resources_;  // Indexes in `writes_`.
};

}  // namespace

void judge_contended_incasts(const Scenario& scenario, const Topology& topology,
                             ResultChunk& chunk) {
  LateIncasts blocks;
  for (LeafRows& rows : chunk.rows) {
    for (auto& [block, incast] : rows.late_incasts) {
      blocks[block] = std::move(incast);
    }
  }
  if (blocks.empty() || scenario.traffic.size() == 1) {
    return;
  }
  const StepContention contention(scenario, topology, chunk);
  contention.raise_references(blocks, Contention::kMeasured);
  const auto is_within_limits = [](const auto& entry) {
    return entry.second.stalls.empty() &&
           select_tail_ratio(entry.second.ratios).get_ratio() <= IncastTotals::kMaxTailRatio;
  };
  for (const auto& [block, incast] : blocks) {
    chunk.totals.incasts[block].worst_tail = select_tail_ratio(incast.ratios);
  }
  std::erase_if(blocks, is_within_limits);
  contention.raise_references(blocks, Contention::kPossible);
  contention.raise_references(blocks, Contention::kQueued);
  contention.remove_contended_stalls(blocks);
  for (const auto& entry : blocks) {
    if (is_within_limits(entry)) {
      IncastTotals& totals = chunk.totals.incasts[entry.first];
      totals.inconclusive_stall = std::exchange(totals.worst_stall, {});
      totals.inconclusive_tail = std::exchange(totals.worst_tail, {});
    }
  }
}

}  // namespace spray::metrics
