#include "cluster/coordinator/epoch_driver.hpp"

#include <gtest/gtest.h>

#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;

// A worker's disk: it applies the coordinator's RemoveImages.
class DiskChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    const auto order = decode_message<Order>(*message);
    if (const auto* removal = std::get_if<RemoveImages>(&order)) {
      std::erase_if(images, [&](const ImageId& id) {
        return id.sequence >= removal->first_sequence && id.sequence < removal->end_sequence;
      });
    }
  }

  std::vector<ImageId> images;
};

// Two workers and two leaves. Worker 2 is lost with the only copy of its image at 100 us, and
// worker 1 has started again from time 0.
class IncompleteCheckpointTest : public ::testing::Test {
 protected:
  void SetUp() override {
    join_worker(1);
    join_worker(2);
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
    take_checkpoint(100us);
    membership.remove_worker(2, CloseReason::kTimeout);
    driver.handle_worker_loss(2);
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
    ASSERT_EQ(driver.get_plan().checkpoint.time, 0us);
  }

  void join_worker(std::uint64_t id) {
    JoinRequest request;
    request.worker.id = request.worker.machine_id = request.worker.storage_id = id;
    request.worker.memory_size = 2;
    request.stored_images = disks.at(id - 1)->images;
    membership.add_worker(request, disks.at(id - 1));
    driver.handle_worker_join(Clock::now());
  }

  void take_checkpoint(Picoseconds time) {
    const Plan plan = driver.get_plan();
    driver.handle_report(plan.members[0].id, plan.epoch,
                         WorkerProgress{.time = time, .round_count = 1});
    driver.handle_tick(Clock::now() + 1h);
    driver.handle_report(plan.members[0].id, plan.epoch, IssuedDirective{});
    CheckpointSaved report;
    report.checkpoint.sequence = ++sequence;
    report.checkpoint.time = report.checkpoint.fault_horizon = time;
    for (std::uint32_t leaf = 0; leaf < 2; ++leaf) {
      const std::uint32_t rank = plan.leaf_owners[leaf];
      report.images.push_back({leaf, leaf, {rank}});
      disks.at(plan.members[rank].id - 1)->images.push_back({plan.run_id, sequence, leaf});
    }
    driver.handle_report(plan.members[0].id, plan.epoch, report);
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{1s};
  EpochDriver driver{directory, membership, {{{1.0, 1, {}}, {1.0, 1, {}}}, 0, 0}, {}, 1ms};
  std::array<std::shared_ptr<DiskChannel>, 2> disks{std::make_shared<DiskChannel>(),
                                                    std::make_shared<DiskChannel>()};
  std::uint64_t sequence = 0;
};

TEST_F(IncompleteCheckpointTest, IsUsedWhenItsHolderReturnsAfterEarlierCheckpoints) {
  take_checkpoint(10us);
  take_checkpoint(20us);
  EXPECT_EQ(directory.get_record().checkpoint.time, 20us);
  EXPECT_EQ(disks[0]->images.size(), 1 + 2);

  join_worker(2);

  EXPECT_EQ(driver.get_plan().checkpoint.time, 100us);
  EXPECT_EQ(directory.get_record().checkpoint.time, 100us);
}

TEST_F(IncompleteCheckpointTest, DoesNotInterruptClientsWhenItsHolderReturns) {
  driver.enable_clients();
  take_checkpoint(10us);
  const auto epoch = driver.get_plan().epoch;

  join_worker(2);

  EXPECT_EQ(driver.get_plan().epoch, epoch);
  EXPECT_EQ(directory.get_record().checkpoint.time, 10us);
}

TEST_F(IncompleteCheckpointTest, OutlastsAFailedRestore) {
  join_worker(2);
  ASSERT_EQ(driver.get_plan().checkpoint.time, 100us);

  driver.handle_report(1, driver.get_plan().epoch, RestoreFailed{1, {}});
  ASSERT_TRUE(driver.start_epoch(Clock::now()));
  EXPECT_EQ(driver.get_plan().checkpoint.time, 0us);
  membership.remove_worker(2, CloseReason::kTimeout);
  join_worker(2);

  EXPECT_EQ(driver.get_plan().checkpoint.time, 100us);
}

TEST_F(IncompleteCheckpointTest, IsRemovedOnceOvertaken) {
  take_checkpoint(10us);
  take_checkpoint(110us);
  EXPECT_EQ(disks[0]->images.size(), 2);

  join_worker(2);

  EXPECT_EQ(directory.get_record().checkpoint.time, 110us);
}

TEST_F(IncompleteCheckpointTest, IsNotUsedAfterAFaultThatItLacks) {
  take_checkpoint(10us);
  driver.get_injections().add_request(std::make_shared<NullChannel>(),
                                      {{"target=plane", "kind=down", "at=50us"}});
  const InjectFaults directive = driver.get_injections().poll_directive().value();
  driver.handle_report(1, driver.get_plan().epoch, FaultsInjected{directive.faults});

  join_worker(2);

  EXPECT_EQ(directory.get_record().checkpoint.time, 10us);
}

// Each of 40 workers has the memory for two of 40 leaves. No epoch makes progress.
class WorkerRestartTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kWorkerCount = 40;

  void SetUp() override {
    for (std::uint64_t index = 0; index < kWorkerCount; ++index) {
      join_worker(index);
    }
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
  }

  void join_worker(std::uint64_t storage_id) {
    JoinRequest request;
    request.worker.id = next_id++;
    request.worker.machine_id = request.worker.storage_id = storage_id;
    request.worker.memory_size = 2;
    membership.add_worker(request, std::make_shared<NullChannel>());
  }

  void restart_worker(std::uint64_t id, bool keeps_disk) {
    membership.remove_worker(id, CloseReason::kDisconnected);
    driver.handle_worker_loss(id);
    join_worker(keeps_disk ? membership.get_worker(id).description.storage_id : next_id);
    ASSERT_TRUE(driver.is_running() || driver.start_epoch(Clock::now()));
  }

  void restart_first_owner_repeatedly(bool keeps_disk) {
    for (std::uint64_t index = 0; index < 20 * kWorkerCount; ++index) {
      restart_worker(driver.get_owner_worker(0).description.id, keeps_disk);
    }
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{1s};
  EpochDriver driver{
      directory, membership, {{kWorkerCount, {1.0, 1, {}}}, 0, 0}, {.uses_all_workers = true}, 1h};
  std::uint64_t next_id = 0;
};

TEST_F(WorkerRestartTest, RollingRestartsDoNotEndTheRun) {
  for (std::uint64_t id = 0; id < 3 * kWorkerCount; ++id) {
    ASSERT_NO_THROW(restart_worker(id, /*keeps_disk=*/id < 2 * kWorkerCount)) << id;
  }
}

TEST_F(WorkerRestartTest, LeafThatCrashesEveryOwnerEndsTheRun) {
  EXPECT_THROW(restart_first_owner_repeatedly(/*keeps_disk=*/true), RunError);
}

TEST_F(WorkerRestartTest, LeafThatCrashesEveryOwnerAndItsDiskEndsTheRun) {
  EXPECT_THROW(restart_first_owner_repeatedly(/*keeps_disk=*/false), RunError);
}

// One leaf with a checkpoint at 100 us. Rank 0 owns it, and only ranks 1 and 2 hold its image.
class FailedRestoreTest : public ::testing::Test {
 protected:
  // Ranks 1 and 2 can own the leaf if `holder_memory_size` is at least 1.
  void take_checkpoint(std::uint64_t holder_memory_size) {
    for (std::uint64_t id = 0; id < 3; ++id) {
      JoinRequest request;
      request.worker.id = request.worker.machine_id = request.worker.storage_id = id;
      request.worker.memory_size = id == 0 ? 2 : holder_memory_size;
      membership.add_worker(request, std::make_shared<NullChannel>());
    }
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
    ASSERT_EQ(driver.get_plan().members[0].id, 0);
    send_report(WorkerProgress{.time = 100us, .round_count = 1});
    driver.handle_tick(Clock::now() + 1h);
    CheckpointSaved report;
    report.checkpoint.sequence = 1;
    report.checkpoint.time = report.checkpoint.fault_horizon = 100us;
    report.images.push_back({0, 0, {1, 2}});
    send_report(report);
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
    ASSERT_EQ(driver.get_plan().checkpoint.time, 100us);
    ASSERT_EQ(driver.get_plan().members[0].id, 0);
  }

  void send_report(ReportBody body) {
    driver.handle_report(0, driver.get_plan().epoch, std::move(body));
  }

  // Also starts the next epoch.
  void fail_restore(std::vector<std::uint32_t> unreachable_holders) {
    send_report(RestoreFailed{0, std::move(unreachable_holders)});
    if (driver.is_running()) {
      driver.handle_tick(Clock::now() + 1h);
    }
    ASSERT_FALSE(driver.is_running());
    ASSERT_TRUE(driver.start_epoch(Clock::now()));
  }

  [[nodiscard]] std::set<std::uint64_t> get_image_storages() const {
    return membership.get_image_storages({directory.get_record().run_id, 1, 0});
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{1s};
  EpochDriver driver{directory, membership, {{{1.0, 1, {}}}, 0, 0}, {}, 1ms};
};

TEST_F(FailedRestoreTest, MovesTheLeafIfItsOwnerCannotReachAnyHolder) {
  take_checkpoint(2);
  fail_restore({1, 2});
  EXPECT_EQ(driver.get_plan().checkpoint.time, 100us);
  EXPECT_NE(driver.get_plan().members[0].id, 0);
  EXPECT_EQ(get_image_storages(), (std::set<std::uint64_t>{1, 2}));
}

TEST_F(FailedRestoreTest, ForgetsOnlyTheHolderThatLacksTheImage) {
  take_checkpoint(2);
  fail_restore({2});
  EXPECT_EQ(get_image_storages(), std::set<std::uint64_t>{2});
}

TEST_F(FailedRestoreTest, QuarantinesNoWorkerIfTheHoldersAreLost) {
  take_checkpoint(2);
  for (const std::uint64_t id : {1, 2}) {
    membership.remove_worker(id, CloseReason::kTimeout);
    driver.handle_worker_loss(id);
  }
  fail_restore({1, 2});
  EXPECT_EQ(membership.get_worker(0).quarantine_count, 0);
}

TEST_F(FailedRestoreTest, TheOnlyPossibleOwnerGetsItsImageThroughTheCoordinator) {
  take_checkpoint(0);
  fail_restore({1, 2});
  EXPECT_EQ(driver.get_plan().checkpoint.time, 100us);
  EXPECT_EQ(driver.get_plan().members[0].id, 0);
  EXPECT_TRUE(driver.get_plan().image_holders[0].empty());  // It cannot fail in the same way again.
  EXPECT_EQ(get_image_storages(), (std::set<std::uint64_t>{1, 2}));
}

}  // namespace
}  // namespace spray::cluster
