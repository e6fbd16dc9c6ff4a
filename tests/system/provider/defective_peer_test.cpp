// A peer that violates the message protocol fails, and nothing else does.

#include <gtest/gtest.h>

#include <cstring>

#include "host/messaging/limits.hpp"
#include "host/messaging/name.hpp"
#include "host/messaging/protocol.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

using messaging::NotificationKind;
using messaging::RecordHeader;
using messaging::RecordKind;

// `peer_` speaks the protocol through libspray. Its one region is its contact region, its ring and
// every buffer that it grants.
class ProviderDefectivePeerTest : public testing::Test {
 protected:
  static constexpr spray_key kPeerKey = 0x5eed;

  ProviderDefectivePeerTest() {
    const auto name = messaging::Name::make_name(peer_.endpoint.get_address(), kPeerKey);
    address_ = node_.insert_name(&name);
    const auto node_name = messaging::Name::import_name(node_.get_name().data());
    handle_ = peer_.endpoint.connect_peer(node_name.expand_address());
    contact_key_ = node_name.get_contact_key();
    send_notification(NotificationKind::kGreeting, kPeerKey);
    send_notification(NotificationKind::kRingRequest, 0);
    ring_key_ = wait_for_notification(NotificationKind::kRingKey);
  }

  void post_write(spray_key key, std::uint64_t offset, std::vector<std::byte> bytes,
                  NotificationKind kind, std::uint32_t value) {
    peer_.endpoint.post_write(make_write(
        handle_, key, offset, sources_.emplace_back(std::move(bytes)),
        static_cast<std::uint32_t>(kind) << messaging::kNotificationValueBitCount | value));
  }

  void send_notification(NotificationKind kind, std::uint32_t value) {
    post_write(contact_key_, 0, {}, kind, value);
  }

  // In one write, without payloads.
  void send_records(std::initializer_list<RecordHeader> headers) {
    const std::span bytes = std::as_bytes(std::span(headers));
    post_write(ring_key_, ring_offset_, {bytes.begin(), bytes.end()}, NotificationKind::kRecords,
               ring_offset_);
    ring_offset_ += static_cast<std::uint32_t>(bytes.size());
  }

  // Returns the immediate, if the completion is that of a write of the node.
  std::optional<std::uint32_t> take_completion() {
    spray_completion completion{};
    if (peer_.endpoint.poll_completions({&completion, 1}).empty()) {
      return std::nullopt;
    }
    const bool is_receive = completion.kind == SPRAY_COMPLETION_RECEIVE;
    completed_count_ += is_receive ? 0 : 1;
    return is_receive ? std::optional{completion.immediate} : std::nullopt;
  }

  std::uint32_t wait_for_notification(NotificationKind kind) {
    std::uint32_t value = 0;
    poll_until([&] {
      const std::optional<std::uint32_t> immediate = take_completion();
      if (!immediate) {
        return false;
      }
      const auto received_kind =
          static_cast<NotificationKind>(*immediate >> messaging::kNotificationValueBitCount);
      value = *immediate & messaging::kNotificationValueMask;
      upper_bits_ = received_kind == NotificationKind::kUpperBits ? value : upper_bits_;
      return received_kind == kind;
    });
    return (has_upper_bits(kind) ? upper_bits_ << messaging::kNotificationValueBitCount : 0) |
           value;
  }

  // Offers a ring, and returns the node's first record.
  RecordHeader wait_for_record() {
    wait_for_notification(NotificationKind::kRingRequest);
    send_notification(NotificationKind::kRingSize, messaging::kMinRingSize);
    send_notification(NotificationKind::kRingKey, kPeerKey);
    wait_for_notification(NotificationKind::kRecords);
    RecordHeader header;
    std::memcpy(&header, peer_.memory.data(), sizeof(header));
    return header;
  }

  void post_receive() {
    ASSERT_EQ(fi_recv(node_.endpoint, buffer_.data(), buffer_.size(), nullptr, address_, this), 0);
  }

  RecordHeader announce_send() {
    EXPECT_EQ(fi_send(node_.endpoint, buffer_.data(), buffer_.size(), nullptr, address_, this), 0);
    return wait_for_record();
  }

  [[nodiscard]] RecordHeader make_grant(std::uint32_t id, std::size_t excess_size = 0) const {
    return {.kind = RecordKind::kGrant,
            .id = id,
            .size = buffer_.size() + excess_size,
            .destination_key = kPeerKey};
  }

  // The endpoint must still serve other peers.
  void expect_failed_operation() {
    EXPECT_EQ(node_.wait_for_entry().err, FI_EIO);
    FabricNode other_node;
    ASSERT_EQ(fi_send(node_.endpoint, "", 0, nullptr, node_.insert_peer(other_node), this), 0);
    EXPECT_EQ(node_.wait_for_entry().err, 0);
  }

  std::vector<std::byte> buffer_ = std::vector<std::byte>(20'000);
  std::deque<std::vector<std::byte>> sources_;
  Host peer_{messaging::kMinRingSize};
  Region peer_region_ = peer_.endpoint.register_memory(peer_.memory, kPeerKey);
  FabricNode node_{find_info(*make_hints(FI_MSG | FI_RMA | FI_DIRECTED_RECV))};
  fi_addr_t address_ = 0;
  spray_peer handle_ = 0;
  spray_key contact_key_ = 0;
  spray_key ring_key_ = 0;
  std::size_t completed_count_ = 0;  // Of `sources_`.
  std::uint32_t ring_offset_ = 0;
  std::uint32_t upper_bits_ = 0;
};

constexpr RecordHeader kUnknownRecord{.kind = RecordKind{4}, .size = 4096};

TEST_F(ProviderDefectivePeerTest, UnknownRecordFailsAnEarlierReceive) {
  post_receive();
  send_records({kUnknownRecord});
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, NoMessageIsMatchedAfterAnInvalidRecord) {
  send_records({{}, kUnknownRecord, {}});
  send_records({{}});
  poll_until([this] { return take_completion(), completed_count_ == sources_.size(); });
  node_.poll_queue();
  post_receive();
  EXPECT_EQ(node_.wait_for_entry().err, 0);
  post_receive();
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, NotificationOfUnwrittenRecordFailsTheReceive) {
  post_receive();
  post_write(ring_key_, 0, std::vector<std::byte>(sizeof(RecordHeader)), NotificationKind::kRecords,
             4096);
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, OversizedGrantFailsTheSend) {
  send_records({make_grant(announce_send().id, 1)});
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, RepeatedGrantFailsTheSend) {
  const RecordHeader grant = make_grant(announce_send().id);
  send_records({grant, grant});
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, ReceiptBeforeThePayloadFailsTheSend) {
  const RecordHeader grant = make_grant(announce_send().id);
  send_notification(NotificationKind::kReceipt, 1);
  send_records({grant});
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, ShortPayloadFailsTheReceive) {
  post_receive();
  send_records({{.kind = RecordKind::kAnnouncement, .id = 1, .size = buffer_.size()}});
  post_write(wait_for_record().destination_key, 0, generate_bytes(buffer_.size() - 1, 1),
             NotificationKind::kPayload, 1);
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, ShortReplyFailsTheRead) {
  ASSERT_EQ(fi_read(node_.endpoint, buffer_.data(), buffer_.size(), nullptr, address_, 0, 1, this),
            0);
  const RecordHeader request = wait_for_record();
  post_write(request.destination_key, 0, generate_bytes(1, 1), NotificationKind::kReadReply,
             request.id);
  expect_failed_operation();
}

TEST_F(ProviderDefectivePeerTest, TinyRingFailsTheSend) {
  ASSERT_EQ(fi_send(node_.endpoint, "", 0, nullptr, address_, this), 0);
  send_notification(NotificationKind::kRingSize, 1);
  send_notification(NotificationKind::kRingKey, kPeerKey);
  expect_failed_operation();
}

}  // namespace
}  // namespace spray::test
