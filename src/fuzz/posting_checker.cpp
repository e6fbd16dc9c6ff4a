#include "fuzz/posting_checker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.hpp"

namespace spray::fuzz {
namespace {

// One NIC's rows in one step.
struct NicRows {
  std::vector<const WriteRow*> outgoing;  // By post time.
  std::vector<const WriteRow*> incoming;
};

// When the rows show that the predecessors of `row` have ended on its source; nothing if a failed
// write to that NIC, whose late delivery the rows omit, is among them.
std::optional<Picoseconds> find_ready_time(const TrafficBlock& block, const WriteRow& row,
                                           const NicRows& rows) {
  const auto is_awaited = [&](const WriteRow* other) {
    return std::ranges::binary_search(block.predecessors, other->traffic_block);
  };
  Picoseconds time{0};
  for (const WriteRow* other : rows.outgoing) {
    if (is_awaited(other)) {
      require_row(other->is_ok(), row,
                  "a block started although a write of its predecessor failed");
      time = std::max(time, other->completion_time);
    }
  }
  for (const WriteRow* other : rows.incoming) {
    if (is_awaited(other)) {
      require_row(other->post_time != kNever, row,
                  "a block started although a write of its predecessor was cancelled");
      if (other->delivery_time == kNever) {
        return std::nullopt;
      }
      time = std::max(time, other->delivery_time);
    }
  }
  return time;
}

// `row` is the first post of its block on its NIC.
void check_block_start(const Scenario& scenario, Picoseconds step_start, const WriteRow& row,
                       const NicRows& rows) {
  const TrafficBlock& block = scenario.traffic[row.traffic_block];
  const std::optional<Picoseconds> ready_time = find_ready_time(block, row, rows);
  if (!ready_time) {
    return;
  }
  const Picoseconds wait = row.post_time - std::max(*ready_time, step_start + block.start);
  require_row(wait + kRowResolution >= block.compute.min, row,
              "a block started before its predecessors and its compute time had ended");
  const bool has_pause = std::ranges::count(scenario.faults, FaultKind::kPause, &Fault::kind) != 0;
  const Picoseconds max_wait =
      block.jitter + block.compute.max +
      static_cast<std::int64_t>(rows.outgoing.size()) * scenario.hardware.post_interval.max;
  // The rows do not show when a graph starts or ends.
  const bool has_graph =
      block.has_graph() || std::ranges::any_of(block.predecessors, [&](std::uint32_t index) {
        return scenario.traffic[index].has_graph();
      });
  require_row(has_pause || has_graph || block.pattern == TrafficPattern::kList ||
                  wait - kRowResolution <= max_wait,
              row, "a block started late");
}

void check_nic(const Scenario& scenario, Picoseconds step_start, const NicRows& rows) {
  // By traffic block: the completion times of the open writes.
  std::map<std::uint32_t, std::vector<Picoseconds>> open_writes;
  Picoseconds next_post_time{0};
  for (const WriteRow* row : rows.outgoing) {
    if (row->post_time == kNever) {
      break;
    }
    require_row(row->post_time + kRowResolution >= next_post_time, *row,
                "two posts of a NIC are less than post_interval apart");
    next_post_time = row->post_time + scenario.hardware.post_interval.min;
    if (!open_writes.contains(row->traffic_block)) {
      check_block_start(scenario, step_start, *row, rows);
    }
    std::vector<Picoseconds>& completion_times = open_writes[row->traffic_block];
    if (const std::uint32_t window = scenario.traffic[row->traffic_block].window; window != 0) {
      completion_times.push_back(row->completion_time);
      std::erase_if(completion_times, [&](Picoseconds time) { return time <= row->post_time; });
      require_row(completion_times.size() <= window, *row,
                  "a NIC has more open writes than its window");
    }
  }
}

}  // namespace

void check_post_times(const Scenario& scenario, const RunRecord& record) {
  std::map<std::pair<std::uint32_t, NicId>, NicRows> rows_by_nic;
  for (const WriteRow& row : record.writes) {
    require_row(row.traffic_block < scenario.traffic.size(), row, "a row has no traffic block");
    rows_by_nic[{row.step, row.source}].outgoing.push_back(&row);
    rows_by_nic[{row.step, row.destination}].incoming.push_back(&row);
  }
  for (auto& [key, rows] : rows_by_nic) {
    std::ranges::sort(rows.outgoing, {}, &WriteRow::post_time);
    check_nic(scenario, record.step_start_times.at(key.first), rows);
  }
}

void check_ideal_times(const Scenario& scenario, const metrics::ResultChunk& chunk) {
  const auto require_bound = [&](Picoseconds time, Picoseconds bound, std::string_view subject) {
    if (time < bound) {
      throw RunError(
          fmt::format("the ideal time is not a lower bound: {} in step {} took {} ps of {} ps",
                      subject, chunk.step, time.count(), bound.count()));
    }
  };
  // Under random losses the ideal time is an expectation.
  const bool is_exact = std::ranges::none_of(scenario.faults, [](const Fault& fault) {
    return (fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt) &&
           fault.probability < 1.0;
  });
  metrics::WriteTotals step;
  for (const auto& [traffic_block, writes] : chunk.totals.blocks) {
    step.merge(writes);
  }
  if (step.get_ok_count() != step.get_write_count() || step.slowest_time == metrics::kUnset) {
    return;
  }
  require_bound(step.slowest_time, (is_exact ? chunk.ideal : chunk.fault_free_ideal).duration,
                "the traffic");
  for (const auto& [traffic_block, ideal] : chunk.block_ideals) {
    if (is_exact) {
      require_bound(chunk.totals.blocks.get_value(traffic_block).slowest_time, ideal.end_time,
                    fmt::format("block {}", traffic_block));
    }
  }
}

}  // namespace spray::fuzz
