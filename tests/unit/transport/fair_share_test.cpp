#include <gtest/gtest.h>

#include "test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr NicId kOtherSender = 1;

TEST(CompactNumberTest, DecodesTheIntegerPartOfEveryValue) {
  for (std::uint16_t bits = 0; bits <= CompactNumber::encode(0x1p64F).bits; ++bits) {
    const CompactNumber number{bits};
    ASSERT_EQ(number.decode_integer(), static_cast<std::uint64_t>(number.decode()));
  }
  EXPECT_EQ(CompactNumber::encode(-5).decode_integer(), 1);
}

TEST(CompactNumberTest, RoundsDownByLessThanAThousandth) {
  for (std::uint64_t value = 1; value <= 2048; ++value) {
    EXPECT_EQ(CompactNumber::encode(static_cast<float>(value)).decode_integer(), value);
  }
  EXPECT_EQ(CompactNumber::encode(4099).decode(), 4096);
  EXPECT_EQ(CompactNumber::encode(0).decode(), 1);
  EXPECT_EQ(CompactNumber::encode(1e30F).decode(), 0x1p63F);
}

// Records the share divisors that kSender is told.
class FairShareTest : public testing::Test {
 protected:
  FairShareTest() {
    network_.set_filter([this](TestPacket& packet) {
      const PacketHeader& header = packet.stripe.header;
      if (header.kind == PacketKind::kAck && header.destination == kSender) {
        divisors_.push_back(header.ack.share_divisor.decode());
      }
      return header.source != disconnected_nic_;
    });
  }

  void post_write(NicId source, std::uint64_t size, std::uint64_t offset = 0) {
    network_.post_write(source, TestNetwork::make_request(kReceiver, offset, size));
  }
  void disconnect_nic(NicId nic) { disconnected_nic_ = nic; }
  std::vector<float> collect_divisors(Picoseconds duration) {
    divisors_.clear();
    network_.run_for(duration);
    return divisors_;
  }

 private:
  TestNetwork network_{{.timeout = 5ms}};
  std::vector<float> divisors_;
  NicId disconnected_nic_ = kNoIndex;
};

TEST_F(FairShareTest, ShorterBacklogGetsTheSmallerShare) {
  post_write(kSender, kMebibyte);
  post_write(kOtherSender, 3 * kMebibyte);
  const float divisor = collect_divisors(100us).at(1);
  EXPECT_GT(divisor, 2.2);
  EXPECT_LT(divisor, 4);
}

TEST_F(FairShareTest, SenderCountsBetweenItsWrites) {
  post_write(kSender, kMebibyte);
  for (std::uint64_t offset = 0; offset < kMebibyte; offset += 4096) {
    post_write(kOtherSender, 4096, offset);
  }
  EXPECT_NEAR(collect_divisors(100us).at(1), 2, 0.1);
}

TEST_F(FairShareTest, DeadSenderLosesItsShare) {
  post_write(kOtherSender, 4 * kMebibyte);
  collect_divisors(10us);
  disconnect_nic(kOtherSender);
  post_write(kSender, kMebibyte);
  EXPECT_GT(collect_divisors(300us).at(1), 2);
  post_write(kSender, kMebibyte);
  EXPECT_NEAR(collect_divisors(100us).at(1), 1, 0.1);
}

// Beside a long write, a short one has 5/16 of the rate, or 15/16 with high priority.
TEST(SenderShareTest, SmallWriteBehindALargeOneDoesNotChangeTheShares) {
  for (const Priority priority : {Priority::kNormal, Priority::kHigh}) {
    TestNetwork network({}, 3);
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte - 8));
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 4 * kMebibyte - 8, 8));
    WriteRequest request = TestNetwork::make_request(4, 0, kMebibyte / 2);
    request.priority = priority;
    network.post_write(kSender, request);
    const Profile& profile = network.get_profile();
    const double share = priority == Priority::kHigh ? 15.0 / 16 : 5.0 / 16;
    const double turn_count = profile.count_packets(request.size) / share / profile.stripe_size + 2;
    network.run_for(profile.round_trip + static_cast<int>(turn_count) * profile.packet_time);
    EXPECT_EQ(network.get_completions(kSender).size(), 1);
    EXPECT_EQ(network.get_completions(4).size(), 1);
  }
}

}  // namespace
}  // namespace spray::transport
