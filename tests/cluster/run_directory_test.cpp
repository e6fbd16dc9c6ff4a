#include "cluster/coordinator/run_directory.hpp"

#include <gtest/gtest.h>

#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
#include "support/temporary_directory.hpp"

namespace spray::cluster {
namespace {

class RunDirectoryTest : public ::testing::Test {
 protected:
  // Leaves the record of a build whose text of the same scenario differs from this build's.
  void SetUp() override {
    RunRecord record;
    {
      RunDirectory directory(scenario, output.get_path(), OpenMode::kCreate);
      directory.commit_faults(parse_fault({"target=plane", "kind=down", "at=7us"}, scenario));
      directory.commit_checkpoint({5, {}, {}, {}, {}});
      record = directory.get_record();
      expected_scenario = directory.get_scenario();
    }
    const auto format_other_text = [](const Scenario& value) {
      std::string text = format_scenario(value);
      const std::string_view key = "hosts = 4";
      return text.replace(text.find(key), key.size(), "hosts = 0x4");
    };
    replace_file(output.get_path() / kResolvedScenarioName, format_other_text(expected_scenario));
    const std::string initial_text = format_other_text(scenario);
    record.scenario_checksum = compute_checksum(std::as_bytes(std::span(initial_text)));
    Bytes bytes = encode_run_record(record);
    bytes[sizeof(kRunRecordVersion)] ^= std::byte{1};  // The build id.
    replace_private_file(get_cluster_directory(output.get_path()) / "record", bytes);
  }

  test::TemporaryDirectory output;
  Scenario scenario = parse_scenario("fabric.hosts = 4");
  Scenario expected_scenario;
};

TEST_F(RunDirectoryTest, ResumesTheRunOfABuildThatWritesScenariosDifferently) {
  for (const Scenario& input : {scenario, expected_scenario}) {
    const RunDirectory directory(input, output.get_path(), OpenMode::kResume);

    EXPECT_EQ(directory.get_scenario(), expected_scenario);
    EXPECT_EQ(directory.get_initial_scenario(), scenario);
    EXPECT_EQ(directory.get_record().checkpoint.sequence, 0);
  }
}

TEST_F(RunDirectoryTest, RefusesAnotherScenarioForThatRun) {
  ++scenario.seed;

  EXPECT_THROW(RunDirectory(scenario, output.get_path(), OpenMode::kResume), InputError);
}

}  // namespace
}  // namespace spray::cluster
