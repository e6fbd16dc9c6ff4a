#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Keeps a copy of every data packet, to deliver it again later.
class LatePacketTest : public ::testing::Test {
 protected:
  static constexpr MemoryKey kOtherKey = TestNetwork::kKey + 1;
  static constexpr std::uint64_t kWriteSize = 64 << 10;

  LatePacketTest() {
    network_.set_filter([this](TestPacket& packet) {
      if (packet.is_data()) {
        data_packets_.push_back(packet);
      }
      return filter_(packet);
    });
  }

  void post_write(std::uint64_t index, MemoryKey key) {
    WriteRequest request = TestNetwork::make_request(kReceiver, index * kWriteSize, kWriteSize);
    request.key = key;
    network_.post_write(kSender, request);
  }

  void register_region(MemoryKey key, std::uint64_t base_address, std::uint64_t size = kMebibyte) {
    ASSERT_TRUE(network_.get_endpoint(kReceiver).register_region(key, base_address, size));
  }

  void revoke_region(MemoryKey key) {
    ASSERT_TRUE(network_.get_endpoint(kReceiver).revoke_region(key));
  }

  void replay_data_packets() {
    for (const TestPacket& packet : data_packets_) {
      network_.inject_packet(packet);
    }
    ASSERT_TRUE(network_.run_until_idle());
  }

  TestNetwork network_;
  std::function<bool(TestPacket&)> filter_ = [](TestPacket&) { return true; };
  std::vector<TestPacket> data_packets_;
};

TEST_F(LatePacketTest, RejectedAndFlushedWritesStayUndeliveredAfterRegistration) {
  post_write(0, kOtherKey);
  post_write(1, TestNetwork::kKey);
  ASSERT_TRUE(network_.run_until_idle());
  ASSERT_THAT(network_.get_statuses(kSender),
              ElementsAre(WriteStatus::kInvalidKey, WriteStatus::kFlushed));
  const std::vector<std::uint8_t> expected_memory = network_.get_memory(kReceiver);

  register_region(kOtherKey, 0);
  replay_data_packets();
  EXPECT_THAT(network_.get_completions(kReceiver), IsEmpty());
  EXPECT_TRUE(network_.get_memory(kReceiver) == expected_memory);

  post_write(0, kOtherKey);
  post_write(1, TestNetwork::kKey);
  replay_data_packets();
  EXPECT_THAT(network_.get_completions(kReceiver), SizeIs(2));
  EXPECT_TRUE(network_.is_range_copied(kSender, kReceiver, 0, 2 * kWriteSize));
}

TEST_F(LatePacketTest, OutOfBoundsWriteStaysRejectedInALargerRegion) {
  register_region(kOtherKey, 0, kWriteSize - 1);
  post_write(0, kOtherKey);
  ASSERT_TRUE(network_.run_until_idle());
  ASSERT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kOutOfBounds));

  revoke_region(kOtherKey);
  register_region(kOtherKey, 0);
  replay_data_packets();
  EXPECT_THAT(network_.get_completions(kReceiver), IsEmpty());
}

TEST_F(LatePacketTest, RegistrationDuringARejectedWriteChangesNoByte) {
  filter_ = [](TestPacket& packet) {
    packet.delay += packet.is_data() && packet.get_packet_index() != 0 ? 50us : 0us;
    return true;
  };
  const std::vector<std::uint8_t> expected_memory = network_.get_memory(kReceiver);
  post_write(0, kOtherKey);
  network_.run_for(25us);
  register_region(kOtherKey, 0);
  ASSERT_TRUE(network_.run_until_idle());

  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kInvalidKey));
  EXPECT_TRUE(network_.get_memory(kReceiver) == expected_memory);
}

TEST_F(LatePacketTest, WriteIsNotDividedBetweenTwoRegionsOfOneKey) {
  filter_ = [this](TestPacket& packet) {
    return !packet.is_data() || packet.get_packet_index() != 3 || network_.get_time() > 25us;
  };
  post_write(0, TestNetwork::kKey);
  network_.run_for(25us);
  revoke_region(TestNetwork::kKey);
  register_region(TestNetwork::kKey, kMebibyte);
  const std::vector<std::uint8_t> expected_memory = network_.get_memory(kReceiver);
  ASSERT_TRUE(network_.run_until_idle());

  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kInvalidKey));
  EXPECT_THAT(network_.get_completions(kReceiver), IsEmpty());
  EXPECT_TRUE(network_.get_memory(kReceiver) == expected_memory);
}

TEST_F(LatePacketTest, RevocationFailsNeitherAPlacedWriteNorOneWithAnotherKey) {
  filter_ = [this](TestPacket& packet) {
    return !packet.is_data() || packet.stripe.header.data.key == kOtherKey ||
           packet.get_packet_index() != 3 || network_.get_time() > 25us;
  };
  register_region(kOtherKey, 0);
  post_write(0, TestNetwork::kKey);
  post_write(1, kOtherKey);
  network_.run_for(25us);
  revoke_region(kOtherKey);
  ASSERT_TRUE(network_.run_until_idle());

  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
}

TEST_F(LatePacketTest, DuplicateAtARestartedReceiverFailsNoLaterWrite) {
  post_write(0, TestNetwork::kKey);
  ASSERT_TRUE(network_.run_until_idle());
  network_.get_endpoint(kReceiver).reset();
  register_region(kOtherKey, 0);
  replay_data_packets();

  post_write(1, kOtherKey);
  ASSERT_TRUE(network_.run_until_idle());
  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
  EXPECT_THAT(network_.get_completions(kReceiver), SizeIs(2));
}

TEST_F(LatePacketTest, DuplicateAtARestartedReceiverFailsNoWritePostedBeforeItsLateAck) {
  filter_ = [this](TestPacket& packet) {
    if (packet.stripe.header.kind == PacketKind::kAck && network_.get_time() < 40us) {
      packet.delay += 40us;
    }
    return true;
  };
  post_write(0, TestNetwork::kKey);
  network_.run_for(20us);
  network_.get_endpoint(kReceiver).reset();
  register_region(kOtherKey, 0);
  network_.inject_packet(data_packets_.front());
  post_write(1, kOtherKey);

  ASSERT_TRUE(network_.run_until_idle(10ms));
  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
}

TEST_F(LatePacketTest, RestartedReceiverPlacesNoWriteThatItsPredecessorHasFlushed) {
  filter_ = [](TestPacket& packet) {
    const bool is_second_write = packet.is_data() && packet.stripe.header.data.immediate != 0;
    packet.delay += is_second_write ? 50us : 0us;
    return true;
  };
  post_write(0, kOtherKey + 1);
  network_.run_for(7us);  // The rejection is in flight.
  network_.get_endpoint(kReceiver).reset();
  register_region(kOtherKey, 0);
  WriteRequest request = TestNetwork::make_request(kReceiver, kWriteSize, kWriteSize);
  request.key = kOtherKey;
  request.peer_boot_count = 1;
  network_.post_write(kSender, request);
  const std::vector<std::uint8_t> expected_memory = network_.get_memory(kReceiver);
  ASSERT_TRUE(network_.run_until_idle());

  EXPECT_THAT(network_.get_statuses(kSender),
              ElementsAre(WriteStatus::kInvalidKey, WriteStatus::kFlushed));
  EXPECT_TRUE(network_.get_memory(kReceiver) == expected_memory);
}

TEST_F(LatePacketTest, RestartedReceiverRejectsAWrongKeyOfItsOwnBoot) {
  network_.get_endpoint(kReceiver).reset();
  WriteRequest request = TestNetwork::make_request(kReceiver, 0, kWriteSize);
  request.peer_boot_count = 1;
  network_.post_write(kSender, request);
  ASSERT_TRUE(network_.run_until_idle());

  EXPECT_THAT(network_.get_statuses(kSender), ElementsAre(WriteStatus::kInvalidKey));
}

}  // namespace
}  // namespace spray::transport
