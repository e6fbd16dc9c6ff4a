#include "transport/path/loss_tester.hpp"

#include <functional>

#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

class LossTesterTest : public NicFixture {
 protected:
  struct Run {
    LossTester::Result result;
    Picoseconds duration;
  };
  // Takes a probe's label and its index among those with that label.
  using LossPattern = std::function<bool(std::uint16_t label, std::uint32_t index)>;

  // Tests label 1 against label 0. Each answer arrives `copy_count` times, without delay.
  Run run_test(const LossPattern& is_lost, Picoseconds duration = {}, int copy_count = 1) {
    LossTester tester;
    tester.start_test(
        {.subject = 7, .target = 2, .route = {0, 1}, .sibling = {0, 0}, .duration = duration}, {});
    std::array<std::uint32_t, 2> counts{};
    Picoseconds now{0};
    std::optional<LossTester::Result> result;
    while (!result && tester.get_next_deadline() != kNever) {
      now = std::max(now, tester.get_next_deadline());
      result = tester.poll_result(get_nic(), now);
      for (auto& probes = get_nic().control_packets; !probes.is_empty(); probes.pop_front()) {
        const bool is_answered = !is_lost(probes[0].label, counts.at(probes[0].label)++);
        for (int count = 0; is_answered && count < copy_count; ++count) {
          tester.record_answer(probes[0].probe.test_id);
        }
      }
    }
    EXPECT_EQ(tester.get_next_deadline(), kNever);
    EXPECT_EQ(counts[0], LossTester::kProbeCount);
    EXPECT_EQ(counts[1], LossTester::kProbeCount);
    return {result.value_or(LossTester::Result{}), now};
  }
};

TEST_F(LossTesterTest, CountsTheLossesOfEachRoute) {
  const LossTester::Result result = run_test([](std::uint16_t label, std::uint32_t index) {
                                      return index % (label == 1 ? 16 : 64) == 0;
                                    }).result;
  EXPECT_EQ(result.test.subject, 7);
  EXPECT_EQ(result.lost_count, 8);
  EXPECT_EQ(result.sibling_lost_count, 2);
  EXPECT_TRUE(result.is_worse(4));
  EXPECT_FALSE(result.is_worse(5));
}

TEST_F(LossTesterTest, LossThatTheSiblingSharesIsNoFaultOfTheRoute) {
  EXPECT_FALSE(run_test([](std::uint16_t, std::uint32_t index) {
                 return index % 4 == 0;
               }).result.is_worse(1));
}

TEST_F(LossTesterTest, DuplicateAnswersDoNotEndATestEarly) {
  EXPECT_EQ(run_test([](std::uint16_t, std::uint32_t) { return false; }, {}, 2).result.lost_count,
            0);
}

TEST_F(LossTesterTest, SpreadsItsProbesOverTheDuration) {
  using namespace std::chrono_literals;
  EXPECT_EQ(run_test([](std::uint16_t, std::uint32_t) { return false; }, 1280us).duration, 1270us);
}

}  // namespace
}  // namespace spray::transport
