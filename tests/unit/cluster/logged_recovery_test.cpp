#include <gmock/gmock.h>

#include "cluster/coordinator/epoch_driver.hpp"
#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Keeps the plan of the last PreloadLeaves that a worker was sent.
class PreloadChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    const auto order = decode_message<Order>(*message);
    if (const auto* preload = std::get_if<PreloadLeaves>(&order)) {
      deserialize_values(decompress_bytes(preload->compressed_plan), plan);
    }
  }

  Plan plan;
};

// Workers 0 to 3 own three leaves each, on four machines, and log them.
class LoggedRecoveryTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kLeafCount = 12;

  void SetUp() override {
    add_workers(4);
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
    ASSERT_TRUE(get_plan().mirrors_logs);
    report_progress();
  }

  [[nodiscard]] const Plan& get_plan() const { return driver.get_plan(); }

  void add_workers(std::size_t count) {
    while (count-- != 0) {
      JoinRequest request;
      request.worker.id = request.worker.machine_id = request.worker.storage_id = channels.size();
      request.worker.memory_size = 60;
      request.worker.thread_speed = 1.0;
      membership.add_worker(request, channels.emplace_back(std::make_shared<PreloadChannel>()));
    }
  }

  void send_report(std::uint64_t id, ReportBody body) {
    driver.handle_report(id, get_plan().get_report_tag(), std::move(body));
  }

  void report_progress() {
    for (const Replica& replica : get_plan().replicas) {
      send_report(get_plan().members[replica.member].id, WorkerProgress{.round_count = 10,
                                                                        .round = 10,
                                                                        .first_logged_round = 0,
                                                                        .elapsed_seconds = 1.0,
                                                                        .compute_seconds = 1.0});
    }
  }

  void take_checkpoint() {
    driver.handle_tick(Clock::now() + 1ms);
    send_report(0, IssuedDirective{});
    CheckpointSaved report;
    report.checkpoint.sequence = 1;
    for (std::uint32_t leaf = 0; leaf < kLeafCount; ++leaf) {
      const std::uint32_t rank = get_plan().leaf_owners[leaf];
      report.images.push_back({leaf, leaf, {rank, (rank + 2) % 4}});
    }
    send_report(0, report);
  }

  void lose_worker(std::uint64_t id) {
    membership.remove_worker(id, CloseReason::kDisconnected);
    driver.handle_worker_loss(id);
  }

  void suspect_worker(std::uint32_t id) {
    send_report(0, PeerSilence{id, 1});
    send_report(2, PeerSilence{id, 1});
    driver.handle_tick(Clock::now());
  }

  // Returns the ids of the workers that have been asked to preload leaves.
  std::vector<std::uint64_t> start_move() {
    add_workers(2);
    take_checkpoint();
    std::vector<std::uint64_t> ids;
    for (std::uint64_t id = 0; id < channels.size(); ++id) {
      if (!channels[id]->plan.members.empty()) {
        ids.push_back(id);
      }
    }
    return ids;
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{16min};
  EpochDriver driver{
      directory, membership, {std::vector<LeafDemand>(kLeafCount, {1.0, 1, {}}), 0, 0}, {}, 1ms};
  std::vector<std::shared_ptr<PreloadChannel>> channels;
};

TEST_F(LoggedRecoveryTest, ALossMovesNoOtherLeafAndUsesTheMirror) {
  add_workers(3);
  lose_worker(1);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  EXPECT_EQ(std::ranges::count(get_plan().kept_leaves, 1), 9);
  EXPECT_THAT(get_plan().log_sources, SizeIs(3));
  EXPECT_EQ(get_plan().members.at(get_plan().mirror_source).id, 2);
}

TEST_F(LoggedRecoveryTest, NoLogHasTheBatchesBetweenTwoLostOwners) {
  lose_worker(1);
  lose_worker(3);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  EXPECT_EQ(std::ranges::count(get_plan().kept_leaves, 1), 6);
  EXPECT_THAT(get_plan().log_sources, IsEmpty());
}

TEST_F(LoggedRecoveryTest, ALaterLossKeepsTheLeavesThatHaveCaughtUp) {
  lose_worker(1);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  report_progress();
  lose_worker(2);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  EXPECT_EQ(std::ranges::count(get_plan().kept_leaves, 1), 8);
  EXPECT_THAT(get_plan().log_sources, SizeIs(2));
}

TEST_F(LoggedRecoveryTest, ALossDuringACatchUpKeepsOnlyTheLeavesThatWereKept) {
  lose_worker(1);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  lose_worker(2);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  EXPECT_EQ(std::ranges::count(get_plan().kept_leaves, 1), 6);
  EXPECT_THAT(get_plan().log_sources, IsEmpty());
}

TEST_F(LoggedRecoveryTest, AMoveStartsOnceEveryNewOwnerHasRestoredItsLeaves) {
  const std::uint64_t epoch = get_plan().epoch;
  ASSERT_THAT(start_move(), ElementsAre(4, 5));
  for (const std::uint64_t id : {4U, 5U}) {
    driver.handle_tick(Clock::now());
    EXPECT_EQ(get_plan().epoch, epoch);
    driver.handle_report(id, 0, LeavesPreloaded{channels[id]->plan.epoch});
  }
  driver.handle_tick(Clock::now());
  EXPECT_EQ(get_plan().leaf_owners, channels[4]->plan.leaf_owners);
  EXPECT_THAT(get_plan().log_sources, SizeIs(4));
}

TEST_F(LoggedRecoveryTest, AMoveWaitsForANewOwnerOnlyUntilItsDeadline) {
  ASSERT_THAT(start_move(), SizeIs(2));
  driver.handle_tick(Clock::now() + 1h);
  EXPECT_EQ(get_plan().routing.owner_count, 6);
}

TEST_F(LoggedRecoveryTest, TheLossOfANewOwnerCancelsAMove) {
  ASSERT_THAT(start_move(), SizeIs(2));
  lose_worker(5);
  driver.handle_tick(Clock::now() + 1h);
  EXPECT_TRUE(driver.is_running());
  EXPECT_EQ(get_plan().routing.owner_count, 4);
}

TEST_F(LoggedRecoveryTest, ASilentOwnersLeavesAreRestoredWhereItsLossWillPutThem) {
  take_checkpoint();
  suspect_worker(1);
  EXPECT_THAT(driver.list_abandoned_owners(Clock::now()), IsEmpty());
  EXPECT_THAT(driver.list_abandoned_owners(Clock::now() + 1min), ElementsAre(1));
  lose_worker(1);
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  for (const std::uint64_t id : {0U, 2U, 3U}) {
    EXPECT_EQ(channels[id]->plan.leaf_owners, get_plan().leaf_owners);
  }
}

TEST_F(LoggedRecoveryTest, ASuspectedOwnerThatStillReportsIsNotAbandoned) {
  suspect_worker(1);
  report_progress();
  EXPECT_THAT(driver.list_abandoned_owners(Clock::now() + 1min), IsEmpty());
}

}  // namespace
}  // namespace spray::cluster
