#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/sweep/sweep.hpp"
#include "scenario/document.hpp"

namespace spray::cli {

inline constexpr std::size_t kMaxSweepRunCount = 100'000;

// Each of `assignments` is "KEY=VALUE,VALUE,..."; a comma inside brackets, braces or quotes belongs
// to its value. `seed_list` is empty or such as "1-5,9". Throws InputError.
sweep::SweepPlan plan_sweep(const std::vector<std::string>& assignments,
                            std::string_view seed_list);

// Throws InputError if a later assignment of `point`, or the seed, changes what a swept one sets in
// the scenario's `document`: the table would label the runs with values that they did not have.
void check_swept_values(const sweep::SweepPlan& plan, const sweep::SweepPoint& point,
                        DocumentNode document);

// The list files that a valid scenario's `document` names.
std::vector<std::filesystem::path> list_traffic_files(const DocumentNode& document,
                                                      const std::filesystem::path& scenario_path);

}  // namespace spray::cli
