// Parts of the messaging layer, in orders of events that a network produces only by chance.

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "host/messaging/message_receiver.hpp"
#include "host/messaging/message_sender.hpp"
#include "host/messaging/name.hpp"
#include "host/messaging/receive_ring.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::messaging {
namespace {

// An endpoint that writes into its own ring.
class ProviderProtocolTest : public testing::Test {
 protected:
  ProviderProtocolTest() {
    writes_.set_contact_key(contact_region_.get_key());
    writer_.handle_size(kMaxRingSize);
    writer_.handle_key(ring_.get_key());
  }

  spray_completion wait_for_completion() {
    spray_completion completion{};
    SPRAY_CHECK(!endpoint_.poll_completions({&completion, 1}, test::kTestTimeout).empty());
    return completion;
  }

  // Returns the receive completion of the last write.
  spray_completion complete_writes() {
    writes_.flush_entries();
    spray_completion result{};
    while (!writes_.is_empty()) {
      const spray_completion completion = wait_for_completion();
      if (completion.kind == SPRAY_COMPLETION_SEND) {
        writes_.handle_completion(completion.status);
      } else {
        result = completion;
      }
    }
    return result;
  }

  CompletionList completions_;
  Endpoint endpoint_;
  ChannelContext context_{endpoint_, completions_, completions_};
  spray_peer peer_ = endpoint_.connect_peer(endpoint_.get_address());
  Region contact_region_ = endpoint_.register_memory({});
  WriteQueue offers_{context_, peer_};  // Never flushed.
  WriteQueue writes_{context_, peer_};
  ReceiveRing ring_{context_, offers_};
  RingWriter writer_{writes_};
};

// A ring may be freed only when no placed record can still be notified.
TEST_F(ProviderProtocolTest, RingTellsAnUnconsumedRecordFromStaleBytes) {
  const std::vector<std::byte> payload(kMaxRingSize / 5);
  for (int index = 0; index < 10; ++index) {  // The ring wraps twice.
    EXPECT_FALSE(ring_.may_have_record());
    ASSERT_NE(writer_.append_record({.size = payload.size()}, payload), nullptr);
    const spray_completion record = complete_writes();

    EXPECT_TRUE(ring_.may_have_record());
    EXPECT_EQ(ring_.consume_bytes(record.immediate & kNotificationValueMask, record.size).size(),
              sizeof(RecordHeader) + payload.size());
    writer_.handle_credit(kMaxRingSize);
  }
}

// The receiver's side can fail, and end the receive with an error, until it polls the payload.
TEST_F(ProviderProtocolTest, FailsRendezvousWhosePlacedPayloadIsNeverReceived) {
  std::vector<std::byte> source = test::generate_bytes(200'000, 4);
  std::vector<std::byte> destination(source.size());
  const Region region = endpoint_.register_memory(destination);
  MessageSender sender(context_, writes_, writer_);
  const Operation send{.buffer = source};
  ASSERT_TRUE(sender.post_send(send));
  writes_.begin_transmit(send);
  sender.handle_grant({.id = 1, .size = source.size(), .destination_key = region.get_key()});
  sender.flush_sends();
  complete_writes();
  sender.flush_sends();
  EXPECT_TRUE(destination == source);
  EXPECT_TRUE(completions_.empty());

  sender.fail_sends(SPRAY_WRITE_TIMEOUT);
  ASSERT_EQ(completions_.size(), 1);
  EXPECT_EQ(completions_[0].status, SPRAY_WRITE_TIMEOUT);
}

TEST_F(ProviderProtocolTest, ConfirmsRendezvousOnlyAfterItsPayloadIsPolled) {
  std::vector<std::byte> destination(200'000);
  WriteQueue receipts(context_, peer_);
  MessageReceiver receiver(context_, receipts, writer_);
  const Record announcement{
      .header = {.kind = RecordKind::kAnnouncement, .id = 1, .size = destination.size()},
      .payload = {}};
  receiver.deliver_message(receiver.accept_message(announcement.header), announcement,
                           Operation{.buffer = destination});
  receiver.flush_grants();
  receiver.flush_receipts();
  EXPECT_EQ(receipts.get_unobserved_count(), 0);

  receiver.handle_payload(1, destination.size());
  receiver.flush_receipts();
  EXPECT_EQ(receipts.get_unobserved_count(), 1);
}

TEST_F(ProviderProtocolTest, LateReceiptOfFailedSendConfirmsNoOther) {
  MessageSender sender(context_, writes_, writer_);
  for (const CompletionLevel level : {CompletionLevel::kDelivery, CompletionLevel::kMatch}) {
    const Operation send{.buffer = {}, .level = level};
    ASSERT_TRUE(sender.post_send(send));
    writes_.begin_transmit(send);
  }
  sender.handle_grant({.id = 1, .destination_key = contact_region_.get_key()});
  sender.flush_sends();
  sender.fail_sends(SPRAY_WRITE_TIMEOUT);  // The second send waits for its payload's write.
  sender.handle_receipts(1);
  complete_writes();
  sender.fail_sends(SPRAY_WRITE_TIMEOUT);

  ASSERT_EQ(completions_.size(), 2);
  EXPECT_EQ(completions_[1].status, SPRAY_WRITE_TIMEOUT);
}

// A record behind it could otherwise succeed after the receiver's side has failed.
TEST_F(ProviderProtocolTest, RevocationOfRingFailsLostNotification) {
  ring_.revoke_region();
  writes_.append_notification({NotificationKind::kRingCredit});
  complete_writes();

  EXPECT_EQ(writes_.get_failure(), SPRAY_WRITE_TIMEOUT);
}

TEST_F(ProviderProtocolTest, SendBehindIrrevocableWriteNeedsProbeOrReceipt) {
  MessageSender sender(context_, writes_, writer_);
  writes_.append_status(PeerStatus::kAlive);
  for (int index = 0; index < 2; ++index) {
    const Operation send{.buffer = {}};
    ASSERT_TRUE(sender.post_send(send));
    writes_.begin_transmit(send);
  }
  complete_writes();
  ring_.revoke_region();
  sender.flush_sends();
  complete_writes();
  sender.handle_receipts(1);
  sender.fail_sends(writes_.get_failure());

  ASSERT_EQ(completions_.size(), 2);
  EXPECT_EQ(completions_[0].error, CompletionError::kNone);
  EXPECT_EQ(completions_[1].status, SPRAY_WRITE_TIMEOUT);
}

// The sender may have closed after its probe.
TEST_F(ProviderProtocolTest, CloseWaitsForReceiptOfProbedMessageOnlyUntilTheProbe) {
  MessageReceiver receiver(context_, writes_, writer_);
  std::ignore =
      receiver.accept_message({.flags = RecordHeader::kNeedsReceipt | RecordHeader::kIsProbed});
  receiver.flush_receipts();
  EXPECT_EQ(receiver.get_unprobed_receipt_count(), 1);

  receiver.handle_probe();
  EXPECT_EQ(receiver.get_unprobed_receipt_count() + writes_.get_unobserved_count(), 0);
}

TEST_F(ProviderProtocolTest, PostsEachOfManyRejectedWritesOnlyAFewTimes) {
  constexpr std::size_t kCount = 200;
  const Operation write{.buffer = {}, .kind = OperationKind::kWrite};
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_TRUE(writes_.post_rma_write(write, {contact_region_.get_key() + 1}));
    writes_.begin_transmit(write);
  }
  std::size_t posted_count = 0;
  for (; !writes_.is_empty(); ++posted_count) {
    writes_.handle_completion(wait_for_completion().status);
    writes_.flush_entries();
  }

  EXPECT_EQ(std::ranges::count(completions_, SPRAY_WRITE_INVALID_KEY, &Completion::status), kCount);
  EXPECT_LE(posted_count, 6 * kCount);
}

// This endpoint stands for a peer that does not poll, and so answers no check.
TEST_F(ProviderProtocolTest, LivenessChecksLeaveFewCompletionsAtThePeer) {
  test::FabricNode node(test::find_info(*test::make_hints(FI_MSG | FI_DIRECTED_RECV)));
  Name name{.contact_key = std::bit_cast<decltype(Name::contact_key)>(contact_region_.get_key())};
  const spray_address address = endpoint_.get_address();
  std::size_t size = 0;
  ASSERT_EQ(spray_compress_address(&address, name.address.data(), &size), SPRAY_SUCCESS);
  name.address_size = static_cast<std::uint8_t>(size);
  ASSERT_EQ(fi_recv(node.endpoint, nullptr, 0, nullptr, node.insert_name(&name), nullptr), 0);

  // There is time for at most 7 checks, of which the 1st, 2nd and 4th are notifications.
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::milliseconds{3200};
  test::poll_until([&] { return std::chrono::steady_clock::now() > end_time; });
  std::array<spray_completion, 16> buffer{};
  node.close_endpoint();
  const auto is_check = [](const spray_completion& completion) {
    return completion.immediate >> kNotificationValueBitCount ==
           static_cast<int>(NotificationKind::kPeerStatus);
  };
  EXPECT_LE(std::ranges::count_if(endpoint_.poll_completions(buffer), is_check), 3);
}

// An application may exit as soon as its receive completes, which discards an outstanding receipt.
class ProviderReceiptTest : public ProviderProtocolTest {
 protected:
  static constexpr std::uint16_t kTentativeFlags =
      RecordHeader::kNeedsReceipt | RecordHeader::kIsProbed;

  void receive_message(const RecordHeader& header) {
    receiver_.deliver_message(receiver_.accept_message(header), {header, {}},
                              Operation{.buffer = {}});
    receiver_.flush_grants();
    receiver_.flush_receipts();
  }

  MessageReceiver receiver_{context_, writes_, writer_};
};

TEST_F(ProviderReceiptTest, CompletesReceivesInOrderAfterReceiptIsAcknowledged) {
  receive_message({.flags = kTentativeFlags, .tag = 1});
  receive_message({.tag = 2});
  EXPECT_TRUE(completions_.empty());

  complete_writes();
  receiver_.flush_receipts();
  ASSERT_EQ(completions_.size(), 2);
  EXPECT_EQ(completions_[0].tag, 1);
}

TEST_F(ProviderReceiptTest, CompletesRendezvousAfterReceiptIsAcknowledged) {
  receive_message({.kind = RecordKind::kAnnouncement, .id = 1});
  receiver_.handle_payload(1, 0);
  receiver_.flush_receipts();
  EXPECT_TRUE(completions_.empty());

  complete_writes();
  receiver_.flush_receipts();
  EXPECT_EQ(completions_.size(), 1);
}

TEST_F(ProviderReceiptTest, ProbeReplacesOnlyReceiptsOfEarlierTentativeSends) {
  receive_message({.flags = kTentativeFlags});
  receiver_.handle_probe();
  receive_message({.flags = kTentativeFlags});
  receive_message({.flags = RecordHeader::kNeedsReceipt});
  EXPECT_EQ(completions_.size(), 1);

  receiver_.handle_probe();
  EXPECT_EQ(completions_.size(), 2);
}

// The receipt may have arrived and confirmed the send.
TEST_F(ProviderReceiptTest, ReceiveSucceedsIfReceiptFails) {
  receive_message({.flags = RecordHeader::kNeedsReceipt});
  receiver_.fail_receives(SPRAY_WRITE_TIMEOUT);

  ASSERT_EQ(completions_.size(), 1);
  EXPECT_EQ(completions_[0].error, CompletionError::kNone);
}

}  // namespace
}  // namespace spray::messaging
