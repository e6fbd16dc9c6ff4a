// Simulates a scenario on one thread and discards its results. scripts/train-profile runs an
// instrumented build of this program.
#include <fmt/core.h>

#include "scenario/parser.hpp"
#include "sim/engine/simulation.hpp"

int main(int argument_count, char** arguments) {
  const bool omits_avx512 = argument_count > 1 && std::string_view(arguments[1]) == "--no-avx512";
  const std::vector<std::string> words(arguments + (omits_avx512 ? 2 : 1),
                                       arguments + argument_count);
  if (words.empty()) {
    fmt::print(stderr, "usage: spray-training [--no-avx512] SCENARIO [KEY=VALUE...]\n");
    return EXIT_FAILURE;
  }
  try {
    spray::engine::Model model(spray::load_scenario(words[0], {words.begin() + 1, words.end()}));
    if (omits_avx512) {
      model.network.instruction_set =
          std::min(model.network.instruction_set, spray::InstructionSet::kAvx2);
    }
    spray::engine::RunOptions options;
    options.handle_result = [](const spray::metrics::ResultChunk& /*chunk*/) {};
    spray::engine::run_simulation(model, options);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "spray-training: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
