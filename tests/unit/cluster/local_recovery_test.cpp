#include <gmock/gmock.h>

#include "cluster/coordinator/epoch_driver.hpp"
#include "cluster/exchange/message_log.hpp"
#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/cluster_testing.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

// Keeps the last plan and every directive that a worker was sent.
class RoleChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    const auto order = decode_message<Order>(*message);
    if (const auto* start = std::get_if<StartEpoch>(&order)) {
      deserialize_values(decompress_bytes(start->compressed_plan), plan);
    } else if (const auto* directive = std::get_if<ApplyDirective>(&order)) {
      directives.push_back(directive->directive);
    } else if (const auto* verdict = std::get_if<DirectiveVerdict>(&order)) {
      verdicts.push_back(verdict->is_accepted);
    }
  }

  Plan plan;
  std::vector<Bytes> directives;
  std::vector<std::uint32_t> verdicts;
};

// Workers 0 to 3 own a leaf each, and workers 4 and 5 are spares.
class LocalRecoveryTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (std::uint64_t id = 0; id < 6; ++id) {
      add_worker(id);
    }
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
  }

  void add_worker(std::uint64_t id) {
    JoinRequest request;
    request.worker.id = request.worker.storage_id = id;
    request.worker.memory_size = 60;
    membership.add_worker(request, channels.emplace_back(std::make_shared<RoleChannel>()));
  }

  void send_report(std::uint64_t id, ReportBody body) {
    driver.handle_report(id, channels[id]->plan.get_report_tag(), std::move(body));
  }

  void report_silence(std::initializer_list<std::uint64_t> reporters, PeerSilence report) {
    for (const std::uint64_t id : reporters) {
      send_report(id, report);
    }
    driver.handle_tick(Clock::now());
  }

  void lose_worker(std::uint64_t id) {
    membership.remove_worker(id, CloseReason::kDisconnected);
    driver.handle_worker_loss(id);
  }

  Bytes request_checkpoint() {
    send_report(0, WorkerProgress{.round_count = 10, .round = 10});
    driver.handle_tick(Clock::now() + 2h);
    return channels[0]->directives.at(0);
  }

  [[nodiscard]] std::vector<std::uint32_t> list_members(std::uint32_t rank) const {
    std::vector<std::uint32_t> members;
    for (const Replica& replica : driver.get_plan().replicas) {
      if (replica.rank == rank) {
        members.push_back(replica.member);
      }
    }
    return members;
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{1s};
  EpochDriver driver{
      directory, membership, {std::vector<LeafDemand>(4, {1.0, 1, {}}), 0, 0}, {}, 1h};
  std::vector<std::shared_ptr<RoleChannel>> channels;
};

TEST_F(LocalRecoveryTest, OnlyAMajorityOfNeighborsStartsAReplay) {
  report_silence({0}, {2, 1});
  EXPECT_THAT(list_members(2), ElementsAre(2));
  report_silence({1}, {2, 1});
  EXPECT_THAT(list_members(2), ElementsAre(2, 4));
}

TEST_F(LocalRecoveryTest, AnOwnerThatAnswersBeforeTheReplayEndsKeepsItsRank) {
  report_silence({0, 1}, {2, 1});
  report_silence({0, 1}, {2, 0});
  EXPECT_THAT(list_members(2), ElementsAre(2));
  EXPECT_EQ(directory.get_record().restart_count, 0);
}

TEST_F(LocalRecoveryTest, AReportOfAnEarlierRoleIsIgnored) {
  report_silence({0, 1}, {2, 1});
  const std::uint64_t earlier_tag = channels[4]->plan.get_report_tag();
  report_silence({0, 1}, {2, 0});
  lose_worker(3);
  driver.handle_report(4, earlier_tag, ReplayFailed{});
  EXPECT_TRUE(driver.is_running());
  send_report(4, ReplayFailed{});
  EXPECT_FALSE(driver.is_running());
}

TEST_F(LocalRecoveryTest, ResultsWithDifferentHistoriesEndTheEpoch) {
  send_report(0, StepFinished{0, 0us, {}, {.history_checksum = 1}});
  send_report(1, StepFinished{0, 0us, {}, {.history_checksum = 1}});
  EXPECT_TRUE(driver.is_running());
  send_report(2, StepFinished{0, 0us, {}, {.history_checksum = 2}});
  EXPECT_FALSE(driver.is_running());
}

TEST_F(LocalRecoveryTest, AReplayOfRankZeroGetsTheRoundOfEachDirective) {
  send_report(0, IssuedDirective{12, request_checkpoint()});
  lose_worker(0);
  ASSERT_EQ(channels[4]->plan.directives.size(), 1);
  EXPECT_EQ(channels[4]->plan.directives[0].round, 12);
}

TEST_F(LocalRecoveryTest, AnOwnerThatIssuesADirectiveBehindItsReplacementIsRemoved) {
  const Bytes directive = request_checkpoint();
  report_silence({1, 2}, {0, 1});
  send_report(4, ReplayFinished{{.round_count = 20, .round = 20}});
  send_report(0, IssuedDirective{12, directive});
  driver.handle_tick(Clock::now());
  EXPECT_THAT(list_members(0), ElementsAre(4));
  EXPECT_TRUE(driver.get_plan().directives.empty());
  EXPECT_THAT(channels[4]->directives, ElementsAre(directive));
}

TEST_F(LocalRecoveryTest, ADirectiveIsRefusedBesideAReplayThatLacksIt) {
  const Bytes directive = request_checkpoint();
  report_silence({1, 2}, {0, 1});
  send_report(0, IssuedDirective{12, directive});
  EXPECT_THAT(channels[0]->verdicts, ElementsAre(0));
  EXPECT_TRUE(driver.get_plan().directives.empty());
  lose_worker(0);
  driver.handle_tick(Clock::now());
  EXPECT_THAT(channels[4]->directives, ElementsAre(directive));
}

TEST_F(LocalRecoveryTest, ADirectiveTakesNoRoundThatARemovedReplayHasRun) {
  const Bytes directive = request_checkpoint();
  report_silence({1, 2}, {0, 1});
  report_silence({1, 2}, {0, 0});
  ASSERT_THAT(list_members(0), ElementsAre(0));
  const auto propose_round = [&](std::uint64_t round) {
    ASSERT_EQ(channels[0]->directives.size(), channels[0]->verdicts.size() + 1);
    send_report(0, IssuedDirective{round, directive});
    driver.handle_tick(Clock::now());
  };
  send_report(1, LinkClosed{4, 12});
  send_report(2, LinkClosed{4, 12});
  propose_round(12);  // Worker 3 may still accept a message of replica 4.
  send_report(3, LinkClosed{4, 14});
  propose_round(13);
  propose_round(14);
  EXPECT_THAT(channels[0]->verdicts, ElementsAre(0, 0, 1));
  ASSERT_EQ(driver.get_plan().directives.size(), 1);
  EXPECT_EQ(driver.get_plan().directives[0].round, 14);
}

TEST_F(LocalRecoveryTest, RankZeroKeepsOneReplicaWhenSeveralAnswerAgain) {
  add_worker(6);
  driver.handle_worker_join(Clock::now());
  for (const std::uint32_t replica : {0, 4, 5}) {
    report_silence({1, 2}, {replica, 1});
  }
  ASSERT_THAT(list_members(0), ElementsAre(0, 4, 5, 6));
  for (const std::uint32_t replica : {4, 0, 5}) {
    report_silence({1, 2}, {replica, 0});
  }
  ASSERT_THAT(list_members(0), ElementsAre(0));
  EXPECT_FALSE(request_checkpoint().empty());
}

// The workers are on separate machines. Worker `slow_id` has computed for twice as long as the
// others.
class HandoverTest : public LocalRecoveryTest {
 protected:
  explicit HandoverTest(std::uint32_t slow_worker_id = 2) : slow_id(slow_worker_id) {}

  void SetUp() override {
    LocalRecoveryTest::SetUp();
    send_report(0, IssuedDirective{12, request_checkpoint()});
    for (std::uint32_t id = 0; id < 4; ++id) {
      membership.get_worker(id).description.machine_id = id + 1;
      send_report(id, WorkerProgress{.round_count = 13,
                                     .elapsed_seconds = 4.0,
                                     .compute_seconds = id == slow_id ? 2.0 : 1.0});
      CheckpointSaved report;
      report.checkpoint.sequence = 1;
      report.images.push_back({id, id, {id, 5}});
      send_report(id, report);
    }
    ASSERT_THAT(list_members(slow_id), ElementsAre(slow_id, 4));
  }

  std::uint32_t slow_id;
};

class RankZeroHandoverTest : public HandoverTest {
 protected:
  RankZeroHandoverTest() : HandoverTest(0) {}
};

TEST_F(RankZeroHandoverTest, ASpareThatDoesNotCatchUpBlocksNoCheckpoint) {
  driver.handle_tick(Clock::now() + 2h);
  EXPECT_THAT(list_members(0), ElementsAre(0));
  EXPECT_EQ(channels[0]->directives.size(), 2);
  EXPECT_EQ(directory.get_record().restart_count, 0);
}

TEST_F(HandoverTest, ALateSpareContinuesIfTheOwnerIsSilent) {
  for (const std::uint64_t id : {0, 1}) {
    send_report(id, PeerSilence{2, 1});
  }
  driver.handle_tick(Clock::now() + 2h);
  EXPECT_THAT(list_members(2), ElementsAre(2, 4));
}

TEST_F(HandoverTest, ASpareTakesTheRankOnceItHasCaughtUp) {
  EXPECT_THAT(channels[4]->plan.image_holders[2], ElementsAre(5, 2));
  send_report(4, ReplayFinished{});
  EXPECT_THAT(list_members(2), ElementsAre(4));
  EXPECT_EQ(directory.get_record().restart_count, 0);
}

TEST_F(HandoverTest, TheOwnerKeepsTheRankIfTheSpareIsLost) {
  lose_worker(4);
  EXPECT_TRUE(driver.is_running());
  EXPECT_THAT(list_members(2), ElementsAre(2));
}

TEST_F(HandoverTest, ALossOfTheOwnerDuringTheHandoverCountsAsARestart) {
  lose_worker(2);
  send_report(4, ReplayFinished{});
  EXPECT_THAT(list_members(2), ElementsAre(4));
  EXPECT_EQ(directory.get_record().restart_count, 1);
}

TEST(MessageLogTest, DropsWholeRoundsToMeetItsLimit) {
  MessageLog log(5);
  for (std::uint64_t round = 5; round < 9; ++round) {
    for (const std::uint32_t target : {1, 2}) {
      log.add_message(
          {target, std::make_shared<Bytes>(serialize_values(HopHeader{round, 0, 0, target}))});
    }
  }
  EXPECT_EQ(log.list_messages(1, 6).size(), 3);
  log.limit_size(5 * sizeof(HopHeader));
  EXPECT_EQ(log.get_first_round(), 7);
  const auto messages = log.list_messages(2, 0);
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(read_hop_header(*messages[0]).round, 7);
}

TEST(ImageSnapshotTest, HoldsTheStateAtItsConstruction) {
  const Bytes expected_state = make_bytes(700'000, 1);
  Bytes state = expected_state;
  ImageSnapshot snapshot([&](ArchiveWriter& archive) { archive(state); });
  std::ranges::reverse(state);
  Bytes image;
  while (image.empty()) {
    image = snapshot.compress_slice();
  }
  decode_image({0, 0, compute_checksum(image)}, image,
               [&](ArchiveReader& archive) { archive(state); });
  EXPECT_TRUE(state == expected_state);
}

}  // namespace
}  // namespace spray::cluster
