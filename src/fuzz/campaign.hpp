#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "fuzz/record_checker.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

struct Failure {
  std::uint64_t seed;
  std::string violation;
};

struct CampaignOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 0;
  std::uint32_t thread_count = 1;
  // Takes the number of seeds checked so far, on the calling thread. Optional.
  std::function<void(std::uint64_t)> handle_progress{};
  const std::atomic<bool>* interrupt_flag = nullptr;  // Optional.
};

struct CampaignResult {
  std::uint64_t checked_count = 0;        // Below the seed count after an interrupt.
  std::vector<Failure> failures;          // By seed.
  std::vector<Failure> history_failures;  // Of check_history, by seed.
  Coverage coverage;
};

// Generates, runs and checks the scenario and the call history of each seed.
CampaignResult run_campaign(const CampaignOptions& options);

// `violation` with each number replaced by "#", so that failures with one cause compare equal.
std::string get_violation_kind(const std::string& violation);

// A smaller scenario than that of `failure`, with the same kind of violation.
Scenario minimize_failure(const Failure& failure);

}  // namespace spray::fuzz
