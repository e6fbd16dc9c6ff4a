// A timeout that the application has not polled, after which the peer resumes.

#include <gtest/gtest.h>

#include <thread>

#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

// More than the completions of one poll of libspray.
constexpr int kOperationCount = 1000;

class ProviderFailureOrderTest : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv("SPRAY_CLUSTER") != nullptr) {
      GTEST_SKIP() << "a simulated cluster treats a stopped client as crashed";
    }
    setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  }

  // Stops the child until the write of `post_write` has timed out. The parent does not poll after
  // `post_write`.
  static void time_out_write(PeerProcess& process, const std::function<void()>& post_write) {
    process.side->control.receive_value<int>();
    process.child->pause_process();
    post_write();
    std::this_thread::sleep_for(3s);
    process.child->resume_process();
    process.side->control.send_value(0);
  }

  static void complete_first_send(PeerSide& side) {
    side.post_send({});
    side.node.wait_for_entry();
  }

  static void complete_first_receive(PeerSide& side) {
    side.post_receive({});
    ASSERT_EQ(side.node.wait_for_entry().err, 0);
  }

  static int count_successes(PeerSide& side, int entry_count) {
    int success_count = 0;
    for (int index = 0; index < entry_count; ++index) {
      success_count += side.node.wait_for_entry().err == 0 ? 1 : 0;
    }
    return success_count;
  }
};

TEST_F(ProviderFailureOrderTest, ReceivesEverySuccessfulSendOfRemovedPeer) {
  PeerProcess process([](PeerSide& side) {
    complete_first_send(side);
    side.wait_for_other_side();
    for (int index = 0; index < kOperationCount; ++index) {
      side.post_send({});
    }
    side.control.send_value(count_successes(side, kOperationCount));
  });
  PeerSide& side = *process.side;
  complete_first_receive(side);
  time_out_write(process, [&] { fi_av_remove(side.node.address_vector, &side.peer, 1, 0); });
  // The sends that follow the child's release of the ring wait for this side's poll.
  for (int index = 0; index < 100 && !side.control.is_readable(); ++index) {
    std::this_thread::sleep_for(10ms);
  }
  const int success_count = side.poll_for_value();

  for (int index = 0; index < success_count; ++index) {
    side.post_receive({});
  }
  EXPECT_GT(success_count, 0);
  EXPECT_EQ(count_successes(side, success_count), success_count);
}

TEST_F(ProviderFailureOrderTest, FillsDirectedReceiveWithMessageThatWasConfirmed) {
  PeerProcess process([](PeerSide& side) {
    complete_first_send(side);
    side.wait_for_other_side();
    for (int index = 0; index < kOperationCount; ++index) {
      fi_inject_writedata(side.node.endpoint, nullptr, 0, 0, side.peer, 0, side.peer_key);
    }
    side.post_send({});
    side.control.send_value(side.node.wait_for_entry().err);
  });
  PeerSide& side = *process.side;
  complete_first_receive(side);
  time_out_write(process, [&] {
    // An empty peek causes a liveness check too, but no poll of the provider's thread.
    const fi_msg_tagged peek{nullptr, nullptr, 0, side.peer, 0, 0, &side, 0};
    fi_trecvmsg(side.node.endpoint, &peek, FI_PEEK);
    std::this_thread::sleep_for(600ms);  // The next poll checks the peer's liveness.
    side.node.poll_queue();
  });
  ASSERT_EQ(side.control.receive_value<int>(), 0);
  side.post_receive(side.memory, side.peer);
  ASSERT_EQ(side.node.wait_for_entry().err, FI_ENOMSG);

  EXPECT_EQ(count_successes(side, kOperationCount + 1), kOperationCount + 1);
}

TEST_F(ProviderFailureOrderTest, ReportsLostInjectWithoutLaterCall) {
  PeerProcess process([](PeerSide& side) {
    complete_first_receive(side);
    side.wait_for_other_side();
    // No message has this tag, and a receive from any source sends nothing to the other side.
    fi_trecv(side.node.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr);
    side.control.send_value(side.node.wait_for_entry().err);
  });
  PeerSide& side = *process.side;
  complete_first_send(side);
  side.control.receive_value<int>();
  process.child->pause_process();
  ASSERT_EQ(fi_inject(side.node.endpoint, "", 0, side.peer), 0);
  fi_cq_err_entry entry{};
  side.node.is_polled = false;
  // Unlike fi_cq_read, this makes no progress.
  poll_until([&] { return fi_cq_readerr(side.node.queue, &entry, 0) == 1; });
  process.child->resume_process();
  side.control.send_value(0);

  EXPECT_EQ(side.control.receive_value<int>(), FI_ETIMEDOUT);
}

TEST_F(ProviderFailureOrderTest, CloseReportsInjectThatTimesOut) {
  PeerProcess process(complete_first_receive);
  PeerSide& side = *process.side;
  complete_first_send(side);
  process.child->pause_process();
  ASSERT_EQ(fi_inject(side.node.endpoint, "", 0, side.peer), 0);

  side.node.close_endpoint(-FI_ETIMEDOUT);
  side.node.poll_queue();
  EXPECT_TRUE(side.node.entries.empty());
}

TEST_F(ProviderFailureOrderTest, SlowCloseWaitsForTheTimeoutOfTheEndpoint) {
  setenv("SPRAY_TIMEOUT_MS", "60000", 1);
  FabricNode sender(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  sender.is_polled = false;
  FabricNode receiver;
  ASSERT_EQ(fi_send(sender.endpoint, "", 0, nullptr, sender.insert_peer(receiver), nullptr), 0);
  const std::jthread closing_thread([&] { sender.close_endpoint(); });
  std::this_thread::sleep_for(6s);  // Above the default timeout.

  ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
  EXPECT_EQ(receiver.wait_for_entry().err, 0);
}

// Two of three suspensions end before a liveness check is due, so no write is outstanding.
TEST_F(ProviderFailureOrderTest, SlowCloseDoesNotCountItsOwnSuspension) {
  setenv("SPRAY_TIMEOUT_MS", "5000", 1);
  PeerProcess process([](PeerSide& side) {
    FabricNode sender(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
    std::array<std::byte, 256> name{};
    std::size_t name_size = name.size();
    fi_av_lookup(side.node.address_vector, side.peer, name.data(), &name_size);
    fi_send(sender.endpoint, "", 0, nullptr, sender.insert_name(name.data()), nullptr);
    side.control.send_value(0);
    side.control.send_value(fi_close(&std::exchange(sender.endpoint, nullptr)->fid));
  });
  PeerSide& side = *process.side;
  side.control.receive_value<int>();
  for (int index = 0; index < 45; ++index) {
    std::this_thread::sleep_for(5ms);
    process.child->pause_process();
    std::this_thread::sleep_for(220ms);
    process.child->resume_process();
  }

  side.post_receive({});
  ASSERT_EQ(side.poll_for_value(), 0);
  EXPECT_EQ(side.node.wait_for_entry().err, 0);
}

TEST_F(ProviderFailureOrderTest, UnnamedPeerFailsReceivesFromAnySourceOnce) {
  PeerProcess process([](PeerSide& side) {
    side.wait_for_other_side();
    const fi_msg_tagged message{nullptr, nullptr, 0, FI_ADDR_UNSPEC, 0, 0, &side, 0};
    for (const std::uint64_t flags : {std::uint64_t{0}, std::uint64_t{FI_PEEK}}) {
      fi_trecvmsg(side.node.endpoint, &message, flags);
      side.control.send_value(side.node.wait_for_entry().err);
    }
  });
  PeerSide& side = *process.side;
  side.control.receive_value<int>();
  process.child->pause_process();
  side.post_send({});
  ASSERT_EQ(side.node.wait_for_entry().err, FI_ETIMEDOUT);
  process.child->resume_process();
  side.control.send_value(0);

  EXPECT_EQ(side.poll_for_value(), FI_ETIMEDOUT);
  EXPECT_EQ(side.poll_for_value(), FI_ENOMSG);
}

enum class FirstUse : std::uint8_t { kWrite, kDirectedReceive, kRemoval };

class ProviderFirstUseTest : public ProviderFailureOrderTest,
                             public testing::WithParamInterface<FirstUse> {};

TEST_P(ProviderFirstUseTest, PostsNoWritePastOneThatHasTimedOut) {
  PeerProcess process([](PeerSide& side) {
    side.post_send({});
    // The success of this write shows that the request for a ring has arrived.
    fi_write(side.node.endpoint, nullptr, 0, nullptr, side.peer, 0, side.peer_key, nullptr);
    side.node.wait_for_entry();
    side.wait_for_other_side();
    side.poll_for_value();
    side.control.send_value(static_cast<int>(side.memory[0]));
  });
  PeerSide& side = *process.side;
  time_out_write(process, [&] { side.node.poll_queue(); });  // It offers the ring.

  if (GetParam() == FirstUse::kDirectedReceive) {
    const fi_msg message{nullptr, nullptr, 0, side.peer, nullptr, 0};
    ASSERT_EQ(fi_recvmsg(side.node.endpoint, &message, 0), 0);
  } else if (GetParam() == FirstUse::kRemoval) {
    std::array<std::byte, 256> name{};
    std::size_t size = name.size();
    ASSERT_EQ(fi_av_lookup(side.node.address_vector, side.peer, name.data(), &size), 0);
    ASSERT_EQ(fi_av_remove(side.node.address_vector, &side.peer, 1, 0), 0);
    side.peer = side.node.insert_name(name.data());
  }
  ASSERT_EQ(fi_write(side.node.endpoint, "x", 1, nullptr, side.peer, 0, side.peer_key, &side), 0);

  fi_cq_err_entry entry{};
  do {
    entry = side.node.wait_for_entry();
  } while (entry.op_context != &side);
  EXPECT_EQ(entry.err, FI_ETIMEDOUT);
  side.control.send_value(0);
  EXPECT_EQ(side.control.receive_value<int>(), 0);
}

INSTANTIATE_TEST_SUITE_P(Operation, ProviderFirstUseTest,
                         testing::Values(FirstUse::kWrite, FirstUse::kDirectedReceive,
                                         FirstUse::kRemoval));

}  // namespace
}  // namespace spray::test
