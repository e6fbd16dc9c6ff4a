#include "cli/sweep_plan.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

using sweep::SweepPlan;
using sweep::SweepPoint;

void check_run_count(std::uint64_t run_count) {
  if (run_count > kMaxSweepRunCount) {
    throw InputError(
        fmt::format("the sweep has more than the limit of {} runs", kMaxSweepRunCount));
  }
}

std::vector<std::string> split_values(std::string_view text) {
  std::vector<std::string> values(1);
  int depth = 0;
  bool is_quoted = false;
  for (const char character : text) {
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (!is_quoted && (character == '[' || character == '{')) {
      ++depth;
    } else if (!is_quoted && (character == ']' || character == '}')) {
      --depth;
    }
    if (character == ',' && depth == 0 && !is_quoted) {
      values.emplace_back();
    } else {
      values.back() += character;
    }
  }
  return values;
}

std::vector<std::uint64_t> parse_seeds(std::string_view seed_list) {
  std::vector<std::uint64_t> seeds;
  for (const std::string_view text : split_tokens(seed_list, ",")) {
    const std::optional<IntegerRange> range = parse_integer_range(text);
    if (!range) {
      throw_option_error("--seeds", seed_list, R"(expected seeds and ranges such as "1-5,9")");
    }
    check_run_count(range->last - range->first);
    for (std::uint64_t offset = 0; offset <= range->last - range->first; ++offset) {
      seeds.push_back(range->first + offset);
    }
    check_run_count(seeds.size());
  }
  return seeds;
}

std::size_t count_nodes(const DocumentNode& node, const std::string& location) {
  std::size_t count = node.location == location ? 1 : 0;
  for (const DocumentNode& child : node.children) {
    count += count_nodes(child, location);
  }
  return count;
}

}  // namespace

SweepPlan plan_sweep(const std::vector<std::string>& assignments, std::string_view seed_list) {
  SweepPlan plan{.swept_keys = {},
                 .swept_indices = {},
                 .points = {SweepPoint{}},
                 .seeds = parse_seeds(seed_list)};
  for (const std::string& assignment : assignments) {
    // Without "=", the prefix is empty and the scenario parser reports the malformed assignment.
    const std::string prefix = assignment.substr(0, assignment.find('=') + 1);
    const std::vector<std::string> values = split_values(assignment.substr(prefix.size()));
    check_run_count(plan.points.size() * values.size() *
                    std::max<std::size_t>(plan.seeds.size(), 1));
    const std::string key = prefix.substr(0, prefix.size() - 1);
    const bool is_swept = values.size() > 1;
    if (is_swept) {
      plan.swept_keys.push_back(key);
      plan.swept_indices.push_back(plan.points.front().overrides.size());
    }
    std::vector<SweepPoint> points;
    for (const SweepPoint& point : plan.points) {
      for (const std::string& value : values) {
        SweepPoint& extended_point = points.emplace_back(point);
        extended_point.overrides.push_back(prefix + value);
        if (is_swept) {
          extended_point.swept_values.emplace_back(trim_whitespace(value));
        }
      }
    }
    plan.points = std::move(points);
  }
  return plan;
}

// A key has several spellings, and can be part of a table, so this follows the document's nodes.
void check_swept_values(const SweepPlan& plan, const SweepPoint& point, DocumentNode document) {
  std::vector<std::string> assignments = point.overrides;
  if (!plan.seeds.empty()) {
    assignments.emplace_back("seed=0");
  }
  std::vector<std::string> locations;
  std::vector<std::size_t> node_counts;  // That each assignment has set.
  for (std::size_t index = 0; index < assignments.size(); ++index) {
    apply_assignment(
        document, assignments[index],
        locations.emplace_back(fmt::format(
            "{} (argument {})", format_override_location(assignments[index]), index + 1)));
    node_counts.push_back(count_nodes(document, locations.back()));
    for (std::size_t key = 0; key < plan.swept_keys.size(); ++key) {
      const std::size_t swept_index = plan.swept_indices[key];
      if (swept_index < index &&
          count_nodes(document, locations[swept_index]) != node_counts[swept_index]) {
        throw InputError(
            fmt::format("{} overrides the swept values of {}",
                        index < point.overrides.size() ? "a later --set" : "--seed or --seeds",
                        plan.swept_keys[key]));
      }
    }
  }
}

std::vector<std::filesystem::path> list_traffic_files(const DocumentNode& document,
                                                      const std::filesystem::path& scenario_path) {
  std::vector<std::filesystem::path> paths;
  const auto traffic = std::ranges::find(document.children, "traffic", &DocumentNode::key);
  if (traffic != document.children.end()) {
    for (const DocumentNode& block : traffic->children) {
      const auto file = std::ranges::find(block.children, "file", &DocumentNode::key);
      if (file != block.children.end()) {
        paths.push_back(scenario_path.parent_path() / file->text);
      }
    }
  }
  return paths;
}

}  // namespace spray::cli
