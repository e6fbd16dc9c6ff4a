#include "cluster/coordinator/released_rows.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/files.hpp"
#include "report/run_files.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "workload/traffic_plan.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint64_t kAllNicsKey = UINT64_MAX;

// The rows of throughput.csv with one value of `nic`, or a lower bound of them.
struct PlacementTotal {
  std::uint64_t byte_count = 0;
  std::uint64_t last_time_ns = 0;

  void add_placement(std::uint64_t size, std::uint64_t time_ns) {
    byte_count += size;
    last_time_ns = std::max(last_time_ns, size == 0 ? 0 : time_ns);
  }
};

using PlacementTotals = std::map<std::uint64_t, PlacementTotal>;  // By NIC id or kAllNicsKey.

// Calls `visit_line(line, is_terminated)` for each non-empty line, whatever its line ending. Stops
// and returns false once that returns false.
template <typename Function>
bool visit_lines(const AnchoredPath& path, Function visit_line) {
  constexpr std::size_t kChunkSize = std::size_t{1} << 20;
  const File file(path, O_RDONLY);
  std::string line;
  for (std::uint64_t offset = 0; offset < file.get_size(); offset += kChunkSize) {
    for (const char character : file.read_text(offset, kChunkSize)) {
      if (character == '\n' || character == '\r') {
        if (!line.empty() && !visit_line(line, true)) {
          return false;
        }
        line.clear();
      } else if (line.size() < kChunkSize) {
        line += character;
      }
    }
  }
  return line.empty() || visit_line(line, false);
}

void require_write_row_count(const AnchoredPath& path, std::uint64_t expected_count) {
  if (expected_count == 0 || read_regular_file(path, 1).empty()) {
    return;
  }
  std::uint64_t line_count = 0;
  visit_lines(path, [&](std::string_view /*line*/, bool /*is_terminated*/) {
    ++line_count;
    return true;
  });
  if (line_count != expected_count + 1) {
    throw RunError(fmt::format(
        "{0} has {1} lines, but the finished run of summary.json wrote {2}; remove summary.json to "
        "recompute the run, or rename {0} to keep the run as it is",
        report::kWritesName, line_count, expected_count + 1));
  }
}

// Unlike parse_decimal, this accepts no number that a spreadsheet has rounded, such as 3.1E+11.
std::optional<std::uint64_t> parse_digits(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

// Of throughput.csv, whose last line may be truncated. Returns nothing for another format.
std::optional<PlacementTotals> read_placement_totals(const AnchoredPath& path) {
  PlacementTotals totals;
  const auto add_line = [&](std::string_view line, bool is_terminated) {
    const std::vector<std::string_view> fields = split_tokens(line, ",");
    if (fields.size() == 3) {
      const auto nic = fields[1] == "all" ? std::optional(kAllNicsKey) : parse_decimal(fields[1]);
      if (const auto size = parse_decimal(fields[2]); nic && size) {
        totals[*nic].add_placement(*size, parse_digits(fields[0]).value_or(UINT64_MAX));
        return true;
      }
    }
    return fields.empty() || line.starts_with("time_ns,nic,bytes") ||
           (!is_terminated && line.find_first_not_of("0123456789,al") == std::string_view::npos);
  };
  if (read_regular_file(path, 1).empty() || !visit_lines(path, add_line)) {
    return std::nullopt;
  }
  return totals;
}

// The lower bounds that writes.csv gives. They include failed writes.
PlacementTotals read_write_bounds(const AnchoredPath& path, const OutputConfig& output) {
  PlacementTotals bounds;
  if (read_regular_file(path, 1024)
          .starts_with(
              "step,src,dst,connection,message,bytes,posted_ns,first_placed_ns,placed_ns,")) {
    visit_lines(path, [&](std::string_view line, bool is_terminated) {
      std::array<std::optional<std::uint64_t>, 9> values;
      for (std::optional<std::uint64_t>& value : values) {
        const std::string_view field = line.substr(0, line.find(','));
        value = parse_digits(field);
        line.remove_prefix(std::min(line.size(), field.size() + 1));
      }
      const auto& [step, source, destination, connection, message, size, posted_ns, first_placed_ns,
                   placed_ns] = values;
      if (is_terminated && destination && size.value_or(0) != 0 && first_placed_ns) {
        const std::uint64_t min_size = placed_ns ? size.value_or(0) : 1;
        const std::uint64_t time_ns = placed_ns.value_or(*first_placed_ns);
        bounds[kAllNicsKey].add_placement(min_size, time_ns);
        if (std::ranges::binary_search(output.watched_nics, *destination)) {
          bounds[*destination].add_placement(min_size, time_ns);
        }
      }
      return true;
    });
  }
  return bounds;
}

// The lower bounds that the scenario gives: a step without a failed write has placed all of them.
PlacementTotals compute_planned_bounds(const Scenario& scenario, const nlohmann::json& steps) {
  const Topology topology(scenario.fabric);
  const workload::TrafficPlan plan(scenario, topology);
  const auto sum_incoming_sizes = [&plan](std::uint32_t step, NicId nic) {
    std::uint64_t size = 0;
    for (std::uint32_t index = 0; index < plan.get_incoming_count(nic); ++index) {
      size += plan.get_incoming_write(step, nic, index).size;
    }
    return size;
  };
  PlacementTotals bounds;
  for (auto step = static_cast<std::uint32_t>(steps.size()); step-- != 0;) {
    if (steps[step].at("failed_writes") != 0) {
      continue;
    }
    const auto start_ns = steps[step].at("start_ns").get<std::uint64_t>();
    for (const NicId nic : scenario.output.watched_nics) {
      bounds[nic].add_placement(sum_incoming_sizes(step, nic), start_ns);
    }
    // summary.json has the bytes of all NICs, and one placement gives their time.
    PlacementTotal& total = bounds[kAllNicsKey];
    for (NicId nic = 0; nic < scenario.fabric.get_nic_count() && total.byte_count == 0; ++nic) {
      total.add_placement(sum_incoming_sizes(step, nic), start_ns);
    }
  }
  return bounds;
}

[[noreturn]] void throw_missing_rows_error(std::string_view evidence) {
  throw RunError(
      fmt::format("{0} counts {1}; remove summary.json to recompute the run, or rename {0} to keep "
                  "the run as it is",
                  report::kThroughputName, evidence));
}

void require_bounds(const PlacementTotals& totals, const PlacementTotals& bounds, Picoseconds bin) {
  const std::uint64_t bin_ns = std::chrono::ceil<std::chrono::nanoseconds>(bin).count();
  for (const auto& [nic, bound] : bounds) {
    const auto entry = totals.find(nic);
    const PlacementTotal total = entry == totals.end() ? PlacementTotal{} : entry->second;
    const std::string name = nic == kAllNicsKey ? "all NICs" : fmt::format("NIC {}", nic);
    if (total.byte_count < bound.byte_count) {
      throw_missing_rows_error(
          fmt::format("{} bytes for {}, but the finished run of summary.json placed at least {}",
                      total.byte_count, name, bound.byte_count));
    }
    // Both times are rounded down, so a bin with a fraction of a nanosecond can span one more.
    const std::uint64_t max_offset_ns =
        bin == std::chrono::nanoseconds(bin_ns) ? bin_ns - 1 : bin_ns;
    if (bound.last_time_ns - std::min(bound.last_time_ns, total.last_time_ns) > max_offset_ns) {
      throw_missing_rows_error(fmt::format(
          "no bytes for {} at or after {} ns, but the finished run of summary.json placed some",
          name, bound.last_time_ns));
    }
  }
}

// For output.watch_nics = "all".
void require_rows_of_all_nics(const PlacementTotals& totals) {
  std::uint64_t expected_count = 0;
  std::uint64_t byte_count = 0;
  for (const auto& [nic, total] : totals) {
    (nic == kAllNicsKey ? expected_count : byte_count) += total.byte_count;
  }
  if (byte_count < expected_count) {
    throw_missing_rows_error(
        fmt::format("{} bytes for all NICs, but {} for single NICs", expected_count, byte_count));
  }
}

}  // namespace

void require_released_rows(const AnchoredPath& output_directory) {
  const auto summary =
      nlohmann::json::parse(read_regular_file(output_directory / report::kSummaryName));
  const auto get_count = [&summary](const char* pointer) {
    return summary.value(nlohmann::json::json_pointer(pointer), std::uint64_t{0});
  };
  const AnchoredPath writes_path = output_directory / report::kWritesName;
  require_write_row_count(writes_path, get_count("/writes/csv_rows"));
  const auto totals = read_placement_totals(output_directory / report::kThroughputName);
  if (!totals) {
    return;
  }
  require_bounds(*totals, {{kAllNicsKey, {.byte_count = get_count("/writes/ok_bytes")}}},
                 std::chrono::nanoseconds{1});
  try {
    const Scenario scenario = report::load_saved_scenario(output_directory);
    const OutputConfig& output = scenario.output;
    if (output.watches_all_nics) {
      require_rows_of_all_nics(*totals);
    }
    // Failed writes place bytes too, so `ok_bytes` is exact only without them.
    const bool has_failed_writes = get_count("/writes/failed") != 0;
    if (has_failed_writes || !output.watched_nics.empty()) {
      require_bounds(*totals, compute_planned_bounds(scenario, summary.at("steps")), output.bin);
    }
    if (has_failed_writes) {
      require_bounds(*totals, read_write_bounds(writes_path, output), output.bin);
    }
  } catch (const InputError&) {
    return;  // scenario.toml is damaged, so it proves nothing.
  }
}

}  // namespace spray::cluster
