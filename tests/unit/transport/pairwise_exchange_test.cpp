#include <gtest/gtest.h>

#include "base/archive.hpp"
#include "test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMemberCount = 6;
constexpr std::uint32_t kRoundCount = kMemberCount - 1;
constexpr std::uint64_t kWriteSize = 768 << 10;  // 8 us at the line rate.

bool is_slot_packet(const PacketHeader& header) {
  return header.kind == PacketKind::kDemand && (header.flags & HeaderFlags::kIsSlot) != 0;
}

// NIC i writes to NIC i + r in round r, with two writes open. NIC 0 starts 20 us late.
class PairwiseExchangeTest : public testing::Test {
 protected:
  struct Interval {
    Picoseconds begin = kNever;
    Picoseconds end{0};
  };

  PairwiseExchangeTest() {
    network_.set_filter([this](TestPacket& packet) {
      const PacketHeader& header = packet.stripe.header;
      if (packet.is_data() && header.data.write_size == kWriteSize) {
        Interval& interval = intervals_[{header.source, header.destination}];
        interval = {std::min(interval.begin, network_.get_time()), network_.get_time()};
      }
      return !is_dropped_(header);
    });
  }

  // Returns the time until `write_count` writes of the exchange have completed.
  Picoseconds run_exchange(std::size_t write_count = std::size_t{kMemberCount} * kRoundCount) {
    std::array<std::uint32_t, kMemberCount> posted_counts{};
    while (network_.get_time() < 2ms) {
      std::size_t total_count = 0;
      for (NicId nic = 0; nic < kMemberCount; ++nic) {
        const auto completed_count = static_cast<std::uint32_t>(
            std::ranges::count_if(network_.get_completions(nic), [](const Completion& completion) {
              return completion.kind == CompletionKind::kSend && completion.size == kWriteSize &&
                     completion.status == WriteStatus::kOk;
            }));
        total_count += completed_count;
        while (posted_counts.at(nic) < std::min(completed_count + 2, kRoundCount) &&
               (nic != 0 || network_.get_time() >= 20us)) {
          const std::uint32_t round = ++posted_counts.at(nic);
          WriteRequest request =
              TestNetwork::make_request((nic + round) % kMemberCount, 0, kWriteSize);
          request.exchange_round = static_cast<std::uint16_t>(round);
          network_.post_write(nic, request);
        }
      }
      if (total_count >= write_count) {
        break;
      }
      on_tick_();
      network_.run_for(1us);
    }
    return network_.get_time();
  }

  // The longest time for which a round was sent to a receiver before the end of the previous one.
  Picoseconds compute_max_overlap() {
    Picoseconds overlap{0};
    for (NicId receiver = 0; receiver < kMemberCount; ++receiver) {
      for (std::uint32_t round = 2; round <= kRoundCount; ++round) {
        const NicId sender = (receiver + kMemberCount - round) % kMemberCount;
        overlap = std::max(overlap, intervals_[{(sender + 1) % kMemberCount, receiver}].end -
                                        intervals_[{sender, receiver}].begin);
      }
    }
    return overlap;
  }

  TestNetwork network_{{}, 4};
  std::function<bool(const PacketHeader&)> is_dropped_ = [](const PacketHeader&) { return false; };
  std::function<void()> on_tick_ = [] {};
  std::map<std::pair<NicId, NicId>, Interval> intervals_;  // By sender and receiver.
};

TEST_F(PairwiseExchangeTest, RoundsReachEachReceiverInOrder) {
  EXPECT_LT(run_exchange(), 100us);
  EXPECT_LT(compute_max_overlap(), 3us);
}

TEST_F(PairwiseExchangeTest, LostRequestsAndRepliesAreRepeated) {
  is_dropped_ = [this](const PacketHeader& header) {
    const Picoseconds now = network_.get_time();
    return is_slot_packet(header) &&
           ((header.flags & HeaderFlags::kIsDemandReply) != 0 ? now < 50us : now < 25us);
  };
  EXPECT_LT(run_exchange(), 180us);
  EXPECT_LT(compute_max_overlap(), 3us);
}

TEST_F(PairwiseExchangeTest, WritesToLiveMembersDoNotWaitForTheTimeoutOfASilentOne) {
  is_dropped_ = [](const PacketHeader& header) {
    return header.source == 3 || header.destination == 3;
  };
  EXPECT_LT(run_exchange(std::size_t{kMemberCount - 1} * (kRoundCount - 1)), 500us);
}

TEST_F(PairwiseExchangeTest, OtherTrafficEndsTheOrderWithoutATimeout) {
  network_.post_write(7, TestNetwork::make_request(2, 0, 4 * kMebibyte));
  std::uint32_t refusal_count = 0;
  is_dropped_ = [&](const PacketHeader& header) {
    refusal_count += is_slot_packet(header) && (header.flags & HeaderFlags::kIsSlotRefused) != 0;
    return false;
  };
  EXPECT_LT(run_exchange(), 150us);
  EXPECT_GT(refusal_count, 0);
}

TEST_F(PairwiseExchangeTest, RestoredEndpointsKeepTheOrder) {
  on_tick_ = [this] {
    for (NicId nic = 0; nic < kMemberCount; ++nic) {
      std::vector<std::byte> bytes;
      ArchiveWriter writer(bytes);
      writer(network_.get_endpoint(nic));
      network_.get_endpoint(nic) = Endpoint(network_.get_profile(), nic);
      ArchiveReader reader(bytes);
      reader(network_.get_endpoint(nic));
    }
  };
  EXPECT_LT(run_exchange(), 100us);
  EXPECT_LT(compute_max_overlap(), 3us);
}

}  // namespace
}  // namespace spray::transport
