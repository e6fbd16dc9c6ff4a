#pragma once

#include <array>
#include <filesystem>
#include <string_view>

#include "base/units.hpp"
#include "scenario/trace/trace.hpp"

namespace spray::trace {

// The first is the default.
inline constexpr std::array<std::string_view, 3> kGoalTimeUnitNames{"ns", "us", "ps"};
inline constexpr std::array<Picoseconds, 3> kGoalTimeUnits{
    std::chrono::nanoseconds{1}, std::chrono::microseconds{1}, Picoseconds{1}};

// Reads a GOAL schedule, the input of LogGOPSim and ATLAHS, whose `calc` values count `time_unit`.
// Throws InputError.
Trace read_goal_file(const std::filesystem::path& path, Picoseconds time_unit);

}  // namespace spray::trace
