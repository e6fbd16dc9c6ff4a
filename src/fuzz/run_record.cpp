#include "fuzz/run_record.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "fuzz/graph_checker.hpp"
#include "fuzz/posting_checker.hpp"
#include "fuzz/run_limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::fuzz {
namespace {

constexpr std::size_t kWriteColumnCount = 14;

WriteRow parse_write_row(const std::vector<std::string_view>& fields) {
  SPRAY_CHECK(fields.size() == kWriteColumnCount);
  const auto parse_integer = [&](std::size_t column) {
    return parse_decimal(fields[column]).value_or(UINT64_MAX);
  };
  const auto parse_time = [&](std::size_t column) -> Picoseconds {
    return fields[column].empty() ? kNever : std::chrono::nanoseconds{parse_integer(column)};
  };
  return {.step = static_cast<std::uint32_t>(parse_integer(0)),
          .source = static_cast<NicId>(parse_integer(1)),
          .destination = static_cast<NicId>(parse_integer(2)),
          .connection = parse_integer(3),
          .message = parse_integer(4),
          .size = parse_integer(5),
          .post_time = parse_time(6),
          .first_placement_time = parse_time(7),
          .placement_time = parse_time(8),
          .delivery_time = parse_time(9),
          .completion_time = parse_time(10),
          .max_gap = parse_time(11),
          .status = std::string(fields[12]),
          .traffic_block = static_cast<std::uint32_t>(parse_integer(13))};
}

}  // namespace

void require_row(bool condition, const WriteRow& row, std::string_view problem) {
  if (!condition) {
    throw RunError(fmt::format(
        "{}: step {}, NIC {} to NIC {}, connection {}, message {}, {} bytes, posted at {} ns, {} "
        "at {} ns",
        problem, row.step, row.source, row.destination, row.connection, row.message, row.size,
        row.post_time / kRowResolution, row.status, row.completion_time / kRowResolution));
  }
}

std::vector<std::string_view> pop_csv_row(std::string_view& rows) {
  std::string_view line = pop_line(rows);
  std::vector<std::string_view> fields;
  for (std::size_t comma = line.find(','); comma != std::string_view::npos;
       comma = line.find(',')) {
    fields.push_back(line.substr(0, comma));
    line.remove_prefix(comma + 1);
  }
  fields.push_back(line);
  return fields;
}

RunRecord record_run(const Scenario& scenario) {
  RunRecord record;
  const engine::Model model(scenario);
  metrics::ResultChunk step;
  const auto handle_result = [&](metrics::ResultChunk chunk) {
    record.totals.merge(chunk.totals);
    for (const metrics::LeafRows& leaf_rows : chunk.rows) {
      record.throughput_rows += leaf_rows.throughput_rows;
      for (std::string_view rows = leaf_rows.write_rows; !rows.empty();) {
        record.writes.push_back(parse_write_row(pop_csv_row(rows)));
      }
    }
    step.merge(std::move(chunk));
    if (step.leaf_count == model.topology.get_leaf_count()) {
      check_ideal_times(scenario, step);
      std::ranges::sort(step.rows, {}, &metrics::LeafRows::leaf);
      check_graph_records(model, step);
      record.step_start_times.push_back(step.start_time);
      step = {};
    }
  };
  const Picoseconds time_limit = compute_run_time_limit(scenario);
  const std::uint64_t packet_limit = compute_packet_limit(scenario);
  const auto handle_progress = [&](const engine::Progress& progress) {
    if (progress.time > time_limit) {
      throw RunError(fmt::format("the run did not end in {} ns of simulated time",
                                 time_limit / std::chrono::nanoseconds{1}));
    }
    if (progress.packets.sent > packet_limit) {
      throw RunError(fmt::format("the run sent over {} packets by {} ns without ending",
                                 packet_limit, progress.time / std::chrono::nanoseconds{1}));
    }
  };
  engine::run_simulation(model,
                         {.handle_result = handle_result, .handle_progress = handle_progress});
  return record;
}

}  // namespace spray::fuzz
