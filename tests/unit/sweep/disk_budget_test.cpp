#include "cluster/sweep/disk_budget.hpp"

#include <gtest/gtest.h>

namespace spray::sweep {
namespace {

TEST(DiskBudgetTest, AResumedRunNeedsOnlyWhatItHasNotWritten) {
  std::vector<RunShape> shapes(1);
  shapes[0].output_size = 1000;
  Sweep sweep;
  for (const std::uint64_t stored_size : {0, 700, 5000}) {
    sweep.runs.push_back({.name = "run", .point_index = 0, .seed = 1, .stored_size = stored_size});
  }

  const DiskBudget budget(sweep, shapes);

  EXPECT_EQ(budget.get_remaining_size(sweep.runs[1]), 300);
  EXPECT_EQ(budget.compute_required_size(), 1300 + budget.get_margin_size());
}

TEST(DiskBudgetTest, TheSweepMayGrow) {
  std::vector<RunShape> shapes(1);
  shapes[0].output_size = 1000;
  Sweep sweep;
  sweep.runs.push_back({.name = "run", .point_index = 0, .seed = 1, .stored_size = 700});
  const DiskBudget budget(sweep, shapes);

  sweep.runs.reserve(100);
  sweep.runs.front().stored_size = 900;

  EXPECT_EQ(budget.compute_required_size(), 100 + budget.get_margin_size());
}

}  // namespace
}  // namespace spray::sweep
