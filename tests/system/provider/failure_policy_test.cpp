// SPRAY_ON_PEER_FAILURE, and the limit on buffered messages.

#include "host/provider/failure_policy.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "host/messaging/limits.hpp"
#include "support/deadline.hpp"
#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

using testing::ExitedWithCode;

class ProviderFailurePolicyTest : public testing::Test {
 protected:
  void SetUp() override {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    unsetenv("SPRAY_ON_PEER_FAILURE");
    setenv("SPRAY_TIMEOUT_MS", "500", 1);
  }
  void TearDown() override {
    setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
    unsetenv("SPRAY_TIMEOUT_MS");
    unsetenv("SPRAY_BUFFER_LIMIT_MIB");
  }

  // Calls `post` for a peer that has closed, and waits for its entry.
  static void use_closed_peer(const std::function<ssize_t(fid_ep*, fi_addr_t)>& post) {
    FabricNode node(find_info(*make_hints(FI_MSG | FI_DIRECTED_RECV)));
    const fi_addr_t address = node.insert_peer(FabricNode());
    ASSERT_EQ(FabricNode::retry_post([&] { return post(node.endpoint, address); }), 0);
    node.wait_for_entry();
  }
};

TEST_F(ProviderFailurePolicyTest, DefaultTimeoutDependsOnThePolicy) {
  using provider::read_endpoint_settings;
  EXPECT_EQ(read_endpoint_settings(nullptr).options.timeout_ms, 0);
  unsetenv("SPRAY_TIMEOUT_MS");
  EXPECT_EQ(read_endpoint_settings(nullptr).options.timeout_ms, 900'000);
  EXPECT_EQ(read_endpoint_settings(nullptr).linger_timeout.count(), 900'000);
  setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
  EXPECT_EQ(read_endpoint_settings(nullptr).options.timeout_ms, 0);
  setenv("SPRAY_ON_PEER_FAILURE", "ignore", 1);
  EXPECT_THROW(read_endpoint_settings(nullptr), InputError);
}

// Each waits for a receive that the other will never post.
TEST_F(ProviderFailurePolicyTest, SlowCloseDoesNotWaitTheTimeoutForAClosingPeer) {
  const Deadline deadline;
  setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
  setenv("SPRAY_TIMEOUT_MS", "900000", 1);
  const std::vector<std::byte> payload(1 << 20);
  FabricNode first(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  FabricNode second(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  for (const auto& [node, peer] : {std::pair{&first, &second}, std::pair{&second, &first}}) {
    ASSERT_EQ(fi_send(node->endpoint, payload.data(), payload.size(), nullptr,
                      node->insert_peer(*peer), nullptr),
              0);
  }

  const std::jthread closing_thread([&] { first.close_endpoint(-FI_ETIMEDOUT); });
  second.close_endpoint(-FI_ETIMEDOUT);
}

TEST_F(ProviderFailurePolicyTest, FailedSendEndsTheProcess) {
  const auto post_send = [](fid_ep* endpoint, fi_addr_t address) {
    return fi_send(endpoint, "", 0, nullptr, address, endpoint);
  };
  EXPECT_EXIT(use_closed_peer(post_send), ExitedWithCode(1), "its peer has ended");
}

TEST_F(ProviderFailurePolicyTest, FailedReceiveEndsTheProcess) {
  const auto post_receive = [](fid_ep* endpoint, fi_addr_t address) {
    return fi_recv(endpoint, nullptr, 0, nullptr, address, endpoint);
  };
  EXPECT_EXIT(use_closed_peer(post_receive), ExitedWithCode(1), "SPRAY_ON_PEER_FAILURE=report");
}

TEST_F(ProviderFailurePolicyTest, InjectThatFailsDuringTheCloseEndsTheProcess) {
  const auto inject_and_close = [] {
    setenv("SPRAY_TIMEOUT_MS", "2000", 1);
    FabricNode node;
    FabricNode peer;
    const fi_addr_t address = node.insert_peer(peer);
    // Before the first contact, fi_inject would wait for the peer.
    ASSERT_EQ(fi_send(node.endpoint, "", 0, nullptr, address, nullptr), 0);
    ASSERT_EQ(node.wait_for_entry().err, 0);
    peer.close_endpoint();
    ASSERT_EQ(fi_inject(node.endpoint, "", 0, address), 0);
    node.close_endpoint();
  };
  EXPECT_EXIT(inject_and_close(), ExitedWithCode(1), "its peer has ended");
}

TEST_F(ProviderFailurePolicyTest, FailedPeerEndsTheProcessOnlyWithAnOperation) {
  const auto cancel_and_repeat_receive = [] {
    FabricNode node(find_info(*make_hints(FI_MSG | FI_DIRECTED_RECV)));
    const fi_addr_t address = node.insert_peer(FabricNode());
    fi_context context{};
    // The receive starts the detection of the failure.
    ASSERT_EQ(fi_recv(node.endpoint, nullptr, 0, nullptr, address, &context), 0);
    node.poll_queue();
    ASSERT_EQ(fi_cancel(&node.endpoint->fid, &context), 0);
    ASSERT_EQ(node.wait_for_entry().err, FI_ECANCELED);
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::seconds{1};
    poll_until([&] { return std::chrono::steady_clock::now() > end_time; });
    std::fputs("second receive\n", stderr);
    ASSERT_EQ(fi_recv(node.endpoint, nullptr, 0, nullptr, address, &context), 0);
    node.wait_for_entry();
  };
  EXPECT_EXIT(cancel_and_repeat_receive(), ExitedWithCode(1), "second receive\nspray: error: ");
}

TEST_F(ProviderFailurePolicyTest, RejectedWriteHasAnErrorEntry) {
  unsetenv("SPRAY_TIMEOUT_MS");
  FabricNode node;
  FabricNode target;
  const std::uint64_t key = target.register_memory({});
  ASSERT_EQ(fi_write(node.endpoint, "a", 1, nullptr, node.insert_peer(target), 0, key, nullptr), 0);
  EXPECT_EQ(node.wait_for_entry().err, FI_EINVAL);
}

// The error of a post would reach a caller that can ignore it.
TEST_F(ProviderFailurePolicyTest, LostClusterEndsTheProcess) {
  const auto send_without_cluster = [] {
    ServeProcess cluster("", {"--workers=1", "--worker-timeout=60s"});
    setenv("SPRAY_CLUSTER", cluster.get_address().c_str(), 1);
    const FabricNode node;
    const fi_addr_t address = node.insert_peer(node);
    cluster.kill_process();
    FabricNode::retry_post([&] {
      const ssize_t result = fi_send(node.endpoint, "", 0, nullptr, address, nullptr);
      return result == 0 ? -FI_EAGAIN : result;
    });
  };
  EXPECT_EXIT(send_without_cluster(), ExitedWithCode(1), "spray: error: ");
}

class ProviderMemoryTest : public ProviderFailurePolicyTest {
 protected:
  static constexpr std::size_t kSize = messaging::kMaxInjectSize;
  static constexpr std::size_t kLimit = messaging::kMaxBufferedSize + (6 << 20);

  // The receiver waits for another message. Returns how many of the injects it can still receive
  // once one has failed.
  static std::size_t inject_until_failure() {
    setenv("SPRAY_TIMEOUT_MS", "60000", 1);
    setenv("SPRAY_BUFFER_LIMIT_MIB", "6", 1);
    const std::vector<std::byte> payload(kSize);
    FabricNode sender(find_info(*make_hints(FI_MSG | FI_TAGGED)));
    FabricNode receiver(find_info(*make_hints(FI_MSG | FI_TAGGED)));
    const fi_addr_t address = sender.insert_peer(receiver);
    EXPECT_EQ(fi_trecv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr), 0);
    std::size_t sent_count = 0;
    poll_until([&] {
      sent_count += fi_inject(sender.endpoint, payload.data(), kSize, address) == 0 ? 1 : 0;
      return !sender.entries.empty();
    });
    EXPECT_EQ(sender.wait_for_entry().err, FI_ETIMEDOUT);
    for (std::size_t index = 0; index < sent_count; ++index) {
      EXPECT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    }
    receiver.poll_queue();
    fi_close(&std::exchange(sender.endpoint, nullptr)->fid);  // Further injects may fail.
    return receiver.entries.size();
  }
};

TEST_F(ProviderMemoryTest, BufferLimitEndsTheProcess) {
  EXPECT_EXIT(inject_until_failure(), ExitedWithCode(1), "exceed 6 MiB .SPRAY_BUFFER_LIMIT_MIB");
}

TEST_F(ProviderMemoryTest, BuffersInjectedMessagesOnlyUpToTheLimit) {
  setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
  const std::size_t buffered_size =
      inject_until_failure() * messaging::compute_buffered_size(kSize);
  EXPECT_GT(buffered_size, kLimit);
  // The messages in the ring are confirmed, so the receiver keeps them.
  EXPECT_LE(buffered_size, kLimit + 2 * messaging::kMaxRingSize);
}

}  // namespace
}  // namespace spray::test
