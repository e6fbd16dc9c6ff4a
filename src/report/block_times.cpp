#include "report/block_times.hpp"

#include <fmt/core.h>

#include "report/derived_metrics.hpp"
#include "scenario/names.hpp"

namespace spray::report {

BlockTime compute_block_time(const RunResults& results, std::uint32_t block_index) {
  BlockTime time;
  for (std::uint32_t step = 0; step < results.steps.size(); ++step) {
    if (const Picoseconds end_time = results.steps[step].block_slowest_times[block_index];
        end_time > time.end_time) {
      time.step = step;
      time.end_time = end_time;
      time.ideal = results.steps[step].block_ideals[block_index];
    }
  }
  if (time.end_time == kNever) {
    time.duration = kNever;
  } else if (time.ideal.start_time <= time.end_time) {
    time.duration = time.end_time - time.ideal.start_time;
  }
  if (time.ideal.end_time == kNever || time.ideal.start_time > time.ideal.end_time) {
    return time;
  }
  time.ideal_duration = time.ideal.end_time - time.ideal.start_time;
  if (time.duration != kNever && time.duration != metrics::kUnset &&
      time.ideal_duration.count() != 0) {
    time.slowdown = static_cast<double>(time.duration.count()) /
                    static_cast<double>(time.ideal_duration.count());
  }
  return time;
}

std::vector<std::uint32_t> select_slowest_blocks(const RunSummary& summary, std::size_t limit) {
  std::vector<std::int64_t> excesses;
  for (std::uint32_t index = 0; index < summary.scenario.traffic.size(); ++index) {
    const BlockTime time = compute_block_time(summary.results, index);
    excesses.push_back(time.slowdown ? (time.duration - time.ideal_duration).count() : INT64_MAX);
  }
  return select_largest_indices(excesses.size(), limit,
                                [&](std::uint32_t index) { return excesses[index]; });
}

std::string describe_block(const TrafficBlock& block) {
  return block.name.empty() ? std::string(get_enum_name(block.pattern)) : block.name;
}

std::string format_block_table(const RunSummary& summary) {
  constexpr std::size_t kMaxBlockRowCount = 12;
  const std::vector<TrafficBlock>& blocks = summary.scenario.traffic;
  if (blocks.size() < 2) {
    return {};
  }
  constexpr std::string_view kRow = "{:>5}  {:>13}  {:>13}  {:>8}  {:>13}  {}\n";
  std::string text =
      fmt::format(kRow, "block", "duration", "ideal alone", "slowdown", "from", "name");
  for (const std::uint32_t index : select_slowest_blocks(summary, kMaxBlockRowCount)) {
    const BlockTime time = compute_block_time(summary.results, index);
    text += fmt::format(kRow, index, format_outcome_time(time.duration),
                        format_time(time.ideal_duration),
                        time.slowdown ? fmt::format("{:.3f}", *time.slowdown) : "-",
                        format_time(time.ideal.start_time), describe_block(blocks[index]));
  }
  if (blocks.size() > kMaxBlockRowCount) {
    text += fmt::format("       (the {} of {} blocks that exceed their ideal time most)\n",
                        kMaxBlockRowCount, blocks.size());
  }
  return text + '\n';
}

}  // namespace spray::report
