#pragma once

#include <cstdint>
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
  bool has_miss = false;  // A figure exceeds its limit, whatever the verdict.
};

// What this run shows about each of the transport's promises.
std::vector<PromiseResult> judge_promises(const RunSummary& summary);

}  // namespace spray::report
