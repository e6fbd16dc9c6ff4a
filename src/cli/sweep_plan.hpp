#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace spray::cli {

inline constexpr std::size_t kMaxSweepRunCount = 100'000;

// One combination of the swept values.
struct SweepPoint {
  std::vector<std::string> overrides;     // Every --set, each with one value.
  std::vector<std::string> swept_values;  // One for each of SweepPlan::swept_keys.
};

struct SweepPlan {
  std::vector<std::string> swept_keys;  // The keys with more than one value.
  std::vector<SweepPoint> points;       // The last key varies fastest.
  std::vector<std::uint64_t> seeds;     // Empty: the scenario's own seed.
};

// Each of `assignments` is "KEY=VALUE,VALUE,..."; a comma inside brackets, braces or quotes belongs
// to its value. `seed_list` is empty or such as "1-5,9". Throws InputError.
SweepPlan plan_sweep(const std::vector<std::string>& assignments, std::string_view seed_list);

}  // namespace spray::cli
