#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sweep/sweep.hpp"

namespace spray::cli {

inline constexpr std::size_t kMaxSweepRunCount = 100'000;

// Each of `assignments` is "KEY=VALUE,VALUE,..."; a comma inside brackets, braces or quotes belongs
// to its value. `seed_list` is empty or such as "1-5,9". Throws InputError.
sweep::SweepPlan plan_sweep(const std::vector<std::string>& assignments,
                            std::string_view seed_list);

}  // namespace spray::cli
