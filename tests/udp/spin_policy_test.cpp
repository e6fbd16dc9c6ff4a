#include "udp/spin_policy.hpp"

#include <gtest/gtest.h>

namespace spray::udp {
namespace {

using namespace std::chrono_literals;

TEST(SpinPolicyTest, SleepsAfterSpinTime) {
  SpinPolicy policy;
  const WallTime start{};

  EXPECT_TRUE(policy.record_idle_poll(start));
  EXPECT_TRUE(policy.record_idle_poll(start + SpinPolicy::kSpinTime / 2));
  EXPECT_FALSE(policy.record_idle_poll(start + SpinPolicy::kSpinTime));
}

TEST(SpinPolicyTest, SleepsAtOnceWhileProcessorIsContended) {
  SpinPolicy policy;
  const WallTime now{3ms};
  policy.record_yield({}, now);

  EXPECT_FALSE(policy.record_idle_poll(now));
  policy.record_activity();
  EXPECT_TRUE(policy.record_idle_poll(now + SpinPolicy::kContentionTime));
}

}  // namespace
}  // namespace spray::udp
