#include "cluster/coordinator/planner.hpp"

#include <gmock/gmock.h>

#include "cluster/coordinator/checkpoint_schedule.hpp"
#include "cluster/coordinator/start_policy.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

TEST(AssignmentTest, AFasterWorkerGetsNoLeafThatWouldRunAloneAfterItsOthers) {
  const std::vector<LeafDemand> leaves(32);
  const std::vector<WorkerCapacity> workers{{1.3, 8, 0}, {1.0, 8, 0}};

  const Assignment assignment = assign_leaves(leaves, workers).value_or(Assignment{});

  EXPECT_EQ(std::ranges::count(assignment.leaf_workers, 0U), 16);
  EXPECT_EQ(assignment.makespan, 2.0);
}

// Worker i is on machine i, with disk i, and has the memory for three leaves.
class PlannerTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kRunId = 7;
  static constexpr std::uint32_t kLeafCount = 4;

  void add_worker(std::uint64_t id, double speed = 100.0, std::vector<ImageId> images = {}) {
    JoinRequest request;
    request.worker.id = request.worker.machine_id = request.worker.storage_id = id;
    request.worker.memory_size = 3;
    request.worker.thread_speed = speed;
    request.stored_images = std::move(images);
    membership.add_worker(request, std::make_shared<NullChannel>());
  }

  Plan make_plan(const Plan& previous_plan = {}) {
    return planner.propose_plan(checkpoint, previous_plan, now).value();
  }

  // Records the copies that the owners of `plan` would make.
  void take_checkpoint(const Plan& plan) {
    checkpoint.sequence = 1;
    checkpoint.run_id = kRunId;
    for (std::uint32_t leaf = 0; leaf < kLeafCount; ++leaf) {
      checkpoint.image_checksums.push_back(leaf);
      const std::uint32_t owner = plan.leaf_owners[leaf];
      for (const std::uint32_t rank : {owner, plan.list_copy_targets(owner).front()}) {
        membership.record_image(plan.members[rank].storage_id, {kRunId, 1, leaf});
      }
    }
  }

  static std::vector<std::uint64_t> list_leaf_owner_ids(const Plan& plan) {
    std::vector<std::uint64_t> ids;
    ids.reserve(kLeafCount);
    for (const std::uint32_t rank : plan.leaf_owners) {
      ids.push_back(plan.members[rank].id);
    }
    return ids;
  }

  Clock::time_point now = Clock::now();
  Membership membership{1s};
  Checkpoint checkpoint;
  Planner planner{
      membership, {std::vector<LeafDemand>(kLeafCount, {1.0, 1, {}}), 0, 0}, kRunId, {}};
};

TEST_F(PlannerTest, WorkersThatRestartBesideOthersKeepTheirShareOfTheMachine) {
  const auto add_sibling = [&](std::uint64_t id, std::uint64_t available_size) {
    JoinRequest request;
    request.worker.id = request.worker.storage_id = id;
    request.worker.memory_size = available_size;
    membership.add_worker(request, std::make_shared<NullChannel>());
  };
  add_sibling(1, kLeafCount);
  add_sibling(2, kLeafCount);
  for (const std::uint64_t id : {1, 2}) {
    membership.remove_worker(id, CloseReason::kDisconnected);
    add_sibling(id + 2, kLeafCount / 2);
  }
  EXPECT_TRUE(planner.propose_plan(checkpoint, {}, now));
}

TEST_F(PlannerTest, OnlyTheWorkersOfAControlGroupDivideItsMemory) {
  for (const std::uint64_t id : {1, 2}) {
    add_worker(id);
    WorkerDescription& description = membership.get_worker(id).description;
    description.machine_id = 1;
    description.memory_size = 100;
    description.memory_groups = {{id, kLeafCount / 2}};
  }
  EXPECT_TRUE(planner.propose_plan(checkpoint, {}, now));
  membership.get_worker(2).description.memory_groups[0].id = 1;
  EXPECT_FALSE(planner.propose_plan(checkpoint, {}, now));
}

TEST_F(PlannerTest, TheFastestWorkersOwnTheLeaves) {
  for (const std::uint64_t id : {1, 2, 3, 4, 5, 6}) {
    add_worker(id, id == 2 || id == 5 ? 60.0 : 100.0);
  }
  EXPECT_THAT(list_leaf_owner_ids(make_plan()), ElementsAre(1, 3, 4, 6));
}

TEST_F(PlannerTest, SurvivorsDoNotFillTheirMemoryMargin) {
  constexpr std::uint64_t kLeafSize = 100;
  for (const std::uint64_t id : {1, 2}) {
    add_worker(id);
    membership.get_worker(id).description.memory_size = kLeafCount * kLeafSize;
  }
  const Planner large_planner{
      membership, {std::vector<LeafDemand>(kLeafCount, {1.0, kLeafSize, {}}), 0, 0}, kRunId, {}};
  const Plan plan = large_planner.propose_plan({}, {}, now).value();
  membership.remove_worker(2, CloseReason::kDisconnected);

  EXPECT_FALSE(large_planner.propose_plan({}, plan, now));
  EXPECT_TRUE(large_planner.propose_plan({}, {}, now));
}

TEST_F(PlannerTest, TheSpareThatHoldsTheImageTakesOver) {
  for (std::uint64_t id = 1; id <= 8; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  take_checkpoint(first_plan);
  membership.remove_worker(3, CloseReason::kDisconnected);
  const Plan plan = make_plan(first_plan);
  EXPECT_EQ(plan.checkpoint.sequence, 1);
  EXPECT_THAT(list_leaf_owner_ids(plan), ElementsAre(1, 2, 7, 4));
  EXPECT_EQ(plan.leaf_owners, first_plan.leaf_owners);
}

TEST_F(PlannerTest, AWorkerThatReturnsWithoutItsImagesHoldsNone) {
  add_worker(1);
  add_worker(2);
  const Plan first_plan = make_plan();
  take_checkpoint(first_plan);
  membership.remove_worker(1, CloseReason::kDisconnected);
  add_worker(1);
  EXPECT_EQ(make_plan(first_plan).checkpoint.sequence, 1);
  membership.remove_worker(2, CloseReason::kDisconnected);
  add_worker(2, 100.0, {{kRunId, 0, 0}, {kRunId + 1, 1, 0}});
  EXPECT_EQ(make_plan(first_plan).checkpoint.sequence, 0);
}

TEST_F(PlannerTest, ProposesNothingWithoutTheMemory) {
  add_worker(1);
  EXPECT_FALSE(planner.propose_plan({}, {}, now));
}

TEST_F(PlannerTest, AMeasuredSlowOwnerLosesItsLeafToASpare) {
  for (std::uint64_t id = 1; id <= 5; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  for (std::uint64_t id = 1; id <= 4; ++id) {
    membership.get_worker(id).progress = {.round_count = 10,
                                          .compute_seconds = id == 2 ? 2.0 : 1.0};
  }
  const std::vector<double> speeds = planner.measure_owner_speeds(first_plan);
  ASSERT_THAT(speeds, ElementsAre(1.0, 0.5, 1.0, 1.0));
  for (std::uint64_t id = 1; id <= 4; ++id) {
    membership.get_worker(id).measured_speed = speeds[id - 1];
  }
  const Plan plan = make_plan(first_plan);
  EXPECT_THAT(list_leaf_owner_ids(plan), ElementsAre(1, 5, 3, 4));
  EXPECT_LT(planner.estimate_makespan(plan), 0.6 * planner.estimate_makespan(first_plan));
}

TEST_F(PlannerTest, AMoveShortensOnlyTheBusyShareOfARound) {
  for (std::uint64_t id = 1; id <= 5; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  for (const auto& [elapsed_seconds, expected_ratio] : {std::pair{2.0, 0.625}, {10.0, 0.985}}) {
    for (std::uint64_t id = 1; id <= 4; ++id) {
      membership.get_worker(id).measured_speed = id == 2 ? 0.5 : 1.0;
      membership.get_worker(id).progress = {.round_count = 10,
                                            .elapsed_seconds = elapsed_seconds,
                                            .compute_seconds = id == 2 ? 2.0 : 1.0};
    }
    EXPECT_DOUBLE_EQ(planner.estimate_round_ratio(first_plan, make_plan(first_plan)),
                     expected_ratio);
  }
}

TEST_F(PlannerTest, AMachineThatIsIdleOnlyBecauseItIsSlowReplaysNoOwner) {
  for (std::uint64_t id = 1; id <= 4; ++id) {
    add_worker(id);
  }
  membership.get_worker(2).measured_speed = 0.2;
  const Plan plan = make_plan();
  ASSERT_EQ(plan.routing.owner_count, 3);
  EXPECT_FALSE(planner.has_replay_spare(plan));
  EXPECT_TRUE(planner.can_log_leaves(plan));
  add_worker(5);
  EXPECT_TRUE(planner.has_replay_spare(make_plan()));
}

TEST(RoundTimeTest, TheExpectedMaximumExceedsTheGreatestMean) {
  EXPECT_DOUBLE_EQ(compute_expected_maximum({{{1.0, 0.0}, {3.0, 0.0}}}), 3.0);
  // That of 32 standard normal variables is 2.070.
  EXPECT_NEAR(compute_expected_maximum(std::vector<BusyTime>(32, {10.0, 1.0})), 12.070, 0.005);
}

TEST_F(PlannerTest, AnOwnerWithStallsInItsRecentRoundsLosesItsLeaf) {
  for (std::uint64_t id = 1; id <= 5; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  for (std::uint64_t id = 1; id <= 4; ++id) {
    WorkerRecord& worker = membership.get_worker(id);
    worker.progress = {
        .round_count = 900, .round = 900, .elapsed_seconds = 90.0, .compute_seconds = 90.0};
    worker.start_measurement();
    worker.progress = {.round_count = 1000,
                       .round = 1000,
                       .elapsed_seconds = 104.0,
                       .compute_seconds = 100.0,
                       .busy_variance_sum = id == 2 ? 1.0 : 0.0};
  }
  const std::vector<double> speeds = planner.measure_owner_speeds(first_plan);
  ASSERT_THAT(speeds, ElementsAre(1.0, ::testing::DoubleEq(0.5), 1.0, 1.0));
  for (std::uint64_t id = 1; id <= 4; ++id) {
    membership.get_worker(id).measured_speed = speeds[id - 1];
  }
  const Plan plan = make_plan(first_plan);
  EXPECT_THAT(list_leaf_owner_ids(plan), ElementsAre(1, 5, 3, 4));
  // The spare counts as 15% slower than the others, who are busy for 100 ms of 140.
  EXPECT_NEAR(planner.estimate_round_ratio(first_plan, plan), 100 / 0.85 / 140, 0.005);
}

TEST_F(PlannerTest, ASteadyOwnerAmongStallingOnesIsNotFasterThanItsMeanTime) {
  for (std::uint64_t id = 1; id <= 4; ++id) {
    add_worker(id);
  }
  const Plan plan = make_plan();
  for (std::uint64_t id = 1; id <= 4; ++id) {
    membership.get_worker(id).progress = {
        .round_count = 100, .compute_seconds = 10.0, .busy_variance_sum = id == 2 ? 0.0 : 1.0};
  }
  EXPECT_THAT(planner.measure_owner_speeds(plan), ::testing::Each(::testing::DoubleEq(1.0)));
}

TEST_F(PlannerTest, AReplayWithoutWaitsDoesNotMakeItsOwnerLookBusy) {
  for (std::uint64_t id = 1; id <= 5; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  for (std::uint64_t id = 1; id <= 4; ++id) {
    membership.get_worker(id).measured_speed = id == 2 ? 0.5 : 1.0;
    membership.get_worker(id).progress = {
        .round_count = 10, .elapsed_seconds = 10.0, .compute_seconds = 1.0};
  }
  membership.get_worker(2).progress = {
      .round_count = 5, .elapsed_seconds = 1.0, .compute_seconds = 1.0};
  EXPECT_DOUBLE_EQ(planner.estimate_round_ratio(first_plan, make_plan(first_plan)), 0.985);
}

TEST_F(PlannerTest, AContendedMachineBecomesASpare) {
  for (std::uint64_t id = 1; id <= 8; ++id) {
    add_worker(id);
  }
  const Plan first_plan = make_plan();
  membership.get_worker(2).description.steal_share = 0.2;
  membership.get_worker(5).description.steal_share = 0.2;
  const Plan plan = make_plan(first_plan);
  EXPECT_THAT(list_leaf_owner_ids(plan), ElementsAre(1, 6, 3, 4));
}

TEST_F(PlannerTest, AFastWorkerTakesASecondLeafRatherThanAContendedOneItsFirst) {
  for (const std::uint64_t id : {1, 2, 3, 4}) {
    add_worker(id, id == 3 ? 130.0 : 100.0);
  }
  membership.get_worker(1).description.steal_share = 0.05;
  membership.get_worker(2).description.steal_share = 0.3;
  EXPECT_THAT(list_leaf_owner_ids(make_plan()), ::testing::UnorderedElementsAre(1, 3, 3, 4));
}

TEST_F(PlannerTest, AThousandUnevenMachinesAllOwnLeavesOnlyOnRequest) {
  constexpr std::uint32_t kWorkerCount = 1000;
  const RunDemand demand{std::vector<LeafDemand>(1024, {1.0, 1, {}}), 0, 0};
  add_worker(0, 0.0);  // On the coordinator's machine.
  for (std::uint64_t id = 1; id < kWorkerCount; ++id) {
    add_worker(id, 100.0 + static_cast<double>(id % 100));
  }
  for (std::uint64_t id = 100; id <= 800; id += 100) {
    membership.get_worker(id).description.steal_share = 0.05;
  }
  const auto plan_epoch = [&](bool uses_all_workers, const Plan& previous_plan) {
    return Planner(membership, demand, kRunId, {.uses_all_workers = uses_all_workers})
        .propose_plan({}, previous_plan, now)
        .value();
  };

  // 9 are too slow. They include 7 of the 15 reserved spares.
  EXPECT_EQ(plan_epoch(false, {}).routing.owner_count, kWorkerCount - 9 - 8);
  const Plan plan = plan_epoch(true, {});
  EXPECT_EQ(plan.routing.owner_count, kWorkerCount);
  membership.remove_worker(5, CloseReason::kDisconnected);
  EXPECT_EQ(plan_epoch(true, plan).routing.owner_count, kWorkerCount - 1);
}

TEST_F(PlannerTest, QuarantinesTheCommonEndOfFailedLinksUnlessItsMemoryIsNeeded) {
  for (const std::uint64_t id : {1, 2, 3}) {
    add_worker(id);
  }
  EXPECT_THAT(membership.quarantine_link_ends({{1, 2}, {2, 3}}, now), ElementsAre(2));
  EXPECT_EQ(make_plan().members.size(), 2);
  membership.remove_worker(3, CloseReason::kDisconnected);
  EXPECT_THAT(list_leaf_owner_ids(make_plan()), ::testing::Contains(2));
}

TEST_F(PlannerTest, AStaleImageListErasesNoImageOfASharedDirectory) {
  add_worker(1);
  JoinRequest request;  // Lists no image.
  request.worker.id = 2;
  request.worker.storage_id = 1;
  membership.record_image(1, {kRunId, 1, 0});
  membership.add_worker(request, std::make_shared<NullChannel>());
  EXPECT_THAT(membership.get_image_storages({kRunId, 1, 0}), ElementsAre(1));
}

TEST_F(PlannerTest, TheTimeoutExcludesTheSilenceBetweenTwoReports) {
  add_worker(1);
  const Liveness worker = membership.get_liveness(membership.get_worker(1));
  const Liveness coordinator = compute_coordinator_liveness(worker);
  EXPECT_GE(coordinator.timeout - worker.keepalive_interval, 1s);
  EXPECT_LT(coordinator.timeout + coordinator.keepalive_interval,
            compute_link_liveness(worker, worker).timeout);
}

TEST_F(PlannerTest, EachTimeoutDoublesTheWorkersNextOne) {
  for (const auto expected_timeout : {1s, 2s, 4s}) {
    add_worker(1);
    EXPECT_EQ(membership.get_liveness(membership.get_worker(1)).timeout, expected_timeout);
    membership.remove_worker(1, CloseReason::kTimeout);
  }
}

TEST(AssignmentTest, BalancesLoadBySpeedAndThreads) {
  std::vector<LeafDemand> leaves(13, {1.0, 0, {}});
  leaves[5].load = 2.0;
  const std::vector<WorkerCapacity> workers{{1.0, 1, 0}, {2.0, 1, 0}, {1.0, 4, 0}};
  const Assignment assignment = assign_leaves(leaves, workers).value();
  EXPECT_THAT(estimate_worker_times(leaves, workers, assignment.leaf_workers),
              ::testing::Each(2.0));
}

TEST(AssignmentTest, PipelinedWorkersNeedNoMultipleOfTheirThreads) {
  const std::vector<LeafDemand> leaves(64, {1.0, 0, {}});
  std::vector<WorkerCapacity> workers(4, {1.0, 8, 0, /*is_pipelined=*/true});
  workers[0].thread_speed = 0.77;
  const Assignment assignment = assign_leaves(leaves, workers).value();
  EXPECT_EQ(std::ranges::count(assignment.leaf_workers, 0), 13);
  EXPECT_DOUBLE_EQ(assignment.makespan, 17.0 / 8);
}

TEST(AssignmentTest, AnIdleWorkerGetsTheLightestSurplusLeafThatFitsItsMemory) {
  const std::vector<LeafDemand> leaves{{1.0, 1, {}}, {4.0, 1, {}}, {3.0, 1, {}}, {2.0, 2, {}}};
  const std::vector<WorkerCapacity> workers{{1.0, 1, 9}, {1.0, 1, 9}, {1.0, 1, 0}, {1.0, 1, 1}};
  std::vector<std::uint32_t> leaf_workers{0, 1, 1, 1};
  assign_leaves_to_idle_workers(leaves, workers, leaf_workers);
  EXPECT_THAT(leaf_workers, ElementsAre(0, 1, 3, 1));
}

TEST(CheckpointScheduleTest, OnlyTheFirstCheckpointComesEarly) {
  const Clock::time_point start_time = Clock::now();
  Plan plan;
  plan.leaf_owners = {0};
  CheckpointSchedule schedule(std::nullopt, 0);
  schedule.start_epoch(plan, false, start_time);
  EXPECT_FALSE(schedule.poll_request(start_time + 3s));
  CheckpointSaved report;
  report.checkpoint.sequence = schedule.poll_request(start_time + 4s).value().sequence;
  report.images.push_back({0, 1, {0}});
  ASSERT_TRUE(schedule.add_report(report, start_time + 5s));
  EXPECT_FALSE(schedule.poll_request(start_time + 19s));
  EXPECT_TRUE(schedule.poll_request(start_time + 20s));
}

TEST(CheckpointScheduleTest, ALongPredictedPauseDelaysTheFirstCheckpointUntilWorkersJoin) {
  const Clock::time_point start_time = Clock::now();
  CheckpointSchedule schedule(std::nullopt, 0);
  schedule.predict_pause(6'000'000'000);
  schedule.start_epoch({}, false, start_time);
  EXPECT_FALSE(schedule.poll_request(start_time + 60s));
  schedule.advance_due_time(start_time + 60s);
  EXPECT_TRUE(schedule.poll_request(start_time + 64s));
}

TEST(StartPolicyTest, StartsWithoutAMissingWorkerOnceJoinsHaveStopped) {
  StartPolicy policy(1s, 100s);
  EXPECT_EQ(policy.advance_time(50s, false), StartDecision::kWait);
  policy.handle_join(1);
  EXPECT_EQ(policy.advance_time(4s, false), StartDecision::kWait);
  EXPECT_EQ(policy.advance_time(1s, false), StartDecision::kStartIfPossible);
  EXPECT_EQ(policy.advance_time(45s, false), StartDecision::kStartOrFail);
}

TEST(StartPolicyTest, OnlyARestartOfMostWorkersPostponesTheStart) {
  StartPolicy policy(1s, 100s);
  for (int round = 0; round < 2; ++round) {
    for (const std::size_t connected_count : {1, 2, 3}) {
      policy.handle_join(connected_count);
      EXPECT_EQ(policy.advance_time(3s, false), StartDecision::kWait);
    }
  }
  policy.handle_loss();
  policy.handle_join(3);
  EXPECT_EQ(policy.advance_time(2s, false), StartDecision::kStartIfPossible);
}

TEST(StartPolicyTest, RecoversAtOnceButLetsReturningWorkersGather) {
  StartPolicy policy(1s, 100s);
  policy.handle_start();
  policy.handle_loss();
  EXPECT_EQ(policy.advance_time(200ms, false), StartDecision::kStartIfPossible);
  policy.handle_join(1);
  EXPECT_EQ(policy.advance_time(200ms, false), StartDecision::kWait);
  EXPECT_EQ(policy.advance_time(400ms, false), StartDecision::kStartIfPossible);
  EXPECT_EQ(policy.advance_time(99s, false), StartDecision::kStartIfPossible);
  EXPECT_EQ(policy.advance_time(1s, false), StartDecision::kStartOrFail);
}

TEST(PlanTest, CopiesSpreadEvenlyOverTheOtherZone) {
  Plan plan;
  plan.routing.owner_count = 8;
  for (std::uint64_t id = 0; id < 8; ++id) {
    plan.members.push_back({id, id, id, {}, {}, 0, /*zone_id=*/id % 2});
  }
  std::set<std::uint32_t> first_targets;
  for (std::uint32_t member = 0; member < 8; ++member) {
    const std::vector<std::uint32_t> targets = plan.list_copy_targets(member);
    ASSERT_EQ(targets.size(), 3);
    EXPECT_NE(targets[0] % 2, member % 2);
    EXPECT_NE(targets[1] % 2, member % 2);
    first_targets.insert(targets[0]);
  }
  EXPECT_EQ(first_targets.size(), 8);
}

}  // namespace
}  // namespace spray::cluster
