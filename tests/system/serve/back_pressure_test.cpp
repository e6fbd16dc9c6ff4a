// A process that does not read, or that sends without end, fills no queue beyond its limit.

#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "host/attach/protocol.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::Each;

constexpr std::size_t kWriteSize = std::size_t{16} << 20;
constexpr std::size_t kPeerCount = 12;
// Well above every queue's limit, and well below the writes' total of 192 MiB.
constexpr std::uint64_t kMaxRssGrowth = std::uint64_t{96} << 20;

// These measure resident memory, which a sanitizer's quarantine and shadow would multiply.
class SlowBackPressureTest : public testing::Test {
 protected:
  // Posts one write from `sender` to each of kPeerCount new endpoints, after `interrupt_cluster`.
  void post_to_all(Host& sender, const std::function<void()>& interrupt_cluster) {
    std::vector<spray_write> writes;
    while (peers_.size() < kPeerCount) {
      Host& peer = peers_.emplace_back(0, cluster_.make_options());
      peer.region = peer.endpoint.register_memory(receiver_.memory);
      writes.push_back(make_write(sender.connect_to(peer), peer.region.get_key(), 0, source_));
    }
    interrupt_cluster();
    sender.endpoint.post_writes(writes);
  }

  const std::vector<std::byte> source_ = generate_bytes(kWriteSize, 1);
  ServeProcess cluster_{"", {"--workers=2", "--worker-timeout=120s"}};
  ReceiverProcess receiver_{cluster_.make_options("15"), kWriteSize};
  std::deque<Host> peers_;
  const std::uint64_t initial_server_size_ = read_peak_rss_size(cluster_.get_process_id());
};

TEST_F(SlowBackPressureTest, StoppedReceiverNeitherFillsServerNorStopsOthers) {
  receiver_.process->pause_process();
  while (peers_.size() < kPeerCount) {
    Endpoint& sender = peers_.emplace_back(0, cluster_.make_options()).endpoint;
    sender.post_write(
        make_write(sender.connect_peer(receiver_.address), ReceiverProcess::kKey, 0, source_));
  }
  for (const Host& sender : peers_) {
    wait_until([&] { return sender.endpoint.get_counters().data_packets >= kWriteSize / 4096; });
  }
  Host host(0, cluster_.make_options());
  EXPECT_EQ(host.complete_write(make_write(host.connect_to(host), host.region.get_key(), 0, {})),
            SPRAY_WRITE_OK);

  receiver_.process->resume_process();
  for (Host& sender : peers_) {
    EXPECT_EQ(sender.wait_for_statuses(1).front(), SPRAY_WRITE_OK);
  }
  EXPECT_TRUE(std::ranges::equal(receiver_.memory, source_));
  EXPECT_LT(read_peak_rss_size(cluster_.get_process_id()) - initial_server_size_, kMaxRssGrowth);
}

// The pauses give a missing limit the time to show. A correct build passes with any duration.
TEST_F(SlowBackPressureTest, StoppedServerDoesNotFillSender) {
  Host sender(0, cluster_.make_options());
  const std::uint64_t initial_size = read_peak_rss_size(getpid());
  post_to_all(sender, [&] { cluster_.pause_process(); });
  std::this_thread::sleep_for(1s);
  EXPECT_LT(read_peak_rss_size(getpid()) - initial_size, kMaxRssGrowth);

  cluster_.resume_process();
  EXPECT_THAT(sender.wait_for_statuses(kPeerCount), Each(SPRAY_WRITE_OK));
}

TEST_F(SlowBackPressureTest, StoppedWorkersDoNotFillServer) {
  Host sender(0, cluster_.make_options());
  post_to_all(sender, [&] {
    cluster_.pause_worker(0);
    cluster_.pause_worker(1);
  });
  std::this_thread::sleep_for(1s);
  EXPECT_LT(read_peak_rss_size(cluster_.get_process_id()) - initial_server_size_, kMaxRssGrowth);

  cluster_.signal_worker(0, SIGCONT);
  cluster_.signal_worker(1, SIGCONT);
  EXPECT_THAT(sender.wait_for_statuses(kPeerCount), Each(SPRAY_WRITE_OK));
}

TEST_F(SlowBackPressureTest, ReceiverThatDoesNotPollStopsItsSender) {
  constexpr std::size_t kBatchSize = std::size_t{1} << 15;
  Host sender(0, cluster_.make_options());
  Host receiver(0, cluster_.make_options());
  const std::vector writes(
      kBatchSize, make_write(sender.connect_to(receiver), receiver.region.get_key(), 0, {}));
  for (std::size_t count = kBatchSize; count < 2 * SPRAY_MAX_OUTSTANDING_WRITES;
       count += kBatchSize) {
    sender.endpoint.post_writes(writes);
    ASSERT_THAT(sender.wait_for_statuses(kBatchSize), Each(SPRAY_WRITE_OK));
  }
  sender.endpoint.post_writes(writes);
  std::vector<spray_completion> completions(kBatchSize);
  std::size_t completed_count = 0;
  while (const std::size_t count = sender.endpoint.poll_completions(completions, 1s).size()) {
    completed_count += count;
  }
  EXPECT_LT(completed_count, kBatchSize);
  std::ignore = receiver.endpoint.register_memory(receiver.memory);  // Requests still return.

  receiver.wait_for_completions(kBatchSize);
  EXPECT_THAT(sender.wait_for_statuses(kBatchSize - completed_count), Each(SPRAY_WRITE_OK));
}

TEST(BackPressureTest, RollbackDiscardsPayloadsThatWaitAtOwner) {
  const std::vector source = generate_bytes(3 * kWriteSize, 1);
  const ServeProcess cluster("", {"--workers=2", "--worker-timeout=120s"});
  const ReceiverProcess receiver(cluster.make_options("15"), source.size());
  Host sender(0, cluster.make_options("0"));
  const spray_peer peer = sender.endpoint.connect_peer(receiver.address);
  receiver.process->pause_process();
  sender.endpoint.post_write(make_write(peer, ReceiverProcess::kKey, 0, source));
  wait_until([&] { return sender.endpoint.get_counters().data_packets >= source.size() / 4096; });
  cluster.signal_worker(1, SIGKILL);
  ASSERT_EQ(sender.wait_for_statuses(1).front(), SPRAY_WRITE_HOST_CRASHED);

  receiver.process->resume_process();
  sender.endpoint.reset_peer(peer);
  const std::span new_source = std::span(source).last(kWriteSize - 1);
  EXPECT_EQ(sender.complete_write(make_write(peer, ReceiverProcess::kKey, 0, new_source)),
            SPRAY_WRITE_OK);
  EXPECT_TRUE(std::ranges::equal(receiver.memory.first(new_source.size()), new_source));
}

TEST(BackPressureTest, EndsOnlyConnectionOfOversizedMessage) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options("0"));
  cluster::Mailbox<cluster::CloseReason> reasons;
  cluster::Network network(cluster::make_library_credentials(""));
  const cluster::ChannelPointer channel = network.connect_to(
      cluster::parse_address(cluster.get_address(), ""), {},
      {[](const cluster::Bytes&) {},
       [&](cluster::CloseReason reason, const std::string&) { reasons.push_value(reason); }});
  channel->send_message(cluster::serialize_values(attach::AttachRequest{}));
  // Once it is complete, the gateway would ignore this batch as one of another epoch.
  channel->send_message(cluster::encode_message<attach::ClientMessage>(
      attach::WriteBatch{UINT32_MAX, {}, cluster::Bytes(std::size_t{4} << 20)}));

  EXPECT_TRUE(reasons.wait_for_value({}, cluster::Clock::now() + kTestTimeout));
  EXPECT_EQ(host.complete_write(make_write(host.connect_to(host), host.region.get_key(), 0, {})),
            SPRAY_WRITE_OK);
}

TEST(BackPressureTest, AnswersTimeRequestAndCloseDuringUploadToStoppedWorker) {
  const std::vector<std::byte> source(4 * kWriteSize);
  const ServeProcess cluster("", {"--workers=1", "--worker-timeout=3600s"});
  std::optional<Host> host(std::in_place, 0, cluster.make_options());
  const spray_write write = make_write(host->connect_to(*host), 0, 0, source);
  host->region = {};  // A revocation waits for the worker.
  cluster.pause_worker(0);
  host->endpoint.post_write(write);
  std::this_thread::sleep_for(500ms);  // A correct build passes with any duration.

  auto result = std::async(std::launch::async, [&] {
    std::ignore = host->endpoint.get_time();
    host.reset();
  });
  EXPECT_EQ(result.wait_for(kTestTimeout), std::future_status::ready);
  cluster.signal_worker(0, SIGCONT);
  result.get();
}

}  // namespace
}  // namespace spray::test
