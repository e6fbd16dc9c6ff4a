#include <gmock/gmock.h>

#include "base/error.hpp"
#include "fuzz/history_model.hpp"
#include "fuzz/history_runner.hpp"

namespace spray::fuzz {
namespace {

auto throws_violation(const char* text) {
  return testing::ThrowsMessage<RunError>(testing::HasSubstr(text));
}

TEST(HistoryTest, FindsNoViolation) {
  Coverage coverage;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const Verdict verdict = check_history(seed);
    EXPECT_EQ(verdict.violation, std::nullopt) << "seed " << seed;
    coverage.merge(verdict.coverage);
  }
  EXPECT_GT(coverage.error_count, coverage.write_count / 10);
  EXPECT_LT(coverage.error_count, coverage.write_count * 9 / 10);
}

// In these, a restarted receiver rejects a late packet of a stripe that parity has completed.
TEST(HistoryTest, RejectionOfARepairedStripeStopsNoLaterWrite) {
  for (const std::uint64_t seed : {3660U, 4939U, 12'514U}) {
    EXPECT_EQ(check_history(seed).violation, std::nullopt) << "seed " << seed;
  }
}

// In these, a restarted receiver refuses packets behind a rejection that the sender never gets.
TEST(HistoryTest, RefusedPacketsDoNotPreventATimeout) {
  for (const std::uint64_t seed : {54'621U, 67'575U}) {
    EXPECT_EQ(check_history(seed).violation, std::nullopt) << "seed " << seed;
  }
}

TEST(HistoryModelTest, RefusesPlacementAfterRejection) {
  HistoryModel model;
  model.record_post(1, {.key = 5, .size = 8}, 0);
  model.record_completion(0, transport::WriteStatus::kInvalidKey);
  model.record_registration(5, 8);
  EXPECT_THAT([&] { model.record_placement(0, {0, 8}); }, throws_violation("after its rejection"));
}

TEST(HistoryModelTest, RefusesWriteInTwoRegions) {
  HistoryModel model;
  model.record_registration(5, 8);
  model.record_post(1, {.key = 5, .size = 8}, 0);
  model.record_placement(0, {0, 4});
  model.record_revocation(5);
  model.record_registration(5, 8);
  EXPECT_THAT([&] { model.record_placement(0, {4, 4}); }, throws_violation("in two regions"));
}

TEST(HistoryModelTest, RefusesRejectionOfAValidWrite) {
  HistoryModel model;
  model.record_registration(5, 8);
  model.record_post(1, {.key = 5, .size = 8}, 0);
  EXPECT_THAT([&] { model.record_completion(0, transport::WriteStatus::kInvalidKey); },
              throws_violation("without a cause"));
}

TEST(HistoryModelTest, RefusesRejectionOfAWriteThatWasDeliveredBeforeARestart) {
  HistoryModel model;
  model.record_registration(5, 8);
  model.record_post(1, {.key = 5, .size = 8}, 0);
  model.record_placement(0, {0, 8});
  model.record_delivery(0);
  model.record_revocation(5);
  model.record_receiver_restart();
  EXPECT_THAT([&] { model.record_completion(0, transport::WriteStatus::kInvalidKey); },
              throws_violation("after its delivery"));
}

}  // namespace
}  // namespace spray::fuzz
