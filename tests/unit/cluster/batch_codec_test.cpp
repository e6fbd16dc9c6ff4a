#include "cluster/exchange/batch_codec.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "cluster/exchange/parcel_codec.hpp"
#include "fuzz/scenario_generator.hpp"
#include "scenario/parser.hpp"
#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

// Every field of `batch`, uncompressed.
Bytes dump_batch(const engine::Batch& batch) {
  const auto copy_span = [](auto span) { return std::vector(span.begin(), span.end()); };
  return serialize_values(batch.source_leaf, batch.destination_leaf, copy_span(batch.stripes),
                          copy_span(batch.packets), copy_span(batch.attachments),
                          copy_span(batch.loss_notices), copy_span(batch.messages));
}

TEST(BatchCodecTest, RestoresEveryBatchOfRandomScenarios) {
  std::size_t attachment_count = 0;
  std::size_t loss_notice_count = 0;
  for (std::uint64_t index = 1; index <= 55; ++index) {
    const std::uint64_t seed = index + (index > 40 ? fuzz::kFirstTieredSeed : 0);
    const engine::Model model(fuzz::generate_scenario(seed));
    BatchEncoder encoder;
    BatchDecoder decoder(model);
    visit_remote_batches(model, [&](const engine::Batch& batch) {
      encoder.clear_output();
      decoder.release_batches();
      const ByteSpan bytes = encoder.encode_batch(model, batch);
      const auto decoded_batches =
          decoder.decode_batches(batch.destination_leaf, std::array{bytes, bytes});
      ASSERT_EQ(decoded_batches.size(), 2);
      ASSERT_TRUE(dump_batch(*decoded_batches[0]) == dump_batch(batch)) << "seed " << seed;
      ASSERT_TRUE(dump_batch(*decoded_batches[1]) == dump_batch(batch)) << "seed " << seed;
      attachment_count += batch.attachments.size();
      loss_notice_count += batch.loss_notices.size();
    });
  }
  EXPECT_GT(attachment_count, 0);
  EXPECT_GT(loss_notice_count, 0);
}

TEST(BatchCodecTest, RestoresFieldsThatDefeatEveryPrediction) {
  const engine::Model model(parse_scenario(R"(
      fabric = {hosts = 8, nics_per_leaf = 16}
      traffic = [{pattern = "all-to-all", size = "1KiB"}])"));
  std::vector<transport::Stripe> stripes(2000);
  std::vector<fabric::Packet> packets;
  for (std::uint32_t index = 0; index < stripes.size(); ++index) {
    deserialize_values(make_bytes(sizeof(transport::Stripe), index), stripes[index]);
    transport::PacketHeader& header = stripes[index].header;
    header.source %= 64;
    header.destination = 16 + header.destination % 16;
    header.kind = static_cast<transport::PacketKind>(index % 3);
    header.plane_mask = index % 7 == 0 ? 0 : header.plane_mask;
    for (std::uint32_t member = 0; member < index % 11; ++member) {
      const std::uint64_t draw = hash_values(index, member);
      packets.push_back({.key = mix_bits(draw),
                         .stripe = index,
                         .plane = static_cast<std::uint8_t>(draw % 8),
                         .flags = static_cast<std::uint8_t>(
                             draw >> 8 & ~unsigned{fabric::PacketFlags::kHasAttachment}),
                         .port = static_cast<std::uint16_t>((draw >> 16) % 16)});
    }
  }
  engine::Batch batch;
  batch.destination_leaf = 1;
  batch.stripes = stripes;
  batch.packets = packets;
  BatchEncoder encoder;
  const ByteSpan bytes = encoder.encode_batch(model, batch);
  EXPECT_TRUE(dump_batch(*BatchDecoder(model).decode_batches(1, std::array{bytes}).front()) ==
              dump_batch(batch));
}

// Stripes whose packets are regular, or differ from that in one field of one packet.
struct NearlyRegularBatch {
  NearlyRegularBatch(const engine::Model& model, std::uint32_t stripe_count)
      : stripes(stripe_count) {
    const std::uint32_t plane_count = model.scenario.fabric.plane_count;
    for (std::uint32_t index = 0; index < stripe_count; ++index) {
      const std::uint64_t draw = hash_values(plane_count, index);
      const bool is_data = draw % 3 != 0;
      transport::PacketHeader& header = stripes[index].header;
      header.destination = 16 + index % 16;
      header.kind = is_data ? transport::PacketKind::kData : transport::PacketKind::kAck;
      const std::size_t first_index = packets.size();
      // The keys wrap around.
      fabric::OrderKey key = (mix_bits(draw) >> (16 + draw % 24)) - (std::uint64_t{1} << 30);
      for (std::uint64_t plane = draw % plane_count; plane < plane_count; plane += 1 + draw % 2) {
        header.plane_mask |= PlaneMask{1} << plane;
        packets.push_back({.key = key,
                           .stripe = index,
                           .plane = static_cast<std::uint8_t>(plane),
                           .flags = static_cast<std::uint8_t>(
                               is_data ? fabric::PacketFlags::kFullSize | (draw >> plane & 1)
                                       : fabric::PacketFlags::kControl),
                           .port = 0});
        key += draw_delay(model, hash_values(draw, plane)) << fabric::kSaltBitCount;
        if (!is_data && draw % 5 != 0) {
          break;
        }
      }
      fabric::Packet& packet = packets[first_index + (draw >> 8) % (packets.size() - first_index)];
      const std::uint64_t change = (draw >> 16) % 16;
      packet.key ^= change == 0 ? std::uint64_t{1} << (draw >> 24) % 64 : 0;
      packet.plane = change == 1 ? static_cast<std::uint8_t>(index % plane_count) : packet.plane;
      packet.flags ^= change == 2 ? fabric::PacketFlags::kTrimmed : 0;
      packet.port ^= change == 3 ? 1 : 0;
    }
    batch.destination_leaf = 1;
    batch.stripes = stripes;
    batch.packets = packets;
  }

  // Near the limits of a short delay and of a long one.
  static std::uint64_t draw_delay(const engine::Model& model, std::uint64_t draw) {
    const std::uint64_t unit = model.network.header_duration.count();
    const std::array<std::uint64_t, 6> sizes{0, unit, 127 * unit, 128 * unit, 12345, 1 << 23};
    const std::uint64_t size = sizes[draw % sizes.size()] + ((draw >> 8) % 4 == 0 ? -1 : 0);
    return (draw >> 16) % 2 == 0 ? size : -size;
  }

  std::vector<transport::Stripe> stripes;
  std::vector<fabric::Packet> packets;
  engine::Batch batch;
};

engine::Model make_model_with_planes(int plane_count) {
  return engine::Model(parse_scenario(fmt::format(R"(
      fabric = {{hosts = 8, nics_per_leaf = 16, planes = {}}}
      traffic = [{{pattern = "all-to-all", size = "1KiB"}}])",
                                                  plane_count)));
}

TEST(BatchCodecTest, RestoresNearlyRegularPacketsOnAnyNumberOfPlanes) {
  for (const int plane_count : {1, 2, 8, 9, 16, 32}) {
    const engine::Model model = make_model_with_planes(plane_count);
    const NearlyRegularBatch input(model, 4000);
    BatchEncoder encoder;
    const ByteSpan bytes = encoder.encode_batch(model, input.batch);
    EXPECT_TRUE(dump_batch(*BatchDecoder(model).decode_batches(1, std::array{bytes}).front()) ==
                dump_batch(input.batch))
        << plane_count << " planes";
  }
}

TEST(BatchCodecTest, RefusesEveryTruncatedBatch) {
  const engine::Model model = make_model_with_planes(8);
  NearlyRegularBatch input(model, 20);
  const std::array messages{nic::LeafMessage::make_activation(Picoseconds{5}, 1, 2, 3)};
  input.batch.messages = messages;
  BatchEncoder encoder;
  const ByteSpan bytes = encoder.encode_batch(model, input.batch);
  BatchDecoder decoder(model);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    const Bytes prefix(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
    EXPECT_THROW(decoder.decode_batches(1, std::array{ByteSpan(prefix)}), RunError) << size;
  }
}

TEST(ParcelCodecTest, EachLeafGetsItsBatchesFromEarlyAndLateParcels) {
  const engine::Model model(parse_scenario(R"(
      fabric = {hosts = 8, nics_per_leaf = 16}
      traffic = [{pattern = "all-to-all", size = "64KiB"}])"));
  const std::vector<std::uint32_t> leaf_owners{1, 0, 0, 1};
  constexpr std::size_t kMinEarlySize = 1000;
  ParcelWriter writer(leaf_owners, 2);
  std::vector<Parcel> parcels;
  std::multiset<std::uint64_t> expected_dumps;
  visit_remote_batches(model, [&](const engine::Batch& batch) {
    expected_dumps.insert(compute_checksum(dump_batch(batch)));
    for (const Parcel& parcel : writer.add_batches(
             encode_batches(model, {&batch, 1}), [](std::uint32_t) { return true; },
             kMinEarlySize)) {
      EXPECT_GE(parcel.contents.size(), kMinEarlySize);
      EXPECT_EQ(parcel.destination, leaf_owners[batch.destination_leaf]);
      parcels.push_back(parcel);
    }
  });
  EXPECT_GT(parcels.size(), 2);
  std::ranges::move(writer.take_parcels(), std::back_inserter(parcels));
  EXPECT_TRUE(writer.take_parcels().empty());

  ParcelReader reader(model, 2);
  std::multiset<std::uint64_t> dumps;
  for (const std::uint32_t leaf : reader.set_parcels(parcels)) {
    for (auto batches = reader.take_batches(leaf, leaf % 2); !batches.empty();
         batches = reader.take_batches(leaf, leaf % 2)) {
      for (const engine::Batch* batch : batches) {
        dumps.insert(compute_checksum(dump_batch(*batch)));
      }
    }
  }
  EXPECT_TRUE(dumps == expected_dumps);
}

TEST(BatchCodecTest, PacksAnAllToAllIntoAQuarterOfItsSizeInMemory) {
  const engine::Model model(parse_scenario(R"(
      fabric = {hosts = 8, nics_per_leaf = 16}
      traffic = [{pattern = "all-to-all", size = "256KiB"}])"));
  BatchEncoder encoder;
  std::size_t encoded_size = 0;
  std::size_t memory_size = 0;
  visit_remote_batches(model, [&](const engine::Batch& batch) {
    encoded_size += encoder.encode_batch(model, batch).size();
    memory_size += batch.stripes.size_bytes() + batch.packets.size_bytes();
  });
  EXPECT_LT(encoded_size, memory_size / 4);
}

}  // namespace
}  // namespace spray::cluster
