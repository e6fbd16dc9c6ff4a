#include "analysis/verdicts/step_verdicts.hpp"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "analysis/verdicts/failure_period.hpp"
#include "analysis/verdicts/incast_preconditions.hpp"
#include "analysis/verdicts/pace_bound.hpp"
#include "analysis/verdicts/step_replay.hpp"

namespace spray::metrics {
namespace {

// Gives the recovery time of each FailurePeriod to those of its faults that cover a write's path.
void distribute_recoveries(const LeafContext& context, ResultChunk& chunk) {
  const std::vector<Fault>& faults = context.scenario->get_judged_faults();
  std::map<Picoseconds, Recovery> recoveries;  // By the period's start.
  for (auto& [index, totals] : chunk.totals.faults) {
    if (totals.recovery.duration != kUnset) {
      recoveries[faults[index].start] = std::exchange(totals.recovery, {});
    }
  }
  for (std::uint32_t index = 0; !recoveries.empty() && index < faults.size(); ++index) {
    const auto entry = recoveries.find(faults[index].start);
    if (entry != recoveries.end() &&
        covers_traffic(faults[index], *context.topology, *context.plan, chunk.step)) {
      chunk.totals.faults[index].recovery = entry->second;
    }
  }
}

}  // namespace

void judge_step(const Scenario& scenario, const Topology& topology,
                const workload::TrafficPlan& plan, ResultChunk& chunk) {
  const LeafContext context{&scenario, &topology, &plan, 0};
  std::vector<ReceiverRecord> records;
  for (LeafRows& rows : chunk.rows) {
    std::ranges::move(std::exchange(rows.receivers, {}), std::back_inserter(records));
  }
  // The bytes of a failed write would stay in every backlog.
  if (std::ranges::all_of(chunk.totals.blocks, [](const auto& block) {
        return block.second.get_ok_count() == block.second.get_write_count();
      })) {
    if (!has_complete_records(plan)) {
      bound_step_pace(context, records, chunk);
    } else if (!records.empty()) {
      replay_step(context, records, chunk);
    }
  }
  distribute_recoveries(context, chunk);
  check_incast_preconditions(context, chunk);
}

}  // namespace spray::metrics
