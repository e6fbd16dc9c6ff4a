#include "net/channel/network.hpp"

#include <gmock/gmock.h>

#include <latch>
#include <set>
#include <thread>

#include "net/channel/mailbox.hpp"
#include "net/channel/request.hpp"
#include "support/deadline.hpp"
#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Answers each connection's first message with the same bytes.
class EchoServer {
 public:
  explicit EchoServer(const Credentials& credentials) : network_(credentials) {
    address_ =
        network_.listen_at({"127.0.0.1", 0}, [](const ChannelPointer& channel, Bytes message) {
          channel->set_handlers({[](const Bytes&) {}, {}});
          channel->send_message(std::move(message));
        });
  }

  [[nodiscard]] Bytes request_echo(const Credentials& credentials, const Bytes& message) const {
    Network client(credentials);
    return send_request(client, address_, Liveness{}, message, Clock::time_point::max(), {});
  }

 private:
  test::Deadline deadline_;
  Network network_;
  Address address_;
};

TEST(NetworkTest, CarriesAMessageOfManyFrames) {
  const Bytes message = make_bytes(3'500'000, 1);
  const Credentials credentials = make_credentials("secret");
  EXPECT_TRUE(EchoServer(credentials).request_echo(credentials, message) == message);
}

TEST(NetworkTest, BulkChannelsKeepTheirOrderAndTheirHandlersThread) {
  constexpr std::size_t kMessageCount = 60;
  constexpr std::size_t kChannelCount = 3;
  const test::Deadline deadline;
  const auto make_message = [](std::size_t index) { return make_bytes(1 + index * 2000, index); };
  Mailbox<std::string> close_descriptions;
  std::thread::id server_thread;
  Network server(make_credentials("secret"), has_free_memory, 2);
  const Address address =
      server.listen_at({"127.0.0.1", 0}, [&](const ChannelPointer& channel, Bytes first_message) {
        server_thread = std::this_thread::get_id();
        channel->send_message(std::move(first_message));
        channel->set_handlers({.handle_message =
                                   [&, channel](Bytes message) {
                                     EXPECT_EQ(std::this_thread::get_id(), server_thread);
                                     if (message == make_message(kMessageCount)) {
                                       throw RunError("refused");
                                     }
                                     channel->send_message(std::move(message));
                                   },
                               .handle_close =
                                   [&](CloseReason, const std::string& description) {
                                     close_descriptions.push_value(description);
                                   },
                               .is_bulk = true});
      });
  std::array<ChannelPointer, kChannelCount> channels;
  std::array<std::size_t, kChannelCount> echo_counts{};
  Network client(make_credentials("secret"), has_free_memory, 2);
  client.post_task([&] {
    for (std::size_t index = 0; index < kChannelCount; ++index) {
      const auto handle_echo = [&, index](const Bytes& message) {
        EXPECT_TRUE(message == make_message(echo_counts[index]++));
        channels[index]->send_message(make_message(echo_counts[index]));
      };
      const auto handle_close = [&, index](CloseReason, const std::string&) {
        close_descriptions.push_value(std::to_string(echo_counts[index]));
      };
      channels[index] = client.connect_to(
          address, {},
          {.handle_message = handle_echo, .handle_close = handle_close, .is_bulk = true});
      channels[index]->send_message(make_message(0));
    }
  });

  std::multiset<std::string> descriptions;
  while (descriptions.size() < 2 * kChannelCount) {
    descriptions.insert(close_descriptions.wait_for_value({}).value_or(""));
  }

  EXPECT_EQ(descriptions.count("refused"), kChannelCount);
  EXPECT_EQ(descriptions.count(std::to_string(kMessageCount)), kChannelCount);
  client.stop_thread();
  channels = {};
}

TEST(NetworkTest, RefusesAnotherSecretOrBuildAndKeepsServing) {
  const Credentials credentials = make_credentials("secret");
  const EchoServer server(credentials);
  const Bytes message = make_bytes(10, 1);
  for (const char* secret : {"Secret", ""}) {
    EXPECT_THAT([&] { return server.request_echo(make_credentials(secret), message); },
                ThrowsMessage<RunError>(HasSubstr("different secret")));
  }
  Credentials other_build = credentials;
  ++other_build.build_id;
  EXPECT_THAT([&] { return server.request_echo(other_build, message); },
              ThrowsMessage<RunError>(HasSubstr("different build")));
  EXPECT_EQ(server.request_echo(credentials, message), message);
}

TEST(NetworkTest, RequiresASecretToListenBeyondLoopback) {
  Network network(make_credentials(""));
  EXPECT_THAT(
      [&] {
        network.listen_at({"0.0.0.0", 0}, {});
      },
      ThrowsMessage<InputError>(HasSubstr("SPRAY_TOKEN")));
}

TEST(NetworkTest, ReportsAPeerThatStopsAnswering) {
  const test::Deadline deadline;
  Network server(make_credentials(""));
  const Address address = server.listen_at({"127.0.0.1", 0}, {});
  server.stop_thread();
  Mailbox<CloseReason> reasons;
  Network client(make_credentials(""));
  client.connect_to(
      address, {Milliseconds{5}, Milliseconds{20}},
      {{}, [&](CloseReason reason, const std::string&) { reasons.push_value(reason); }});
  EXPECT_EQ(reasons.wait_for_value({}), CloseReason::kTimeout);
}

// The client closes with unread input, which resets the connection.
TEST(NetworkTest, DeliversLastMessageOfPeerAfterWriteError) {
  const test::Deadline deadline;
  const Bytes message = make_bytes(10, 1);
  Mailbox<ChannelPointer> accepted_channels;
  Mailbox<Bytes> messages;  // An empty one stands for the close.
  std::latch is_client_blocked(1);
  std::latch has_server_written(1);
  std::latch has_client_closed(1);
  Network server(make_credentials(""));
  const Address address =
      server.listen_at({"127.0.0.1", 0}, [&](const ChannelPointer& channel, const Bytes&) {
        channel->set_handlers({[&](Bytes bytes) { messages.push_value(std::move(bytes)); },
                               [&](CloseReason, const std::string&) { messages.push_value({}); }});
        accepted_channels.push_value(channel);
      });
  Network client(make_credentials(""));
  // An asynchronous write can leave the last message queued, and close() discards the queue.
  const ChannelPointer client_channel = client.connect_to(
      address, {},
      {.handle_message = [](const Bytes&) {}, .handle_close = {}, .writes_synchronously = true});
  client_channel->send_message(message);
  const ChannelPointer server_channel = accepted_channels.wait_for_value({}).value_or(nullptr);
  client.post_task([&] {
    is_client_blocked.count_down();
    has_server_written.wait();
    client_channel->send_message(message);
    client_channel->close();
    has_client_closed.count_down();
  });
  is_client_blocked.wait();

  server.post_task([&] {
    server_channel->send_message(message);
    server.post_task([&] {  // It follows the completion of that write.
      has_server_written.count_down();
      has_client_closed.wait();
      server_channel->send_message(message);
    });
  });

  ASSERT_EQ(messages.wait_for_value({}), message);
  EXPECT_EQ(messages.wait_for_value({}), Bytes{});
}

TEST(HandshakeTest, AProofIsValidInOneDirectionOfOneConnection) {
  const Credentials credentials = make_credentials("secret");
  const Greeting client_greeting = make_greeting(credentials);
  const Greeting server_greeting = make_greeting(credentials);
  const SessionKeys client =
      derive_session_keys(credentials, client_greeting, server_greeting, true);
  const SessionKeys server =
      derive_session_keys(credentials, server_greeting, client_greeting, false);
  EXPECT_TRUE(verify_proof(server, client.outbound.proof));
  EXPECT_TRUE(verify_proof(client, server.outbound.proof));
  EXPECT_FALSE(verify_proof(client, client.outbound.proof));
  EXPECT_NE(client.outbound.proof, client.outbound.frame_key);
  const SessionKeys next_server =
      derive_session_keys(credentials, make_greeting(credentials), client_greeting, false);
  EXPECT_FALSE(verify_proof(next_server, client.outbound.proof));
}

TEST(AddressTest, ParsesNamesAndLiterals) {
  for (const char* text : {"head.example:7000", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(text, "--join")), text);
  }
  EXPECT_EQ(parse_address(":7000", "--join").host, "127.0.0.1");
  for (const char* text : {"head", "head:", "head:65536", "head:-1", "head:70x"}) {
    EXPECT_THAT([&] { parse_address(text, "--join"); }, ThrowsMessage<InputError>(HasSubstr(text)));
  }
}

}  // namespace
}  // namespace spray::cluster
