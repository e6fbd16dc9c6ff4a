#include <fmt/core.h>

#include <map>

#include "base/machine.hpp"
#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "cli/interrupt.hpp"
#include "cli/progress_bar.hpp"
#include "fuzz/campaign.hpp"
#include "fuzz/record_checker.hpp"
#include "scenario/writer.hpp"

namespace spray::cli {
namespace {

constexpr std::size_t kMaxListedSeedCount = 12;
constexpr std::uint64_t kMaxSeed = INT64_MAX / 2;

auto group_by_kind(const std::vector<fuzz::Failure>& failures) {
  std::map<std::string, std::vector<fuzz::Failure>> failures_by_kind;
  for (const fuzz::Failure& failure : failures) {
    failures_by_kind[fuzz::get_violation_kind(failure.violation)].push_back(failure);
  }
  return failures_by_kind;
}

void print_heading(const std::string& violation, const std::vector<fuzz::Failure>& failures) {
  print_output("# VIOLATION: {}\n# {} seeds:", violation.substr(0, violation.find('\n')),
               failures.size());
  for (std::size_t index = 0; index < std::min(failures.size(), kMaxListedSeedCount); ++index) {
    print_output(" {}", failures[index].seed);
  }
  print_output("\n");
}

class FuzzCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {{.name = "--seeds",
             .target = &options_.seed_count,
             .value_name = "N",
             .help = "Number of seeds to check (default: 1000)",
             .min = 1,
             .max = kMaxSeed},
            {.name = "--first-seed",
             .target = &options_.first_seed,
             .value_name = "N",
             .help = "First seed (default: 1)",
             .max = kMaxSeed},
            {.name = "--threads",
             .target = &options_.thread_count,
             .value_name = "N",
             .help = "Seeds checked at once (default: the usable cores)",
             .min = 1,
             .max = 4096},
            {.name = "--output",
             .target = &output_directory_,
             .value_name = "DIR",
             .help = "Also save each printed scenario in DIR/seed-N"}};
  }

  ExitStatus execute() override {
    const fuzz::CampaignResult result = check_seeds();
    for (const auto& [kind, failures] : group_by_kind(result.failures)) {
      report_failures(failures);
    }
    for (const auto& [kind, failures] : group_by_kind(result.history_failures)) {
      const std::string& violation = failures.front().violation;
      print_heading(violation, failures);
      print_output("# ---- call history ----{}\n", violation.substr(violation.find('\n')));
    }
    const std::size_t failure_count = result.failures.size() + result.history_failures.size();
    const fuzz::Coverage& coverage = result.coverage;
    print_output("# {} writes, {} of them with an error; {} data packets, {} retransmissions\n",
                 coverage.write_count, coverage.error_count, coverage.data_packet_count,
                 coverage.retransmission_count);
    print_output("# {} of {} seeds checked, from seed {}; {} failed\n", result.checked_count,
                 options_.seed_count, options_.first_seed, failure_count);
    return failure_count == 0 && result.checked_count == options_.seed_count
               ? ExitStatus::kSuccess
               : ExitStatus::kRunFailed;
  }

 private:
  fuzz::CampaignResult check_seeds() {
    ProgressBar progress_bar;
    fuzz::CampaignOptions options = options_;
    options.interrupt_flag = &install_interrupt_handler();
    options.handle_progress = [&](std::uint64_t count) {
      progress_bar.draw_line(static_cast<double>(count) / static_cast<double>(options.seed_count),
                             fmt::format("{} seeds", count));
    };
    return fuzz::run_campaign(options);
  }

  // Prints the minimized scenario of the first of `failures`, which are of one kind.
  void report_failures(const std::vector<fuzz::Failure>& failures) const {
    const Scenario scenario = fuzz::minimize_failure(failures.front());
    const std::string violation = fuzz::check_scenario(scenario).violation.value_or("");
    print_heading(violation, failures);
    const std::vector<ScenarioFile> files = format_scenario_files(scenario);
    for (const ScenarioFile& file : files) {
      print_output("# ---- {} ----\n{}\n", file.name, file.contents);
    }
    if (!output_directory_.empty()) {
      const std::filesystem::path directory =
          save_to_new_directory(files, output_directory_ / fmt::format("seed-{}", scenario.seed));
      print_output("# saved in {}\n", directory.string());
    }
  }

  fuzz::CampaignOptions options_{.seed_count = 1000, .thread_count = get_usable_core_count()};
  std::filesystem::path output_directory_;
};

const CommandRegistration<FuzzCommand> kFuzzRegistration{
    {.name = "fuzz",
     .summary = "Check the transport's promises on random scenarios with faults",
     .examples =
         "spray fuzz --seeds 100000\nspray fuzz --first-seed 4711 --seeds 1 --output failures"}};

}  // namespace
}  // namespace spray::cli
