#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "report/run_summary.hpp"

namespace spray::report {

enum class Verdict : std::uint8_t { kHeld, kBroken, kNotTested, kInconclusive };

// As in summary.json.
std::string_view get_verdict_name(Verdict verdict);

struct PromiseResult {
  std::string_view name;
  std::string statement;
  Verdict verdict;
  std::string evidence;
  // Of P3 and P4: whether a measured figure exceeds its limit, whatever the cause and the verdict.
  // Empty if none was measured, or if only a bound or an estimate exceeds it.
  std::optional<bool> is_limit_exceeded{};
  bool has_miss = false;  // A figure exceeds its limit, if only a bound or an estimate.
};

// What this run shows about each of the transport's promises.
std::vector<PromiseResult> judge_promises(const RunSummary& summary);

}  // namespace spray::report
