// Calls that wait for a peer without a timeout of their own.

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

// The child makes the calls, so the deadline is that of the parent's wait for each result.
TEST(ProviderBlockingCallTest, ReadWithoutTimeoutEndsWithEntryOrSignal) {
  PeerProcess process([](PeerSide& side) {
    const auto report_read_result = [&] {
      fi_cq_tagged_entry entry{};
      side.control.send_value(
          static_cast<int>(fi_cq_sread(side.node.queue, &entry, 1, nullptr, -1)));
    };
    side.post_receive({});
    side.wait_for_other_side();
    report_read_result();
    const std::jthread signaler([&] { fi_cq_signal(side.node.queue); });
    report_read_result();
  });
  PeerSide& side = *process.side;
  side.wait_for_other_side();
  std::this_thread::sleep_for(100ms);  // A correct build passes with any duration.
  side.post_send({});

  EXPECT_EQ(side.poll_for_value(), 1);
  EXPECT_EQ(side.poll_for_value(), -FI_EAGAIN);
}

// A closing region holds the domain's lock while it waits for its reads. Their reader is stopped.
TEST(ProviderBlockingCallTest, RegionCloseAdvancesOtherEndpointsOfItsDomain) {
  if (std::getenv("SPRAY_CLUSTER") != nullptr) {
    GTEST_SKIP() << "a simulated cluster treats a stopped client as crashed";
  }
  setenv("SPRAY_TIMEOUT_MS", std::to_string(2 * kTestTimeout / 1ms).c_str(), 1);
  PeerProcess process([](PeerSide& side) {
    const auto post_read = [&](std::size_t size) {
      fi_read(side.node.endpoint, side.memory.data(), size, nullptr, side.peer, 0, side.peer_key,
              nullptr);
    };
    post_read(0);
    side.node.wait_for_entry();
    side.wait_for_other_side();
    // The target stages only 4 MiB of replies.
    for (int index = 0; index < 16; ++index) {
      post_read(side.memory.size());
    }
    fi_writedata(side.node.endpoint, nullptr, 0, nullptr, 0, side.peer, 0, side.peer_key, nullptr);
    side.control.send_value(side.node.wait_for_entry().err);
  });
  PeerSide& side = *process.side;
  side.poll_for_value();
  side.control.send_value(0);
  ASSERT_EQ(side.control.receive_value<int>(), 0);
  process.child->pause_process();
  ASSERT_EQ(side.node.wait_for_entry().err, 0);  // The target has accepted the reads.

  fid_ep* sibling = nullptr;
  ASSERT_EQ(fi_endpoint(side.node.domain, find_info(*make_hints()).get(), &sibling, nullptr), 0);
  ASSERT_EQ(fi_ep_bind(sibling, &side.node.address_vector->fid, 0), 0);
  ASSERT_EQ(fi_ep_bind(sibling, &side.node.queue->fid, FI_TRANSMIT | FI_RECV), 0);
  ASSERT_EQ(fi_enable(sibling), 0);
  std::array<std::byte, 256> name{};
  std::size_t name_size = name.size();
  ASSERT_EQ(fi_getname(&sibling->fid, name.data(), &name_size), 0);
  FabricNode sender;
  const fi_addr_t address = sender.insert_name(name.data());
  std::vector<std::byte> buffer(200'000);
  ASSERT_EQ(fi_recv(sibling, buffer.data(), buffer.size(), nullptr, FI_ADDR_UNSPEC, nullptr), 0);

  side.node.is_polled = false;
  std::atomic<bool> is_closed = false;
  std::jthread closer([&] {
    side.node.close_regions();
    is_closed = true;
  });
  poll_until([&] {  // The close has begun once the key is invalid.
    return fi_write(sender.endpoint, nullptr, 0, nullptr, address, 0, side.local_key, nullptr) ==
               0 &&
           sender.wait_for_entry().err == FI_EACCES;
  });
  const std::vector source = generate_bytes(buffer.size(), 1);
  ASSERT_EQ(fi_send(sender.endpoint, source.data(), source.size(), nullptr, address, nullptr), 0);
  EXPECT_EQ(sender.wait_for_entry().err, 0);
  EXPECT_FALSE(is_closed);

  process.child->resume_process();
  closer.join();
  EXPECT_TRUE(buffer == source);
  EXPECT_EQ(fi_close(&sibling->fid), 0);
  unsetenv("SPRAY_TIMEOUT_MS");
}

}  // namespace
}  // namespace spray::test
