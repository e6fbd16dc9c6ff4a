#pragma once

#include <cstdint>

#include "fuzz/record_checker.hpp"

namespace spray::fuzz {

// Draws a history of calls that no scenario makes: posts with wrong keys and ranges, registrations,
// revocations and restarts. Runs it on endpoints whose network can repeat any earlier packet at any
// time. A violation of HistoryModel is followed by the history's events, one on each line.
Verdict check_history(std::uint64_t seed);

}  // namespace spray::fuzz
