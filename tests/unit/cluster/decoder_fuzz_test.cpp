// Mutation fuzzing: a decoder may accept or throw RunError, and nothing else. The sanitizer builds
// check its memory accesses. For a longer campaign, pass --gtest_shuffle and --gtest_repeat.

#include <gtest/gtest.h>

#include <random>

#include "cluster/coordinator/run_directory.hpp"
#include "cluster/exchange/detour_router.hpp"
#include "cluster/exchange/exchange.hpp"
#include "cluster/exchange/parcel_codec.hpp"
#include "cluster/protocol/peer_messages.hpp"
#include "fuzz/scenario_generator.hpp"
#include "net/channel/frame.hpp"
#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

constexpr int kMutantCount = 20'000;

class DecoderFuzzTest : public ::testing::Test {
 protected:
  // Returns how many mutants of `corpus` `decode` accepted.
  template <typename Function>
  int count_accepted_mutants(const std::vector<Bytes>& corpus, Function decode) {
    for (const Bytes& input : corpus) {
      decode(input);
    }
    int accepted_count = 0;
    for (int index = 0; index < kMutantCount; ++index) {
      const Bytes& input = corpus[random_() % corpus.size()];
      Bytes mutant = input;
      while (mutant == input || random_() % 2 == 0) {
        mutate_bytes(mutant);
      }
      try {
        decode(Bytes(mutant));  // A copy has no spare capacity to hide an overrun.
        ++accepted_count;
      } catch (const RunError&) {
        continue;
      }
    }
    return accepted_count;
  }

 private:
  void mutate_bytes(Bytes& bytes) {
    constexpr std::array<std::uint8_t, 5> kBoundaryValues{0, 1, 0x7f, 0x80, 0xff};
    const auto position =
        bytes.begin() + static_cast<std::ptrdiff_t>(random_() % (bytes.size() + 1));
    const auto end = position + std::min<std::ptrdiff_t>(bytes.end() - position, 1 + random_() % 9);
    switch (position == bytes.end() ? 0 : random_() % 5) {
      case 0:
        bytes.insert(position, static_cast<std::byte>(random_()));
        break;
      case 1:
        *position ^= static_cast<std::byte>(1U << random_() % 8);
        break;
      case 2:
        std::fill(position, end, std::byte{kBoundaryValues[random_() % kBoundaryValues.size()]});
        break;
      case 3:
        bytes.erase(position, end);
        break;
      default:
        bytes.erase(position, bytes.end());
    }
  }

  std::mt19937 random_{
      GTEST_FLAG_GET(shuffle)
          ? static_cast<unsigned>(::testing::UnitTest::GetInstance()->random_seed())
          : 1U};
};

TEST_F(DecoderFuzzTest, NoAlteredFrameYieldsAnotherMessage) {
  const std::vector<Bytes> messages{make_bytes(30, 1), make_bytes(0, 2), make_bytes(200, 3)};
  FrameEncoder encoder(Key{});
  Bytes stream;
  for (const Bytes& message : messages) {
    encoder.append_frame(message, stream);
  }
  const int accepted_count = count_accepted_mutants({stream}, [&](const Bytes& input) {
    const std::vector<Bytes> decoded = FrameDecoder(Key{}).decode_messages(input);
    ASSERT_LE(decoded.size(), messages.size());
    EXPECT_TRUE(std::equal(decoded.begin(), decoded.end(), messages.begin()));
  });
  EXPECT_LT(accepted_count, kMutantCount / 2);
}

TEST_F(DecoderFuzzTest, AcceptedBatchesStayInsideTheFabric) {
  for (const std::uint64_t seed : {3, 4}) {
    Scenario scenario = fuzz::generate_scenario(seed);
    scenario.job.payload = seed == 3 ? PayloadMode::kBytes : PayloadMode::kSynthetic;
    const engine::Model model(scenario);
    const std::vector<std::uint32_t> leaf_owners(model.topology.get_leaf_count());
    ParcelWriter writer(leaf_owners, 1);
    std::vector<Bytes> corpus{Bytes{}};
    visit_remote_batches(model, [&](const engine::Batch& batch) {
      const auto accept_leaf = [](std::uint32_t) { return true; };
      corpus.push_back(
          *writer.add_batches(encode_batches(model, {&batch, 1}), accept_leaf, 0).at(0).storage);
    });
    const auto check_batch = [&](const engine::Batch& batch) {
      for (const fabric::Packet& packet : batch.packets) {
        ASSERT_LT(packet.stripe, batch.stripes.size());
        ASSERT_LT(packet.plane, scenario.fabric.plane_count);
        ASSERT_LT(packet.port, scenario.fabric.spine_count);
        ASSERT_LT(batch.stripes[packet.stripe].header.destination, scenario.fabric.get_nic_count());
      }
    };
    ParcelReader reader(model, 1);
    const int accepted_count = count_accepted_mutants(corpus, [&](const Bytes& input) {
      for (const std::uint32_t leaf : reader.set_parcels({{0, input}})) {
        for (const engine::Batch* batch : reader.take_batches(leaf, 0)) {
          check_batch(*batch);
        }
      }
    });
    EXPECT_LT(accepted_count, kMutantCount);
  }
}

TEST_F(DecoderFuzzTest, NoAlteredImageOrRecordIsAccepted) {
  std::vector<Bytes> state{make_bytes(100, 1), Bytes(1000), make_bytes(100, 1)};
  const Bytes image = encode_image([&](ArchiveWriter& archive) { archive(state); });
  const auto decode_as = [&](std::uint64_t checksum, const Bytes& input) {
    decode_image({1, 1, checksum}, input, [&](ArchiveReader& archive) { archive(state); });
  };
  const std::uint64_t checksum = compute_checksum(image);
  EXPECT_EQ(
      count_accepted_mutants({image}, [&](const Bytes& input) { decode_as(checksum, input); }), 0);
  // With a matching checksum the mutants reach the decompressor and the archive.
  EXPECT_LT(count_accepted_mutants(
                {image}, [&](const Bytes& input) { decode_as(compute_checksum(input), input); }),
            kMutantCount);

  RunRecord record;
  record.injected_faults.resize(2);
  record.writer_state = image;
  EXPECT_EQ(count_accepted_mutants({encode_run_record(record)}, decode_run_record), 0);
}

TEST_F(DecoderFuzzTest, MessagesDecodeOrAreRefused) {
  const Bytes payload = make_bytes(20, 1);
  JoinRequest join;
  join.stored_images.resize(2);
  const auto fuzz_variant = [this]<typename Variant>(const std::vector<Variant>& messages) {
    std::vector<Bytes> corpus;
    std::ranges::transform(messages, std::back_inserter(corpus), encode_message<Variant>);
    EXPECT_LT(count_accepted_mutants(corpus, decode_message<Variant>), kMutantCount);
  };
  fuzz_variant(std::vector<CoordinatorRequest>{join, InjectRequest{{"kind=down", "a"}}});
  fuzz_variant(std::vector<PeerRequest>{OpenLink{1, 2, {}, {}, {}}, StoreImage{{}, payload}});
  fuzz_variant(std::vector<ReportBody>{StepFinished{1, {}, {{2, payload}}, {}},
                                       CheckpointSaved{{}, {{1, 2, {3, 4}}}, 0.0}});
}

TEST_F(DecoderFuzzTest, AnExchangeRefusesMessagesOutsideItsGrid) {
  const Routing routing = plan_routing(11, RoutingMode::kCube);
  std::vector<Bytes> corpus;
  const ExchangeHandlers handlers{[&](const std::vector<HopMessage>& messages) {
                                    for (const HopMessage& message : messages) {
                                      corpus.push_back(*message.contents);
                                    }
                                  },
                                  [](const std::vector<Bytes>&) { return Bytes{}; },
                                  {}};
  Exchange source(routing, 0, handlers);
  source.submit_parcels({{1, make_bytes(3, 2)}});
  source.submit_round({{}, {{1, make_bytes(3, 1)}, {4, {}}, {2, {}}}});
  corpus.push_back(serialize_values(HopHeader{0, 0, 2, 0}));  // A request for a copy.
  const auto handle_input = [&](const Bytes& input) {
    Exchange exchange(routing, 1, handlers);
    DetourRouter(exchange, {[](auto, const auto&) {}, [](auto, const auto&) {}, Clock::now})
        .handle_message(0, input);
  };
  EXPECT_LT(count_accepted_mutants(corpus, handle_input), kMutantCount);
}

}  // namespace
}  // namespace spray::cluster
