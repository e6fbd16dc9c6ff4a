#include "cluster/epoch_driver.hpp"

#include <gtest/gtest.h>

#include "cluster/null_channel.hpp"
#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"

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

TEST_F(IncompleteCheckpointTest, OutlastsARestoreThatCannotReachItsHolder) {
  join_worker(2);
  ASSERT_EQ(driver.get_plan().checkpoint.time, 100us);

  driver.handle_report(1, driver.get_plan().epoch, RestoreFailed{1});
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

}  // namespace
}  // namespace spray::cluster
