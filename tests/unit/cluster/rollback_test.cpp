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
using ::testing::UnorderedElementsAre;

class OrderChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    orders_.push_back(decode_message<Order>(*message));
  }

  template <typename Body>
  [[nodiscard]] std::vector<Body> list_orders() const {
    std::vector<Body> bodies;
    for (const Order& order : orders_) {
      if (const auto* const body = std::get_if<Body>(&order)) {
        bodies.push_back(*body);
      }
    }
    return bodies;
  }

 private:
  std::vector<Order> orders_;
};

// Four leaves of 60 bytes each, and at most four workers, so there is no spare.
class RollbackTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kLeafCount = 4;
  static constexpr std::uint64_t kLargeMemorySize = 400;  // For all leaves.
  static constexpr std::uint64_t kSmallMemorySize = 150;  // For two.

  // A worker's disk is its id modulo 10, so worker 13 is a restart of worker 3.
  void join_worker(std::uint64_t id, std::uint64_t memory_size = kLargeMemorySize) {
    JoinRequest request;
    request.worker.id = id;
    request.worker.machine_id = request.worker.storage_id = id % 10;
    request.worker.memory_size = memory_size;
    request.stored_images = disks[id % 10];
    channels[id] = std::make_shared<OrderChannel>();
    membership.add_worker(request, channels[id]);
    driver.handle_worker_join(Clock::now());
  }

  void join_empty_worker(std::uint64_t id, std::uint64_t machine_id) {
    JoinRequest request;
    request.worker.id = request.worker.storage_id = id;
    request.worker.machine_id = machine_id;
    request.worker.memory_size = kLargeMemorySize;
    membership.add_worker(request, std::make_shared<OrderChannel>());
    driver.handle_worker_join(Clock::now());
  }

  void start_workers(std::initializer_list<std::uint64_t> ids) {
    for (const std::uint64_t id : ids) {
      join_worker(id);
    }
    start_epoch();
  }

  void start_epoch() { ASSERT_TRUE(driver.start_epoch(Clock::now())); }

  void lose_worker(std::uint64_t id, CloseReason reason = CloseReason::kDisconnected) {
    membership.remove_worker(id, reason);
    driver.handle_worker_loss(id);
  }

  void reconnect_worker(std::uint64_t id) {
    lose_worker(id);
    join_worker(id);
    start_epoch();
  }

  void send_report(std::uint64_t id, ReportBody body) {
    driver.handle_report(id, driver.get_plan().get_report_tag(), std::move(body));
  }

  [[nodiscard]] std::vector<std::uint64_t> list_member_ids() const {
    std::vector<std::uint64_t> ids;
    std::ranges::transform(driver.get_plan().members, std::back_inserter(ids), &PlanMember::id);
    return ids;
  }

  [[nodiscard]] std::uint32_t find_member(std::uint64_t id) const {
    const std::vector<std::uint64_t> ids = list_member_ids();
    return static_cast<std::uint32_t>(std::ranges::find(ids, id) - ids.begin());
  }

  // Also starts the next epoch.
  void fail_link(std::uint64_t reporter_id, std::uint64_t peer_id) {
    send_report(reporter_id, LinkFailed{find_member(peer_id), {}});
    driver.handle_tick(Clock::now() + 1s);
    ASSERT_FALSE(driver.is_running());
    start_epoch();
  }

  // The workers `holder_ids` store every image.
  void take_checkpoint(Picoseconds time, const std::vector<std::uint64_t>& holder_ids) {
    const std::uint64_t leader_id = list_member_ids().front();
    send_report(leader_id, WorkerProgress{.time = time, .round_count = 1});
    driver.handle_tick(Clock::now() + 1h);
    send_report(leader_id, IssuedDirective{});
    CheckpointSaved report;
    report.checkpoint.sequence = ++sequence;
    report.checkpoint.time = report.checkpoint.fault_horizon = time;
    for (std::uint32_t leaf = 0; leaf < kLeafCount; ++leaf) {
      report.images.push_back({leaf, leaf, {}});
      for (const std::uint64_t id : holder_ids) {
        report.images.back().holders.push_back(find_member(id));
        disks[id % 10].push_back({directory.get_record().run_id, sequence, leaf});
      }
    }
    send_report(leader_id, report);
    ASSERT_EQ(directory.get_record().checkpoint.time, time);
  }

  [[nodiscard]] Picoseconds get_start_time() const { return driver.get_plan().checkpoint.time; }

  [[nodiscard]] bool has_removed_images(std::uint64_t id, std::uint64_t image_sequence) const {
    return std::ranges::any_of(
        channels.at(id)->list_orders<RemoveImages>(), [&](const RemoveImages& order) {
          return order.first_sequence <= image_sequence && image_sequence < order.end_sequence;
        });
  }

  test::TemporaryDirectory output;
  RunDirectory directory{parse_scenario("fabric.hosts = 8"), output.get_path(), OpenMode::kCreate};
  Membership membership{1s};
  EpochDriver driver{
      directory, membership, {std::vector<LeafDemand>(kLeafCount, {1.0, 60, {}}), 0, 0}, {}, 1ms};
  std::map<std::uint64_t, std::shared_ptr<OrderChannel>> channels;
  std::map<std::uint64_t, std::vector<ImageId>> disks;
  std::uint64_t sequence = 0;
};

TEST_F(RollbackTest, AWorkerThatIsLostThreeTimesBetweenCheckpointsIsLeftOut) {
  start_workers({1, 2, 3});
  reconnect_worker(3);
  reconnect_worker(3);
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2, 3));
  reconnect_worker(3);
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(RollbackTest, AWorkerThatKeepsRestartingIsLeftOut) {
  start_workers({1, 2, 3});
  for (const std::uint64_t id : {3, 13, 23}) {
    lose_worker(id);
    join_worker(id + 10);
    start_epoch();
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
  lose_worker(33);
  join_worker(43);
  start_epoch();
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(RollbackTest, AWorkerThatKeepsRestartingWithAnEmptyStateDirectoryIsLeftOut) {
  start_workers({1, 2, 3});
  for (std::uint64_t id = 3; id < 9; ++id) {
    lose_worker(id);
    join_empty_worker(id + 1, /*machine_id=*/3);
    start_epoch();
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(RollbackTest, AWorkerThatKeepsRestartingOnANewMachineIsLeftOut) {
  start_workers({1, 2, 3});
  for (std::uint64_t id = 3; id < 9; ++id) {
    lose_worker(id);
    join_empty_worker(id + 1, /*machine_id=*/id + 1);
    start_epoch();
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));

  join_empty_worker(100, /*machine_id=*/100);
  start_epoch();
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2, 100));
}

TEST_F(RollbackTest, ReplacementsOfDifferentWorkersAreNotQuarantined) {
  start_workers({1, 2, 3, 4});
  for (const std::uint64_t id : {1, 2, 3}) {
    lose_worker(id);
    join_empty_worker(id + 4, /*machine_id=*/id + 4);
    start_epoch();
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(4, 5, 6, 7));
}

TEST_F(RollbackTest, AWorkerKeepsItsLossesIfAnotherJoinsBeforeItsRestart) {
  start_workers({1, 2, 3});
  reconnect_worker(3);
  lose_worker(3);
  join_worker(4);
  start_workers({13});
  lose_worker(13);
  start_workers({23});
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2, 4));
}

TEST_F(RollbackTest, LossesBetweenDifferentCheckpointsQuarantineNoWorker) {
  start_workers({1, 2, 3});
  for (int index = 1; index <= 4; ++index) {
    take_checkpoint(index * 10us, {1, 2});
    reconnect_worker(3);
  }
  EXPECT_EQ(membership.get_worker(3).quarantine_count, 0);
}

TEST_F(RollbackTest, AWorkerThatTimesOutThreeTimesWithoutAResultIsLeftOut) {
  start_workers({1, 2, 3});
  for (int index = 1; index <= 3; ++index) {
    EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2, 3));
    take_checkpoint(index * 10us, {1, 2});
    send_report(1, StepFinished{});
    lose_worker(3, CloseReason::kTimeout);
    start_workers({3});
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(RollbackTest, TimeoutsBetweenTheCheckpointsOfOneStepQuarantineNoWorker) {
  start_workers({1, 2, 3});
  for (int index = 1; index <= 3; ++index) {
    take_checkpoint(index * 10us, {1, 2});
    lose_worker(3, CloseReason::kTimeout);
    start_workers({3});
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2, 3));
}

TEST_F(RollbackTest, TwoWorkersThatTimeOutTogetherThreeTimesAreLeftOut) {
  start_workers({1, 2, 3});
  for (int index = 1; index <= 3; ++index) {
    take_checkpoint(index * 10us, {1, 2});
    send_report(1, StepFinished{});
    lose_worker(2, CloseReason::kTimeout);
    lose_worker(3, CloseReason::kTimeout);
    start_workers({2, 3});
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1));
}

TEST_F(RollbackTest, TimeoutsOfAllWorkersAtOnceQuarantineNone) {
  start_workers({1, 2});
  for (int index = 0; index < 4; ++index) {
    send_report(2, StepFinished{});
    lose_worker(1, CloseReason::kTimeout);
    lose_worker(2, CloseReason::kTimeout);
    start_workers({1, 2});
  }
  EXPECT_EQ(membership.get_worker(1).quarantine_count, 0);
}

TEST_F(RollbackTest, LossesOfAllWorkersAtOnceQuarantineNone) {
  start_workers({1, 2});
  for (int index = 0; index < 4; ++index) {
    lose_worker(1);
    lose_worker(2);
    start_workers({1, 2});
  }
  EXPECT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(RollbackTest, AFailedLinkQuarantinesTheEndThatTheRunDoesNotNeed) {
  join_worker(1, kSmallMemorySize);
  start_workers({2});
  fail_link(1, 2);
  EXPECT_THAT(list_member_ids(), ElementsAre(2));
  EXPECT_EQ(membership.get_worker(2).quarantine_count, 0);
}

TEST_F(RollbackTest, AQuarantinedWorkerIsReadmittedWithoutItsFailedLinks) {
  join_worker(1, kSmallMemorySize);
  join_worker(2, kSmallMemorySize);
  start_workers({3});
  fail_link(1, 3);
  ASSERT_THAT(list_member_ids(), UnorderedElementsAre(1, 2));
  lose_worker(2);
  start_epoch();
  EXPECT_THAT(list_member_ids(), ElementsAre(3));
}

TEST_F(RollbackTest, OnlyEpochsWithoutALaterCheckpointCountTowardsGivingUp) {
  start_workers({1});
  send_report(1, WorkerProgress{.time = 1s, .round_count = 1});
  for (int index = 1; index <= 40; ++index) {
    reconnect_worker(1);
    take_checkpoint(index * 10us, {1});
  }
  for (int index = 0; index < 30; ++index) {
    reconnect_worker(1);
  }
  EXPECT_THROW(reconnect_worker(1), RunError);
}

TEST_F(RollbackTest, ACheckpointWithTwoCopiesOutlastsLaterOnesWithOne) {
  start_workers({1, 2});
  take_checkpoint(10us, {1, 2});
  take_checkpoint(20us, {2});
  take_checkpoint(30us, {2});
  EXPECT_FALSE(has_removed_images(1, 1));
  EXPECT_TRUE(has_removed_images(2, 2));
  const RunRecord stored = decode_run_record(encode_run_record(directory.get_record()));
  EXPECT_EQ(stored.fallback_checkpoint.time, 10us);

  lose_worker(2);
  start_epoch();
  EXPECT_EQ(get_start_time(), 10us);

  join_worker(2);
  EXPECT_EQ(get_start_time(), 30us);
}

TEST_F(RollbackTest, TheFallbackCheckpointIsRemovedByOneWithTwoCopies) {
  start_workers({1, 2});
  take_checkpoint(10us, {1, 2});
  take_checkpoint(20us, {2});
  take_checkpoint(30us, {1, 2});
  EXPECT_TRUE(has_removed_images(1, 1));
  EXPECT_EQ(directory.get_record().fallback_checkpoint.sequence, 0);
}

TEST_F(RollbackTest, TheFallbackCheckpointIsNotUsedAfterAFaultThatItLacks) {
  start_workers({1, 2});
  take_checkpoint(10us, {1, 2});
  take_checkpoint(20us, {2});
  directory.commit_faults(parse_fault({"target=plane", "kind=down"}, directory.get_scenario()));
  start_epoch();
  EXPECT_EQ(get_start_time(), 0us);
}

TEST_F(RollbackTest, AnEpochEndsIfEveryOwnerWaitsForTenTimeouts) {
  start_workers({1, 2});
  Clock::time_point time = Clock::now();
  const auto run_for = [&](Milliseconds duration) {
    for (const auto end_time = time + duration; time < end_time && driver.is_running();
         time += 250ms) {
      driver.handle_tick(time);
    }
  };
  send_report(1, WorkerProgress{.round = 5, .is_waiting = 1});
  send_report(2, WorkerProgress{.round = 5});
  run_for(30s);
  send_report(2, WorkerProgress{.round = 5, .is_waiting = 1});
  run_for(9s);
  send_report(2, WorkerProgress{.round = 6, .is_waiting = 1});
  run_for(9s);
  driver.handle_tick(time += 1h);  // The coordinator was stopped.
  EXPECT_TRUE(driver.is_running());
  run_for(2s);
  EXPECT_FALSE(driver.is_running());
}

// Workers 2 and 3 hold the images at 10 us, and both are quarantined.
class ImageRelayTest : public RollbackTest {
 protected:
  void SetUp() override {
    start_workers({1, 2, 3});
    take_checkpoint(10us, {2, 3});
    fail_link(1, 2);
    fail_link(1, 3);
    ASSERT_THAT(list_member_ids(), ElementsAre(1));
    ASSERT_EQ(get_start_time(), 10us);
    id = driver.get_plan().get_image_id(0);
    send_report(1, ImageRequest{id});
    ASSERT_EQ(channels[2]->list_orders<SendImage>().size(), 1);
  }

  void expect_image_from_second_holder() {
    ASSERT_EQ(channels[3]->list_orders<SendImage>().size(), 1);
    EXPECT_THAT(channels[1]->list_orders<RelayedImage>(), IsEmpty());
    driver.handle_report(3, 0, RelayedImage{id, Bytes(5)});
    EXPECT_EQ(channels[1]->list_orders<RelayedImage>().at(0).image, Bytes(5));
  }

  ImageId id;
};

TEST_F(ImageRelayTest, AsksTheNextHolderIfOneLacksTheImage) {
  driver.handle_report(2, 0, RelayedImage{id, {}});
  expect_image_from_second_holder();
  EXPECT_THAT(membership.get_image_storages(id), ElementsAre(3));
}

TEST_F(ImageRelayTest, AsksTheNextHolderIfOneIsLost) {
  lose_worker(2);
  expect_image_from_second_holder();
}

TEST_F(ImageRelayTest, AsksTheNextHolderIfOneDoesNotAnswer) {
  driver.handle_tick(Clock::now() + 1h);
  expect_image_from_second_holder();
}

TEST_F(ImageRelayTest, TheRunDoesNotWaitForHoldersThatKeepFailing) {
  for (const Picoseconds expected_time : {10us, 0us}) {
    for (const std::uint64_t holder_id : {2, 3}) {
      lose_worker(holder_id);
      join_worker(holder_id);
    }
    EXPECT_THAT(channels[1]->list_orders<RelayedImage>().back().image, IsEmpty());
    send_report(1, RestoreFailed{0, {}});
    start_epoch();
    ASSERT_EQ(get_start_time(), expected_time);
    send_report(1, ImageRequest{id});
  }
}

}  // namespace
}  // namespace spray::cluster
