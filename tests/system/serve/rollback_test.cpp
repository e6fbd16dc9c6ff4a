// Clients see one history of faults, whatever workers are lost.

#include <gmock/gmock.h>

#include <csignal>

#include "scenario/quantity.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

// One long step between hosts without a client, so that the simulation is slow to catch up.
constexpr const char* kScenario = R"(
[transport]
timeout = "100us"
[[traffic]]
pattern = "permutation"
hosts = "1-6"
size = "1GiB"
)";

class RollbackTest : public testing::Test {
 protected:
  static constexpr std::size_t kWriteSize = std::size_t{256} << 10;

  spray_write_status complete_write() {
    sender_.endpoint.reset_peer(peer_);
    return sender_.complete_write(make_write(peer_, ReceiverProcess::kKey, 0, {}));
  }

  void advance_clock(std::chrono::nanoseconds duration) {
    wait_until([&, end_time = sender_.endpoint.get_time() + duration] {
      return sender_.endpoint.get_time() >= end_time;
    });
  }

  // Returns the fault's start.
  Picoseconds take_receiver_down(const char* duration) {
    const std::string output = cluster_.run_command(
        "inject", {"target=nic", "nic=15", "kind=down", std::string("duration=") + duration});
    constexpr std::string_view kPrefix = "injected at ";
    return parse_duration(output.substr(kPrefix.size(), output.find(':') - kPrefix.size()));
  }

  // Returns as soon as the sender has heard of the rollback to time 0.
  void lose_worker() {
    cluster_.pause_worker(1);
    sender_.endpoint.reset_peer(peer_);
    sender_.endpoint.post_write(make_write(peer_, ReceiverProcess::kKey, 0, {}));
    cluster_.signal_worker(1, SIGKILL);
    ASSERT_EQ(sender_.wait_for_statuses(1).front(), SPRAY_WRITE_HOST_CRASHED);
  }

  ServeProcess cluster_{kScenario, {"--workers=2", "--checkpoint-interval=0s"}};
  ReceiverProcess receiver_{cluster_.make_options("15"), kWriteSize};
  Host sender_{0, cluster_.make_options("0")};
  spray_peer peer_ = sender_.endpoint.connect_peer(receiver_.address);
};

TEST_F(RollbackTest, KeepsDrainOfClient) {
  const auto count_sent_packets = [this] {
    const std::uint64_t earlier_count = sender_.endpoint.get_plane_evidence()[0].sent_packets;
    const std::vector source = generate_bytes(kWriteSize, 1);
    sender_.endpoint.reset_peer(peer_);
    EXPECT_EQ(sender_.complete_write(make_write(peer_, ReceiverProcess::kKey, 0, source)),
              SPRAY_WRITE_OK);
    return sender_.endpoint.get_plane_evidence()[0].sent_packets - earlier_count;
  };
  advance_clock(1ms);
  sender_.endpoint.plan_drain({0, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 0, 3'600'000'000'000});
  ASSERT_EQ(count_sent_packets(), 0);

  lose_worker();
  EXPECT_EQ(count_sent_packets(), 0);
}

TEST_F(RollbackTest, KeepsFaultInForce) {
  advance_clock(1ms);
  take_receiver_down("1h");
  advance_clock(100us);
  ASSERT_EQ(complete_write(), SPRAY_WRITE_TIMEOUT);

  lose_worker();
  EXPECT_EQ(complete_write(), SPRAY_WRITE_TIMEOUT);
}

TEST_F(RollbackTest, CompletesWriteAfterTimeOfItsPost) {
  advance_clock(1ms);
  lose_worker();
  const std::chrono::nanoseconds post_time = sender_.endpoint.get_time();

  EXPECT_EQ(complete_write(), SPRAY_WRITE_OK);
  EXPECT_GT(sender_.endpoint.get_time(), post_time);
}

TEST_F(RollbackTest, InjectsNoFaultBeforeTimeThatClientsHaveSeen) {
  advance_clock(2ms);
  lose_worker();
  const std::chrono::nanoseconds time = sender_.endpoint.get_time();

  EXPECT_GE(take_receiver_down("1ms"), time);
}

TEST_F(RollbackTest, KeepsDeadClientSilent) {
  receiver_.process->kill_process();
  ASSERT_EQ(complete_write(), SPRAY_WRITE_TIMEOUT);

  lose_worker();
  EXPECT_EQ(complete_write(), SPRAY_WRITE_TIMEOUT);
}

TEST_F(RollbackTest, RejectsWriteToClosedClient) {
  peer_ = sender_.endpoint.connect_peer(Endpoint(cluster_.make_options("14")).get_address());
  ASSERT_EQ(complete_write(), SPRAY_WRITE_INVALID_KEY);

  lose_worker();
  EXPECT_EQ(complete_write(), SPRAY_WRITE_INVALID_KEY);
}

}  // namespace
}  // namespace spray::test
