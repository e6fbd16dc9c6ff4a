#include "cluster/sweep/scheduler.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace spray::sweep {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;
// Nine workers of 4 GiB hold it with nothing to spare.
constexpr RunShape kLargeShape{.leaf_memory_size = 36 * kGibibyte,
                               .leaf_count = 512,
                               .nic_count = 131'072,
                               .packet_count = 2e10};
constexpr RunShape kSmallShape{
    .leaf_memory_size = 1 << 20, .leaf_count = 4, .nic_count = 16, .packet_count = 1e4};

class SchedulerTest : public testing::Test {
 protected:
  void queue_runs(std::vector<RunShape> shapes, std::uint64_t seed_count,
                  SchedulerPolicy policy = {}) {
    shapes_ = std::move(shapes);
    for (std::size_t index = 0; index < shapes_.size() * seed_count; ++index) {
      sweep_.runs.push_back({"", index / seed_count, index % seed_count});
    }
    scheduler_.emplace(sweep_, shapes_, pool_, policy);
  }

  void add_worker(std::uint64_t machine, const std::set<RunIndex>& image_runs = {},
                  double speed = 1.0) {
    cluster::WorkerDescription worker;
    worker.id = worker.machine_id = worker.storage_id = machine;
    worker.memory_size = 4 * kGibibyte;
    worker.thread_speed = speed;
    pool_.add_worker(worker, image_runs);
  }

  void add_workers(std::uint64_t count) {
    for (const std::uint64_t end = next_machine_ + count; next_machine_ < end; ++next_machine_) {
      add_worker(next_machine_);
    }
  }

  // Returns the runs that start.
  std::vector<RunIndex> assign_workers() {
    std::vector<RunIndex> runs;
    scheduler_->assign_workers([&](RunIndex run) {
      runs.push_back(run);
      return true;
    });
    return runs;
  }

  [[nodiscard]] std::vector<std::size_t> list_group_sizes(std::vector<RunIndex> runs) const {
    for (RunIndex& run : runs) {
      run = pool_.list_members(run).size();
    }
    return runs;
  }

  Sweep sweep_;
  std::vector<RunShape> shapes_;
  WorkerPool pool_;
  std::optional<Scheduler> scheduler_;
  std::uint64_t next_machine_ = 0;
};

TEST_F(SchedulerTest, DividesAllWorkersIntoSmallGroups) {
  queue_runs({kLargeShape}, 400);
  add_workers(1000);

  EXPECT_THAT(list_group_sizes(assign_workers()), AllOf(SizeIs(67), Each(AllOf(Ge(14), Le(15)))));
  EXPECT_EQ(pool_.list_idle_workers().size(), 0);
}

TEST_F(SchedulerTest, GivesEachSmallRunOneWorker) {
  queue_runs({kSmallShape}, 5);
  add_workers(3);
  EXPECT_THAT(list_group_sizes(assign_workers()), ElementsAre(1, 1, 1));

  add_workers(20);
  EXPECT_THAT(assign_workers(), ElementsAre(3, 4));
  EXPECT_EQ(pool_.list_idle_workers().size(), 18);
}

TEST_F(SchedulerTest, DividesAllWorkersAmongFewRuns) {
  queue_runs({kLargeShape}, 4);
  add_workers(256);

  EXPECT_THAT(list_group_sizes(assign_workers()), ElementsAre(64, 64, 64, 64));
}

TEST_F(SchedulerTest, StartsWithoutHeadroomIfAllWorkersHaveNone) {
  queue_runs({kLargeShape}, 4);
  add_workers(10);

  EXPECT_THAT(list_group_sizes(assign_workers()), ElementsAre(10));
}

TEST_F(SchedulerTest, RaisesAGroupSizeThatLacksTheMemory) {
  queue_runs({kLargeShape, kSmallShape}, 1, {.group_size = 3});
  add_workers(13);

  EXPECT_THAT(list_group_sizes(assign_workers()), ElementsAre(10, 3));
}

TEST_F(SchedulerTest, StartsLargeRunsFirstAndAlternatesBetweenCombinations) {
  RunShape long_shape = kSmallShape;
  long_shape.packet_count *= 8;
  queue_runs({kSmallShape, kSmallShape, long_shape}, 2);
  add_workers(6);

  EXPECT_THAT(assign_workers(), ElementsAre(4, 5, 0, 2, 1, 3));
}

TEST_F(SchedulerTest, SkipsRunsThatAllWorkersCannotHoldUntilMoreJoin) {
  queue_runs({kLargeShape, kSmallShape}, 1);
  add_workers(8);
  EXPECT_THAT(assign_workers(), ElementsAre(1));

  add_workers(1);
  EXPECT_THAT(assign_workers(), IsEmpty());
  scheduler_->release_run(1);
  EXPECT_THAT(assign_workers(), ElementsAre(0));
}

TEST_F(SchedulerTest, GroupsMachinesOfSimilarSpeed) {
  queue_runs({kSmallShape}, 2, {.group_size = 3});
  for (std::uint64_t machine = 0; machine < 6; ++machine) {
    add_worker(machine, {}, machine % 2 == 0 ? 1.0 : 2.0);
  }
  assign_workers();

  for (const PoolWorker* worker : pool_.list_members(0)) {
    EXPECT_EQ(worker->description.thread_speed, 2.0);
  }
}

TEST_F(SchedulerTest, GivesFreedWorkersToTheRunWithMostWorkLeft) {
  queue_runs({kLargeShape}, 3);
  add_workers(48);
  assign_workers();
  scheduler_->update_run(1, 0.9, false);
  scheduler_->update_run(2, 0.1, false);

  scheduler_->release_run(0);
  assign_workers();

  EXPECT_THAT(list_group_sizes({1, 2}), ElementsAre(16, 32));
}

TEST_F(SchedulerTest, ReplacesALostWorkerBeforeItStartsARun) {
  queue_runs({kSmallShape}, 3);
  add_workers(2);
  assign_workers();

  pool_.remove_worker(pool_.list_members(1).front()->description.id);
  scheduler_->release_run(0);

  EXPECT_THAT(assign_workers(), IsEmpty());
  EXPECT_THAT(pool_.list_members(1), SizeIs(1));
}

TEST_F(SchedulerTest, ReturnsARestartedWorkerToTheRunOfItsImages) {
  queue_runs({kLargeShape}, 100);
  add_workers(120);
  assign_workers();

  add_worker(500, {3});
  assign_workers();

  EXPECT_THAT(list_group_sizes({2, 3}), ElementsAre(15, 16));
}

TEST_F(SchedulerTest, ResumesEachRunOnTheHoldersOfItsImages) {
  queue_runs({kLargeShape}, 100);
  for (std::uint64_t machine = 0; machine < 59; ++machine) {
    add_worker(machine, {machine < 39 ? 50 + machine % 3 : 60});
  }

  EXPECT_THAT(assign_workers(), ElementsAre(50, 51, 52, 60));
  for (const PoolWorker* worker : pool_.list_workers()) {
    for (const RunIndex run : worker->image_runs) {
      EXPECT_EQ(worker->run, run);
    }
  }
}

TEST_F(SchedulerTest, RestartsARunThatLackedMemoryOnlyWithMore) {
  queue_runs({kLargeShape}, 1);
  add_workers(9);
  assign_workers();
  scheduler_->update_run(0, 0.0, true);
  scheduler_->release_run(0);
  scheduler_->requeue_run(0);
  EXPECT_THAT(assign_workers(), IsEmpty());

  add_workers(1);
  EXPECT_THAT(list_group_sizes(assign_workers()), ElementsAre(10));
}

TEST_F(SchedulerTest, KeepsTheWorkersOfARefusedRunFree) {
  queue_runs({kLargeShape}, 4);
  add_workers(60);

  EXPECT_THAT(scheduler_->assign_workers([](RunIndex run) { return run == 0; }), SizeIs(15));
  EXPECT_THAT(assign_workers(), ElementsAre(1, 2, 3));
}

TEST_F(SchedulerTest, ARunThatKeepsLosingWorkersWaitsForTheOtherCombinations) {
  RunShape larger_shape = kSmallShape;
  larger_shape.packet_count *= 8;
  queue_runs({larger_shape, kSmallShape}, 2);
  add_workers(1);
  ASSERT_THAT(assign_workers(), ElementsAre(0));
  const auto lose_worker = [&] {
    pool_.remove_worker(pool_.list_members(0).at(0)->description.id);
    return scheduler_->record_worker_loss(0);
  };
  add_workers(2);
  EXPECT_FALSE(lose_worker());
  scheduler_->assign_workers([](RunIndex) { return false; });

  ASSERT_TRUE(lose_worker());

  EXPECT_THAT(assign_workers(), ElementsAre(2));
  scheduler_->release_run(0);
  scheduler_->requeue_run(0);
  scheduler_->release_run(2);
  EXPECT_THAT(assign_workers(), ElementsAre(3));
  add_workers(1);
  EXPECT_THAT(assign_workers(), IsEmpty());
  scheduler_->release_run(3);
  EXPECT_THAT(assign_workers(), ElementsAre(0, 1));
  EXPECT_FALSE(lose_worker());
}

TEST_F(SchedulerTest, AResumeDefersOnlyTheLastOfAllCombinationsThatLostWorkers) {
  queue_runs({kSmallShape, kSmallShape}, 1);
  for (const RunIndex run : {0, 1}) {
    add_worker(run);
    ASSERT_THAT(assign_workers(), ElementsAre(run));
    pool_.remove_worker(run);
    EXPECT_EQ(scheduler_->record_worker_loss(run), run == 0);
    EXPECT_THAT(scheduler_->get_next_deferred_points(), ElementsAre(run));
    scheduler_->release_run(run);
    scheduler_->requeue_run(run);
  }
}

TEST_F(SchedulerTest, AWorkerThatKeepsRestartingWithAnEmptyStateDirectoryGetsNoRun) {
  queue_runs({kSmallShape}, 4);
  add_worker(10, {}, 2.0);
  add_worker(1);
  ASSERT_THAT(assign_workers(), ElementsAre(0, 1));
  for (WorkerId id = 10; id < 16; ++id) {
    EXPECT_EQ(pool_.get_run(id).has_value(), id < 13) << id;
    pool_.remove_worker(id);
    add_worker(id + 1, {}, 2.0);
    assign_workers();
  }

  add_worker(2);
  assign_workers();

  EXPECT_EQ(pool_.get_run(2), 0);
}

// Worker 0 is the fastest, and has been lost three times in run 0. Worker 1 has run 1.
class FlappingSchedulerTest : public SchedulerTest {
 protected:
  void SetUp() override {
    queue_runs({kSmallShape}, 4);
    add_worker(0, {}, 2.0);
    add_worker(1);
    ASSERT_THAT(assign_workers(), ElementsAre(0, 1));
    for (int index = 0; index < 3; ++index) {
      ASSERT_EQ(pool_.get_run(0), 0);
      pool_.remove_worker(0);
      ASSERT_FALSE(scheduler_->record_worker_loss(0));
      add_worker(0, {0}, 2.0);
      ASSERT_THAT(assign_workers(), IsEmpty());
    }
  }
};

TEST_F(FlappingSchedulerTest, TheRunWaitsForTheHealthyWorker) {
  EXPECT_EQ(pool_.get_run(0), std::nullopt);

  scheduler_->release_run(1);

  EXPECT_THAT(assign_workers(), IsEmpty());
  EXPECT_EQ(pool_.get_run(1), 0);
}

TEST_F(FlappingSchedulerTest, AWorkerThatStaysConnectedIsLeasedAgain) {
  constexpr std::chrono::seconds kTick{1};
  EXPECT_FALSE(pool_.advance_time(kTick, 2 * kTick));
  EXPECT_TRUE(pool_.advance_time(kTick, 2 * kTick));

  assign_workers();

  EXPECT_EQ(pool_.get_run(0), 0);
}

TEST_F(FlappingSchedulerTest, TheLastWorkerIsLeasedDespiteItsLosses) {
  pool_.remove_worker(1);

  assign_workers();

  EXPECT_EQ(pool_.get_run(0), 0);
}

}  // namespace
}  // namespace spray::sweep
