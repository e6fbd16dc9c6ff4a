// What a channel buffers, and what an exception on the network thread does.

#include <gtest/gtest.h>

#include <thread>

#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {
namespace {

class NetworkLimitsTest : public testing::Test {
 protected:
  template <typename Value>
  static std::optional<Value> wait_for_value(Mailbox<Value>& mailbox) {
    return mailbox.wait_for_value({}, Clock::now() + std::chrono::seconds{60});
  }

  ChannelHandlers make_client_handlers() {
    return {[this](Bytes message) { replies_.push_value(std::move(message)); },
            [this](CloseReason reason, const std::string&) { client_reasons_.push_value(reason); }};
  }

  ChannelPointer send_first_message(const Address& address, Bytes message) {
    ChannelPointer channel = client_.connect_to(address, {}, make_client_handlers());
    channel->send_message(std::move(message));
    return channel;
  }

  static void echo_message(const ChannelPointer& channel, Bytes message) {
    channel->send_message(std::move(message));
  }

  // Returns the log of the echo server at `address`, which answers a new channel after the close.
  std::string close_and_capture_log(const ChannelPointer& channel, const Address& address) {
    testing::internal::CaptureStderr();
    channel->close();
    send_first_message(address, Bytes(2));
    EXPECT_EQ(wait_for_value(replies_), Bytes(2));
    return testing::internal::GetCapturedStderr();
  }

  // The listener logs a close without a request from this age of the connection.
  static constexpr std::chrono::seconds kMinLoggedAge{4};
  const Address any_address_{"127.0.0.1", 0};
  Mailbox<Bytes> replies_;
  Mailbox<CloseReason> client_reasons_;
  Mailbox<CloseReason> server_reasons_;
  Network server_{make_credentials("")};
  Network client_{make_credentials("")};
};

TEST_F(NetworkLimitsTest, ReportsFailedAllocationToChannelsAndGoesOn) {
  const Address address = server_.listen_at(any_address_, echo_message);
  send_first_message(address, Bytes(1));
  ASSERT_TRUE(wait_for_value(replies_));

  client_.post_task([] { throw std::bad_alloc(); });
  EXPECT_EQ(wait_for_value(client_reasons_), CloseReason::kOutOfMemory);
  send_first_message(address, Bytes(2));
  EXPECT_EQ(wait_for_value(replies_), Bytes(2));
}

TEST_F(NetworkLimitsTest, KeepsListeningAfterExceptionInHandler) {
  const Address address =
      server_.listen_at(any_address_, [](const ChannelPointer& channel, Bytes message) {
        message.at(1) = std::byte{0};
        echo_message(channel, std::move(message));
      });
  testing::internal::CaptureStderr();
  send_first_message(address, Bytes(1));
  EXPECT_EQ(wait_for_value(client_reasons_), CloseReason::kDisconnected);
  send_first_message(address, Bytes(2));
  EXPECT_EQ(wait_for_value(replies_), Bytes(2));
  const std::string log = testing::internal::GetCapturedStderr();
  EXPECT_EQ(log.find("has not arrived"), std::string::npos) << log;
}

TEST_F(NetworkLimitsTest, DoesNotLogLateCloseAfterRequest) {
  const Address address = server_.listen_at(any_address_, echo_message);
  const ChannelPointer channel = send_first_message(address, Bytes(1));
  ASSERT_TRUE(wait_for_value(replies_));
  std::this_thread::sleep_for(kMinLoggedAge);

  EXPECT_EQ(close_and_capture_log(channel, address), "");
}

TEST_F(NetworkLimitsTest, DoesNotLogEarlyCloseWithoutRequest) {
  const Address address = server_.listen_at(any_address_, echo_message);
  const Clock::time_point start_time = Clock::now();
  const auto read_attempts = std::make_shared<Mailbox<bool>>();  // They follow the handshake.
  ChannelHandlers handlers = make_client_handlers();
  handlers.is_congested = [read_attempts] {
    read_attempts->push_value(true);
    return false;
  };
  const ChannelPointer channel = client_.connect_to(address, {}, std::move(handlers));
  ASSERT_TRUE(wait_for_value(*read_attempts));

  const std::string log = close_and_capture_log(channel, address);
  EXPECT_TRUE(log.empty() || Clock::now() - start_time >= kMinLoggedAge) << log;
}

TEST_F(NetworkLimitsTest, ClosesChannelOfOversizedFirstMessage) {
  const Address address = server_.listen_at(any_address_, echo_message, 1000);
  send_first_message(address, Bytes(std::size_t{3} << 20));
  EXPECT_EQ(wait_for_value(client_reasons_), CloseReason::kDisconnected);
  EXPECT_TRUE(replies_.is_empty());
}

TEST_F(NetworkLimitsTest, ClosesOnlyChannelWhoseMessageExceedsFreeMemory) {
  constexpr std::size_t kFreeSize = std::size_t{48} << 20;
  Network server(make_credentials(""), [](std::uint64_t size) { return size <= kFreeSize; });
  const Address address =
      server.listen_at(any_address_, [this](const ChannelPointer& channel, const Bytes&) {
        channel->set_handlers({[channel](const Bytes&) { channel->send_message(Bytes(1)); },
                               [this](CloseReason reason, const std::string&) {
                                 server_reasons_.push_value(reason);
                               }});
      });
  const ChannelPointer other_channel = send_first_message(address, Bytes(1));

  send_first_message(address, Bytes(1))->send_message(Bytes(2 * kFreeSize));

  ASSERT_EQ(wait_for_value(server_reasons_), CloseReason::kOutOfMemory);
  other_channel->send_message(Bytes(kFreeSize));
  EXPECT_EQ(wait_for_value(replies_), Bytes(1));
  EXPECT_TRUE(server_reasons_.is_empty());
}

TEST(FreeMemoryTest, IsThatOfTheMachine) {
  EXPECT_TRUE(has_free_memory(std::uint64_t{1} << 20));
  EXPECT_FALSE(has_free_memory(std::uint64_t{1} << 60));
}

TEST_F(NetworkLimitsTest, RefusesUnexpectedMessageBeforeItsEnd) {
  Mailbox<std::string> descriptions;
  const Address address =
      server_.listen_at(any_address_, [&](const ChannelPointer& channel, const Bytes&) {
        ChannelHandlers handlers = make_refusing_handlers();
        handlers.handle_close = [&](CloseReason, const std::string& text) {
          descriptions.push_value(text);
        };
        channel->set_handlers(std::move(handlers));
      });
  send_first_message(address, Bytes(1))->send_message(Bytes(std::size_t{3} << 20));
  EXPECT_EQ(wait_for_value(descriptions), "a message exceeds the limit of 0 bytes");
  server_.stop_thread();
}

TEST_F(NetworkLimitsTest, DropsPeerThatSendsAndDoesNotRead) {
  const Address address =
      server_.listen_at(any_address_, [this](const ChannelPointer& channel, const Bytes&) {
        channel->set_liveness({Milliseconds{50}, Milliseconds{500}});
        channel->set_handlers(
            {.handle_message = [](const Bytes&) {},
             .handle_close = [this](CloseReason reason,
                                    const std::string&) { server_reasons_.push_value(reason); },
             .max_queued_size = std::size_t{1} << 20});
        const auto message = std::make_shared<const Bytes>(std::size_t{1} << 20);
        for (int index = 0; index < 1024; ++index) {
          channel->send_shared_message(message);
        }
      });
  ChannelHandlers handlers = make_client_handlers();
  handlers.is_congested = [count = 0]() mutable { return count++ != 0; };
  client_.connect_to(address, {Milliseconds{10}, Milliseconds{600'000}}, std::move(handlers))
      ->send_message(Bytes(1));

  EXPECT_EQ(wait_for_value(server_reasons_), CloseReason::kTimeout);
}

}  // namespace
}  // namespace spray::cluster
