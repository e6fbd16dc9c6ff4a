#include <gmock/gmock.h>

#include "scenario/parser.hpp"
#include "unit/nic/test_network.hpp"

namespace spray::nic {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using enum WriteOutcome;

constexpr std::string_view kFabric = "fabric = { hosts = 4, nics_per_host = 1 }\n";

Scenario make_scenario(const std::string& text) {
  return parse_scenario(std::string(kFabric) + text);
}

// List traffic with `rows`, followed by the tables in `text`.
Scenario make_list_scenario(std::vector<ListedWrite> rows, const std::string& text = "") {
  Scenario scenario = make_scenario(R"(traffic = [{ pattern = "ring", size = 1 }])"
                                    "\n" +
                                    text);
  std::sort(rows.begin(), rows.end());
  scenario.traffic[0].pattern = TrafficPattern::kList;
  scenario.traffic[0].trigger_count = 2;
  scenario.traffic[0].listed_writes = std::move(rows);
  return scenario;
}

// The records, ordered by post time and source.
std::vector<WriteRecord> run_scenario(const Scenario& scenario) {
  std::vector<WriteRecord> records = TestNetwork<transport::Endpoint>(scenario, {}).run_steps();
  std::ranges::stable_sort(records, {}, [](const WriteRecord& record) {
    return std::pair(record.post_time, record.source);
  });
  return records;
}

template <typename Field>
std::vector<Field> get_column(const std::vector<WriteRecord>& records, Field WriteRecord::*field) {
  std::vector<Field> column;
  column.reserve(records.size());
  for (const WriteRecord& record : records) {
    column.push_back(record.*field);
  }
  return column;
}

TEST(ApplicationTest, BlocksAndStepsShareOneConnection) {
  const auto records = run_scenario(make_scenario(R"(
    job = { steps = 2, step_period = "1ms" }
    traffic = [{ pattern = "incast", hosts = "0-1", senders = 1, size = 10, start = "5us" },
               { pattern = "incast", hosts = "0-1", senders = 1, size = 0, writes = 2 }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::message), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(get_column(records, &WriteRecord::size), ElementsAre(0, 0, 10, 0, 0, 10));
  EXPECT_THAT(get_column(records, &WriteRecord::post_time),
              ElementsAre(0us, 0us, 5us, 1000us, 1000us, 1005us));
  EXPECT_THAT(get_column(records, &WriteRecord::connection), testing::Each(records[0].connection));
  for (const WriteRecord& record : records) {
    EXPECT_EQ(record.outcome, kOk);
    EXPECT_EQ(record.first_placement_time, record.placement_time);
    EXPECT_EQ(record.max_gap, 0ns);
  }
}

TEST(ApplicationTest, RingRoundIsPostedAtDeliveryOfPreviousRound) {
  const auto records = run_scenario(
      make_scenario(R"(traffic = [{ pattern = "ring", size = "20KiB", rounds = 3, writes = 2 }])"));
  ASSERT_EQ(records.size(), 24);
  for (const WriteRecord& record : records) {
    if (record.message >= 2) {
      const auto awaited = std::ranges::find_if(records, [&](const WriteRecord& other) {
        return other.destination == record.source && other.message == record.message / 2 * 2 - 1;
      });
      EXPECT_EQ(record.post_time, awaited->delivery_time);
    }
  }
}

TEST(ApplicationTest, RoundsBehindCrashedHostAreCancelled) {
  const auto records = run_scenario(make_scenario(R"(
    transport = { timeout = "1ms" }
    traffic = [{ pattern = "ring", hosts = "0-2", size = 1, rounds = 3 }]
    fault = [{ target = "host", kind = "crash", host = 0 }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome),
              ElementsAre(kHostCrashed, kOk, kTimeout, testing::AnyOf(kTimeout, kFlushed),
                          kCancelled, kCancelled, kCancelled, kCancelled, kCancelled));
  EXPECT_EQ(records.back().completion_time, kNever);
  EXPECT_THAT(get_column(records, &WriteRecord::message), ElementsAre(0, 0, 0, 1, 0, 1, 1, 2, 0));
}

TEST(ApplicationTest, SenderCrashFailsOpenWritesAndRenumbersConnection) {
  const auto records = run_scenario(make_list_scenario(
      {{0, 1, 100, 0us}, {0, 1, 4 << 20, 20us}, {0, 1, 100, 35us}, {0, 1, 100, 50us}},
      R"(fault = [{ target = "host", kind = "crash", host = 0, at = "30us", duration = "10us" }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome),
              ElementsAre(kOk, kHostCrashed, kHostCrashed, kOk));
  EXPECT_THAT(get_column(records, &WriteRecord::message), ElementsAre(0, 1, 0, 0));
  EXPECT_EQ(records[1].completion_time, 30us);
  EXPECT_EQ(records[2].completion_time, 35us);
  EXPECT_EQ(records[1].connection, records[0].connection);
  EXPECT_NE(records[2].connection, records[1].connection);
  EXPECT_NE(records[3].connection, records[2].connection);
}

TEST(ApplicationTest, ReceiverRestartChangesMemoryKey) {
  const auto records = run_scenario(make_list_scenario(
      {{0, 1, 4 << 20, 0us}, {0, 1, 100, 500us}},
      R"(fault = [{ target = "host", kind = "crash", host = 1, at = "20us", duration = "1ns" }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome), ElementsAre(kHostCrashed, kOk));
  EXPECT_NE(records[0].first_placement_time, kNever);
  EXPECT_EQ(records[0].placement_time, kNever);
}

TEST(ApplicationTest, PausedHostPostsAndAnswersAfterItResumes) {
  const auto records = run_scenario(make_list_scenario(
      {{0, 1, 100, 20us}, {2, 0, 100, 20us}},
      R"(fault = [{ target = "host", kind = "pause", host = 0, at = "10us", duration = "90us" }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome), ElementsAre(kOk, kOk));
  EXPECT_THAT(get_column(records, &WriteRecord::post_time), ElementsAre(20us, 100us));
  EXPECT_GE(records[0].placement_time, 100us);
}

TEST(ApplicationTest, BarrierActsOneRoundTripAfterLastActivation) {
  const Scenario scenario = make_list_scenario(
      {{.source = 0, .destination = 1, .size = 100, .send_done_trigger = 1},
       {.source = 1, .destination = 2, .size = 1 << 20, .receive_done_trigger = 1},
       {.source = 3, .destination = 0, .size = 1, .start_trigger = 1, .required_activations = 1},
       {.source = 3, .destination = 0, .size = 2, .start_trigger = 1, .required_activations = 2}},
      R"(job = { steps = 2, step_period = "1ms" })");
  const auto records = run_scenario(scenario);
  const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
  ASSERT_THAT(get_column(records, &WriteRecord::size),
              ElementsAre(100, 1 << 20, 1, 2, 100, 1 << 20, 1, 2));
  for (const std::size_t first : {0, 4}) {
    EXPECT_EQ(records[first + 2].post_time, records[first].completion_time + round_trip);
    EXPECT_EQ(records[first + 3].post_time, records[first + 1].delivery_time + round_trip);
  }
}

TEST(ApplicationTest, OwnActivationStartsWriteImmediately) {
  const Scenario scenario = make_list_scenario(
      {{.source = 0,
        .destination = 1,
        .size = 100,
        .send_done_trigger = 0,
        .receive_done_trigger = 1},
       {.source = 1, .destination = 2, .size = 1, .start_trigger = 1, .required_activations = 1},
       {.source = 0, .destination = 2, .size = 2, .start_trigger = 0, .required_activations = 1},
       {.source = 3, .destination = 2, .size = 3, .start_trigger = 0, .required_activations = 1}});
  const auto records = run_scenario(scenario);
  ASSERT_THAT(get_column(records, &WriteRecord::size), ElementsAre(100, 1, 2, 3));
  EXPECT_THAT(get_column(records, &WriteRecord::post_time),
              ElementsAre(0us, records[0].delivery_time, records[0].completion_time,
                          records[0].completion_time + scenario.fabric.get_unloaded_round_trip()));
}

TEST(ApplicationTest, OwnActivationOvertakesRemoteActivationInTransit) {
  const Scenario scenario = make_list_scenario(
      {{.source = 2, .destination = 3, .size = 100, .receive_done_trigger = 0},
       {.source = 0, .destination = 1, .size = 200, .start = 3us, .receive_done_trigger = 0},
       {.source = 1, .destination = 2, .size = 1, .start_trigger = 0, .required_activations = 1},
       {.source = 1, .destination = 2, .size = 2, .start_trigger = 0, .required_activations = 2}},
      R"(job = { steps = 2, step_period = "1ms" })");
  const auto records = run_scenario(scenario);
  ASSERT_THAT(get_column(records, &WriteRecord::size), ElementsAre(100, 200, 1, 2, 100, 200, 1, 2));
  for (const std::size_t first : {0, 4}) {
    ASSERT_LT(records[first].delivery_time, records[first + 1].delivery_time);
    EXPECT_EQ(records[first + 2].post_time, records[first + 1].delivery_time);
    EXPECT_EQ(records[first + 3].post_time,
              records[first].delivery_time + scenario.fabric.get_unloaded_round_trip());
  }
}

TEST(ApplicationTest, FailedWriteDoesNotActivateTrigger) {
  const auto records = run_scenario(make_list_scenario(
      {{.source = 0, .destination = 1, .size = 100, .send_done_trigger = 0},
       {.source = 2, .destination = 3, .size = 1, .start_trigger = 0, .required_activations = 1}},
      R"(fault = [{ target = "host", kind = "crash", host = 0 }])"));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome), ElementsAre(kHostCrashed, kCancelled));
}

std::vector<WriteRecord> select_writes(std::vector<WriteRecord> records, NicId source) {
  std::erase_if(records, [&](const WriteRecord& record) { return record.source != source; });
  return records;
}

// When `nic` had received and completed its writes of the blocks below `block_count`.
Picoseconds find_ready_time(const std::vector<WriteRecord>& records, std::uint32_t step, NicId nic,
                            std::uint32_t block_count) {
  Picoseconds time{0};
  for (const WriteRecord& record : records) {
    if (record.step == step && record.traffic_block < block_count) {
      time = std::max({time, record.source == nic ? record.completion_time : time,
                       record.destination == nic ? record.delivery_time : time});
    }
  }
  return time;
}

TEST(ApplicationTest, PostIntervalSpacesThePostsOfAllBlocks) {
  const auto records = run_scenario(make_scenario(R"(
    hardware = { post_interval = "300ns" }
    traffic = [{ pattern = "all-to-all", size = 1 }, { pattern = "ring", size = 1 },
               { pattern = "ring", size = 1, start = "5us" }])"));
  EXPECT_THAT(get_column(select_writes(records, 2), &WriteRecord::post_time),
              ElementsAre(0ns, 300ns, 600ns, 900ns, 5us));
  EXPECT_THAT(get_column(select_writes(records, 2), &WriteRecord::destination),
              ElementsAre(3, 0, 1, 3, 3));
}

TEST(ApplicationTest, PostIntervalIsDrawnForEachPost) {
  const auto records = select_writes(run_scenario(make_scenario(R"(
    hardware = { post_interval = ["200ns", "1us"] }
    traffic = [{ pattern = "ring", size = 1, writes = 100 }])")),
                                     0);
  std::vector<Picoseconds> intervals;
  for (std::size_t index = 1; index < records.size(); ++index) {
    intervals.push_back(records[index].post_time - records[index - 1].post_time);
  }
  EXPECT_THAT(std::ranges::min(intervals), testing::AllOf(testing::Ge(200ns), testing::Lt(300ns)));
  EXPECT_THAT(std::ranges::max(intervals), testing::AllOf(testing::Gt(900ns), testing::Le(1us)));
}

TEST(ApplicationTest, WindowPostsToTheNextRankAtEachCompletion) {
  const auto records = select_writes(
      run_scenario(make_scenario(
          R"(traffic = [{ pattern = "all-to-all", size = ["1kB", "1MB"], window = 2 }])")),
      2);
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[1].post_time, 0ns);
  EXPECT_EQ(records[2].destination, 1);
  EXPECT_EQ(records[2].post_time, std::min(records[0].completion_time, records[1].completion_time));
}

TEST(ApplicationTest, FailedWriteLeavesTheWindow) {
  const auto records = run_scenario(make_scenario(R"(
    transport = { timeout = "1ms" }
    traffic = [{ pattern = "all-to-all", size = 1, window = 1 }]
    fault = [{ target = "host", kind = "crash", host = 1 }])"));
  EXPECT_THAT(get_column(select_writes(records, 0), &WriteRecord::outcome),
              ElementsAre(kTimeout, kOk, kOk));
  EXPECT_THAT(get_column(select_writes(records, 1), &WriteRecord::outcome),
              ElementsAre(kHostCrashed, kHostCrashed, kHostCrashed));
}

TEST(ApplicationTest, OverlappingWriteCanFollowAFailedOne) {
  const auto records = run_scenario(make_scenario(R"(
    traffic = [{ pattern = "all-to-all", hosts = "0-1", size = 1, writes = 2, overlap = true, window = 1 }]
    fault = [{ target = "host", kind = "crash", host = 1, duration = "1us" }])"));
  EXPECT_THAT(get_column(select_writes(records, 0), &WriteRecord::outcome),
              ElementsAre(kHostCrashed, kOk));
}

TEST(ApplicationTest, BlockStartsAfterItsPredecessorsAndItsComputeTime) {
  const auto records = run_scenario(make_scenario(R"(
    job = { steps = 2, step_period = "1ms" }
    traffic = [{ name = "a", pattern = "all-to-all", size = ["1kB", "1MB"] },
               { name = "b", pattern = "ring", hosts = "0,2", size = "2MB" },
               { after = ["a", "b"], pattern = "all-to-all", size = 1, compute = "7us" }])"));
  ASSERT_EQ(records.size(), 2 * (12 + 2 + 12));
  for (const WriteRecord& record : records) {
    if (record.traffic_block == 2) {
      EXPECT_EQ(record.post_time, find_ready_time(records, record.step, record.source, 2) + 7us);
    }
  }
}

TEST(ApplicationTest, ReceivedRingRoundWaitsForTheStartOfItsBlock) {
  const auto records = run_scenario(make_scenario(R"(
    traffic = [{ name = "a", pattern = "ring", hosts = "0,3", size = "4MB" },
               { after = "a", pattern = "ring", hosts = "0-2", size = 1, rounds = 3, compute = "2us" }])"));
  const Picoseconds start = find_ready_time(records, 0, 0, 1) + 2us;
  EXPECT_THAT(get_column(select_writes(records, 0), &WriteRecord::post_time),
              ElementsAre(0us, start, start, start));
  EXPECT_EQ(select_writes(records, 1)[0].post_time, 2us);
}

TEST(ApplicationTest, FailedWriteCancelsTheSuccessorsOnItsTwoNics) {
  auto records = run_scenario(make_scenario(R"(
    traffic = [{ name = "a", pattern = "incast", hosts = "0-1", senders = 1, size = 1 },
               { after = "a", pattern = "ring", size = 1, start = "20us" }]
    fault = [{ target = "host", kind = "crash", host = 1, duration = "1us" }])"));
  std::erase_if(records, [](const WriteRecord& record) { return record.traffic_block == 0; });
  EXPECT_THAT(get_column(records, &WriteRecord::source), ElementsAre(2, 3, 0, 1));
  EXPECT_THAT(get_column(records, &WriteRecord::outcome),
              ElementsAre(kOk, kOk, kCancelled, kCancelled));
}

}  // namespace
}  // namespace spray::nic
