#include "cluster/sweep/thread_budget.hpp"

#include <gtest/gtest.h>

namespace spray::sweep {
namespace {

TEST(ThreadBudgetTest, AdmitsNoFurtherRunWhileOneIsStarting) {
  ThreadBudget budget;
  ASSERT_TRUE(budget.record_refusal(/*other_run_count=*/1));

  budget.advance_time(std::chrono::minutes{1}, /*has_starting_run=*/true);
  EXPECT_FALSE(budget.admits_run(1));

  budget.advance_time(std::chrono::seconds{1}, /*has_starting_run=*/false);
  EXPECT_TRUE(budget.admits_run(1));
  EXPECT_FALSE(budget.admits_run(2));
}

}  // namespace
}  // namespace spray::sweep
