#include "fuzz/campaign.hpp"

#include <algorithm>
#include <cctype>
#include <future>
#include <mutex>

#include "fuzz/history_runner.hpp"
#include "fuzz/minimizer.hpp"
#include "fuzz/scenario_generator.hpp"

namespace spray::fuzz {

CampaignResult run_campaign(const CampaignOptions& options) {
  std::atomic<std::uint64_t> started_count = 0;
  std::mutex result_mutex;
  CampaignResult result;
  const auto check_seeds = [&] {
    while (options.interrupt_flag == nullptr || !*options.interrupt_flag) {
      const std::uint64_t index = started_count++;
      if (index >= options.seed_count) {
        break;
      }
      const std::uint64_t seed = options.first_seed + index;
      const Verdict verdict = check_scenario(generate_scenario(seed));
      const Verdict history_verdict = check_history(seed);
      const std::scoped_lock lock(result_mutex);
      ++result.checked_count;
      result.coverage.merge(verdict.coverage);
      if (verdict.violation.has_value()) {
        result.failures.push_back({.seed = seed, .violation = *verdict.violation});
      }
      result.coverage.merge(history_verdict.coverage);
      if (history_verdict.violation.has_value()) {
        result.history_failures.push_back({.seed = seed, .violation = *history_verdict.violation});
      }
    }
  };
  std::vector<std::future<void>> tasks(options.thread_count);
  std::ranges::generate(tasks, [&] { return std::async(std::launch::async, check_seeds); });

  constexpr std::chrono::milliseconds kProgressPeriod{100};
  for (std::future<void>& task : tasks) {
    while (options.handle_progress && task.wait_for(kProgressPeriod) != std::future_status::ready) {
      options.handle_progress(std::min(started_count.load(), options.seed_count));
    }
    task.get();
  }
  std::ranges::sort(result.failures, {}, &Failure::seed);
  std::ranges::sort(result.history_failures, {}, &Failure::seed);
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
    const std::optional<std::string> violation = check_scenario(scenario).violation;
    return violation.has_value() && get_violation_kind(*violation) == kind;
  });
}

}  // namespace spray::fuzz
