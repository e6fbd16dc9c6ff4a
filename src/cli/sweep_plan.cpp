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

// The table would label the runs with values that they did not have.
void check_not_swept(const SweepPlan& plan, std::string_view key, std::string_view option) {
  for (const std::string& swept_key : plan.swept_keys) {
    if (convert_to_lowercase(trim_whitespace(swept_key)) ==
        convert_to_lowercase(trim_whitespace(key))) {
      throw InputError(fmt::format("{} overrides the swept values of {}", option, swept_key));
    }
  }
}

}  // namespace

SweepPlan plan_sweep(const std::vector<std::string>& assignments, std::string_view seed_list) {
  SweepPlan plan{.swept_keys = {}, .points = {SweepPoint{}}, .seeds = parse_seeds(seed_list)};
  for (const std::string& assignment : assignments) {
    // Without "=", the prefix is empty and the scenario parser reports the malformed assignment.
    const std::string prefix = assignment.substr(0, assignment.find('=') + 1);
    const std::vector<std::string> values = split_values(assignment.substr(prefix.size()));
    check_run_count(plan.points.size() * values.size() *
                    std::max<std::size_t>(plan.seeds.size(), 1));
    const std::string key = prefix.substr(0, prefix.size() - 1);
    check_not_swept(plan, key, "a later --set");
    const bool is_swept = values.size() > 1;
    if (is_swept) {
      plan.swept_keys.push_back(key);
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
  if (!plan.seeds.empty()) {
    check_not_swept(plan, "seed", "--seed or --seeds");
  }
  return plan;
}

}  // namespace spray::cli
