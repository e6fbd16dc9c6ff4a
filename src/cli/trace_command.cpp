#include <fmt/core.h>

#include <algorithm>

#include "base/files.hpp"
#include "base/terminal.hpp"
#include "cli/local_run.hpp"
#include "cli/scenario_options.hpp"
#include "report/packet_trace.hpp"
#include "scenario/quantity.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::cli {
namespace {

Picoseconds parse_time_option(std::string_view name, const std::string& text) {
  return text == "forever" ? kNever : parse_option_value(name, text, parse_duration);
}

void check_connection(const engine::Model& model, NicId source, NicId destination) {
  const std::uint32_t nic_count = model.scenario.fabric.get_nic_count();
  if (source >= nic_count) {
    throw InputError(fmt::format("--src {}: the fabric has NICs 0 to {}", source, nic_count - 1));
  }
  const workload::TrafficPlan& plan = model.environment.plan;
  for (std::uint32_t index = 0; index < plan.get_outgoing_count(source); ++index) {
    if (plan.get_outgoing_write(0, source, index).destination == destination) {
      return;
    }
  }
  throw InputError(
      plan.get_outgoing_count(source) == 0
          ? fmt::format("--src {0}: NIC {0} posts no write", source)
          : fmt::format("--dst {}: NIC {} does not write to it; it writes to NIC {}, for one",
                        destination, source, plan.get_outgoing_write(0, source, 0).destination));
}

class TraceCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return scenario_options_.declare_options(
        {{"--src", &selection_.source, "NIC", "The connection's sender", true},
         {"--dst", &selection_.destination, "NIC", "The connection's receiver", true},
         {"--output", &output_path_, "FILE", "The trace, for ui.perfetto.dev", true},
         {"--from", &start_text_, "TIME", "Record from this time in the run (default: 0us)"},
         {"--until", &end_text_, "TIME", "Record, and simulate, until this time"},
         {"--overwrite", &overwrites_, "", "Replace that file if it exists"}});
  }

  ExitStatus execute() override {
    selection_.start_time = parse_time_option("--from", start_text_);
    selection_.end_time = parse_time_option("--until", end_text_);
    if (selection_.start_time >= selection_.end_time) {
      throw InputError(fmt::format("--from {} is not before --until {}", start_text_, end_text_));
    }
    report::PacketTrace trace(selection_);
    const std::string scenario_text = scenario_options_.read_scenario_text();
    const engine::Model model(scenario_options_.load_scenario(scenario_text),
                              {selection_.source, selection_.destination,
                               [&](const fabric::HopEvent& event) { trace.add_event(event); }});
    check_connection(model, selection_.source, selection_.destination);
    check_memory_size(scenario_options_.path,
                      engine::estimate_memory_size(model, scenario_options_.get_thread_count()));
    const std::filesystem::path target_path = resolve_output_path(scenario_text);

    record_trace(model, trace);
    replace_file(target_path, trace.format_json());
    print_output("Wrote {} hop events to {}. Open it at https://ui.perfetto.dev\n",
                 trace.get_event_count(), output_path_.string());
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] std::filesystem::path resolve_output_path(std::string_view scenario_text) const {
    std::error_code error;
    const auto is_output = [&](const std::filesystem::path& path) {
      return std::filesystem::equivalent(output_path_, path, error);
    };
    if (std::filesystem::exists(std::filesystem::symlink_status(output_path_, error)) &&
        (!overwrites_ || !std::filesystem::is_regular_file(output_path_, error) ||
         std::ranges::any_of(scenario_options_.list_input_paths(scenario_text), is_output))) {
      throw InputError(fmt::format("{} exists; choose another --output{}", output_path_.string(),
                                   overwrites_ ? "" : ", or add --overwrite"));
    }
    try {
      return resolve_replaceable_file(output_path_);
    } catch (const std::system_error& failure) {
      throw InputError(
          fmt::format("cannot create {}: {}", output_path_.string(), failure.code().message()));
    }
  }

  void record_trace(const engine::Model& model, const report::PacketTrace& trace) const {
    std::atomic<bool> is_done = false;
    const auto handle_progress = [&](const engine::Progress& progress) {
      is_done = trace.has_overflowed() ||
                progress.time - engine::get_lookahead(model.scenario) >= selection_.end_time;
    };
    engine::run_simulation(model, {.thread_count = scenario_options_.get_thread_count(),
                                   .handle_result = [](const metrics::ResultChunk&) {},
                                   .handle_progress = handle_progress,
                                   .interrupt_flag = &is_done});
    if (trace.has_overflowed()) {
      throw InputError(
          fmt::format("the connection has more than {} hop events; select a shorter time with "
                      "--from and --until",
                      report::PacketTrace::kMaxEventCount));
    }
  }

  ScenarioOptions scenario_options_;
  report::TraceSelection selection_;
  std::filesystem::path output_path_;
  std::string start_text_ = "0us";
  std::string end_text_ = "forever";
  bool overwrites_ = false;
};

const CommandRegistration<TraceCommand> kRegistration{
    {.name = "trace",
     .summary = "Run a scenario again and record one connection's packets for Perfetto",
     .examples =
         "spray trace results/scenario.toml --src 0 --dst 8 --output trace.json\n"
         "spray trace step.toml --src 0 --dst 8 --from 780us --until 900us --output fault.json"}};

}  // namespace
}  // namespace spray::cli
