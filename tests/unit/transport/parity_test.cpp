#include <gtest/gtest.h>

#include <set>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

// 401 packets, which get eight rows. The last one is short.
constexpr std::uint64_t kWriteSize = 400 * 4096 + 123;

std::uint32_t compute_rank(std::vector<unsigned> columns) {
  std::uint32_t rank = 0;
  for (auto pivot = columns.begin(); pivot != columns.end(); ++pivot) {
    rank += *pivot != 0 ? 1 : 0;
    std::for_each(pivot + 1, columns.end(),
                  [&](unsigned& column) { column = std::min(column, column ^ *pivot); });
  }
  return rank;
}

TEST(ParityCodeTest, RepairsAStripeOrEightPacketsOfOnePlane) {
  for (std::uint32_t first = 0; first < 300; ++first) {
    for (const std::uint32_t stride : {1, 8}) {
      std::vector<unsigned> columns;
      for (std::uint32_t index = 0; index < 8; ++index) {
        columns.push_back(get_parity_column(first + index * stride));
      }
      EXPECT_EQ(compute_rank(columns), 8) << first;
    }
  }
}

TEST(ParityCodeTest, RepairsAnyThreeOf127Packets) {
  for (std::uint32_t second = 1; second < 127; ++second) {
    for (std::uint32_t third = second + 1; third < 127; ++third) {
      ASSERT_EQ(
          compute_rank({get_parity_column(0), get_parity_column(second), get_parity_column(third)}),
          3);
    }
  }
}

class ParityTest : public testing::Test {
 protected:
  ParityTest() {
    network_.enable_parity_decoding();
    network_.set_filter([this](TestPacket& packet) {
      const bool is_dropped = packet.is_data() && !is_parity(packet.stripe.header) &&
                              lost_indices_.erase(packet.get_packet_index()) != 0;
      return !is_dropped && filter_(packet);
    });
  }

  // Returns the time until the sender's completion, in steps of 100 ns.
  Picoseconds run_write(std::uint64_t size = kWriteSize) {
    std::ranges::fill(network_.get_memory(kReceiver), 0);
    const Picoseconds start_time = network_.get_time();
    const std::size_t earlier_count = network_.get_completions(kSender).size();
    network_.post_write(kSender, TestNetwork::make_request(kReceiver, 0, size));
    while (network_.get_completions(kSender).size() == earlier_count &&
           network_.get_time() < start_time + 1ms) {
      on_tick_();
      network_.run_for(100ns);
    }
    const Picoseconds duration = network_.get_time() - start_time;
    EXPECT_TRUE(network_.run_until_idle(100ms));
    EXPECT_EQ(network_.get_statuses(kSender), std::vector(earlier_count + 1, WriteStatus::kOk));
    EXPECT_EQ(network_.get_completions(kReceiver).size(), earlier_count + 1);
    EXPECT_TRUE(network_.is_range_copied(kSender, kReceiver, 0, size));
    EXPECT_EQ(network_.get_memory(kReceiver).at(size), 0);
    return duration;
  }

  const Counters& get_counters(NicId nic) { return network_.get_endpoint(nic).get_counters(); }

  // The losses that the sender has observed and not cancelled.
  int count_observed_losses() {
    int count = 0;
    while (const auto observation = network_.get_endpoint(kSender).poll_route_observation()) {
      const auto plane_count = static_cast<int>(count_bits(observation->planes));
      count += observation->kind == RouteObservation::Kind::kLost ? plane_count : 0;
      count -= observation->kind == RouteObservation::Kind::kSpuriousLoss ? plane_count : 0;
    }
    return count;
  }

  TestNetwork network_{{.initial_sequence = UINT32_MAX - 600}};
  std::set<std::uint32_t> lost_indices_;  // Of the packets whose next transmission is dropped.
  std::function<bool(TestPacket&)> filter_ = [](TestPacket&) { return true; };
  std::function<void()> on_tick_ = [] {};
};

TEST_F(ParityTest, HealthyWritesOfAStripeOrMoreGetOneToEightRows) {
  run_write(7 * 4096);
  EXPECT_EQ(get_counters(kSender).parity_packets, 0);
  run_write(8 * 4096);
  EXPECT_EQ(get_counters(kSender).parity_packets, 1);
  run_write();
  EXPECT_EQ(get_counters(kSender).parity_packets, 1 + 8);
  EXPECT_EQ(get_counters(kReceiver).spurious_packets, 0);
  EXPECT_EQ(count_observed_losses(), 0);
}

TEST_F(ParityTest, RepairsLossesWithoutDelayAndReportsThem) {
  const Picoseconds healthy_time = run_write();
  lost_indices_ = {381, 390, 399};
  EXPECT_LE(run_write(), healthy_time + 500ns);
  EXPECT_EQ(get_counters(kSender).retransmitted_packets, 0);
  EXPECT_EQ(count_observed_losses(), 3);
}

TEST_F(ParityTest, RepairsTheShortLastPacket) {
  lost_indices_ = {400};
  run_write();
  EXPECT_EQ(get_counters(kSender).retransmitted_packets, 0);
  EXPECT_EQ(count_observed_losses(), 1);
}

TEST_F(ParityTest, LonePacketGetsARowOnlyIfItsAckIsOverdue) {
  const Picoseconds healthy_time = run_write(100);
  EXPECT_EQ(get_counters(kSender).parity_packets, 0);
  lost_indices_ = {0};
  EXPECT_LE(run_write(100), 3 * healthy_time + 500ns);
  EXPECT_EQ(get_counters(kSender).parity_packets, 1);
  EXPECT_EQ(count_observed_losses(), 1);
}

TEST_F(ParityTest, RepairedLatePacketIsNeitherLostNorSpurious) {
  filter_ = [](TestPacket& packet) {
    packet.delay += packet.is_data() && packet.get_packet_index() == 395 ? 12us : 0us;
    return true;
  };
  EXPECT_LT(run_write(), 28us);
  EXPECT_EQ(get_counters(kReceiver).spurious_packets, 0);
  EXPECT_EQ(count_observed_losses(), 0);
}

TEST_F(ParityTest, ReplacesTheLastAck) {
  const Picoseconds healthy_time = run_write();
  const std::uint32_t end_sequence = network_.get_profile().config.initial_sequence + 2 * 401;
  bool has_dropped = false;
  filter_ = [&](TestPacket& packet) {
    const PacketHeader& header = packet.stripe.header;
    return header.kind != PacketKind::kAck || header.sequence != end_sequence ||
           std::exchange(has_dropped, true);
  };
  EXPECT_LE(run_write(), healthy_time + 500ns);
  EXPECT_TRUE(has_dropped);
}

TEST_F(ParityTest, CorruptRowsAreNotUsed) {
  lost_indices_ = {395};
  filter_ = [](TestPacket& packet) {
    packet.member.marks = is_parity(packet.stripe.header) ? PacketMarks::kCorruptPayload : 0;
    return true;
  };
  run_write();
  EXPECT_EQ(get_counters(kSender).retransmitted_packets, 1);
}

TEST_F(ParityTest, RetransmissionsCompleteABlockWithTooManyLosses) {
  lost_indices_ = {340, 345, 350, 355, 361, 366, 372, 377, 383, 394};
  run_write();
  EXPECT_GE(get_counters(kSender).retransmitted_packets, 2);
  EXPECT_EQ(get_counters(kReceiver).spurious_packets, 0);
}

TEST_F(ParityTest, DuplicatesDoNotEnterTheAccumulatorsTwice) {
  lost_indices_ = {390, 399};
  filter_ = [this](TestPacket& packet) {
    network_.inject_packet(packet);
    return true;
  };
  run_write();
  EXPECT_EQ(get_counters(kSender).retransmitted_packets, 0);
}

TEST_F(ParityTest, ALossProtectsLaterShortWritesAcrossIdleTime) {
  const Picoseconds healthy_time = run_write(100);
  lost_indices_ = {390};
  run_write();
  network_.run_for(1s);
  lost_indices_ = {0};
  EXPECT_LE(run_write(100), healthy_time + 500ns);
}

TEST_F(ParityTest, RestoredEndpointsContinueTheBlock) {
  lost_indices_ = {390, 399};
  on_tick_ = [this] {
    for (const NicId nic : {kSender, kReceiver}) {
      std::vector<std::byte> bytes;
      ArchiveWriter writer(bytes);
      writer(network_.get_endpoint(nic));
      network_.get_endpoint(nic) = Endpoint(network_.get_profile(), nic);
      ArchiveReader reader(bytes);
      reader(network_.get_endpoint(nic));
    }
  };
  run_write();
  EXPECT_EQ(get_counters(kSender).retransmitted_packets, 0);
}

TEST(ParityDecoderTest, EvictedBlockRepairsNothing) {
  const Profile profile(TransportConfig{}, HostNetwork{}, 1);
  SequenceTracker tracker(profile.sequence_range);
  for (const std::uint32_t other_count : {kParityAccumulatorCount - 1, kParityAccumulatorCount}) {
    ParityDecoder decoder;
    SequenceSet placed;
    std::vector<std::byte> repaired_bytes;
    const auto add_packet = [&](NicId source, std::uint32_t index, std::uint32_t row_count,
                                std::byte content) {
      PacketHeader header{};
      header.source = source;
      header.sequence = index;
      header.data.write_size = 3 * 4096;
      header.data.set_packet_index(index);
      header.data.parity_row_count = row_count & 0xfU;
      decoder.add_packet(profile, tracker, placed, header, 0, {{&content, 1}, 1},
                         [&](const PacketHeader& /*header*/, std::span<const std::byte> bytes) {
                           repaired_bytes.assign(bytes.begin(), bytes.end());
                         });
    };
    tracker.insert(placed, 0);
    for (NicId source = 0; source <= other_count; ++source) {
      add_packet(source, 0, 1, std::byte{1});
    }
    tracker.insert(placed, 1);
    add_packet(0, 1, 1, std::byte{2});
    add_packet(0, 0, DataFields::kIsParity, std::byte{7});
    EXPECT_EQ(repaired_bytes,
              std::vector(other_count < kParityAccumulatorCount ? 1 : 0, std::byte{4}));
  }
}

}  // namespace
}  // namespace spray::transport
