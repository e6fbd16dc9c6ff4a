// The equivalent of `spray run scenarios/demo.toml --output results/demo --overwrite`.

#include "base/machine.hpp"
#include "base/terminal.hpp"
#include "cli/local_run.hpp"
#include "scenario/parser.hpp"

int main() {
  constexpr const char* kScenarioPath = "scenarios/demo.toml";
  constexpr const char* kOutputDirectory = "results/demo";
  try {
    const auto start_time = std::chrono::steady_clock::now();
    const spray::engine::Model model(spray::load_scenario(kScenarioPath));
    const spray::report::OutputWriter writer =
        spray::cli::run_locally(model, {kOutputDirectory, spray::store::OpenMode::kOverwrite,
                                        spray::get_usable_core_count(), start_time, nullptr});
    spray::print_output("\n{}\nThat was {}; open {}/report.html for its report.\n",
                        writer.format_result_table(), kScenarioPath, kOutputDirectory);
    spray::print_output("To run other scenarios, `make build` builds build/bin/spray.\n");
    return writer.get_failed_write_count() == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::exception& error) {
    spray::print_error("spray-demo: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
