#include "cluster/sweep/run_shape.hpp"

#include <gtest/gtest.h>

#include "base/files.hpp"
#include "report/node_rows.hpp"
#include "report/output_writer.hpp"
#include "scenario/parser.hpp"
#include "sim/engine/simulation.hpp"
#include "support/temporary_directory.hpp"

namespace spray::sweep {
namespace {

constexpr std::string_view kFabric = "[fabric]\nhosts = 4\nnics_per_host = 1\nnics_per_leaf = 2\n";

void expect_covering_estimate(const Scenario& scenario) {
  const test::TemporaryDirectory directory;
  const engine::Model model(scenario);
  report::OutputWriter writer(model.scenario, directory.get_path());
  engine::run_simulation(
      model,
      {.thread_count = 1,
       .handle_result = [&](metrics::ResultChunk chunk) { writer.add_chunk(std::move(chunk)); },
       .handle_progress = {}});
  writer.write_summary(report::RunStatus::kFinished, {});
  const std::uint64_t size = measure_directory_size(directory.get_path());

  EXPECT_GE(estimate_run_shape(model).output_size, 0.9 * static_cast<double>(size));
  EXPECT_LE(estimate_run_shape(model).output_size, 3 * size);
}

TEST(RunShapeTest, TheOutputSizeIncludesTheRowsOfNodes) {
  const test::TemporaryDirectory directory;
  replace_file(directory.get_path() / "job.graph",
               "spray-graph 1\nranks 4\nprogram 0 {\nrepeat 500 {\ncompute 1us stream 1\n}\n}\n"
               "rank 0-3 program 0\nend\n");

  expect_covering_estimate(
      parse_scenario(std::string(kFabric) +
                         "[[traffic]]\npattern = 'graph'\nfile = 'job.graph'\niterations = 20\n",
                     {}, directory.get_path() / "job.toml"));
}

TEST(RunShapeTest, TheOutputSizeIncludesTheRowsOfLinks) {
  expect_covering_estimate(
      parse_scenario(std::string(kFabric) + "[[traffic]]\npattern = 'ring'\nsize = '8MiB'\n",
                     {"output.watch_links=1000", "output.bin=100ns"}));
}

TEST(RunShapeTest, ABlockCountsOnlyInTheStepsThatPostIt) {
  expect_covering_estimate(
      parse_scenario(std::string(kFabric) + "[[traffic]]\npattern = 'all-to-all'\nsize = 1\n",
                     {"traffic.writes=100", "traffic.every=200", "job.steps=200"}));
}

TEST(RunShapeTest, TheLimitOfNodeRowsCountsOnlyTheStepsThatPostTheGraph) {
  const test::TemporaryDirectory directory;
  directory.write_file("job.graph",
                       "spray-graph 1\nranks 4\nprogram 0 {\nrepeat 5000 {\ncompute 1ns\n}\n}\n"
                       "rank 0-3 program 0\nend\n");
  const engine::Model model(parse_scenario(
      std::string(kFabric) + "[[traffic]]\npattern = 'graph'\nfile = 'job.graph'\nevery = 500\n",
      {"job.steps=1000"}, directory.get_path() / "job.toml"));

  EXPECT_TRUE(report::has_node_rows(model.environment.plan, /*step=*/500));
}

}  // namespace
}  // namespace spray::sweep
