#include <gtest/gtest.h>

#include "fuzz/scenario_generator.hpp"
#include "sim/engine/simulation.hpp"
#include "unit/report/report_testing.hpp"

namespace spray::report {
namespace {

std::vector<std::string> run_scenario(const engine::Model& model, std::uint32_t thread_count) {
  const test::TemporaryDirectory directory;
  OutputWriter writer(model.scenario, directory.get_path());
  engine::run_simulation(
      model,
      {.thread_count = thread_count,
       .handle_result = [&](metrics::ResultChunk chunk) { writer.add_chunk(std::move(chunk)); },
       .handle_progress = {}});
  return test::finish_run(writer, directory);
}

// The writer throws if a step beats its fault-free ideal time.
TEST(RandomScenarioTest, TheIdealTimeHoldsAndTheFilesDoNotDependOnTheThreads) {
  for (std::uint64_t index = 1; index <= 90; ++index) {
    const std::uint64_t seed = index + (index > 60 ? fuzz::kFirstTieredSeed : 0);
    SCOPED_TRACE(seed);
    const engine::Model model(fuzz::generate_scenario(seed));
    ASSERT_NO_THROW(ASSERT_TRUE(run_scenario(model, 1) == run_scenario(model, 2)));
  }
}

TEST(RandomScenarioTest, TheFilesOfGraphsDoNotDependOnTheThreads) {
  for (std::uint64_t seed = fuzz::kFirstGraphSeed; seed < fuzz::kFirstGraphSeed + 30; ++seed) {
    SCOPED_TRACE(seed);
    const engine::Model model(fuzz::generate_scenario(seed));
    ASSERT_NO_THROW(ASSERT_TRUE(run_scenario(model, 1) == run_scenario(model, 2)));
  }
}

}  // namespace
}  // namespace spray::report
