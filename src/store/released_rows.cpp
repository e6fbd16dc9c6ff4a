#include "store/released_rows.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <system_error>
#include <vector>

#include "base/error.hpp"
#include "base/files.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "sim/workload/traffic_plan.hpp"
#include "store/run_files.hpp"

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

// Of the rows from `min_time_ns` in throughput.csv, whose last line may be truncated. Returns
// nothing for another format.
std::optional<PlacementTotals> read_placement_totals(const AnchoredPath& path,
                                                     std::uint64_t min_time_ns = 0) {
  PlacementTotals totals;
  const auto add_line = [&](std::string_view line, bool is_terminated) {
    const std::vector<std::string_view> fields = split_tokens(line, ",");
    if (fields.size() == 3) {
      const auto nic = fields[1] == "all" ? std::optional(kAllNicsKey) : parse_decimal(fields[1]);
      if (const auto size = parse_decimal(fields[2]); nic && size) {
        const std::uint64_t time_ns = parse_digits(fields[0]).value_or(UINT64_MAX);
        totals[*nic].add_placement(time_ns < min_time_ns ? 0 : *size, time_ns);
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

// The sizes of the non-empty writes to `nic`, in descending order.
std::vector<std::uint64_t> list_incoming_sizes(const workload::TrafficPlan& plan,
                                               std::uint32_t step, NicId nic) {
  std::vector<std::uint64_t> sizes(plan.get_incoming_count(nic));
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = plan.get_incoming_write(step, nic, index).size;
  }
  std::erase(sizes, 0);
  std::ranges::sort(sizes, std::greater{});
  return sizes;
}

// The lower bounds that the scenario gives: a step has placed all of its writes but as many as have
// failed, which may be the largest ones.
PlacementTotals compute_planned_bounds(const Scenario& scenario, const nlohmann::json& steps) {
  const Topology topology(scenario.fabric);
  const workload::TrafficPlan plan(scenario, topology);
  PlacementTotals bounds;
  for (auto step = static_cast<std::uint32_t>(steps.size()); step-- != 0;) {
    const auto failed_count = steps[step].at("failed_writes").get<std::uint64_t>();
    const auto start_ns = steps[step].at("start_ns").get<std::uint64_t>();
    for (const NicId nic : scenario.output.watched_nics) {
      const std::vector<std::uint64_t> sizes = list_incoming_sizes(plan, step, nic);
      for (std::uint64_t index = failed_count; index < sizes.size(); ++index) {
        bounds[nic].add_placement(sizes[index], start_ns);
      }
    }
    // summary.json has the bytes of all NICs, and one placement gives their time.
    PlacementTotal& total = bounds[kAllNicsKey];
    std::uint64_t write_count = 0;
    for (NicId nic = 0; nic < scenario.fabric.get_nic_count() && total.byte_count == 0; ++nic) {
      write_count += list_incoming_sizes(plan, step, nic).size();
      total.add_placement(write_count > failed_count ? 1 : 0, start_ns);
    }
  }
  return bounds;
}

struct ReportedStep {
  std::uint64_t start_ns = 0;
  PlacementTotals bounds;  // Of the rows that end after `start_ns`.
};

// report.html has the placed bytes, failed writes included, of the first four steps and the
// slowest, and of their busiest receivers. Returns the last of those steps that placed any, or
// nothing if the file is missing, damaged or another run's.
std::optional<ReportedStep> read_last_reported_step(const AnchoredPath& path,
                                                    const nlohmann::json& summary,
                                                    const OutputConfig& output) {
  constexpr std::string_view kStartTag = R"(<script id="data" type="application/json">)";
  std::optional<ReportedStep> step;
  try {
    const std::string page = read_regular_file(path);
    const std::size_t tag_index = page.find(kStartTag);
    if (tag_index == std::string::npos) {
      return std::nullopt;
    }
    const std::string_view text = std::string_view(page).substr(tag_index + kStartTag.size());
    const auto data = nlohmann::json::parse(text.substr(0, text.find("</script>")));
    if (data.at("digest") != summary.at("digest") || data.at("packets") != summary.at("packets")) {
      return std::nullopt;
    }
    for (const nlohmann::json& detail : data.at("step_details")) {
      if (detail.at("placed_bytes") == 0) {
        continue;
      }
      step = ReportedStep{detail.at("start_ns").get<std::uint64_t>(), {}};
      detail.at("placed_bytes").get_to(step->bounds[kAllNicsKey].byte_count);
      // `last_placement_ns` is no bound: it can be that of an empty write, which has no row.
      for (const nlohmann::json& receiver : detail.at("receivers")) {
        const auto nic = receiver.at("nic").get<NicId>();
        if (std::ranges::binary_search(output.watched_nics, nic)) {
          receiver.at("bytes").get_to(step->bounds[nic].byte_count);
        }
      }
    }
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  return step;
}

// The latest time that a row covers, after its own. Both times are rounded down, so a bin with a
// fraction of a nanosecond can span one more.
std::uint64_t compute_max_offset_ns(Picoseconds bin) {
  const std::uint64_t bin_ns = std::chrono::ceil<std::chrono::nanoseconds>(bin).count();
  return bin == std::chrono::nanoseconds(bin_ns) ? bin_ns - 1 : bin_ns;
}

[[noreturn]] void throw_missing_rows_error(std::string_view evidence) {
  throw RunError(
      fmt::format("{0} counts {1}; remove summary.json to recompute the run, or rename {0} to keep "
                  "the run as it is",
                  report::kThroughputName, evidence));
}

void require_bounds(const PlacementTotals& totals, const PlacementTotals& bounds, Picoseconds bin,
                    const std::string& period = "") {
  const std::uint64_t max_offset_ns = compute_max_offset_ns(bin);
  for (const auto& [nic, bound] : bounds) {
    const auto entry = totals.find(nic);
    const PlacementTotal total = entry == totals.end() ? PlacementTotal{} : entry->second;
    const std::string name =
        (nic == kAllNicsKey ? "all NICs" : fmt::format("NIC {}", nic)) + period;
    if (total.byte_count < bound.byte_count) {
      throw_missing_rows_error(
          fmt::format("{} bytes for {}, but the finished run of summary.json placed at least {}",
                      total.byte_count, name, bound.byte_count));
    }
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

void require_reported_rows(const AnchoredPath& output_directory, const nlohmann::json& summary,
                           const OutputConfig& output) {
  const auto step =
      read_last_reported_step(output_directory / report::kReportName, summary, output);
  if (!step) {
    return;
  }
  const std::uint64_t min_time_ns =
      step->start_ns - std::min(step->start_ns, compute_max_offset_ns(output.bin));
  if (const auto totals =
          read_placement_totals(output_directory / report::kThroughputName, min_time_ns)) {
    require_bounds(*totals, step->bounds, output.bin,
                   fmt::format(" in the step from {} ns", step->start_ns));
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
      require_reported_rows(output_directory, summary, output);
    }
  } catch (const InputError&) {
    return;  // scenario.toml is damaged, so it proves nothing.
  }
}

}  // namespace spray::cluster
