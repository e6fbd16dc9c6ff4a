#include "host/udp/parallel_receiver.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

// Each datagram holds its offset in `memory_`, and the bytes for it.
class ParallelReceiverTest : public testing::Test {
 protected:
  static constexpr std::size_t kPayloadSize = 20'000;
  static constexpr std::size_t kDatagramCount = 32;  // Default socket buffers hold them.

  static backend::Options make_options() {
    // Other processes can send late datagrams to reused ports of 127.0.0.1.
    const std::string local_address = make_process_loopback_address(getpid());
    spray_options options{};
    options.addresses = local_address.c_str();
    return backend::resolve_options(options);
  }

  // Returns whether a helper has run the handler.
  bool run_round() {
    const EndpointAddress& address = sockets_.get_address();
    std::vector<std::byte> bytes(sizeof(std::size_t) + kPayloadSize);
    for (std::size_t index = 0; index < kDatagramCount; ++index) {
      const std::size_t offset = index * kPayloadSize;
      std::memcpy(bytes.data(), &offset, sizeof(offset));
      std::memcpy(&bytes[sizeof(offset)], &source_[offset], kPayloadSize);
      socket_.send_datagram(bytes, address.ports[index % address.plane_count],
                            address.ip_addresses[0]);
    }
    std::ranges::fill(memory_, std::byte{0});
    bool has_used_helper = false;
    std::vector<std::size_t> offsets;
    const auto handle_datagrams = [&](std::span<const ReceivedDatagram> datagrams) {
      has_used_helper |= HelperThreads::get_thread_index() != 0;
      parallel_receiver_.finish_placements();
      for (const std::size_t offset : offsets) {
        EXPECT_EQ(memory_[offset + kPayloadSize - 1], source_[offset + kPayloadSize - 1]);
      }
      for (const ReceivedDatagram& datagram : datagrams) {
        std::memcpy(&offsets.emplace_back(), datagram.bytes.data(), sizeof(std::size_t));
        parallel_receiver_.place_payload(reinterpret_cast<std::uintptr_t>(&memory_[offsets.back()]),
                                         datagram.bytes.last(kPayloadSize));
      }
    };
    while (offsets.size() < kDatagramCount && std::chrono::steady_clock::now() < deadline_) {
      parallel_receiver_.receive_planes(receiver_.poll_planes(), handle_datagrams);
    }
    EXPECT_TRUE(memory_ == source_);
    return has_used_helper;
  }

  const WallTime deadline_ = std::chrono::steady_clock::now() + test::kTestTimeout;
  const std::vector<std::byte> source_ = test::generate_bytes(kDatagramCount * kPayloadSize, 1);
  std::vector<std::byte> memory_{source_.size()};
  const PlaneSockets sockets_{make_options(), 1};
  BatchReceiver receiver_{sockets_};
  HelperThreads threads_{4};
  ParallelReceiver parallel_receiver_{receiver_, threads_, 1392};
  LoopbackSocket socket_;
};

TEST_F(ParallelReceiverTest, HelpersPlaceALongMessageWithinItsRounds) {
  while (!run_round()) {
    ASSERT_FALSE(HasFailure());
    parallel_receiver_.record_delivery(1 << 20);
  }
}

TEST_F(ParallelReceiverTest, ShortMessagesStayOnTheCallingThread) {
  for (int round = 0; round < 20; ++round) {
    parallel_receiver_.record_delivery(memory_.size());
    ASSERT_FALSE(run_round());
  }
}

}  // namespace
}  // namespace spray::udp
