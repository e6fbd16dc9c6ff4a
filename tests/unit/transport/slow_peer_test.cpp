#include <gtest/gtest.h>

#include <utility>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr NicId kSlowPeer = 4;

// kSender writes to kSlowPeer, which has a delay of 6 ms, and to kReceiver, which has none.
class SlowPeerTest : public ::testing::Test {
 protected:
  void SetUp() override {
    network_.set_filter([this](TestPacket& packet) {
      const NicId destination = packet.stripe.header.destination;
      packet.delay += destination == kSlowPeer ? 6ms : 0ms;
      return destination != kReceiver || filter_(packet);
    });
    for (std::uint64_t index = 0; index < 20; ++index) {
      network_.post_write(kSender, TestNetwork::make_request(kSlowPeer, index * 100, 100));
      network_.run_for(2ms);
    }
    network_.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
    network_.run_for(100us);
  }

  // Returns the time until the completion of a write to kReceiver, at most 100 ms.
  Picoseconds measure_write(WriteStatus expected_status) {
    const Picoseconds start_time = network_.get_time();
    std::size_t index = network_.get_completions(kSender).size();
    network_.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
    for (; network_.get_time() < start_time + 100ms; network_.run_for(10us)) {
      for (const auto& completions = network_.get_completions(kSender); index < completions.size();
           ++index) {
        if (completions[index].peer == kReceiver) {
          EXPECT_EQ(completions[index].status, expected_status);
          return network_.get_time() - start_time;
        }
      }
    }
    return 100ms;
  }

  TestNetwork network_{{.timeout = 10ms}, 3};
  std::function<bool(const TestPacket&)> filter_ = [](const TestPacket&) { return true; };
};

TEST_F(SlowPeerTest, DoesNotDelayTheRetransmissionToAnotherPeer) {
  filter_ = [has_loss = false](const TestPacket& packet) mutable {
    return !packet.is_data() || std::exchange(has_loss, true);
  };
  EXPECT_LT(measure_write(WriteStatus::kOk), 100us);
}

TEST_F(SlowPeerTest, DoesNotDelayTheTimeoutOfADeadPeer) {
  filter_ = [](const TestPacket&) { return false; };
  EXPECT_LT(measure_write(WriteStatus::kTimeout), 11ms);
}

TEST_F(SlowPeerTest, DoesNotDelayTheProgressTimeoutOfAnotherPeer) {
  filter_ = [](const TestPacket& packet) { return !packet.is_data(); };
  EXPECT_LT(measure_write(WriteStatus::kTimeout), 22ms);
}

}  // namespace
}  // namespace spray::transport
