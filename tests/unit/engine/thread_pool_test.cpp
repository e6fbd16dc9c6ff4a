#include "sim/engine/thread_pool.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <stdexcept>
#include <utility>
#include <vector>

namespace spray::engine {
namespace {

constexpr std::uint32_t kStepCount = 3;

void add_tasks(ThreadPool& pool, std::uint32_t task_count) {
  for (std::uint32_t task = 0; task < task_count; ++task) {
    pool.add_task(task, task % pool.get_thread_count());
  }
}

TEST(ThreadPoolTest, InterleavesOnlyTheStepsOfTheLastTasks) {
  ThreadPool pool(1);
  add_tasks(pool, 4);
  std::vector<std::uint32_t> task_order;
  pool.run_task_steps(
      [&](std::uint32_t task, std::uint32_t step, std::uint32_t /*thread*/) {
        task_order.push_back(task);
        return step + 1 < kStepCount;
      },
      /*is_parallel=*/true);
  EXPECT_THAT(task_order, testing::ElementsAre(0, 0, 0, 1, 1, 1, 2, 3, 3, 2, 2, 3));
}

TEST(ThreadPoolTest, RunsEveryStepOnceAndInOrder) {
  ThreadPool pool(4);
  for (std::uint32_t batch_index = 0; batch_index < 400; ++batch_index) {
    std::vector<std::vector<std::uint32_t>> steps_by_task(1 + batch_index % 13);
    add_tasks(pool, static_cast<std::uint32_t>(steps_by_task.size()));
    pool.run_task_steps(
        [&](std::uint32_t task, std::uint32_t step, std::uint32_t /*thread*/) {
          steps_by_task[task].push_back(step);
          std::this_thread::yield();
          return step + 1 < kStepCount;
        },
        /*is_parallel=*/true);
    ASSERT_THAT(steps_by_task, testing::Each(testing::ElementsAre(0, 1, 2)));
  }
}

TEST(ThreadPoolTest, DiscardsSuspendedTasksAfterAnException) {
  ThreadPool pool(1);
  add_tasks(pool, 2);
  std::vector<std::uint32_t> task_order;
  const auto run_step = [&](std::uint32_t task, std::uint32_t step, std::uint32_t /*thread*/) {
    task_order.push_back(task);
    return task == 1 ? throw std::runtime_error("task 1 failed") : step + 1 < kStepCount;
  };
  EXPECT_THROW(pool.run_task_steps(run_step, /*is_parallel=*/true), std::runtime_error);
  EXPECT_THAT(std::exchange(task_order, {}), testing::ElementsAre(0, 1));

  add_tasks(pool, 1);
  pool.run_task_steps(run_step, /*is_parallel=*/true);
  EXPECT_THAT(task_order, testing::ElementsAre(0, 0, 0));
}

}  // namespace
}  // namespace spray::engine
