#include <gmock/gmock.h>

#include <cstring>
#include <optional>

#include "host/messaging/limits.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

constexpr std::size_t kMaxEagerSize = messaging::compute_max_eager_size(messaging::kMaxRingSize);

class ProviderTransferTest : public testing::Test {
 protected:
  static constexpr std::size_t kBufferSize = 1 << 20;

  static void SetUpTestSuite() { setenv("SPRAY_TIMEOUT_MS", "2000", 1); }

  // The message is `size` bytes of `source_` from `offset`, and its remote data is `offset`.
  ssize_t attempt_send(std::size_t offset, std::size_t size) {
    return fi_senddata(sender_.endpoint, &source_[offset], size, nullptr, offset, address_,
                       &source_[offset]);
  }

  void post_send(std::size_t offset, std::size_t size) {
    ASSERT_EQ(FabricNode::retry_post([&] { return attempt_send(offset, size); }), 0);
  }

  void post_receive(std::size_t size) {
    ASSERT_EQ(fi_recv(receiver_->endpoint, buffer_.data(), size, nullptr, FI_ADDR_UNSPEC, &buffer_),
              0);
  }

  void expect_message(std::size_t offset, std::size_t size) {
    post_receive(kBufferSize);
    const fi_cq_err_entry entry = receiver_->wait_for_entry();
    EXPECT_EQ(entry.err, 0);
    EXPECT_EQ(entry.op_context, &buffer_);
    EXPECT_EQ(entry.flags, FI_MSG | FI_RECV | FI_REMOTE_CQ_DATA);
    EXPECT_EQ(entry.data, offset);
    EXPECT_EQ(entry.len, size);
    EXPECT_EQ(std::memcmp(buffer_.data(), &source_[offset], size), 0);
  }

  void post_write(std::uint64_t key, std::size_t offset, std::size_t size, std::uint64_t data) {
    ASSERT_EQ(FabricNode::retry_post([&] {
                return fi_writedata(sender_.endpoint, source_.data(), size, nullptr, data, address_,
                                    offset, key, nullptr);
              }),
              0);
  }

  std::vector<std::byte> source_ = generate_bytes(kBufferSize, 1);
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kBufferSize);
  FabricNode sender_;
  std::optional<FabricNode> receiver_{std::in_place};
  fi_addr_t address_ = sender_.insert_peer(*receiver_);
};

TEST_F(ProviderTransferTest, DeliversSmallAndLargeMessagesInOrder) {
  constexpr std::array<std::size_t, 5> kSizes = {0, kMaxEagerSize + 1, 1, kMaxEagerSize, 300'000};
  constexpr std::size_t kBatchSize = 16;
  // Several turns of the ring, with the messages of each batch arriving before their receives.
  for (std::size_t first = 0; first < 16 * kBatchSize; first += kBatchSize) {
    for (std::size_t index = first; index < first + kBatchSize; ++index) {
      post_send(index, kSizes[index % kSizes.size()]);
    }
    for (std::size_t index = first; index < first + kBatchSize; ++index) {
      expect_message(index, kSizes[index % kSizes.size()]);
      const fi_cq_err_entry entry = sender_.wait_for_entry();
      EXPECT_EQ(entry.err, 0);
      EXPECT_EQ(entry.flags, FI_MSG | FI_SEND);
    }
  }
}

// Messages above 32 KiB have a separate write for their header, and smaller ones share writes.
TEST_F(ProviderTransferTest, KeepsEagerMessagesWhoseSourceChangesAfterTheCompletion) {
  constexpr std::array<std::size_t, 6> kSizes = {65'536, 8, 32'720, 32'721, 0, kMaxEagerSize};
  constexpr std::size_t kCount = 10 * kSizes.size();  // More than a turn of the ring.
  for (std::size_t index = 0; index < kCount; ++index) {
    post_send(index, kSizes[index % kSizes.size()]);
  }
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(sender_.wait_for_entry().err, 0);
  }
  source_ = std::vector<std::byte>(kBufferSize);
  FabricNode::poll_all_nodes();
  source_ = generate_bytes(kBufferSize, 1);

  for (std::size_t index = 0; index < kCount; ++index) {
    expect_message(index, kSizes[index % kSizes.size()]);
  }
}

TEST_F(ProviderTransferTest, HoldsPayloadsAtSenderOnceReceiverHasBufferedItsLimit) {
  constexpr std::size_t kSize = 100'000;
  constexpr std::size_t kBufferedCount = messaging::kMaxBufferedSize / kSize;
  // The second round needs the credits of the first.
  for (int round = 0; round < 2; ++round) {
    for (std::size_t index = 0; index < 2 * kBufferedCount; ++index) {
      post_send(index, kSize);
    }
    post_send(0, 0);
    poll_until([&] {
      return sender_.entries.size() > 1 && sender_.entries.back().op_context == source_.data();
    });
    EXPECT_LE(sender_.entries.size(), kBufferedCount + 1);
    EXPECT_GT(sender_.entries.size(), kBufferedCount * 3 / 4);

    for (std::size_t index = 0; index < 2 * kBufferedCount; ++index) {
      expect_message(index, kSize);
    }
    expect_message(0, 0);
    poll_until([&] { return sender_.entries.size() == 2 * kBufferedCount + 1; });
    sender_.entries.clear();
  }
}

TEST_F(ProviderTransferTest, CopiesInjectedMessagesBeyondTheBufferLimit) {
  constexpr std::size_t kSize = messaging::kMaxInjectSize;
  constexpr std::size_t kCount = messaging::kMaxBufferedSize / kSize + 20;
  for (std::size_t index = 0; index < kCount; ++index) {
    std::copy_n(&source_[index], kSize, buffer_.begin());
    ASSERT_EQ(FabricNode::retry_post([&] {
                return fi_injectdata(sender_.endpoint, buffer_.data(), kSize, index, address_);
              }),
              0);
  }
  for (std::size_t index = 0; index < kCount; ++index) {
    expect_message(index, kSize);
  }
}

TEST_F(ProviderTransferTest, TruncatesMessageToReceiveBuffer) {
  for (const std::size_t size : {std::size_t{200}, 2 * kMaxEagerSize}) {
    post_receive(100);
    post_send(0, size);

    const fi_cq_err_entry entry = receiver_->wait_for_entry();
    EXPECT_EQ(entry.err, FI_ETRUNC);
    EXPECT_EQ(entry.len, 100);
    EXPECT_EQ(entry.olen, size - 100);
    EXPECT_TRUE(is_zero(std::span(buffer_).subspan(100)));
    EXPECT_EQ(sender_.wait_for_entry().err, 0);
  }
}

TEST_F(ProviderTransferTest, CancelsUnmatchedReceive) {
  post_receive(100);
  ASSERT_EQ(fi_cancel(&receiver_->endpoint->fid, &buffer_), 0);

  EXPECT_EQ(receiver_->wait_for_entry().err, FI_ECANCELED);
  post_send(0, 200);
  expect_message(0, 200);
}

TEST_F(ProviderTransferTest, CancelsNoReceiveThatLacksAContext) {
  ASSERT_EQ(fi_recv(receiver_->endpoint, buffer_.data(), 100, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
  EXPECT_EQ(fi_cancel(&receiver_->endpoint->fid, nullptr), -FI_ENOENT);

  post_send(0, 100);
  EXPECT_EQ(receiver_->wait_for_entry().len, 100);
}

TEST_F(ProviderTransferTest, ReportsFailedInjectWithTheEndpointsContext) {
  const std::uint64_t key = receiver_->register_memory(std::span(buffer_).first(1));
  ASSERT_EQ(fi_inject_write(sender_.endpoint, "ab", 2, address_, 0, key), 0);

  const fi_cq_err_entry entry = sender_.wait_for_entry();
  EXPECT_EQ(entry.err, FI_EINVAL);
  EXPECT_EQ(entry.op_context, &sender_);
}

// The first write is rejected, so the others are posted again after it has released its source.
TEST_F(ProviderTransferTest, PlacesInjectedWritesWithEqualAndChangedSources) {
  constexpr std::size_t kWriteSize = 16;
  constexpr std::size_t kWriteCount = 12;
  const auto region = std::span(buffer_).first(kWriteSize * kWriteCount);
  const std::uint64_t key = receiver_->register_memory(region);
  std::vector bytes(kWriteSize, std::byte{1});
  ASSERT_EQ(
      fi_inject_write(sender_.endpoint, bytes.data(), kWriteSize, address_, region.size(), key), 0);
  std::vector<std::byte> expected_bytes;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    bytes.back() = static_cast<std::byte>(1 + index / 3);
    ASSERT_EQ(FabricNode::retry_post([&] {
                return fi_inject_writedata(sender_.endpoint, bytes.data(), kWriteSize, index,
                                           address_, index * kWriteSize, key);
              }),
              0);
    expected_bytes.insert(expected_bytes.end(), bytes.begin(), bytes.end());
  }
  std::ranges::fill(bytes, std::byte{0});

  EXPECT_EQ(sender_.wait_for_entry().err, FI_EINVAL);
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(receiver_->wait_for_entry().data, index);
  }
  EXPECT_TRUE(std::ranges::equal(region, expected_bytes));
}

TEST_F(ProviderTransferTest, DeliversInjectedMessageOfClosedEndpoint) {
  {
    const FabricNode client(find_info(*make_hints()));
    const fi_addr_t address = client.insert_peer(*receiver_);
    std::vector bytes = source_;
    FabricNode::retry_post(
        [&] { return fi_injectdata(client.endpoint, &bytes[3], 200, 3, address); });
    std::ranges::fill(bytes, std::byte{0});
  }
  expect_message(3, 200);
}

TEST_F(ProviderTransferTest, ReportsOnlyRequestedCompletionsWhenSelective) {
  FabricNode client(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  const fi_addr_t address = client.insert_peer(*receiver_);
  const fi_rma_iov target{0, 8, receiver_->register_memory(buffer_)};
  const iovec vector{source_.data(), 8};
  const fi_msg_rma message{&vector, nullptr, 1, address, &target, 1, &buffer_, 0};

  ASSERT_EQ(fi_write(client.endpoint, source_.data(), 8, nullptr, address, 8, target.key, nullptr),
            0);
  ASSERT_EQ(fi_writemsg(client.endpoint, &message, FI_COMPLETION | FI_DELIVERY_COMPLETE), 0);

  EXPECT_EQ(client.wait_for_entry().op_context, &buffer_);
  EXPECT_TRUE(receiver_->entries.empty());
}

TEST_F(ProviderTransferTest, CarriesEveryBitOfRemoteData) {
  const std::uint64_t key = receiver_->register_memory(buffer_);
  for (const std::uint64_t data : {0xffff'ffffU, 0xe000'0000U, 1U, 0x89ab'cdefU}) {
    post_write(key, 0, kBufferSize, data);

    const fi_cq_err_entry entry = receiver_->wait_for_entry();
    EXPECT_EQ(entry.flags, FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA);
    EXPECT_EQ(entry.data, data);
    EXPECT_TRUE(buffer_ == source_);
    EXPECT_EQ(sender_.wait_for_entry().flags, FI_RMA | FI_WRITE);
  }
}

TEST_F(ProviderTransferTest, FailsOnlyRejectedWrites) {
  const std::uint64_t closed_key = receiver_->register_memory(buffer_);
  receiver_->close_regions();
  const std::uint64_t key = receiver_->register_memory(std::span(buffer_).first(1000));
  post_write(closed_key, 2000, 10, 1);
  post_write(key, 0, 10, 2);
  post_write(key, 995, 10, 3);
  post_write(key, 10, 10, 0xffff'fff4);

  for (const int expected_error : {FI_EACCES, 0, FI_EINVAL, 0}) {
    EXPECT_EQ(sender_.wait_for_entry().err, expected_error);
  }
  EXPECT_EQ(receiver_->wait_for_entry().data, 2);
  EXPECT_EQ(receiver_->wait_for_entry().data, 0xffff'fff4);
  EXPECT_TRUE(is_zero(std::span(buffer_).subspan(20)));
  post_send(0, 100);
  expect_message(0, 100);
}

TEST_F(ProviderTransferTest, ReadsOnlyInsideReadableRegions) {
  const std::uint64_t key = receiver_->register_memory(source_, FI_REMOTE_READ);
  const std::uint64_t writable_key = receiver_->register_memory(source_, FI_REMOTE_WRITE);
  const auto complete_read = [&](std::uint64_t region_key, std::size_t offset) {
    EXPECT_EQ(fi_read(sender_.endpoint, buffer_.data(), kBufferSize - 7, nullptr, address_, offset,
                      region_key, nullptr),
              0);
    const fi_cq_err_entry entry = sender_.wait_for_entry();
    EXPECT_EQ(entry.flags, FI_RMA | FI_READ);
    return entry.err;
  };

  EXPECT_EQ(complete_read(writable_key, 7), FI_EACCES);
  EXPECT_EQ(complete_read(key, 8), FI_EINVAL);
  EXPECT_TRUE(is_zero(buffer_));
  EXPECT_EQ(complete_read(key, 7), 0);
  EXPECT_EQ(std::memcmp(buffer_.data(), &source_[7], kBufferSize - 7), 0);
  post_write(key, 0, 10, 0);
  EXPECT_EQ(sender_.wait_for_entry().err, FI_EACCES);
}

TEST_F(ProviderTransferTest, ReadsNoByteOfRegionAfterItsClose) {
  std::vector region = source_;
  const std::uint64_t key = receiver_->register_memory(region, FI_REMOTE_READ);
  ASSERT_EQ(
      fi_read(sender_.endpoint, buffer_.data(), kBufferSize, nullptr, address_, 0, key, nullptr),
      0);
  // The message follows the request in the ring, so the reply has begun when it arrives.
  ASSERT_EQ(fi_recv(receiver_->endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
  FabricNode::retry_post([&] { return fi_inject(sender_.endpoint, "", 0, address_); });
  receiver_->wait_for_entry();
  receiver_->close_regions();
  std::ranges::fill(region, std::byte{0});

  EXPECT_EQ(sender_.wait_for_entry().err, 0);
  EXPECT_TRUE(buffer_ == source_);
}

TEST_F(ProviderTransferTest, GivesNoKeyForLocalAccess) {
  EXPECT_EQ(receiver_->register_memory(buffer_, FI_SEND | FI_RECV), FI_KEY_NOTAVAIL);
}

TEST_F(ProviderTransferTest, FailsLargeSendWhoseReceiverClosesBeforeMatching) {
  post_send(0, kBufferSize);
  post_send(1, 1);
  ASSERT_EQ(sender_.wait_for_entry().op_context, &source_[1]);
  receiver_.reset();

  const fi_cq_err_entry entry = sender_.wait_for_entry();
  EXPECT_EQ(entry.op_context, source_.data());
  EXPECT_NE(entry.err, 0);
  post_send(2, 1);
  EXPECT_EQ(sender_.wait_for_entry().err, entry.err);
}

}  // namespace
}  // namespace spray::test
