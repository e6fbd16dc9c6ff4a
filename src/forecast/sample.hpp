#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "forecast/timeline.hpp"

namespace spray::forecast {

// An outage is replayed in a step of the warm-up other than the last, and after the first two, in
// which the NICs learn when to scan their links.
inline constexpr std::size_t kMinOutageWarmUpCount = 4;

// Consecutive steps of the job that are simulated as one ordinary run.
struct Sample {
  std::vector<StepRecord> steps{};
  std::size_t warm_up_count = 0;  // The first steps only give the NICs their history.
  bool is_control = false;        // It runs without faults, and measures the healthy step.
  // As in Candidate.
  Picoseconds resume_time{0};
  std::vector<MetOutage> outages{};
  // Of a FailureSurvey's probe, which omits the later incidents, or if isolated all others.
  std::optional<std::uint64_t> probed_incident{};
  bool is_isolated = false;
  std::vector<Fault> faults{};
};

// Sets the faults of `samples`, in one pass over those of `job`. Throws InputError if one has more
// than a scenario may.
void assign_faults(const Job& job, std::span<Sample> samples);

// Gives the measured steps of `samples` the ideal times of their own traffic, in place of their
// slices'.
void assign_own_loads(const Job& job, std::span<Sample> samples);

Scenario make_sample_scenario(const Job& job, const Sample& sample);

}  // namespace spray::forecast
