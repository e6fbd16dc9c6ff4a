#include "cluster/coordinator/run_directory.hpp"

#include <gtest/gtest.h>

#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;

TEST(RunDirectoryTest, ARestartWithFaultsIsDurableAndKeepsNoEarlierProgress) {
  const test::TemporaryDirectory output;
  const Scenario scenario = parse_scenario("fabric.hosts = 4");
  const std::vector<Fault> faults = parse_fault({"target=spine", "kind=down", "at=3us"}, scenario);
  constexpr std::uint64_t kRunId = 17;
  std::string header;
  {
    RunDirectory directory(scenario, output.get_path(), OpenMode::kCreate);
    header = output.read_file("writes.csv");
    directory.commit_faults(parse_fault({"target=plane", "kind=down", "at=7us"}, scenario));
    directory.commit_checkpoint({5, 10us, {}, {}, {}}, {4, 8us, {}, {}, {}});
    output.write_file("writes.csv", header + "a row without the fault\n");

    directory.restart_with_faults(faults, kRunId);

    EXPECT_EQ(output.read_file("writes.csv"), header);
    EXPECT_EQ(output.read_file("replaced-1/writes.csv"), header + "a row without the fault\n");
  }

  const RunDirectory directory(scenario, output.get_path(), OpenMode::kResume);

  const RunRecord& record = directory.get_record();
  EXPECT_EQ(record.run_id, kRunId);
  EXPECT_EQ(record.restart_count, 1);  // The saved progress was accepted.
  EXPECT_EQ(record.checkpoint.sequence, 0);
  EXPECT_EQ(record.fallback_checkpoint.sequence, 0);
  EXPECT_EQ(directory.get_scenario().faults, faults);
  EXPECT_EQ(parse_scenario(output.read_file("scenario.toml")).faults, faults);
}

}  // namespace
}  // namespace spray::cluster
