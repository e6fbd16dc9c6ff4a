#include "report/output_writer.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "unit/metrics/metrics_testing.hpp"
#include "unit/report/report_testing.hpp"

namespace spray::report {
namespace {

using namespace std::chrono_literals;
using metrics::ResultChunk;
using test::finish_run;
using test::TemporaryDirectory;

class OutputWriterTest : public testing::Test {
 protected:
  // The chunks of two steps on two leaves, in that order.
  [[nodiscard]] std::vector<ResultChunk> make_chunks(Picoseconds write_duration = 700us) const {
    std::vector<metrics::LeafRecorder> recorders;
    recorders.push_back(model.make_recorder(0));
    recorders.push_back(model.make_recorder(1));
    std::vector<ResultChunk> chunks;
    for (std::uint32_t step = 0; step < 2; ++step) {
      for (NicId nic = 0; nic < 4; ++nic) {
        metrics::LeafRecorder& recorder = recorders[nic / 2];
        recorder.record_placement(nic % 2, {}, 0, 4096, step * 300ms + 20us);
        recorder.record_ports(nic, metrics::PortTier::kSpine, {.trimmed_packets = 1});
        recorder.record_write(test::make_ring_write(step, nic, step * 300ms, write_duration));
        if (nic % 2 == 1) {
          chunks.push_back(recorder.end_step((step + 1) * 300ms));
        }
      }
    }
    return chunks;
  }

  [[nodiscard]] OutputWriter open_writer(const TemporaryDirectory& directory) const {
    return {model.scenario, directory.get_path()};
  }

  [[nodiscard]] std::vector<std::string> write_files(std::vector<ResultChunk> chunks) const {
    const TemporaryDirectory directory;
    OutputWriter writer = open_writer(directory);
    for (ResultChunk& chunk : chunks) {
      writer.add_chunk(std::move(chunk));
    }
    return finish_run(writer, directory);
  }

  test::MeasuredScenario model{test::kSmallRing, {"job.steps=2", "output.watch_nics=all"}};
  TemporaryDirectory output;
};

TEST_F(OutputWriterTest, FilesDoNotDependOnOrderMergingOrSerialization) {
  const std::vector<std::string> expected = write_files(make_chunks());

  std::vector<ResultChunk> chunks = make_chunks();
  std::reverse(chunks.begin(), chunks.end());
  EXPECT_EQ(write_files(chunks), expected);

  chunks[0].merge(std::move(chunks[1]));
  test::restore_state(chunks[1], test::save_state(chunks[0]));
  chunks[0] = {};
  EXPECT_EQ(write_files(chunks), expected);
}

TEST_F(OutputWriterTest, ResumingDiscardsTheRowsAfterTheSavedState) {
  const std::vector<ResultChunk> chunks = make_chunks();
  std::vector<std::byte> state;
  {
    OutputWriter writer = open_writer(output);
    for (const ResultChunk& chunk : chunks) {
      state = test::save_state(writer);
      writer.add_chunk(chunk);
    }
  }
  OutputWriter writer = open_writer(output);
  test::restore_state(writer, state);
  writer.add_chunk(chunks.back());

  EXPECT_EQ(finish_run(writer, output), write_files(chunks));

  output.write_file("writes.csv", "step");
  EXPECT_THROW(test::restore_state(writer, state), RunError);
}

// Both connections are sampled, and the plan has 12 million writes. Each step records 2,000.
TEST_F(OutputWriterTest, ConnectionsAboveTheRowLimitKeepAShareOfEveryStepAcrossAResume) {
  const test::MeasuredScenario large_model(
      test::kSmallRing,
      {"seed=9", "job.steps=60", "traffic.0.hosts=0-1", "traffic.0.writes=100000"});
  std::vector<ResultChunk> chunks = make_chunks();
  for (ResultChunk& chunk : chunks) {
    metrics::LeafRows& rows = chunk.rows.front();
    rows.write_rows.clear();
    rows.chain_records.clear();
    for (rows.write_row_count = 0; rows.write_row_count < 1000; ++rows.write_row_count) {
      rows.write_rows += std::to_string(rows.write_row_count) + "\n";
    }
  }
  OutputWriter writer(large_model.scenario, output.get_path());
  std::vector<std::byte> state;
  for (std::size_t step = 0; step < 2; ++step) {
    state = test::save_state(writer);
    const std::uint64_t earlier_row_count = writer.get_results().write_row_count;
    writer.add_chunk(chunks[2 * step + 1]);
    writer.add_chunk(chunks[2 * step]);
    EXPECT_NEAR(static_cast<double>(writer.get_results().write_row_count - earlier_row_count),
                2000.0 * 5 / 12, 100);
  }
  const std::string expected_rows = output.read_file("writes.csv");
  EXPECT_EQ(std::ranges::count(expected_rows, '\n'), 1 + writer.get_results().write_row_count);

  writer = OutputWriter(large_model.scenario, output.get_path());
  test::restore_state(writer, state);
  writer.add_step([&](std::uint32_t leaf) { return chunks[2 + leaf]; });
  EXPECT_EQ(output.read_file("writes.csv"), expected_rows);
}

TEST_F(OutputWriterTest, AnInterruptLeavesOnlyTheFinishedSteps) {
  const std::vector<ResultChunk> chunks = make_chunks();
  OutputWriter writer = open_writer(output);
  for (std::size_t index = 0; index < 3; ++index) {
    writer.add_chunk(chunks[index]);
  }
  writer.write_summary(RunStatus::kInterrupted, {});

  const auto summary = nlohmann::json::parse(output.read_file("summary.json"));
  EXPECT_EQ(summary["status"], "interrupted");
  EXPECT_EQ(summary["steps"].size(), 1);
  EXPECT_EQ(summary["writes"]["ok"], 4);
  EXPECT_EQ(summary["packets"]["trimmed"], 4);
  EXPECT_EQ(summary["loss_repair_ns"]["max"], nullptr);
  EXPECT_EQ(std::ranges::count(output.read_file("writes.csv"), '\n'), 1 + 4);
}

TEST_F(OutputWriterTest, WritesASummaryWhenNoStepFinished) {
  open_writer(output).write_summary(RunStatus::kFailed, {});

  const auto summary = nlohmann::json::parse(output.read_file("summary.json"));
  EXPECT_EQ(summary["steps"], nlohmann::json::array());
  EXPECT_EQ(summary["connection_state_bytes"], nullptr);
  EXPECT_EQ(summary["promises"][0]["verdict"], "not_tested");
}

TEST_F(OutputWriterTest, RefusesAChunkThatItAlreadyHas) {
  const std::vector<ResultChunk> chunks = make_chunks();
  OutputWriter writer = open_writer(output);
  writer.add_chunk(chunks[0]);
  EXPECT_THROW(writer.add_chunk(chunks[0]), RunError);
}

TEST_F(OutputWriterTest, AStepThatBeatsItsFaultFreeIdealFailsTheSelfCheck) {
  EXPECT_THAT([&] { static_cast<void>(write_files(make_chunks(689us))); },
              testing::ThrowsMessage<RunError>(testing::HasSubstr("fault-free ideal")));
}

}  // namespace
}  // namespace spray::report
