// The gateway between mock clients and scripted reports of a worker.

#include "cluster/serve/gateway.hpp"

#include <gmock/gmock.h>

#include "host/attach/protocol.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::serve {
namespace {

using testing::ElementsAre;
using transport::WriteStatus;
using CommandKind = nic::ClientCommand::Kind;

class ClientChannel final : public cluster::NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const cluster::Bytes> message) override {
    sent_messages.push_back(*message);
  }
  void set_handlers(cluster::ChannelHandlers handlers) override { handlers_ = std::move(handlers); }
  void deliver_message(const attach::ClientMessage& message) const {
    handlers_.handle_message(cluster::encode_message(message));
  }
  void deliver_count(std::uint64_t count) const {
    handlers_.handle_message(cluster::serialize_values(attach::ConfirmationCount{count}));
  }
  void report_close(cluster::CloseReason reason = cluster::CloseReason::kDisconnected) const {
    handlers_.handle_close(reason, "closed by the test");
  }

  std::vector<cluster::Bytes> sent_messages;
  attach::ClientAddress address;

 private:
  cluster::ChannelHandlers handlers_;
};

class GatewayTest : public testing::Test {
 protected:
  // Client ids count from 1, in the order of attachment.
  static constexpr nic::ClientId kSenderId = 1;
  static constexpr nic::ClientId kReceiverId = 2;
  static constexpr NicId kSenderNic = 0;
  static constexpr NicId kReceiverNic = 1;

  GatewayTest() {
    start_epoch();
    sender_ = attach_client(kSenderNic);
    receiver_ = attach_client(kReceiverNic);
  }

  static FabricConfig make_fabric() {
    FabricConfig fabric;
    fabric.host_count = 16;
    return fabric;
  }

  void start_epoch() {
    cluster::Plan plan;
    plan.epoch = ++epoch_;
    plan.leaf_owners.resize(topology_.get_config().get_nic_count());
    gateway_->start_epoch(plan, {nullptr});
    round_number_ = 0;
  }

  std::shared_ptr<ClientChannel> attach_client(NicId nic) {
    auto channel = std::make_shared<ClientChannel>();
    EXPECT_TRUE(gateway_->accept_client(
        channel, cluster::serialize_values(attach::AttachRequest{.nic = nic})));
    attach::AttachReply reply;
    cluster::deserialize_values(channel->sent_messages.at(0), reply);
    channel->address = reply.address;
    channel->sent_messages.clear();
    return channel;
  }

  std::shared_ptr<ClientChannel> open_confirmation_channel(const attach::ClientAddress& address) {
    auto channel = std::make_shared<ClientChannel>();
    EXPECT_TRUE(gateway_->accept_client(
        channel,
        cluster::serialize_values(attach::ConfirmationChannelRequest{.address = address})));
    return channel;
  }

  void post_writes(std::size_t write_count) {
    attach::WriteBatch batch;
    batch.restart_count = static_cast<std::uint32_t>(epoch_ - 1);
    batch.commands.assign(
        write_count, {.kind = CommandKind::kPost, .peer = kReceiverId, .peer_nic = kReceiverNic});
    sender_->deliver_message(batch);
    nic::ClientOutput output;
    output.first_incarnation = 0;
    report_output(kSenderId, kSenderNic, std::move(output));
  }

  void report_output(nic::ClientId client, NicId nic, nic::ClientOutput output) {
    output.client = client;
    output.nic = nic;
    cluster::ClientReport report;
    report.round_number = round_number_++;
    report.reporter_count = 1;
    report.outputs.push_back(std::move(output));
    gateway_->handle_report(epoch_, std::move(report));
  }

  void report_delivery(std::uint32_t incarnation = 0) {
    nic::ClientOutput output;
    output.deliveries.push_back({0, 0, kSenderNic, incarnation, 0});
    report_output(kReceiverId, kReceiverNic, std::move(output));
  }

  void report_placement() {
    nic::ClientOutput output;
    output.placements.push_back({0, 0, 0, kSenderNic});
    report_output(kReceiverId, kReceiverNic, std::move(output));
  }

  void report_success(bool has_immediate = true, std::uint32_t incarnation = 0) {
    report_completion(WriteStatus::kOk, has_immediate, incarnation);
  }

  void report_completion(WriteStatus status, bool has_immediate = true,
                         std::uint32_t incarnation = 0) {
    nic::ClientOutput output;
    output.completions.push_back({kReceiverId, kReceiverNic, static_cast<std::uint32_t>(status)});
    output.completed_writes.push_back({incarnation, has_immediate ? 1U : 0U});
    report_output(kSenderId, kSenderNic, std::move(output));
  }

  void confirm_output() const { receiver_->deliver_message(attach::Confirmation{}); }
  void close_receiver() const {
    receiver_->deliver_message(attach::RegionRequest{2, {.kind = CommandKind::kClose}});
  }

  [[nodiscard]] std::vector<WriteStatus> get_statuses() const {
    std::vector<WriteStatus> statuses;
    for (const cluster::Bytes& bytes : sender_->sent_messages) {
      const auto message = cluster::decode_message<attach::GatewayMessage>(bytes);
      if (const auto* events = std::get_if<attach::NicEvents>(&message)) {
        for (const nic::ClientCompletion& completion : events->output.completions) {
          statuses.push_back(static_cast<WriteStatus>(completion.status));
        }
      }
    }
    return statuses;
  }

  Topology topology_{make_fabric()};
  std::unique_ptr<cluster::ClientService> gateway_ =
      make_gateway(Scenario{}, topology_, std::chrono::seconds(6), [](const auto&... /*timer*/) {});
  std::shared_ptr<ClientChannel> sender_;
  std::shared_ptr<ClientChannel> receiver_;
  std::uint64_t epoch_ = 0;
  std::uint64_t round_number_ = 0;
};

TEST_F(GatewayTest, ConfirmedDeliverySucceedsDespiteLaterUnconfirmedWrite) {
  post_writes(3);
  report_placement();
  report_delivery();
  report_delivery();
  confirm_output();
  confirm_output();
  close_receiver();
  report_success(/*has_immediate=*/false);
  report_success();
  report_success();
  EXPECT_THAT(get_statuses(),
              ElementsAre(WriteStatus::kOk, WriteStatus::kOk, WriteStatus::kTimeout));
}

TEST_F(GatewayTest, ConfirmedDeliverySucceedsAfterNicReuse) {
  post_writes(2);
  report_delivery();
  confirm_output();
  close_receiver();
  attach_client(kReceiverNic);
  report_placement();  // The NIC does not have its new client yet.
  report_success();
  report_success(/*has_immediate=*/false);
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kOk, WriteStatus::kTimeout));
}

TEST_F(GatewayTest, OnlyConfirmedDeliveriesSucceedAfterTimeoutOfClosedReceiver) {
  post_writes(4);
  report_delivery();
  report_delivery();
  confirm_output();
  close_receiver();
  for (const bool has_immediate : {false, true, false, true}) {
    report_completion(WriteStatus::kTimeout, has_immediate);
  }
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kOk, WriteStatus::kOk, WriteStatus::kTimeout,
                                          WriteStatus::kTimeout));
}

TEST_F(GatewayTest, FirstFlushAfterHiddenFailureBecomesError) {
  post_writes(1);
  report_delivery();
  confirm_output();
  close_receiver();
  report_completion(WriteStatus::kTimeout);
  post_writes(2);
  report_completion(WriteStatus::kFlushed, /*has_immediate=*/false, UINT32_MAX);
  report_completion(WriteStatus::kFlushed, /*has_immediate=*/false, UINT32_MAX);
  EXPECT_THAT(get_statuses(),
              ElementsAre(WriteStatus::kOk, WriteStatus::kInvalidKey, WriteStatus::kFlushed));
}

TEST_F(GatewayTest, TakesConfirmationCountAfterDisconnection) {
  const auto channel = open_confirmation_channel(receiver_->address);
  post_writes(4);
  for (int index = 0; index < 4; ++index) {
    report_delivery();
    report_success();
  }
  channel->deliver_count(2);
  confirm_output();  // The count includes it.
  receiver_->report_close();
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));

  channel->deliver_count(3);
  EXPECT_THROW(channel->deliver_count(5), RunError);
  channel->report_close();
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kOk, WriteStatus::kOk, WriteStatus::kOk,
                                          WriteStatus::kTimeout));
}

TEST_F(GatewayTest, RemovesSilentClientWithOpenConfirmationChannel) {
  open_confirmation_channel(sender_->address)->report_close();  // The sender stays.
  open_confirmation_channel(receiver_->address);
  receiver_->report_close(cluster::CloseReason::kTimeout);
  EXPECT_EQ(gateway_->format_status(), "attached clients: 1\n");
}

TEST_F(GatewayTest, AcceptsOneConfirmationChannelOfEachAttachedClient) {
  const auto is_accepted = [this](const attach::ClientAddress& address) {
    return !open_confirmation_channel(address)->sent_messages.empty();
  };
  const std::uint64_t cluster_id = sender_->address.cluster_id;
  close_receiver();
  EXPECT_FALSE(is_accepted(receiver_->address));
  EXPECT_FALSE(is_accepted({cluster_id + 1, kSenderId, kSenderNic}));
  EXPECT_FALSE(is_accepted({cluster_id, kReceiverId, kSenderNic}));
  EXPECT_TRUE(is_accepted(sender_->address));
  EXPECT_FALSE(is_accepted(sender_->address));
}

TEST_F(GatewayTest, CrashOfSenderFailsConfirmedDelivery) {
  post_writes(1);
  report_delivery();
  confirm_output();
  close_receiver();
  report_completion(WriteStatus::kHostCrashed);
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kHostCrashed));
}

TEST_F(GatewayTest, DeliveryOfEarlierIncarnationProvesNoSuccess) {
  post_writes(1);
  report_delivery();
  confirm_output();
  report_placement();
  close_receiver();
  report_success(/*has_immediate=*/false, /*incarnation=*/1);
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kTimeout));
}

TEST_F(GatewayTest, DeliveryBeforeRollbackProvesNoSuccess) {
  post_writes(1);
  report_delivery();
  confirm_output();
  start_epoch();
  post_writes(1);
  report_delivery();
  report_success();
  EXPECT_THAT(get_statuses(), testing::IsEmpty());
  confirm_output();
  EXPECT_THAT(get_statuses(), ElementsAre(WriteStatus::kOk));
}

}  // namespace
}  // namespace spray::serve
