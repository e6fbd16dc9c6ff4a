// Small writes share packets, and keep the contract of single writes.

#include "host/udp/pack.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "host/udp/pack_receiver.hpp"
#include "host/udp/plane_predictor.hpp"
#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

class PackTest : public testing::Test {
 protected:
  static constexpr std::size_t kMemorySize = 40'000;

  static spray_options make_options() {
    spray_options options{};
    options.mtu = 1392;
    options.timeout_ms = 60'000;
    return options;
  }

  // The write `index` takes its bytes from that offset of `source_`.
  spray_write make_write(std::uint32_t index, std::uint64_t offset, std::size_t size) {
    return test::make_write(peer_, receiver_.region.get_key(), offset,
                            std::span(source_).subspan(index, size), index);
  }

  std::vector<spray_write> make_adjacent_writes(std::uint32_t count) {
    std::vector<spray_write> writes;
    for (std::uint32_t index = 0; index < count; ++index) {
      writes.push_back(make_write(index, std::uint64_t{8} * index, 8));
    }
    return writes;
  }

  // Expects the completions and the bytes of `writes`, in that order.
  void expect_delivery(std::span<const spray_write> writes) {
    for (const spray_write& write : writes) {
      std::memcpy(&expected_memory_[write.remote_offset], write.source, write.size);
      if ((write.flags & SPRAY_WRITE_WITH_IMMEDIATE) != 0) {
        const spray_completion completion = receiver_.wait_for_completions(1).front();
        ASSERT_EQ(completion.immediate, write.immediate);
        ASSERT_EQ(completion.size, write.size);
      }
    }
    EXPECT_FALSE(receiver_.has_completion());
    EXPECT_TRUE(receiver_.memory == expected_memory_);
  }

  const std::vector<std::byte> source_ = test::generate_bytes(kMemorySize, 1);
  std::vector<std::byte> expected_memory_{kMemorySize};
  std::optional<Relay> relay_;  // The close of the endpoints needs it.
  test::Host sender_{0, make_options()};
  test::Host receiver_{kMemorySize, make_options()};
  spray_peer peer_ =
      sender_.endpoint.connect_peer(relay_.emplace(receiver_.endpoint.get_address()).get_address());
};

TEST_F(PackTest, APacketCarriesManyWrites) {
  const std::vector writes = make_adjacent_writes(580);
  sender_.endpoint.post_writes(writes);

  const std::vector completions = sender_.wait_for_completions(writes.size());
  for (std::size_t index = 0; index < writes.size(); ++index) {
    ASSERT_THAT(completions[index],
                testing::FieldsAre(SPRAY_COMPLETION_SEND, SPRAY_WRITE_OK, peer_, 0, index, 8));
  }
  expect_delivery(writes);
  EXPECT_EQ(sender_.endpoint.get_counters().data_packets, 10);
}

TEST_F(PackTest, OverlappingWritesEndWithTheLastDespiteReorderingLossAndDamage) {
  relay_->set_filter([count = 0](Relay::Datagram& datagram) mutable {
    const std::uint64_t draw = hash_values(1, ++count);
    datagram.copy_count = draw % 10 == 0 ? 0 : 1 + (draw % 10 == 1 ? 1 : 0);
    datagram.delay = 1us * (mix_bits(draw) % 500);
    if (draw % 10 == 2) {
      datagram.bytes.back() ^= std::byte{1};
    }
  });
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    std::vector<spray_write> writes;
    for (std::uint32_t index = 0; index < 600; ++index) {
      const std::uint64_t draw = hash_values(seed, index);
      const std::size_t size = mix_bits(draw) % (draw % (10 + 50 * seed) == 0 ? 4000 : 200);
      writes.push_back(make_write(index, (draw >> 20) % (kMemorySize - size), size));
      writes.back().flags = (draw >> 8) % 2 == 0 || index == 599 ? SPRAY_WRITE_WITH_IMMEDIATE : 0;
    }
    if (seed % 2 == 0) {
      sender_.endpoint.post_writes(writes);
    } else {
      for (const spray_write& write : writes) {
        sender_.endpoint.post_write(write);
      }
    }

    ASSERT_THAT(sender_.wait_for_statuses(writes.size()), Each(SPRAY_WRITE_OK));
    ASSERT_NO_FATAL_FAILURE(expect_delivery(writes)) << seed;
  }
}

TEST_F(PackTest, AWriteOutOfBoundsFailsAlone) {
  for (const std::uint64_t offset : {kMemorySize - 7, kPackOffsetBit}) {
    std::vector writes = make_adjacent_writes(200);
    writes[70].remote_offset = offset;
    sender_.endpoint.post_writes(writes);

    EXPECT_THAT(sender_.wait_for_statuses(70), Each(SPRAY_WRITE_OK));
    EXPECT_THAT(sender_.wait_for_statuses(1), ElementsAre(SPRAY_WRITE_OUT_OF_BOUNDS));
    EXPECT_THAT(sender_.wait_for_statuses(129), Each(SPRAY_WRITE_FLUSHED));
    EXPECT_EQ(receiver_.wait_for_completions(70).back().immediate, 69);
    EXPECT_FALSE(receiver_.has_completion());
    EXPECT_TRUE(test::is_zero(std::span(receiver_.memory).last(8)));

    sender_.endpoint.reset_peer(peer_);
    writes[70].remote_offset = std::uint64_t{8} * 70;
    sender_.endpoint.post_writes(writes);
    EXPECT_THAT(sender_.wait_for_statuses(writes.size()), Each(SPRAY_WRITE_OK));
    expect_delivery(writes);
  }
}

TEST_F(PackTest, AnInvalidKeyFailsItsFirstWriteAndFlushesTheRest) {
  std::vector writes = make_adjacent_writes(6);
  writes[2].key = writes[3].key = ~writes[0].key;
  sender_.endpoint.post_writes(writes);

  EXPECT_THAT(sender_.wait_for_statuses(6),
              ElementsAre(SPRAY_WRITE_OK, SPRAY_WRITE_OK, SPRAY_WRITE_INVALID_KEY,
                          SPRAY_WRITE_FLUSHED, SPRAY_WRITE_FLUSHED, SPRAY_WRITE_FLUSHED));
  EXPECT_EQ(receiver_.wait_for_completions(2).back().immediate, 1);
  EXPECT_FALSE(receiver_.has_completion());
}

TEST_F(PackTest, HeldPostsLeaveWithoutAnotherCall) {
  const std::vector writes = make_adjacent_writes(50);
  for (const spray_write& write : writes) {
    sender_.endpoint.post_write(write);
  }
  expect_delivery(writes);
}

class PackReceiverTest : public testing::Test {
 protected:
  struct Payload {
    PackEntry entry;
    std::uint64_t value;
  };

  // Returns false if the pack is malformed.
  bool receive_pack(std::uint32_t sequence, const Payload& payload, std::uint32_t write_count = 1) {
    transport::PacketHeader header{};
    header.plane_mask = 1;
    header.flags = transport::HeaderFlags::kHasImmediate;
    header.sequence = sequence;
    header.data = {};
    header.data.write_size = sizeof(payload);
    header.data.immediate = write_count;
    const std::span bytes = std::as_bytes(std::span(&payload, 1));
    if (!PackReceiver::convert_header(header, bytes, /*is_intact=*/true)) {
      return false;
    }
    packs_.place_pack(header, reinterpret_cast<std::uintptr_t>(&word_) + header.data.remote_offset,
                      bytes);
    return true;
  }

  PackReceiver packs_;
  std::uint64_t word_ = 0;
};

TEST_F(PackReceiverTest, RefusesEntriesBeyondThePayloadAndOffsetsThatCouldOverflow) {
  EXPECT_FALSE(receive_pack(0, {{0, 9, 0, 0}, 1}));
  EXPECT_FALSE(receive_pack(0, {{0, 8, 0, 0}, 1}, /*write_count=*/2));
  EXPECT_FALSE(receive_pack(0, {{UINT64_MAX - 3, 8, 0, 0}, 1}));
  EXPECT_EQ(word_, 0);
}

TEST_F(PackReceiverTest, PlacesAPackAgainAfterAnEarlierOneUnlessItsRegionIsRevoked) {
  ASSERT_TRUE(receive_pack(1, {{0, 8, 0, 0}, 3}));
  ASSERT_TRUE(receive_pack(0, {{0, 8, 0, 0}, 2}));
  packs_.restore_order();
  EXPECT_EQ(word_, 3);

  packs_.handle_revocation(0);
  ASSERT_TRUE(receive_pack(UINT32_MAX, {{0, 8, 0, 0}, 1}));
  packs_.restore_order();
  EXPECT_EQ(word_, 1);
}

TEST(PlanePredictorTest, FollowsARotationOfSingleMessages) {
  PlanePredictor predictor(8);
  for (const std::uint32_t plane : {3, 4, 5, 6, 7, 0}) {
    EXPECT_FALSE(predictor.has_prediction());
    predictor.record_round(plane, 1);
  }
  EXPECT_TRUE(predictor.has_prediction());
  EXPECT_EQ(predictor.predict_plane(), 1);

  predictor.record_round(1, 2);
  EXPECT_FALSE(predictor.has_prediction());
}

}  // namespace
}  // namespace spray::udp
