#include <gtest/gtest.h>

#include "test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr NicId kOtherSender = 1;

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

TEST_F(FairShareTest, ShareIsProportionalToTheBacklog) {
  post_write(kSender, kMebibyte);
  post_write(kOtherSender, 3 * kMebibyte);
  EXPECT_EQ(collect_divisors(100us).at(8), 4);
}

TEST_F(FairShareTest, ShortWriteGetsASixteenthOfTheEqualShare) {
  post_write(kOtherSender, 4 * kMebibyte);
  collect_divisors(10us);
  post_write(kSender, 1);
  EXPECT_EQ(collect_divisors(100us).at(0), 32);
}

TEST_F(FairShareTest, SenderCountsBetweenItsWrites) {
  post_write(kSender, kMebibyte);
  for (std::uint64_t offset = 0; offset < kMebibyte; offset += 4096) {
    post_write(kOtherSender, 4096, offset);
  }
  EXPECT_EQ(collect_divisors(100us).at(8), 2);
}

TEST_F(FairShareTest, DeadSenderLosesItsShare) {
  post_write(kOtherSender, 4 * kMebibyte);
  collect_divisors(10us);
  disconnect_nic(kOtherSender);
  post_write(kSender, kMebibyte);
  EXPECT_EQ(collect_divisors(11ms).at(8), 5);
  post_write(kSender, kMebibyte);
  EXPECT_EQ(collect_divisors(100us).at(8), 1);
}

}  // namespace
}  // namespace spray::transport
