// The end of a group's member, whose own datagrams are lost while its peer's arrive.

#include <gmock/gmock.h>

#include <future>

#include "host/collectives/group.hpp"
#include "relay.hpp"
#include "support/api_host.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using messaging::EndpointSettings;
using messaging::GroupEndpoint;
using messaging::Name;

// Above the deadline of each wait, which therefore does not end by a timeout of libspray.
constexpr std::uint32_t kTimeoutMs = 90'000;
static_assert(std::chrono::milliseconds{kTimeoutMs} > test::kTestTimeout);

// The group of rank 0 has received a message, and its peer lacks the acknowledgement.
class OneWayOutageTest : public testing::Test {
 protected:
  void SetUp() override {
    // This makes the relay the group's route to the peer.
    run_transfer({.send = collectives::Message{1, {}}});
    receive_message(first_send_);  // It needs an answer.
    wait_until([&] { return first_send_.is_done.load(); });
    relay_.set_filter([](Relay::Datagram& datagram) { datagram.copy_count = 0; });
    receive_message(last_send_);
  }

  void wait_until(const std::function<bool()>& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
    while (!is_done()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      peer_.make_progress(1ms);
    }
  }

  void receive_message(messaging::Request& send) {
    constexpr std::uint32_t kDataOfRankOne = 1 << 8;  // As ScheduleRunner marks a transfer.
    ASSERT_TRUE(peer_.post_send(group_name_, 0, {}, send, kDataOfRankOne));
    run_transfer({.receive = collectives::Message{1, {}}});
  }

  void run_transfer(collectives::Step step) {
    const auto result = std::make_shared<std::promise<std::exception_ptr>>();
    std::future error = result->get_future();
    collectives::Job job;
    job.tag = 0;
    job.phases = {[step = std::move(step)] { return collectives::make_single_step(step); }};
    job.finish = [result](const std::exception_ptr& failure) { result->set_value(failure); };
    group_.submit_job(std::move(job));
    ASSERT_NO_FATAL_FAILURE(
        wait_until([&] { return error.wait_for(0s) == std::future_status::ready; }));
    ASSERT_FALSE(error.get());
  }

  const EndpointSettings settings_ = EndpointSettings::read_environment(nullptr, kTimeoutMs);
  messaging::Request first_send_;
  messaging::Request last_send_;
  GroupEndpoint peer_{settings_};
  Relay relay_{peer_.get_name().expand_address()};
  Name group_name_;
  collectives::Group group_{
      0, 1, settings_, [this](const Name& name) {
        group_name_ = name;
        return std::vector{
            name, Name::make_name(relay_.get_address(), peer_.get_name().get_contact_key())};
      }};
};

TEST_F(OneWayOutageTest, AbortDoesNotWaitForTheTimeout) {
  const std::future result = std::async(std::launch::async, [&] { group_.abort_group("test"); });

  EXPECT_EQ(result.wait_for(test::kTestTimeout), std::future_status::ready);
}

TEST_F(OneWayOutageTest, SlowCloseWaitsUntilThePeerHasItsAcknowledgement) {
  const std::future result = std::async(std::launch::async, [&] { group_.close_group("test"); });

  EXPECT_EQ(result.wait_for(3s), std::future_status::timeout);
  relay_.set_filter([](Relay::Datagram&) {});
  wait_until([&] { return last_send_.is_done.load(); });
}

TEST_F(OneWayOutageTest, SlowAbortEndsACloseThatHasBegun) {
  const std::future close = std::async(std::launch::async, [&] { group_.close_group("test"); });
  ASSERT_EQ(close.wait_for(2s), std::future_status::timeout);

  const std::future abort = std::async(std::launch::async, [&] { group_.abort_group("test"); });

  EXPECT_EQ(abort.wait_for(test::kTestTimeout), std::future_status::ready);
}

TEST(AbortTest, DoesNotRepeatTheReportToAnEndedPeer) {
  const EndpointSettings settings = EndpointSettings::read_environment(nullptr, 500);
  const Name ended_peer = GroupEndpoint(settings).get_name();
  messaging::CompletionList completions;
  messaging::ProgressThread progress_thread([] { return false; }, false);
  messaging::Messenger messenger(settings, completions, completions, progress_thread);
  messenger.post_receive({.buffer = {}, .kind = messaging::OperationKind::kReceive}, &ended_peer);
  const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;

  messenger.abort_channels(test::kTestTimeout);

  EXPECT_LT(std::chrono::steady_clock::now(), deadline);
}

}  // namespace
}  // namespace spray::udp
