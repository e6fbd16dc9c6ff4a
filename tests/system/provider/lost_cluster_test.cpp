// An endpoint whose `spray serve` ends.

#include <gtest/gtest.h>

#include <thread>

#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

class ProviderLostClusterTest : public testing::Test {
 protected:
  ProviderLostClusterTest() { setenv("SPRAY_CLUSTER", cluster_.get_address().c_str(), 1); }
  void TearDown() override {
    if (outer_cluster_) {
      setenv("SPRAY_CLUSTER", outer_cluster_->c_str(), 1);
    } else {
      unsetenv("SPRAY_CLUSTER");
    }
  }

  // Returns when the endpoint of `node` has noticed: a registration waits for the cluster's reply.
  void end_cluster(FabricNode& node) {
    cluster_.kill_process();
    fid_mr* region = nullptr;
    if (fi_mr_reg(node.domain, nullptr, 0, FI_REMOTE_WRITE, 0, 0, 0, &region, nullptr) == 0) {
      fi_close(&region->fid);
    }
  }

  // Returns the entries that precede the error of the endpoint.
  static std::vector<fi_cq_err_entry> read_remaining_entries(const FabricNode& node) {
    std::vector<fi_cq_err_entry> entries;
    poll_until([&] {
      fi_cq_err_entry entry{};
      const ssize_t result = fi_cq_read(node.queue, &entry, 1);
      if (result == 1 || (result == -FI_EAVAIL && fi_cq_readerr(node.queue, &entry, 0) == 1)) {
        entries.push_back(entry);
      }
      return result == -FI_EIO;
    });
    return entries;
  }

  std::optional<std::string> outer_cluster_ = std::getenv("SPRAY_CLUSTER") == nullptr
                                                  ? std::optional<std::string>{}
                                                  : std::getenv("SPRAY_CLUSTER");
  ServeProcess cluster_{"", {"--workers=1", "--worker-timeout=60s"}};
};

// The announcement matches a receive whose buffer can no longer be registered.
TEST_F(ProviderLostClusterTest, DeliversConfirmedMessageBehindAnnouncement) {
  PeerProcess process([](PeerSide& side) {
    side.post_send({});
    side.node.wait_for_entry();
    side.wait_for_other_side();
    side.post_send({}, FI_MATCH_COMPLETE);
    side.post_send({});
    side.control.send_value(side.node.wait_for_entry().err);
    pause();
  });
  PeerSide& side = *process.side;
  side.post_receive({});
  side.node.wait_for_entry();
  side.node.is_polled = false;
  side.wait_for_other_side();
  ASSERT_EQ(side.control.receive_value<int>(), 0);
  end_cluster(side.node);
  side.post_receive({});
  side.post_receive({});

  const std::vector entries = read_remaining_entries(side.node);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].err, FI_EIO);
  EXPECT_EQ(entries[1].err, 0);
}

TEST_F(ProviderLostClusterTest, FindsConfirmedMessageWithPeekAndFirstDirectedReceive) {
  PeerProcess process([](PeerSide& side) {
    const fi_msg_tagged message{nullptr, nullptr, 0, side.peer, 7, 0, &side, 0};
    fi_tsendmsg(side.node.endpoint, &message, FI_DELIVERY_COMPLETE);
    side.control.send_value(side.node.wait_for_entry().err);
    pause();
  });
  PeerSide& side = *process.side;
  ASSERT_EQ(side.poll_for_value(), 0);
  side.node.is_polled = false;
  end_cluster(side.node);

  fi_msg_tagged message{nullptr, nullptr, 0, FI_ADDR_UNSPEC, 7, 0, &side, 0};
  EXPECT_EQ(fi_trecvmsg(side.node.endpoint, &message, FI_PEEK), 0);
  message.addr = side.peer;
  EXPECT_EQ(fi_trecvmsg(side.node.endpoint, &message, 0), 0);
  EXPECT_EQ(fi_trecvmsg(side.node.endpoint, &message, FI_PEEK), -FI_EIO);
  const std::vector entries = read_remaining_entries(side.node);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].err, 0);
  EXPECT_EQ(entries[1].err, 0);
}

// AddressSanitizer detects a reply that refers to the closed region.
TEST_F(ProviderLostClusterTest, ClosesRegionWithOutstandingReplies) {
  constexpr int kReadCount = 1000;  // More than the completions of one poll of libspray.
  PeerProcess process([](PeerSide& side) {
    side.post_send({});
    side.node.wait_for_entry();
    side.wait_for_other_side();
    for (int index = 0; index < kReadCount; ++index) {
      fi_read(side.node.endpoint, &side.memory[index], 1, nullptr, side.peer, 0, side.peer_key,
              nullptr);
    }
    side.post_send({});
    side.control.send_value(side.node.wait_for_entry().err);
    pause();
  });
  PeerSide& side = *process.side;
  side.post_receive({});
  side.node.wait_for_entry();
  // A directed receive from another peer makes the next poll post a liveness check.
  FabricNode idle_peer;
  side.post_receive({}, side.node.insert_peer(idle_peer));
  side.node.poll_queue();
  side.wait_for_other_side();
  ASSERT_EQ(side.control.receive_value<int>(), 0);
  process.child->pause_process();
  side.post_receive({});
  ASSERT_EQ(side.node.wait_for_entry().err, 0);
  side.node.is_polled = idle_peer.is_polled = false;
  std::this_thread::sleep_for(600ms);
  end_cluster(side.node);

  side.node.close_regions();
  const std::vector entries = read_remaining_entries(side.node);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].err, FI_EIO);
}

}  // namespace
}  // namespace spray::test
