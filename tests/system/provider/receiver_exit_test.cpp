// A receiver that exits without fi_close as soon as its receive has completed.

#include <gtest/gtest.h>
#include <unistd.h>

#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

// On `spray serve`, an exit discards the writes that the process has just posted. The parameter has
// the flags of the send.
class ProviderReceiverExitTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  ProviderReceiverExitTest() {
    if (const char* address = std::getenv("SPRAY_CLUSTER")) {
      outer_cluster_ = address;
    }
    setenv("SPRAY_CLUSTER", cluster_.get_address().c_str(), 1);
  }
  void TearDown() override {
    if (outer_cluster_) {
      setenv("SPRAY_CLUSTER", outer_cluster_->c_str(), 1);
    } else {
      unsetenv("SPRAY_CLUSTER");
    }
  }

  std::optional<std::string> outer_cluster_;
  ServeProcess cluster_{"", {"--workers=1", "--worker-timeout=60s"}};
};

TEST_P(ProviderReceiverExitTest, ReceivedSendBehindWriteSucceeds) {
  PeerProcess process([](PeerSide& side) {
    for (int index = 0; index < 2; ++index) {
      side.post_receive({});
      side.node.wait_for_entry();
    }
    _exit(0);
  });
  PeerSide& side = *process.side;
  side.post_send({});
  ASSERT_EQ(side.node.wait_for_entry().err, 0);

  ASSERT_EQ(fi_inject_write(side.node.endpoint, "", 1, side.peer, 0, side.peer_key), 0);
  side.post_send({}, GetParam());
  if (GetParam() == FI_TRANSMIT_COMPLETE) {
    wait_until([&] { return side.control.is_readable(); });  // No poll, so the probe is late.
  }
  EXPECT_EQ(side.node.wait_for_entry().err, 0);
}

INSTANTIATE_TEST_SUITE_P(CompletionLevels, ProviderReceiverExitTest,
                         testing::Values(FI_TRANSMIT_COMPLETE, FI_DELIVERY_COMPLETE,
                                         FI_MATCH_COMPLETE));

}  // namespace
}  // namespace spray::test
