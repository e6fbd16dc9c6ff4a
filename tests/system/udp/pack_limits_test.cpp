// The time, the memory and the priority of writes that wait because of packs.

#include <gmock/gmock.h>
#include <malloc.h>

#include <atomic>
#include <cstring>
#include <ctime>
#include <deque>
#include <random>

#include "host/udp/packed_ranges.hpp"
#include "support/api_host.hpp"
#include "system/udp/relay.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using Datagram = Relay::Datagram;

std::optional<transport::PacketHeader> decode_data_header(const Datagram& datagram) {
  const std::span bytes = datagram.bytes;
  if (bytes.size() <= kDatagramHeaderSize) {
    return std::nullopt;
  }
  const auto packet = transport::decode_packet(bytes.subspan<sizeof(Envelope), kHeaderSize>(),
                                               bytes.subspan(kDatagramHeaderSize), 1392);
  return packet && packet->header.kind == transport::PacketKind::kData
             ? std::optional{packet->header}
             : std::nullopt;
}

void wait_until(const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
  while (!is_done()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
}

TEST(PackedRangesTest, FindsEveryOverlapAndEndsEmpty) {
  std::mt19937 random(1);
  const auto draw_write = [&] {
    spray_write write{};
    write.key = random() % 2;
    write.remote_offset = random() % 500;
    write.size = random() % 12;
    return write;
  };
  PackedRanges ranges;
  std::deque<spray_write> writes;
  std::uint32_t first_number = UINT32_MAX - 100;
  for (int step = 0; step < 20'000 || !writes.empty(); ++step) {
    if (step < 20'000 && writes.size() <= random() % 80) {
      const auto number = static_cast<std::uint32_t>(first_number + writes.size());
      ranges.add_write(writes.emplace_back(draw_write()), number);
    } else {
      ranges.remove_write(writes.front(), first_number++);
      writes.pop_front();
    }
    const spray_write write = draw_write();
    const bool has_overlap = std::ranges::any_of(writes, [&](const spray_write& other) {
      return other.key == write.key &&
             std::max(other.remote_offset, write.remote_offset) <
                 std::min(other.remote_offset + other.size, write.remote_offset + write.size);
    });
    ASSERT_TRUE(!has_overlap || ranges.overlaps_write(write));
  }
  for (const spray_key key : {0, 1}) {
    EXPECT_FALSE(ranges.overlaps_write({0, key, 0, nullptr, 1000, 0, 0, 0}));
  }
}

// The relays drop everything until a test says otherwise.
class PackLimitsTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kSlotSize = 600;
  static constexpr std::uint32_t kSlotCount = 4096;

  static spray_options make_options(std::uint32_t timeout_ms) {
    spray_options options{};
    options.mtu = 1392;
    options.timeout_ms = timeout_ms;
    return options;
  }

  static std::size_t get_allocated_size() { return mallinfo2().uordblks; }

  PackLimitsTest() {
    forward_relay_.set_filter([](Datagram& datagram) { datagram.copy_count = 0; });
    receiver_.endpoint.connect_peer(backward_relay_->get_address());
  }

  spray_write make_write(std::uint64_t offset, std::size_t size, std::uint32_t immediate = 0) {
    return test::make_write(peer_, receiver_.region.get_key(), offset,
                            std::span(source_).subspan(immediate, size), immediate);
  }

  // The first pack never arrives, so the receiver keeps the others. The sender then falls silent.
  void send_incomplete_packs() {
    forward_relay_.set_filter([this](Datagram& datagram) {
      const auto header = decode_data_header(datagram);
      if (header && !first_pack_) {
        first_pack_ = datagram;
      }
      datagram.copy_count =
          header && header->sequence == decode_data_header(*first_pack_)->sequence ? 0 : 1;
    });
    std::vector<spray_write> writes;
    for (std::uint32_t index = 0; index < kSlotCount; ++index) {
      writes.push_back(make_write(std::uint64_t{index} * kSlotSize, kSlotSize, index));
    }
    sender_.endpoint.post_writes(writes);
    wait_until([this] { return count_received_packets() >= kSlotCount / 2 - 1; });
    forward_relay_.set_filter([](Datagram& datagram) { datagram.copy_count = 0; });
  }

  [[nodiscard]] std::uint64_t count_received_packets() const {
    std::uint64_t count = 0;
    for (const spray_plane_evidence& plane : receiver_.endpoint.get_plane_evidence()) {
      count += plane.received_packets;
    }
    return count;
  }

  const std::vector<std::byte> source_ = test::generate_bytes(2 * kSlotCount, 1);
  std::atomic<int> data_flags_ = -1;
  std::optional<Datagram> first_pack_;
  test::Host sender_{0, make_options(600'000)};
  test::Host receiver_{kSlotCount * kSlotSize, make_options(100)};
  Relay forward_relay_{receiver_.endpoint.get_address()};
  std::optional<Relay> backward_relay_{sender_.endpoint.get_address()};
  spray_peer peer_ = sender_.endpoint.connect_peer(forward_relay_.get_address());
};

TEST_F(PackLimitsTest, WaitingWriteGivesItsPriorityToTheConnection) {
  forward_relay_.set_filter([this](Datagram& datagram) {
    if (const auto header = decode_data_header(datagram); header && data_flags_ < 0) {
      data_flags_ = header->flags;
    }
  });
  std::array writes{make_write(0, 8), make_write(8, 8), make_write(0, 4000)};
  writes.back().flags |= SPRAY_WRITE_HIGH_PRIORITY;
  sender_.endpoint.post_writes(writes);

  EXPECT_THAT(sender_.wait_for_statuses(3), testing::Each(SPRAY_WRITE_OK));
  EXPECT_NE(data_flags_ & transport::HeaderFlags::kHasHighPriority, 0);
}

// A scan of the packs for each write takes over 100 times the processor time of the other order.
TEST_F(PackLimitsTest, SearchForOverlapsIsNotQuadratic) {
  constexpr std::uint64_t kCount = 30'000;
  const auto measure_post = [&](bool are_packs_first) {
    test::Host host(0, make_options(600'000));
    std::vector<spray_write> writes;
    for (const bool is_packed : {are_packs_first, !are_packs_first}) {
      for (std::uint64_t index = 0; index < kCount; ++index) {
        writes.push_back(is_packed ? make_write(index * 7919 % kCount * 1000, 8)
                                   : make_write(index * 1000 + 8, 900));
      }
    }
    EXPECT_EQ(host.endpoint.connect_peer(forward_relay_.get_address()), peer_);
    const auto read_processor_time = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
    };
    const auto start_time = read_processor_time();
    host.endpoint.post_writes(writes);
    return (read_processor_time() - start_time).count();
  };
  EXPECT_LT(measure_post(true), 40 * measure_post(false));
}

TEST_F(PackLimitsTest, WriteFollowsTheIndexedPacksThatItOverlaps) {
  forward_relay_.set_filter([random = std::minstd_rand()](Datagram& datagram) mutable {
    datagram.delay = std::chrono::microseconds{random() % 2000};
  });
  std::mt19937 random(1);
  std::vector<spray_write> writes;
  std::vector<std::byte> expected_memory(receiver_.memory.size());
  for (std::uint32_t index = 0; index < kSlotCount; ++index) {
    // Runs of small writes, and then of larger ones, of which only the last overlaps one.
    const std::uint32_t position = index % 512;
    const std::uint64_t offset = random() % 2000 * 1000;
    spray_write write =
        position < 256 ? make_write(offset, 8, index) : make_write(offset + 8, 900, index);
    if (position == 511) {
      write.remote_offset = writes[index - 256].remote_offset;
    }
    std::memcpy(&expected_memory[write.remote_offset], write.source, write.size);
    writes.push_back(write);
  }
  sender_.endpoint.post_writes(writes);

  EXPECT_THAT(sender_.wait_for_statuses(writes.size()), testing::Each(SPRAY_WRITE_OK));
  receiver_.wait_for_completions(writes.size());
  EXPECT_TRUE(receiver_.memory == expected_memory);
}

// Sanitizers replace the allocator that this measures.
TEST_F(PackLimitsTest, SlowReceiverFreesThePacksOfAnEndedSender) {
  send_incomplete_packs();
  const std::size_t expected_size = get_allocated_size() - kSlotCount * kSlotSize / 2;
  backward_relay_.reset();
  wait_until([&] { return get_allocated_size() < expected_size; });

  // If only a firewall has refused, the rest of those writes must not be delivered.
  const EndpointAddress address = *decode_address(receiver_.endpoint.get_address());
  const LoopbackSocket socket;
  socket.send_datagram(first_pack_->bytes, address.ports[first_pack_->plane]);
  socket.send_datagram(std::span(source_).first(1), address.ports[first_pack_->plane]);
  wait_until([this] { return receiver_.endpoint.get_counters().malformed_datagrams != 0; });
  EXPECT_FALSE(receiver_.has_completion());
}

TEST_F(PackLimitsTest, ReceiverKeepsThePacksOfAPausedSender) {
  send_incomplete_packs();
  std::this_thread::sleep_for(300ms);
  forward_relay_.set_filter([](Datagram&) {});

  EXPECT_THAT(sender_.wait_for_statuses(kSlotCount), testing::Each(SPRAY_WRITE_OK));
  EXPECT_EQ(receiver_.wait_for_completions(kSlotCount).back().immediate, kSlotCount - 1);
}

}  // namespace
}  // namespace spray::udp
