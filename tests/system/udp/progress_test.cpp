// The library receives whatever calls the application makes.

#include <gtest/gtest.h>

#include "support/api_host.hpp"

namespace spray::test {
namespace {

TEST(ProgressTest, AnEndpointReceivesWhileEveryPollFindsACompletion) {
  Host busy_host;
  Host other_host;
  const spray_write failing_write =
      make_write(busy_host.connect_to(other_host), other_host.region.get_key() + 1, 0, {});
  ASSERT_EQ(busy_host.complete_write(failing_write), SPRAY_WRITE_INVALID_KEY);
  const spray_write inbound_write =
      make_write(other_host.connect_to(busy_host), busy_host.region.get_key(), 0, {});

  // Many round trips, since a descheduling of this thread would let a few through.
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  for (int index = 0; index < 1000; ++index) {
    other_host.endpoint.post_write(inbound_write);
    for (spray_completion completion{}; completion.kind != SPRAY_COMPLETION_RECEIVE;) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "write " << index;
      busy_host.endpoint.post_write(failing_write);  // It is flushed at once.
      ASSERT_EQ(busy_host.endpoint.poll_completions({&completion, 1}).size(), 1);
    }
  }
}

}  // namespace
}  // namespace spray::test
