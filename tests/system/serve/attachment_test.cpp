#include <gmock/gmock.h>

#include "host/attach/protocol.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

auto open_endpoint(const spray_options& options) {
  return [options] { Endpoint{options}; };
}

TEST(AttachmentTest, GivesEachNicToOneClientAtATime) {
  const ServeProcess cluster;
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < 16) {
    endpoints.emplace_back(cluster.make_options());
  }
  EXPECT_THAT(open_endpoint(cluster.make_options()),
              ThrowsMessage<Error>(HasSubstr("all 16 NICs have a client")));
  EXPECT_THAT(open_endpoint(cluster.make_options("3")),
              ThrowsMessage<Error>(HasSubstr("NIC 3 has a client")));
  EXPECT_THAT(open_endpoint(cluster.make_options("16")),
              ThrowsMessage<Error>(HasSubstr("the fabric has 16 NICs")));

  endpoints.clear();
  EXPECT_NO_THROW(open_endpoint(cluster.make_options("3"))());
}

TEST(AttachmentTest, RefusesUnreachablePeersAndOversizedWrites) {
  const ServeProcess cluster("nic_ports = \"one-plane\"\n");
  const ServeProcess other_cluster;
  Host host(0, cluster.make_options("0"));
  const Host other_plane_host(0, cluster.make_options("3"));
  const Host other_cluster_host(0, other_cluster.make_options());

  EXPECT_THAT([&] { host.connect_to(other_plane_host); },
              ThrowsMessage<Error>(HasSubstr("share no plane")));
  EXPECT_THAT([&] { host.connect_to(other_cluster_host); },
              ThrowsMessage<Error>(HasSubstr("not of an endpoint on cluster")));
  const std::byte source{};
  spray_write write = make_write(host.connect_to(host), 0, 0, {&source, 1});
  write.size = nic::kMaxClientWriteSize + 1;
  EXPECT_THAT([&] { host.endpoint.post_write(write); },
              ThrowsMessage<Error>(HasSubstr("exceeds a simulated cluster's limit")));
}

TEST(AttachmentTest, ChangesNoByteAfterRevocationDuringWrite) {
  const ServeProcess cluster;
  const std::vector source = generate_bytes(32 << 20, 1);
  Host sender(0, cluster.make_options());
  Host receiver(source.size(), cluster.make_options());
  const spray_peer peer = sender.connect_to(receiver);
  const spray_key key = receiver.region.get_key();
  sender.endpoint.post_write(make_write(peer, key, 0, {}));
  sender.endpoint.post_write(make_write(peer, key, 0, source));
  receiver.wait_for_completions(1);

  receiver.region = {};
  const std::vector memory = receiver.memory;

  EXPECT_EQ(sender.wait_for_statuses(2).back(),
            memory == source ? SPRAY_WRITE_OK : SPRAY_WRITE_INVALID_KEY);
  EXPECT_TRUE(receiver.memory == memory);
}

TEST(AttachmentTest, AdvancesIdleClockAtWallSpeedAtMost) {
  const auto start_time = std::chrono::steady_clock::now();
  const ServeProcess cluster;
  const Endpoint endpoint(cluster.make_options());
  wait_until([&] { return endpoint.get_time() >= 200ms; });
  const std::chrono::nanoseconds time = endpoint.get_time();
  EXPECT_LE(time, std::chrono::steady_clock::now() - start_time);
}

// A client is silent for up to two keepalive intervals while it runs.
TEST(AttachmentTest, ToleratesWorkerTimeoutBeyondSilenceOfRunningClient) {
  const ServeProcess cluster("", {"--worker-timeout=6s"});
  cluster::Mailbox<cluster::Bytes> messages;
  cluster::Network network(cluster::make_library_credentials(""));
  network
      .connect_to(cluster::parse_address(cluster.get_address(), ""), {},
                  {[&](cluster::Bytes message) { messages.push_value(std::move(message)); }, {}})
      ->send_message(cluster::serialize_values(attach::AttachRequest{}));

  attach::AttachReply reply;
  cluster::deserialize_values(
      messages.wait_for_value({}, cluster::Clock::now() + kTestTimeout).value_or(cluster::Bytes{}),
      reply);
  EXPECT_GE(reply.liveness.timeout - 2 * reply.liveness.keepalive_interval, 6s);
  EXPECT_LE(reply.liveness.timeout + reply.liveness.keepalive_interval, 7s);
}

TEST(AttachmentTest, EndsOnlyConnectionOfMalformedBatch) {
  const ServeProcess cluster;
  Host host(1, cluster.make_options("0"));
  const nic::ClientCommand valid_post{.kind = nic::ClientCommand::Kind::kPost, .peer = 1};
  std::vector commands(4, valid_post);
  commands[0].size = 1;
  commands[1].payload_size = 1;
  commands[2].peer_nic = 16;
  commands[3].kind = nic::ClientCommand::Kind::kRegister;

  cluster::Mailbox<std::string> close_descriptions;
  cluster::Network network(cluster::make_library_credentials(""));
  for (const nic::ClientCommand& command : commands) {
    const cluster::ChannelPointer channel =
        network.connect_to(cluster::parse_address(cluster.get_address(), ""), {},
                           {[](const cluster::Bytes&) {},
                            [&](cluster::CloseReason, const std::string& description) {
                              close_descriptions.push_value(description);
                            }});
    channel->send_message(cluster::serialize_values(attach::AttachRequest{}));
    channel->send_message(
        cluster::encode_message<attach::ClientMessage>(attach::WriteBatch{0, {command}, {}}));
    EXPECT_TRUE(close_descriptions.wait_for_value({}, cluster::Clock::now() + kTestTimeout));
  }

  EXPECT_EQ(host.complete_write(make_write(host.connect_to(host), host.region.get_key(), 0, {})),
            SPRAY_WRITE_OK);
}

TEST(AttachmentTest, RefusesEveryOtherProtocolVersion) {
  const ServeProcess cluster("", {"--workers=1"});
  cluster::Mailbox<cluster::Bytes> messages;
  cluster::Network network(cluster::make_library_credentials(""));
  for (const std::uint32_t version :
       {1U, attach::kProtocolVersion - 1, attach::kProtocolVersion + 1}) {
    network
        .connect_to(cluster::parse_address(cluster.get_address(), ""), {},
                    {[&](cluster::Bytes message) { messages.push_value(std::move(message)); }, {}})
        ->send_message(cluster::serialize_values(attach::AttachRequest{.version = version}));

    attach::AttachReply reply;
    cluster::deserialize_values(messages.wait_for_value({}, cluster::Clock::now() + kTestTimeout)
                                    .value_or(cluster::Bytes{}),
                                reply);
    EXPECT_TRUE(reply.is_input_error);
    EXPECT_THAT(reply.error, testing::HasSubstr("use the libspray of the same release"));
  }
}

// A client that speaks the attach protocol itself. `host_` is client 1, on NIC 0.
class AttachProtocolTest : public testing::Test {
 protected:
  AttachProtocolTest() {
    channel_->send_message(cluster::serialize_values(attach::AttachRequest{}));
    attach::AttachReply reply;
    cluster::deserialize_values(wait_for_message(), reply);
    SPRAY_CHECK(reply.error.empty());
    address_ = reply.address;
  }

  void TearDown() override { network_.stop_thread(); }

  // The message is empty if the gateway has closed the connection.
  cluster::Bytes wait_for_message() {
    std::optional message = messages_.wait_for_value({}, cluster::Clock::now() + kTestTimeout);
    SPRAY_CHECK(message.has_value());
    return std::move(message).value_or(cluster::Bytes{});
  }

  // On the network thread. This client always waits, so it never holds the clock.
  void receive_message(cluster::Bytes bytes) {
    if (std::exchange(has_attach_reply_, true)) {
      const auto message = cluster::decode_message<attach::GatewayMessage>(bytes);
      const auto* events = std::get_if<attach::NicEvents>(&message);
      if (std::holds_alternative<attach::StateQuery>(message) ||
          (events != nullptr && attach::needs_state_report(events->output))) {
        ++event_count_;
        report_state();
      }
    }
    messages_.push_value(std::move(bytes));
  }

  void report_state() {
    channel_->send_message(cluster::encode_message<attach::ClientMessage>(
        attach::StateReport{event_count_, attach::ProgramState::kWaiting}));
  }

  static constexpr std::uint32_t make_part_flags(std::uint32_t part_index) {
    return part_index == 0 ? nic::ClientCommand::kIsFirstPart
                           : part_index << nic::ClientCommand::kPartCountShift;
  }

  // Requires a single outstanding write.
  std::uint32_t wait_for_status() {
    while (true) {
      const auto message = cluster::decode_message<attach::GatewayMessage>(wait_for_message());
      const auto* events = std::get_if<attach::NicEvents>(&message);
      if (events != nullptr && !events->output.completions.empty()) {
        return events->output.completions.front().status;
      }
    }
  }

  void post_write(nic::ClientId peer, NicId nic, spray_key key, std::uint32_t flags = 0) {
    const nic::ClientCommand command{.kind = nic::ClientCommand::Kind::kPost,
                                     .payload_size = static_cast<std::uint32_t>(source_.size()),
                                     .key = key,
                                     .peer = peer,
                                     .peer_nic = nic,
                                     .generation = generation_,
                                     .flags = flags,
                                     .size = source_.size()};
    channel_->send_message(
        cluster::encode_message<attach::ClientMessage>(attach::WriteBatch{0, {command}, source_}));
    network_.post_task([this] { report_state(); });
  }

  const std::vector<std::byte> source_ = generate_bytes(attach::kMaxBatchSize / 2, 1);
  const ServeProcess cluster_{"", {"--workers=1", "--worker-timeout=3600s"}};
  Host host_{source_.size(), cluster_.make_options("0")};
  attach::ClientAddress address_;
  std::uint32_t generation_ = 0;
  bool has_attach_reply_ = false;  // For the network thread only.
  std::uint64_t event_count_ = 0;  // Likewise.
  cluster::Mailbox<cluster::Bytes> messages_;
  cluster::Network network_{cluster::make_library_credentials("")};
  const cluster::ChannelPointer channel_ = network_.connect_to(
      cluster::parse_address(cluster_.get_address(), ""), {1s, 3600s},
      {[this](cluster::Bytes message) { receive_message(std::move(message)); },
       [this](cluster::CloseReason, const std::string&) { messages_.push_value({}); }});
};

TEST_F(AttachProtocolTest, CompletesWritesWithCreditsAndEvidence) {
  constexpr std::size_t kWriteCount = attach::kUploadWindowSize / attach::kMaxBatchSize * 2;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    post_write(1, 0, host_.region.get_key());
  }
  bool has_evidence = false;
  bool has_credit = false;
  for (std::size_t completed_count = 0; completed_count < kWriteCount;) {
    const auto message = cluster::decode_message<attach::GatewayMessage>(wait_for_message());
    has_credit |= std::holds_alternative<attach::UploadCredit>(message);
    if (const auto* events = std::get_if<attach::NicEvents>(&message)) {
      has_evidence |= !events->output.evidence_increments.empty();
      for (const nic::ClientCompletion& completion : events->output.completions) {
        EXPECT_EQ(completion.status, SPRAY_WRITE_OK);
        ++completed_count;
      }
    }
  }

  EXPECT_TRUE(host_.memory == source_);
  EXPECT_TRUE(has_evidence);
  EXPECT_TRUE(has_credit);
}

// No write completes, because this client confirms none of its own bytes.
TEST_F(AttachProtocolTest, EndsOnlyConnectionThatExceedsPeerWindow) {
  channel_->send_message(cluster::encode_message<attach::ClientMessage>(attach::RegionRequest{
      attach::kAttachRequestNumber + 1,
      {.kind = nic::ClientCommand::Kind::kRegister, .key = 7, .size = source_.size()}}));
  for (std::uint64_t size = 0; size <= attach::kMinPeerWindowSize + source_.size();
       size += source_.size()) {
    post_write(address_.client, address_.nic, 7);
  }
  while (!wait_for_message().empty()) {
  }

  EXPECT_EQ(
      host_.complete_write(make_write(host_.connect_to(host_), host_.region.get_key(), 0, {})),
      SPRAY_WRITE_OK);
}

TEST_F(AttachProtocolTest, DeliversLastPartOfSplitWriteWithTheWholeSize) {
  constexpr std::uint32_t kWhole = nic::ClientCommand::kHasImmediate;
  constexpr std::uint32_t kLastPart = kWhole | make_part_flags(3);
  const spray_key key = host_.region.get_key();
  post_write(1, 0, key + 1, kLastPart);
  ASSERT_EQ(wait_for_status(), SPRAY_WRITE_INVALID_KEY);
  ++generation_;
  post_write(1, 0, key, kWhole);
  ASSERT_EQ(wait_for_status(), SPRAY_WRITE_OK);
  post_write(1, 0, key, make_part_flags(0));
  ASSERT_EQ(wait_for_status(), SPRAY_WRITE_OK);
  post_write(1, 0, key, kLastPart);
  post_write(1, 0, key, kWhole);

  const std::vector completions = host_.wait_for_completions(3);
  EXPECT_EQ(completions[0].size, source_.size());
  EXPECT_EQ(completions[1].size, source_.size() + 3 * nic::ClientCommand::kPartSize);
  EXPECT_EQ(completions[2].size, source_.size());
}

TEST_F(AttachProtocolTest, RejectsLaterPartOfSplitWriteAfterItsKeyIsRegisteredAgain) {
  const spray_key key = host_.region.get_key();
  for (const std::uint32_t part_index : {0, 1}) {
    post_write(1, 0, key, make_part_flags(part_index));
    ASSERT_EQ(wait_for_status(), SPRAY_WRITE_OK);
    std::ignore = host_.endpoint.register_memory({});  // Another key does not affect the write.
  }
  host_.region = {};
  std::ranges::fill(host_.memory, std::byte{0});
  host_.region = host_.endpoint.register_memory(host_.memory, key);

  post_write(1, 0, key, nic::ClientCommand::kHasImmediate | make_part_flags(2));
  EXPECT_EQ(wait_for_status(), SPRAY_WRITE_INVALID_KEY);
  EXPECT_TRUE(is_zero(host_.memory));
  EXPECT_FALSE(host_.has_completion());

  ++generation_;
  for (const std::uint32_t part_index : {0, 1}) {
    post_write(1, 0, key, make_part_flags(part_index));
    EXPECT_EQ(wait_for_status(), SPRAY_WRITE_OK);
  }
}

// The packets of a write that is posted behind the last part can overtake it.
TEST_F(AttachProtocolTest, ChecksLaterPartOfSplitWriteAgainstItsFirstPartOnly) {
  const spray_key key = host_.region.get_key();
  const Region other_region = host_.endpoint.register_memory(host_.memory);
  const auto complete_write = [this](spray_key write_key, std::uint32_t flags) {
    post_write(1, 0, write_key, flags);
    return wait_for_status();
  };
  ASSERT_EQ(complete_write(key, make_part_flags(0)), SPRAY_WRITE_OK);
  ASSERT_EQ(complete_write(other_region.get_key(), 0), SPRAY_WRITE_OK);
  ASSERT_EQ(complete_write(key, make_part_flags(1)), SPRAY_WRITE_OK);

  host_.region = {};
  host_.region = host_.endpoint.register_memory(host_.memory, key);
  ASSERT_EQ(complete_write(key, 0), SPRAY_WRITE_OK);
  EXPECT_EQ(complete_write(key, make_part_flags(2)), SPRAY_WRITE_INVALID_KEY);
}

}  // namespace
}  // namespace spray::test
