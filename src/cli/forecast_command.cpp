#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/error.hpp"
#include "base/terminal.hpp"
#include "cli/interrupt.hpp"
#include "cli/progress_bar.hpp"
#include "cli/sweep_executor.hpp"
#include "cli/sweep_plan.hpp"
#include "forecast/output.hpp"
#include "forecast/stored_forecast.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "scenario/warnings.hpp"
#include "store/names.hpp"
#include "store/saved_scenario.hpp"

namespace spray::cli {
namespace {

using forecast::Forecast;

constexpr std::uint32_t kDefaultSampleCount = 1000;
constexpr std::uint32_t kMaxSampleCount = 100'000;
constexpr double kDefaultPrecision = 0.1;
constexpr std::size_t kMaxCombinationCount = 64;

Picoseconds parse_job_duration(std::string_view text) {
  const Picoseconds duration = parse_duration(text);
  if (duration < std::chrono::microseconds{1} || duration > kMaxRunTime) {
    throw InputError("expected a time from 1us to 30d");
  }
  return duration;
}

double parse_precision(std::string_view text) {
  double precision = 0.0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), precision);
  if (error != std::errc{} || end != text.end() || !(precision > 0.0 && precision < 1.0)) {
    throw InputError("expected a share above 0 and below 1, such as 0.1");
  }
  return precision;
}

class ForecastCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return executor_.declare_options(
        scenario_options_.declare_options(
            {{"--duration", &duration_, "TIME", "The job's length, up to 30d; replaces job.steps",
              true},
             {"--samples", &sample_count_, "N",
              "Simulate at most N steps, warm-up steps included; 0: only the ideal times "
              "(default: 1000)",
              false, 0, kMaxSampleCount},
             {"--precision", &precision_, "SHARE",
              "Stop once the 95% interval's half-width is this share of the lost time (default: "
              "0.1, unless --samples is given)"}}),
        "Directory for forecast.json, lost_time.csv, forecast.html and each sample's run");
  }

  ExitStatus execute() override {
    executor_.check_options();
    sweep::Sweep& sweep = comparison_.sweep;
    compute_timelines(parse_points());
    interrupt_flag_ = &install_interrupt_handler();
    sweep.load_scenario = [this](const sweep::SweepRun& run) {
      const Forecast& forecast = *comparison_.forecasts[run.point_index];
      return make_sample_scenario(forecast.get_job(), forecast.get_samples()[run.ordinal]);
    };
    sweep.format_tables = [this] { return format_output_files(comparison_); };
    sweep.holds_other_job = [this](const AnchoredPath& directory) {
      return forecast::holds_other_job(directory, comparison_);
    };
    sweep.runs = plan_runs();
    if (!sweep.runs.empty()) {
      sweep.plan_runs = std::bind_front(&ForecastCommand::plan_runs, this);
      estimate_points();
    }
    bar_.emplace();
    const std::optional<std::string> stop_reason =
        executor_.execute_sweep(sweep, *interrupt_flag_, [this](std::size_t ended_count) {
          bar_->draw_line(static_cast<double>(ended_count) / static_cast<double>(get_run_count()),
                          fmt::format("{} of {} samples so far", ended_count, get_run_count()));
        });
    bar_.reset();
    print_run_errors(sweep);
    if (!comparison_.is_finished) {
      throw RunError(stop_reason.value_or("a sample failed, so the forecast is unfinished"));
    }
    print_output("{}", format_summary(comparison_));
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] std::size_t get_run_count() const { return comparison_.sweep.runs.size(); }

  // Validates every combination before the first timeline.
  std::vector<StreamedScenario> parse_points() {
    const Picoseconds duration = parse_option_value("--duration", duration_, parse_job_duration);
    sweep::Sweep& sweep = comparison_.sweep;
    sweep.plan = plan_sweep(scenario_options_.overrides,
                            scenario_options_.seed ? std::to_string(*scenario_options_.seed) : "");
    if (sweep.plan.points.size() > kMaxCombinationCount) {
      throw InputError(fmt::format("--set gives {} combinations, above the limit of {}",
                                   sweep.plan.points.size(), kMaxCombinationCount));
    }
    for (const std::string& key : sweep.plan.swept_keys) {
      if (convert_to_lowercase(key) == "job.steps") {
        throw InputError("--duration replaces job.steps, so its values cannot be compared");
      }
    }
    const std::string text = scenario_options_.read_scenario_text();
    const DocumentNode document = parse_scenario_document(text, {}, scenario_options_.path);
    std::vector<StreamedScenario> scenarios;
    std::set<std::string> warnings;
    for (const sweep::SweepPoint& point : sweep.plan.points) {
      ScenarioOptions options = scenario_options_;
      options.overrides = point.overrides;
      scenarios.push_back(
          parse_streamed_scenario(text, options.list_assignments(), options.path, duration));
      check_swept_values(sweep.plan, point, document);
      sweep.input_paths.merge(options.list_input_paths(text));
      for (const std::string& warning : find_warnings(scenarios.back().scenario)) {
        if (warnings.insert(warning).second) {
          print_warning(warning);
        }
      }
    }
    sweep.job_checksum = store::compute_job_checksum(scenarios);
    return scenarios;
  }

  void compute_timelines(std::vector<StreamedScenario> scenarios) {
    const forecast::SamplingLimits limits{
        sample_count_.value_or(kDefaultSampleCount),
        precision_.empty() ? (sample_count_ ? 0.0 : kDefaultPrecision)
                           : parse_option_value("--precision", precision_, parse_precision)};
    for (StreamedScenario& scenario : scenarios) {
      bar_.emplace();
      comparison_.forecasts.push_back(std::make_unique<Forecast>(
          std::move(scenario), limits, scenario_options_.get_thread_count(),
          std::bind_front(&ForecastCommand::draw_timeline_progress, this)));
      bar_.reset();
      print_output("{}", format_timeline_summary(comparison_, comparison_.forecasts.size() - 1));
      flush_standard_output();
    }
  }

  void draw_timeline_progress(double finished_share) {
    if (interrupt_flag_ != nullptr && *interrupt_flag_) {
      throw RunError("interrupted");
    }
    bar_->draw_line(finished_share, "timeline");
  }

  // Ends each forecast's round, and returns the runs of the next ones.
  std::vector<sweep::SweepRun> plan_runs() {
    const std::vector<sweep::SweepRun>& runs = comparison_.sweep.runs;
    const auto handle_progress = std::bind_front(&ForecastCommand::draw_timeline_progress, this);
    std::vector<sweep::SweepRun> new_runs;
    for (std::size_t index = 0; index < comparison_.forecasts.size(); ++index) {
      Forecast& forecast = *comparison_.forecasts[index];
      std::vector<std::vector<sweep::StepResult>> results;
      for (const sweep::SweepRun& run : runs) {
        if (run.point_index == index && run.ordinal >= forecast.get_results().size()) {
          results.push_back(run.result->steps);
        }
      }
      if (!results.empty()) {
        forecast.finish_round(results, handle_progress);
      } else if (!runs.empty()) {
        continue;
      }
      forecast.plan_round(handle_progress);
      for (std::size_t ordinal = forecast.get_results().size();
           ordinal < forecast.get_samples().size(); ++ordinal) {
        new_runs.push_back({.name = store::format_run_name(runs.size() + new_runs.size()),
                            .point_index = index,
                            .seed = forecast.get_job().get_scenario().seed,
                            .ordinal = ordinal});
      }
    }
    comparison_.is_finished = new_runs.empty();
    return new_runs;
  }

  // The sample with the most faults stands for the others.
  void estimate_points() {
    for (const std::unique_ptr<Forecast>& forecast : comparison_.forecasts) {
      const std::vector<forecast::Sample>& samples = forecast->get_samples();
      const auto sample = std::ranges::max_element(
          samples, {}, [](const forecast::Sample& entry) { return entry.faults.size(); });
      executor_.add_point(
          comparison_.sweep,
          engine::Model(samples.empty() ? forecast->get_job().get_scenario()
                                        : make_sample_scenario(forecast->get_job(), *sample)),
          get_run_count());
    }
  }

  ScenarioOptions scenario_options_;
  SweepExecutor executor_{scenario_options_};
  std::string duration_;
  std::optional<std::uint32_t> sample_count_;
  std::string precision_;
  const std::atomic<bool>* interrupt_flag_ = nullptr;
  std::optional<ProgressBar> bar_;
  forecast::Comparison comparison_;
};

const CommandRegistration<ForecastCommand> kForecastRegistration{
    {.name = "forecast",
     .summary = "Estimate the training time that faults cost, from a sample of the steps",
     .examples =
         "spray forecast job.toml --duration 30d --output month\n"
         "spray forecast job.toml --duration 7d --output timeouts --set "
         "transport.timeout=100ms,20s\n"
         "spray forecast meridian-month.toml --duration 30d --output month --samples 40 \\\n"
         "    --listen 0.0.0.0:7000 --expect-workers 32"}};

}  // namespace
}  // namespace spray::cli
