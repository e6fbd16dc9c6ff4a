#include "host/udp/spin_policy.hpp"

#include <gtest/gtest.h>

namespace spray::udp {
namespace {

using namespace std::chrono_literals;

SpinPolicy make_policy_after_short_wait() {
  SpinPolicy policy;
  EXPECT_FALSE(policy.record_idle_poll({}));
  policy.record_activity({});
  return policy;
}

TEST(SpinPolicyTest, SleepsAfterSpinTime) {
  SpinPolicy policy = make_policy_after_short_wait();
  const WallTime start{};

  EXPECT_TRUE(policy.record_idle_poll(start));
  EXPECT_TRUE(policy.record_idle_poll(start + SpinPolicy::kSpinTime / 2));
  EXPECT_FALSE(policy.record_idle_poll(start + SpinPolicy::kSpinTime));
}

TEST(SpinPolicyTest, DelaysAYieldUnlessTheLatestHasRunAnotherThread) {
  SpinPolicy policy = make_policy_after_short_wait();
  const WallTime start{};
  ASSERT_TRUE(policy.record_idle_poll(start));
  EXPECT_FALSE(policy.should_yield(start));
  EXPECT_TRUE(policy.should_yield(start + SpinPolicy::kYieldDelay));

  policy.record_yield(start, start + 10us);
  EXPECT_TRUE(policy.should_yield(start));
  policy.record_yield(start, start + 1us);
  EXPECT_FALSE(policy.should_yield(start));
}

TEST(SpinPolicyTest, SleepsAtOnceWhileProcessorIsContended) {
  SpinPolicy policy = make_policy_after_short_wait();
  const WallTime now{3ms};
  policy.record_yield({}, now);

  EXPECT_FALSE(policy.record_idle_poll(now));
  policy.record_activity(now);
  EXPECT_TRUE(policy.record_idle_poll(now + SpinPolicy::kContentionTime));
}

TEST(SpinPolicyTest, SleepsAtOnceAfterLongWaitsUntilAWaitIsShort) {
  SpinPolicy policy = make_policy_after_short_wait();
  WallTime now{};
  for (int count = 0; count < SpinPolicy::kMaxLongWaitCount; ++count) {
    EXPECT_TRUE(policy.record_idle_poll(now));
    policy.record_activity(now += 5ms);
  }

  EXPECT_FALSE(policy.record_idle_poll(now));
  policy.record_activity(now += 50us);
  EXPECT_TRUE(policy.record_idle_poll(now));
}

}  // namespace
}  // namespace spray::udp
