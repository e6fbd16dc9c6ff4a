#include "host/messaging/group_endpoint.hpp"

#include <gtest/gtest.h>

namespace spray::messaging {
namespace {

// The destructor holds the lock while it reports the abort to the absent peer, so the progress
// thread is waiting for that lock when the endpoint closes.
TEST(GroupEndpointTest, ClosesWhileItsProgressThreadWaitsToPoll) {
  const EndpointSettings settings = EndpointSettings::read_environment(nullptr, kTcpTimeoutMs);
  const Name absent_peer = GroupEndpoint(settings).get_name();
  Request request;
  {
    GroupEndpoint endpoint(settings);
    ASSERT_TRUE(endpoint.post_send(absent_peer, 0, {}, request));
    endpoint.make_progress();
  }
  EXPECT_FALSE(request.is_done);
}

}  // namespace
}  // namespace spray::messaging
