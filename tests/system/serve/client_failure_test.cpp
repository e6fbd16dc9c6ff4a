#include <gmock/gmock.h>

#include <thread>

#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Ne;

class ClientFailureTest : public testing::Test {
 protected:
  static constexpr std::size_t kWriteSize = 256 << 10;
  static constexpr std::size_t kWriteCount = 128;

  [[nodiscard]] spray_write make_slot_write(std::size_t index) const {
    return make_write(peer_, ReceiverProcess::kKey, index * kWriteSize, get_slot(source_, index));
  }

  static std::span<const std::byte> get_slot(std::span<const std::byte> memory, std::size_t index) {
    return memory.subspan(index * kWriteSize, kWriteSize);
  }

  [[nodiscard]] bool is_slot_placed(std::size_t index) const {
    return std::ranges::equal(get_slot(receiver_.memory, index), get_slot(source_, index));
  }

  // Returns once the simulated receiver has acknowledged the write, whose bytes are held up.
  void post_to_paused_receiver() {
    receiver_.process->pause_process();
    sender_.endpoint.post_write(make_slot_write(0));
    wait_until([&] { return sender_.endpoint.get_counters().data_packets >= kWriteSize / 4096; });
  }

  const std::vector<std::byte> source_ = generate_bytes(kWriteSize * kWriteCount, 1);
  ServeProcess cluster_{"", {"--workers=2", "--worker-timeout=3s"}};
  ReceiverProcess receiver_{cluster_.make_options("15"), source_.size()};
  Host sender_{0, cluster_.make_options("0")};
  spray_peer peer_ = sender_.endpoint.connect_peer(receiver_.address);
};

TEST_F(ClientFailureTest, SucceedsOnlyForBytesInKilledReceiver) {
  for (std::size_t index = 0; index < kWriteCount - 1; ++index) {
    sender_.endpoint.post_write(make_slot_write(index));
  }
  std::vector statuses = sender_.wait_for_statuses(8);
  receiver_.process->kill_process();
  sender_.endpoint.post_write(make_slot_write(kWriteCount - 1));
  std::ranges::copy(sender_.wait_for_statuses(kWriteCount - 8), std::back_inserter(statuses));

  const auto first_error =
      std::ranges::find_if(statuses, [](auto status) { return status != SPRAY_WRITE_OK; });
  ASSERT_NE(first_error, statuses.end());
  EXPECT_GE(first_error - statuses.begin(), 8);
  EXPECT_EQ(*first_error, SPRAY_WRITE_TIMEOUT);
  EXPECT_THAT(std::vector(first_error, statuses.end()), Each(Ne(SPRAY_WRITE_OK)));
  for (std::ptrdiff_t index = 0; index < first_error - statuses.begin(); ++index) {
    EXPECT_TRUE(is_slot_placed(index)) << index;
  }
}

TEST_F(ClientFailureTest, TimesOutInSimulatedTimeAtCrashedHost) {
  receiver_.process->kill_process();
  // The gateway may take the first write before it sees the connection end.
  EXPECT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_TIMEOUT);
  sender_.endpoint.connect_peer(receiver_.address);
  const std::chrono::nanoseconds start_time = sender_.endpoint.get_time();

  EXPECT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_TIMEOUT);
  EXPECT_GE(sender_.endpoint.get_time() - start_time, 100ms);
}

TEST_F(ClientFailureTest, HoldsSuccessUntilPausedReceiverHasBytes) {
  post_to_paused_receiver();
  EXPECT_FALSE(sender_.has_completion());

  receiver_.process->resume_process();
  EXPECT_EQ(sender_.wait_for_statuses(1).front(), SPRAY_WRITE_OK);
  EXPECT_TRUE(is_slot_placed(0));
}

TEST_F(ClientFailureTest, FailsAcknowledgedWriteIfReceiverStaysSilent) {
  post_to_paused_receiver();

  EXPECT_EQ(sender_.wait_for_statuses(1).front(), SPRAY_WRITE_TIMEOUT);
  EXPECT_TRUE(is_zero(receiver_.memory));
}

TEST_F(ClientFailureTest, ReportsNoRejectionBehindTimeout) {
  post_to_paused_receiver();
  sender_.endpoint.post_write(make_write(peer_, ReceiverProcess::kKey + 1, 0, {}));
  wait_until([&] { return sender_.endpoint.get_counters().data_packets > kWriteSize / 4096; });
  receiver_.process->kill_process();

  EXPECT_THAT(sender_.wait_for_statuses(2),
              testing::ElementsAre(SPRAY_WRITE_TIMEOUT,
                                   testing::AnyOf(SPRAY_WRITE_TIMEOUT, SPRAY_WRITE_FLUSHED)));
}

TEST_F(ClientFailureTest, KeepsWritesToEarlierClientFromSuccessorWithSameKey) {
  ASSERT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_OK);
  receiver_.process->kill_process();
  ASSERT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_TIMEOUT);
  Host successor(kWriteSize, cluster_.make_options("15"));
  successor.region = successor.endpoint.register_memory(successor.memory, ReceiverProcess::kKey);

  sender_.endpoint.connect_peer(receiver_.address);
  EXPECT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_TIMEOUT);
  EXPECT_TRUE(is_zero(successor.memory));

  const spray_peer earlier_peer = std::exchange(peer_, sender_.connect_to(successor));
  EXPECT_NE(peer_, earlier_peer);
  EXPECT_EQ(sender_.complete_write(make_slot_write(0)), SPRAY_WRITE_OK);
  EXPECT_TRUE(std::ranges::equal(successor.memory, get_slot(source_, 0)));
}

TEST_F(ClientFailureTest, FailsWritesAndCallsWhenClusterEnds) {
  post_to_paused_receiver();
  cluster_.kill_process();

  EXPECT_EQ(sender_.wait_for_statuses(1).front(), SPRAY_WRITE_HOST_CRASHED);
  const spray_write write = make_slot_write(0);
  EXPECT_EQ(spray_post_writes(sender_.endpoint.get_handle(), &write, 1), SPRAY_ERROR_SYSTEM);
  EXPECT_EQ(spray_reset_peer(sender_.endpoint.get_handle(), peer_), SPRAY_ERROR_SYSTEM);
  EXPECT_EQ(spray_connect_peer(sender_.endpoint.get_handle(), &receiver_.address, &peer_),
            SPRAY_ERROR_SYSTEM);
}

TEST_F(ClientFailureTest, FailsRegistrationThatWaitsWhenClusterEnds) {
  cluster_.pause_worker(0);
  cluster_.pause_worker(1);
  // A call that starts after the end must fail too, so the delay needs no precision.
  const std::jthread thread([&] {
    std::this_thread::sleep_for(100ms);
    cluster_.kill_process();
  });
  spray_key key = 0;
  EXPECT_EQ(spray_register_memory(sender_.endpoint.get_handle(), nullptr, 0, &key),
            SPRAY_ERROR_SYSTEM);
}

TEST_F(ClientFailureTest, RejectsWritesToClosedClientWhoseNicHasSuccessor) {
  peer_ = sender_.endpoint.connect_peer(Endpoint(cluster_.make_options("14")).get_address());
  const Endpoint successor(cluster_.make_options("14"));

  sender_.endpoint.post_writes(std::vector(2, make_write(peer_, ReceiverProcess::kKey, 0, {})));
  EXPECT_THAT(sender_.wait_for_statuses(2),
              testing::ElementsAre(SPRAY_WRITE_INVALID_KEY, SPRAY_WRITE_FLUSHED));
}

}  // namespace
}  // namespace spray::test
