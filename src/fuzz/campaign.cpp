#include "fuzz/campaign.hpp"

#include <algorithm>
#include <cctype>
#include <future>

#include "fuzz/minimizer.hpp"
#include "fuzz/record_checker.hpp"
#include "fuzz/scenario_generator.hpp"

namespace spray::fuzz {

CampaignResult run_campaign(const CampaignOptions& options) {
  std::atomic<std::uint64_t> started_count = 0;
  const auto check_seeds = [&] {
    std::vector<Failure> failures;
    while (options.interrupt_flag == nullptr || !*options.interrupt_flag) {
      const std::uint64_t index = started_count++;
      if (index >= options.seed_count) {
        break;
      }
      const std::uint64_t seed = options.first_seed + index;
      if (std::optional<std::string> violation = find_violation(generate_scenario(seed))) {
        failures.push_back({.seed = seed, .violation = std::move(*violation)});
      }
    }
    return failures;
  };
  std::vector<std::future<std::vector<Failure>>> tasks(options.thread_count);
  std::ranges::generate(tasks, [&] { return std::async(std::launch::async, check_seeds); });

  constexpr std::chrono::milliseconds kProgressPeriod{100};
  CampaignResult result;
  for (auto& task : tasks) {
    while (options.handle_progress && task.wait_for(kProgressPeriod) != std::future_status::ready) {
      options.handle_progress(std::min(started_count.load(), options.seed_count));
    }
    std::ranges::move(task.get(), std::back_inserter(result.failures));
  }
  std::ranges::sort(result.failures, {}, &Failure::seed);
  result.checked_count = std::min(started_count.load(), options.seed_count);
  return result;
}

std::string get_violation_kind(const std::string& violation) {
  std::string kind;
  for (const char character : violation.substr(0, violation.find('\n'))) {
    if (std::isdigit(static_cast<unsigned char>(character)) == 0) {
      kind += character;
    } else if (!kind.ends_with('#')) {
      kind += '#';
    }
  }
  return kind;
}

Scenario minimize_failure(const Failure& failure) {
  const std::string kind = get_violation_kind(failure.violation);
  return minimize_scenario(generate_scenario(failure.seed), [&](const Scenario& scenario) {
    const std::optional<std::string> violation = find_violation(scenario);
    return violation.has_value() && get_violation_kind(*violation) == kind;
  });
}

}  // namespace spray::fuzz
