#include "cluster/worker/pipelining_selector.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/hash.hpp"

namespace spray::cluster {
namespace {

// Returns the time of 2,000 rounds, relative to the better mode in each. A choice takes effect two
// rounds later, and a round varies by up to half of `get_seconds`.
double measure_slowdown(const std::function<double(bool is_pipelined, int round)>& get_seconds) {
  PipeliningSelector selector(/*prefers_pipelining=*/false);
  std::deque<bool> choices(2, false);
  double total_seconds = 0.0;
  double min_seconds = 0.0;
  for (int round = 0; round < 2000; ++round) {
    const double noise = 0.5 + static_cast<double>(hash_values(1, round) % 1000) / 1000;
    const double seconds = noise * get_seconds(choices.front(), round);
    choices.push_back(selector.selects_pipelining());
    selector.add_round(choices.front(), seconds);
    choices.pop_front();
    total_seconds += seconds;
    min_seconds += noise * std::min(get_seconds(false, round), get_seconds(true, round));
  }
  return total_seconds / min_seconds;
}

TEST(PipeliningSelectorTest, SelectsTheFasterModeWhileTheTrafficGrows) {
  for (const double ratio : {0.5, 0.75, 1.0, 1.3, 3.0}) {
    EXPECT_LT(measure_slowdown([&](bool is_pipelined, int round) {
                return (0.02 + 1e-5 * round) * (is_pipelined ? ratio : 1.0);
              }),
              1.06)
        << ratio;
  }
}

TEST(PipeliningSelectorTest, AChoiceFromShortRoundsDoesNotLastIntoLongOnes) {
  EXPECT_LT(measure_slowdown([](bool is_pipelined, int round) {
              return round < 100 ? (is_pipelined ? 0.0015 : 0.001) : (is_pipelined ? 0.04 : 0.06);
            }),
            1.15);
}

}  // namespace
}  // namespace spray::cluster
