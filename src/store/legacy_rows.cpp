#include "store/legacy_rows.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "sim/workload/traffic_plan.hpp"
#include "store/names.hpp"
#include "store/saved_scenario.hpp"

namespace spray::store {
namespace {

constexpr std::uint64_t kAllNicsKey = UINT64_MAX;

// The rows of throughput.csv with one value of `nic`, or a lower bound of them.
struct PlacementTotal {
  std::uint64_t size = 0;
  std::uint64_t last_time_ns = 0;

  void add_placement(std::uint64_t placed_size, std::uint64_t time_ns) {
    size += placed_size;
    last_time_ns = std::max(last_time_ns, time_ns);
  }
};

using PlacementTotals = std::map<std::uint64_t, PlacementTotal>;  // By NIC id or kAllNicsKey.

// Visits each non-empty line, whatever its line ending.
template <typename Function>
void visit_lines(const AnchoredPath& path, Function visit_line) {
  constexpr std::size_t kReadSize = std::size_t{1} << 20;
  const File file(path, O_RDONLY);
  for (std::uint64_t offset = 0; offset < file.get_size();) {
    std::string text = file.read_text(offset, kReadSize);
    if (const std::size_t index = text.find_last_of("\r\n");
        text.size() == kReadSize && index != std::string::npos) {
      text.resize(index + 1);
    }
    offset += std::max<std::size_t>(text.size(), 1);
    std::ranges::for_each(split_tokens(text, "\r\n"), visit_line);
  }
}

// The first comma-separated fields of `line`. Only digits count as a number, because a spreadsheet
// may have rounded one such as 3.1E+11.
template <std::size_t kCount>
std::array<std::optional<std::uint64_t>, kCount> parse_fields(std::string_view line) {
  std::array<std::optional<std::uint64_t>, kCount> values;
  for (std::optional<std::uint64_t>& value : values) {
    const std::string_view field = line.substr(0, line.find(','));
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(field.begin(), field.end(), number);
    if (error == std::errc{} && end == field.end()) {
      value = number;
    } else if (field == "all") {
      value = kAllNicsKey;
    }
    line.remove_prefix(std::min(line.size(), field.size() + 1));
  }
  return values;
}

// The bytes of `nic` "all", whichever separator the file has by now.
std::uint64_t sum_placed_sizes(const AnchoredPath& path) {
  std::uint64_t size = 0;
  visit_lines(path, [&](std::string_view line) {
    const std::vector<std::string_view> cells = split_tokens(line, ",;\t\".");
    const auto nic = std::ranges::find(cells, "all");
    size += cells.end() - nic > 1 ? parse_decimal(nic[1]).value_or(0) : 0;
  });
  return size;
}

// Counts the bytes from `min_time_ns` on. Returns nothing if another program has changed the
// format. The last line may be truncated.
std::optional<PlacementTotals> read_placement_totals(const AnchoredPath& path,
                                                     std::uint64_t min_time_ns = 0) {
  PlacementTotals totals;
  bool has_released_format = true;
  bool is_truncated = false;
  visit_lines(path, [&](std::string_view line) {
    has_released_format = has_released_format && !is_truncated;
    if (const auto [time_ns, nic, size] = parse_fields<3>(line); time_ns && nic && size) {
      totals[*nic].add_placement(*time_ns < min_time_ns ? 0 : *size, *time_ns);
    } else if (line != "time_ns,nic,bytes") {
      is_truncated = true;
      has_released_format =
          has_released_format && line.find_first_not_of("0123456789,al") == std::string_view::npos;
    }
  });
  return has_released_format ? std::optional(totals) : std::nullopt;
}

// The lower bounds that writes.csv gives. They include failed writes.
PlacementTotals read_write_bounds(const AnchoredPath& path, const OutputConfig& output) {
  constexpr std::string_view kHeader =
      "step,src,dst,connection,message,bytes,posted_ns,first_placed_ns,placed_ns,";
  PlacementTotals bounds;
  if (!read_regular_file(path, kHeader.size()).starts_with(kHeader)) {
    return bounds;
  }
  visit_lines(path, [&](std::string_view line) {
    const auto [step, source, destination, connection, message, size, posted_ns, first_placed_ns,
                placed_ns] = parse_fields<9>(line);
    if (destination && size && *size != 0 && first_placed_ns) {
      const std::uint64_t min_size = placed_ns ? *size : 1;
      const std::uint64_t time_ns = placed_ns.value_or(*first_placed_ns);
      bounds[kAllNicsKey].add_placement(min_size, time_ns);
      if (std::ranges::binary_search(output.watched_nics, *destination)) {
        bounds[*destination].add_placement(min_size, time_ns);
      }
    }
  });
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
    const std::uint64_t failed_count = steps[step].at("failed_writes");
    const std::uint64_t start_ns = steps[step].at("start_ns");
    for (const NicId nic : scenario.output.watched_nics) {
      const std::vector<std::uint64_t> sizes = list_incoming_sizes(plan, step, nic);
      for (std::uint64_t index = failed_count; index < sizes.size(); ++index) {
        bounds[nic].add_placement(sizes[index], start_ns);
      }
    }
    // summary.json has the bytes of all NICs, and one placement gives their time.
    std::uint64_t write_count = 0;
    for (NicId nic = 0; nic < scenario.fabric.get_nic_count() && !bounds.contains(kAllNicsKey);
         ++nic) {
      write_count += list_incoming_sizes(plan, step, nic).size();
      if (write_count > failed_count) {
        bounds[kAllNicsKey].add_placement(1, start_ns);
      }
    }
  }
  return bounds;
}

struct ReportedStep {
  std::uint64_t start_ns = 0;
  PlacementTotals bounds;  // Of the rows that end after `start_ns`.
};

// report.html has the placed bytes, failed writes included, of the first four steps and the
// slowest, and of their busiest receivers. Returns the last of those steps that placed any. It has
// no bounds if the file is missing, damaged or another run's.
ReportedStep read_last_reported_step(const AnchoredPath& path, const nlohmann::json& summary,
                                     const OutputConfig& output) try {
  constexpr std::string_view kStartTag = R"(<script id="data" type="application/json">)";
  std::string page = read_regular_file(path);
  page.erase(0, page.find(kStartTag)).erase(0, kStartTag.size());
  const auto data = nlohmann::json::parse(page.substr(0, page.find("</script>")));
  ReportedStep step;
  if (data.at("digest") != summary.at("digest") || data.at("packets") != summary.at("packets")) {
    return step;
  }
  for (const nlohmann::json& detail : data.at("step_details")) {
    if (detail.at("placed_bytes") == 0) {
      continue;
    }
    step = {detail.at("start_ns"), {}};
    step.bounds[kAllNicsKey].size = detail.at("placed_bytes");
    for (const nlohmann::json& receiver : detail.at("receivers")) {
      if (const NicId nic = receiver.at("nic");
          std::ranges::binary_search(output.watched_nics, nic)) {
        step.bounds[nic].size = receiver.at("bytes");
      }
    }
  }
  return step;
} catch (const nlohmann::json::exception&) {
  return {};
}

// `max_offset_ns` is the latest time that a row covers, after its own.
bool violates_bounds(PlacementTotals totals, const PlacementTotals& bounds,
                     std::uint64_t max_offset_ns) {
  return std::ranges::any_of(bounds, [&](const auto& bound) {
    const PlacementTotal& total = totals[bound.first];
    return total.size < bound.second.size ||
           total.last_time_ns + max_offset_ns < bound.second.last_time_ns;
  });
}

}  // namespace

bool has_wrong_write_count(const AnchoredPath& directory, const nlohmann::json& summary) {
  std::uint64_t line_count = 0;
  visit_lines(directory / kWritesName, [&](std::string_view /*line*/) { ++line_count; });
  // Without rows, the run may have written no file, and this one is then the user's.
  const std::uint64_t expected_count = summary.at("writes").at("csv_rows");
  return expected_count != 0 && line_count != expected_count + 1;
}

bool lacks_throughput_rows(const AnchoredPath& directory, const nlohmann::json& summary) {
  if (sum_placed_sizes(directory / kThroughputName) < summary.at("writes").at("ok_bytes")) {
    return true;
  }
  std::optional<PlacementTotals> totals = read_placement_totals(directory / kThroughputName);
  const std::optional<Scenario> scenario = load_saved_scenario(directory);
  if (!totals || !scenario) {
    return false;
  }
  const OutputConfig& output = scenario->output;
  std::uint64_t watched_size = 0;
  for (const auto& [nic, total] : *totals) {
    watched_size += nic == kAllNicsKey ? 0 : total.size;
  }
  if (output.watches_all_nics && watched_size < (*totals)[kAllNicsKey].size) {
    return true;
  }
  // A row's time and a placement's are both rounded down to nanoseconds.
  const auto bin = std::chrono::ceil<std::chrono::nanoseconds>(output.bin);
  const std::uint64_t max_offset_ns = bin.count() - (bin == output.bin ? 1 : 0);
  const ReportedStep step = read_last_reported_step(directory / kReportName, summary, output);
  const auto step_totals = read_placement_totals(
      directory / kThroughputName, step.start_ns - std::min(step.start_ns, max_offset_ns));
  return violates_bounds(step_totals.value_or(PlacementTotals{}), step.bounds, max_offset_ns) ||
         violates_bounds(*totals, compute_planned_bounds(*scenario, summary.at("steps")),
                         max_offset_ns) ||
         (summary["writes"].at("csv_rows") != 0 &&
          violates_bounds(*totals, read_write_bounds(directory / kWritesName, output),
                          max_offset_ns));
}

}  // namespace spray::store
