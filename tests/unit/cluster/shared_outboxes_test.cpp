#include "cluster/exchange/shared_outboxes.hpp"

#include <gtest/gtest.h>

#include <array>

#include "cluster/exchange/batch_codec.hpp"
#include "scenario/parser.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint64_t kRegionSize = std::uint64_t{2} << 20;

class SharedOutboxesTest : public ::testing::Test {
 protected:
  [[nodiscard]] SharingSummary merge_summaries() const {
    SharingSummary summary = second.summarize_round();
    summary.merge(first.summarize_round());
    return summary;
  }

  void finish_rounds(int count) {
    for (int round = 0; round < count; ++round) {
      const SharingSummary summary = merge_summaries();
      first.finish_round(summary);
      second.finish_round(summary);
    }
  }

  const std::array<std::uint64_t, 2> sizes{kRegionSize, kRegionSize};
  SharedOutboxes first{sizes, 0};
  SharedOutboxes second{sizes, 1};
};

TEST_F(SharedOutboxesTest, ABatchIsReadInPlaceThroughAnotherMapping) {
  const engine::Model model(parse_scenario(R"(
      fabric = {hosts = 8, nics_per_leaf = 16}
      traffic = [{pattern = "all-to-all", size = "1KiB"}])"));
  finish_rounds(2);
  ASSERT_FALSE(second.get_memory().empty());
  auto* const stripe = new (second.allocate_bytes(sizeof(transport::Stripe))) transport::Stripe{};
  auto* const packet = new (second.allocate_bytes(sizeof(fabric::Packet))) fabric::Packet{};
  stripe->source_address = 11;
  packet->key = 22;
  const std::array<nic::LeafMessage, 3> messages{};
  engine::Batch batch;
  batch.stripes = {stripe, 1};
  batch.packets = {packet, 1};
  batch.messages = messages;
  BatchEncoder encoder;
  const std::array inputs{encoder.encode_batch(model, batch, second.get_memory())};

  BatchDecoder decoder(model);
  EXPECT_THROW(decoder.decode_batches(0, inputs), RunError);
  decoder.set_shared_memory(first.get_memory());
  const engine::Batch& result = *decoder.decode_batches(0, inputs).front();

  EXPECT_EQ(std::as_bytes(result.stripes).data(), first.get_memory().data() + kRegionSize);
  EXPECT_EQ(result.stripes.front().source_address, 11);
  ASSERT_EQ(result.packets.size(), 1);
  EXPECT_EQ(result.packets.front().key, 22);
  EXPECT_EQ(result.messages.size(), 3);
}

TEST_F(SharedOutboxesTest, TheHalvesAlternateAndDoNotOverflow) {
  finish_rounds(2);
  std::byte* const half = first.allocate_bytes(kRegionSize / 2);
  ASSERT_NE(half, nullptr);
  EXPECT_EQ(first.allocate_bytes(1), nullptr);
  finish_rounds(1);
  EXPECT_EQ(first.allocate_bytes(1), half + kRegionSize / 2);
  finish_rounds(1);
  EXPECT_EQ(first.allocate_bytes(1), half);
}

TEST_F(SharedOutboxesTest, NoOwnerSharesIfOneFindsAnotherFile) {
  SharingSummary summary = merge_summaries();
  second.finish_round(summary);
  ++summary.offers.at(1).token;
  first.finish_round(summary);
  finish_rounds(3);
  EXPECT_TRUE(first.get_memory().empty());
  EXPECT_TRUE(second.get_memory().empty());
}

}  // namespace
}  // namespace spray::cluster
