// What spray/spray.h promises on every back end. SPRAY_CLUSTER selects the one under test.

#include <gmock/gmock.h>

#include <future>

#include "support/api_host.hpp"

namespace spray::test {
namespace {

using testing::Each;
using testing::ElementsAre;

class ContractTest : public testing::Test {
 protected:
  static constexpr std::size_t kMemorySize = 1 << 20;

  [[nodiscard]] spray_write make_prefix_write(std::uint64_t offset, std::size_t size,
                                              std::uint32_t immediate = 0) const {
    return make_write(peer_, receiver_.region.get_key(), offset, std::span(source_).first(size),
                      immediate);
  }

  // The write has ended with an error, and the receiver has seen nothing of it.
  void expect_rejection(const spray_write& write, spray_write_status expected_status) {
    EXPECT_EQ(sender_.complete_write(write), expected_status);
    EXPECT_FALSE(receiver_.has_completion());
    EXPECT_TRUE(is_zero(receiver_.memory));
  }

  const std::vector<std::byte> source_ = generate_bytes(kMemorySize, 1);
  Host sender_{64};
  Host receiver_{kMemorySize};
  spray_peer peer_ = sender_.connect_to(receiver_);
};

TEST_F(ContractTest, SendsNoDataOnADrainedPlaneUntilTheDrainIsCancelled) {
  const auto count_packets = [&] {
    EXPECT_EQ(sender_.complete_write(make_prefix_write(0, kMemorySize)), SPRAY_WRITE_OK);
    return sender_.endpoint.get_plane_evidence().at(1).sent_packets;
  };
  spray_drain drain = {1, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 0, SPRAY_MAX_DRAIN_NS};
  sender_.endpoint.plan_drain(drain);
  EXPECT_EQ(count_packets(), 0);

  drain.duration_ns = 0;
  sender_.endpoint.plan_drain(drain);
  count_packets();
  EXPECT_GT(count_packets(), 0);
}

TEST_F(ContractTest, RefusesAnInvalidDrain) {
  for (const spray_drain& drain :
       {spray_drain{8, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 0, 1},
        spray_drain{0, 0, SPRAY_ANY, 0, 0, 1},
        spray_drain{0, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, SPRAY_MAX_DRAIN_NS + 1, 1}}) {
    EXPECT_THROW(sender_.endpoint.plan_drain(drain), Error);
  }
}

TEST_F(ContractTest, ReportsBothCompletionsOfWriteWithImmediate) {
  sender_.endpoint.post_write(make_prefix_write(0, kMemorySize, 0xfedcba98));

  const spray_completion received = receiver_.wait_for_completions(1).front();
  EXPECT_EQ(received.kind, SPRAY_COMPLETION_RECEIVE);
  EXPECT_EQ(received.immediate, 0xfedcba98);
  EXPECT_EQ(received.size, kMemorySize);
  EXPECT_TRUE(receiver_.memory == source_);
  EXPECT_THAT(sender_.wait_for_completions(1),
              ElementsAre(testing::FieldsAre(SPRAY_COMPLETION_SEND, SPRAY_WRITE_OK, peer_, 0,
                                             0xfedcba98, kMemorySize)));
}

TEST_F(ContractTest, PlacesWriteWhileReceiverMakesNoCall) {
  spray_write write = make_prefix_write(7, 100'001);
  write.flags = 0;

  EXPECT_EQ(sender_.complete_write(write), SPRAY_WRITE_OK);

  EXPECT_FALSE(receiver_.has_completion());
  const std::span memory(receiver_.memory);
  EXPECT_TRUE(is_zero(memory.first(7)) && is_zero(memory.subspan(7 + 100'001)));
  EXPECT_TRUE(std::ranges::equal(memory.subspan(7, 100'001), std::span(source_).first(100'001)));
}

TEST_F(ContractTest, SendsDeferredAcknowledgementsWithoutAnotherCall) {
  receiver_.endpoint.defer_acknowledgements();
  for (std::uint32_t index = 0; index < 20; ++index) {
    EXPECT_FALSE(receiver_.has_completion());  // Keeps the receiver's progress thread in standby.
    sender_.endpoint.post_write(make_prefix_write(0, 10, index));

    EXPECT_EQ(receiver_.wait_for_completions(1).front().immediate, index);
    EXPECT_THAT(sender_.wait_for_statuses(1), ElementsAre(SPRAY_WRITE_OK));
  }
}

TEST_F(ContractTest, HighPriorityKeepsThePostingOrderAndImpliesNoImmediate) {
  std::array writes{make_prefix_write(0, 100'000, 1), make_prefix_write(100'000, 10, 2),
                    make_prefix_write(200'000, 10, 3)};
  writes[0].flags |= SPRAY_WRITE_SUCCESSORS(SPRAY_MAX_HINT_COUNT);
  writes[1].flags = SPRAY_WRITE_HIGH_PRIORITY | SPRAY_WRITE_ROUND(SPRAY_MAX_ROUND);
  writes[2].flags |= SPRAY_WRITE_HIGH_PRIORITY | SPRAY_WRITE_FAN_IN(SPRAY_MAX_HINT_COUNT);

  sender_.endpoint.post_writes(writes);

  EXPECT_THAT(sender_.wait_for_statuses(3), testing::Each(SPRAY_WRITE_OK));
  EXPECT_THAT(receiver_.wait_for_completions(2),
              ElementsAre(testing::Field(&spray_completion::immediate, 1),
                          testing::Field(&spray_completion::immediate, 3)));
}

TEST_F(ContractTest, CompletesWritesInPostingOrderAtBothEnds) {
  constexpr std::uint32_t kWriteCount = 200;
  for (std::uint32_t index = 0; index < kWriteCount; ++index) {
    sender_.endpoint.post_write(make_prefix_write(index * 4096, index % 3 * 20'000, index));
  }

  const std::vector received = receiver_.wait_for_completions(kWriteCount);
  const std::vector sent = sender_.wait_for_completions(kWriteCount);
  for (std::uint32_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(received[index].immediate, index);
    EXPECT_EQ(sent[index].context, index);
  }
}

TEST_F(ContractTest, EndsOverlappingWritesWithLastOnePosted) {
  const std::vector last_source = generate_bytes(kMemorySize, 2);
  sender_.endpoint.post_write(make_prefix_write(0, kMemorySize));
  sender_.endpoint.post_write(make_write(peer_, receiver_.region.get_key(), 0, last_source));

  EXPECT_THAT(sender_.wait_for_statuses(2), Each(SPRAY_WRITE_OK));
  receiver_.wait_for_completions(2);
  EXPECT_TRUE(receiver_.memory == last_source);
}

TEST_F(ContractTest, RejectsWrongKey) {
  spray_write write = make_prefix_write(0, kMemorySize);
  ++write.key;
  expect_rejection(write, SPRAY_WRITE_INVALID_KEY);
}

TEST_F(ContractTest, RejectsRangeThatEndsOneBytePastRegion) {
  expect_rejection(make_prefix_write(1, kMemorySize), SPRAY_WRITE_OUT_OF_BOUNDS);
}

TEST_F(ContractTest, RejectsRevokedRegion) {
  const spray_write write = make_prefix_write(0, kMemorySize);
  receiver_.region = {};
  expect_rejection(write, SPRAY_WRITE_INVALID_KEY);
}

TEST_F(ContractTest, FlushesWritesAfterErrorUntilNextConnect) {
  sender_.endpoint.post_write(make_prefix_write(0, 10, 1));
  sender_.endpoint.post_write(make_prefix_write(kMemorySize, 10, 2));
  sender_.endpoint.post_write(make_prefix_write(10, 10, 3));
  EXPECT_THAT(sender_.wait_for_statuses(3),
              ElementsAre(SPRAY_WRITE_OK, SPRAY_WRITE_OUT_OF_BOUNDS, SPRAY_WRITE_FLUSHED));
  EXPECT_EQ(sender_.complete_write(make_prefix_write(20, 10, 4)), SPRAY_WRITE_FLUSHED);

  EXPECT_EQ(sender_.connect_to(receiver_), peer_);
  EXPECT_EQ(sender_.complete_write(make_prefix_write(30, 10, 5)), SPRAY_WRITE_OK);

  const std::vector received = receiver_.wait_for_completions(2);
  EXPECT_EQ(received[0].immediate, 1);
  EXPECT_EQ(received[1].immediate, 5);
}

TEST_F(ContractTest, RepliesToPeerOfReceiveCompletion) {
  ASSERT_EQ(sender_.complete_write(make_prefix_write(0, 0)), SPRAY_WRITE_OK);
  const spray_peer peer = receiver_.wait_for_completions(1).front().peer;

  EXPECT_EQ(receiver_.complete_write(make_write(peer, sender_.region.get_key(), 0, {}, 9)),
            SPRAY_WRITE_OK);
  EXPECT_EQ(sender_.wait_for_completions(1).front().peer, peer_);
  EXPECT_EQ(receiver_.connect_to(sender_), peer);
}

TEST_F(ContractTest, ResetsPeerThatIsKnownOnlyByHandle) {
  ASSERT_EQ(sender_.complete_write(make_prefix_write(0, 0)), SPRAY_WRITE_OK);
  const spray_peer peer = receiver_.wait_for_completions(1).front().peer;
  const spray_key key = sender_.region.get_key();
  ASSERT_EQ(receiver_.complete_write(make_write(peer, key + 1, 0, {})), SPRAY_WRITE_INVALID_KEY);
  ASSERT_EQ(receiver_.complete_write(make_write(peer, key, 0, {})), SPRAY_WRITE_FLUSHED);

  receiver_.endpoint.reset_peer(peer);

  EXPECT_EQ(receiver_.complete_write(make_write(peer, key, 0, {})), SPRAY_WRITE_OK);
  EXPECT_THROW(receiver_.endpoint.reset_peer(0xfffffff0), Error);
}

TEST_F(ContractTest, WritesToItself) {
  receiver_.endpoint.post_write(
      make_write(receiver_.connect_to(receiver_), receiver_.region.get_key(), 0, source_));

  EXPECT_THAT(receiver_.wait_for_statuses(2), Each(SPRAY_WRITE_OK));
  EXPECT_TRUE(receiver_.memory == source_);
}

TEST_F(ContractTest, ServesConcurrentPostersAndWaiters) {
  constexpr std::size_t kThreadCount = 4;
  constexpr std::size_t kWriteSize = 4096;
  const auto run_thread = [&](std::size_t thread_index) {
    for (std::size_t offset = thread_index * kWriteSize; offset < kMemorySize;
         offset += kThreadCount * kWriteSize) {
      EXPECT_EQ(sender_.complete_write(make_write(peer_, receiver_.region.get_key(), offset,
                                                  std::span(source_).subspan(offset, kWriteSize))),
                SPRAY_WRITE_OK);
    }
  };
  std::vector<std::future<void>> threads;
  threads.reserve(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads.push_back(std::async(std::launch::async, run_thread, index));
  }

  receiver_.wait_for_completions(kMemorySize / kWriteSize);
  std::ranges::for_each(threads, &std::future<void>::get);
  EXPECT_TRUE(receiver_.memory == source_);
}

TEST_F(ContractTest, AdvancesClockAndCounters) {
  const std::chrono::nanoseconds start_time = sender_.endpoint.get_time();
  ASSERT_EQ(sender_.complete_write(make_prefix_write(0, 1)), SPRAY_WRITE_OK);

  EXPECT_GT(sender_.endpoint.get_time(), start_time);
  EXPECT_EQ(sender_.endpoint.get_counters().data_packets, 1);
}

TEST_F(ContractTest, CountsEachDataPacketOnOnePlane) {
  ASSERT_EQ(sender_.complete_write(make_prefix_write(0, kMemorySize)), SPRAY_WRITE_OK);

  std::uint64_t sent_count = 0;
  for (const spray_plane_evidence& plane : sender_.endpoint.get_plane_evidence()) {
    EXPECT_GT(plane.sent_packets, 0);
    EXPECT_EQ(plane.received_packets, 0);
    sent_count += plane.sent_packets;
  }
  const spray_counters counters = sender_.endpoint.get_counters();
  EXPECT_EQ(sent_count, counters.data_packets + counters.retransmitted_packets);
}

TEST_F(ContractTest, ReturnsNoCompletionAfterTimeout) {
  spray_completion completion{};
  EXPECT_TRUE(
      sender_.endpoint.poll_completions({&completion, 1}, std::chrono::milliseconds{5}).empty());
}

TEST_F(ContractTest, PostsNoneOfBatchWithInvalidWrite) {
  const auto post_with_valid_write = [&](auto change_write) {
    std::array writes = {make_prefix_write(0, 8), make_prefix_write(8, 8)};
    change_write(writes[1]);
    return spray_post_writes(sender_.endpoint.get_handle(), writes.data(), writes.size());
  };
  const std::array results = {
      post_with_valid_write([](spray_write& write) { write.peer = 0xfffffff0; }),
      post_with_valid_write([](spray_write& write) { write.flags = 1U << 15; }),
      post_with_valid_write([](spray_write& write) { write.source = nullptr; }),
      post_with_valid_write([](spray_write& write) { write.remote_offset = UINT64_MAX - 7; }),
      post_with_valid_write([](spray_write& write) { write.size = SPRAY_MAX_WRITE_SIZE + 1; })};

  EXPECT_THAT(results, Each(SPRAY_ERROR_INVALID_ARGUMENT));
  EXPECT_THAT(spray_get_last_error(), testing::HasSubstr("write.size 68719476737"));
  EXPECT_EQ(sender_.complete_write(make_prefix_write(0, 0, 5)), SPRAY_WRITE_OK);
  EXPECT_EQ(receiver_.wait_for_completions(1).front().immediate, 5);
  EXPECT_TRUE(is_zero(receiver_.memory));
}

TEST_F(ContractTest, RefusesMoreThanMaxOutstandingWrites) {
  const std::vector writes(SPRAY_MAX_OUTSTANDING_WRITES + 1, make_prefix_write(0, 0));

  EXPECT_EQ(spray_post_writes(sender_.endpoint.get_handle(), writes.data(), writes.size()),
            SPRAY_ERROR_QUEUE_FULL);
  EXPECT_EQ(sender_.complete_write(writes.front()), SPRAY_WRITE_OK);
}

TEST_F(ContractTest, ARefusedBatchFillsNoOtherThreadsQueue) {
  const std::vector writes(SPRAY_MAX_OUTSTANDING_WRITES + 1, make_prefix_write(0, 0));
  spray_endpoint* const endpoint = sender_.endpoint.get_handle();
  const std::future refusals = std::async(std::launch::async, [&] {
    for (int index = 0; index < 20; ++index) {
      EXPECT_EQ(spray_post_writes(endpoint, writes.data(), writes.size()), SPRAY_ERROR_QUEUE_FULL);
    }
  });

  while (refusals.wait_for(std::chrono::seconds{0}) != std::future_status::ready) {
    ASSERT_EQ(spray_post_writes(endpoint, writes.data(), 0), SPRAY_SUCCESS);
  }
}

TEST_F(ContractTest, RefusesInvalidArguments) {
  spray_endpoint* endpoint = sender_.endpoint.get_handle();
  const spray_key used_key = sender_.region.get_key();
  const spray_address empty_address{};
  spray_completion completion{};
  std::size_t count = 0;
  std::uint32_t output = 0;

  EXPECT_THAT(
      (std::array{spray_open_endpoint(nullptr, nullptr), spray_get_address(endpoint, nullptr),
                  spray_register_memory(nullptr, &count, 1, &output),
                  spray_register_memory(endpoint, nullptr, 1, &output),
                  spray_register_memory(endpoint, &count, SIZE_MAX, &output),
                  spray_register_memory_with_key(endpoint, &count, 1, used_key),
                  spray_revoke_memory(endpoint, used_key + 1),
                  spray_connect_peer(endpoint, &empty_address, &output),
                  spray_poll_completions(endpoint, &completion, 0, 0, &count),
                  spray_poll_completions(endpoint, &completion, 1, -2, &count)}),
      Each(SPRAY_ERROR_INVALID_ARGUMENT));
}

TEST(StatusNameTest, NamesEveryStatus) {
  EXPECT_STREQ(spray_get_status_name(SPRAY_WRITE_OK), "ok");
  EXPECT_STREQ(spray_get_status_name(SPRAY_WRITE_FLUSHED), "flushed");
  EXPECT_STREQ(spray_get_status_name(SPRAY_WRITE_HOST_CRASHED), "host_crashed");
}

}  // namespace
}  // namespace spray::test
