// A receiver that exits without closing its endpoint, as soon as it has its completions.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <deque>

#include "host/attach/protocol.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"
#include "net/socket/tcp_stream.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReceivedCount = 3;

// On one processor, a completion lets this thread preempt the library's.
void receive_and_exit(const spray_options& options, TcpStream& control) {
  cpu_set_t processors;
  CPU_ZERO(&processors);
  CPU_SET(sched_getcpu(), &processors);
  sched_setaffinity(0, sizeof(processors), &processors);
  Host host(0, options);
  control.send_value(host.endpoint.get_address());
  control.send_value(host.region.get_key());
  host.wait_for_completions(kReceivedCount);
  _exit(0);
}

TEST(ReceiverExitTest, ReceivedWritesSucceed) {
  const ServeProcess cluster("", {"--workers=1", "--worker-timeout=60s"});
  for (int trial = 0; trial < 5; ++trial) {
    TcpListener listener("127.0.0.1", "0");
    TcpStream control = connect_with_receive_timeout(listener);
    TcpStream child_control = listener.accept_stream();
    const ChildProcess receiver([&] { receive_and_exit(cluster.make_options(), child_control); });
    Host sender(0, cluster.make_options());
    const spray_peer peer = sender.endpoint.connect_peer(control.receive_value<spray_address>());
    const auto key = control.receive_value<spray_key>();

    // The receiver then reads the events of several rounds at once.
    receiver.pause_process();
    for (std::uint64_t count = 1; count <= 2 * kReceivedCount; ++count) {
      sender.endpoint.post_write(make_write(peer, key, 0, {}));
      wait_until([&] { return sender.endpoint.get_counters().data_packets >= count; });
    }
    receiver.resume_process();

    EXPECT_THAT(sender.wait_for_statuses(kReceivedCount), testing::Each(SPRAY_WRITE_OK));
  }
}

// The receiver's uplinks drop every packet from `fault_duration` until twice that time. Returns the
// status of a write that it polls meanwhile, or nothing if it has left only after the fault.
std::optional<spray_write_status> try_write_with_lost_ack(std::chrono::milliseconds fault_duration,
                                                          bool closes_endpoint, bool reuses_nic) {
  const ServeProcess cluster(
      fmt::format("[transport]\ntimeout = '{1}ms'\n[[fault]]\ntarget = 'nic'\nnic = 15\n"
                  "direction = 'up'\nkind = 'down'\nsilent = true\nat = '{0}ms'\n"
                  "duration = '{0}ms'\n",
                  fault_duration.count(), 2 * fault_duration.count()),
      {"--workers=1", "--worker-timeout=60s"});
  ControlStreams control;
  const ChildProcess receiver([&] {
    Host host(0, cluster.make_options("15"));
    control.child.send_value(host.endpoint.get_address());
    control.child.send_value(host.region.get_key());
    host.wait_for_completions(2);
    if (!closes_endpoint) {
      kill(getpid(), SIGKILL);  // ThreadSanitizer would delay _exit by a second.
    }
  });
  Host sender(0, cluster.make_options("0"));
  const spray_peer peer =
      sender.endpoint.connect_peer(control.parent.receive_value<spray_address>());
  const spray_write write = make_write(peer, control.parent.receive_value<spray_key>(), 0, {});
  EXPECT_EQ(sender.complete_write(write), SPRAY_WRITE_OK);  // Establishes the connection.
  wait_until([&] { return sender.endpoint.get_time() > fault_duration; });

  sender.endpoint.post_write(write);
  wait_until([&] {
    siginfo_t info{};
    waitid(P_PID, static_cast<id_t>(receiver.get_id()), &info, WEXITED | WNOHANG | WNOWAIT);
    return info.si_pid != 0;
  });
  std::optional<Endpoint> successor;
  if (reuses_nic) {
    successor.emplace(cluster.make_options("15"));
  }
  // The gateway reads the end of the receiver's connection during the registration, so the worker
  // applies the revocation after it. The reply carries the time.
  static_cast<void>(sender.endpoint.register_memory(sender.memory));
  if (sender.endpoint.get_time() >= 2 * fault_duration) {
    return std::nullopt;
  }
  return sender.wait_for_statuses(1).front();
}

spray_write_status complete_write_with_lost_ack(bool closes_endpoint, bool reuses_nic = false) {
  for (auto fault_duration = 200ms; fault_duration < kTestTimeout / 2; fault_duration *= 2) {
    if (const auto status = try_write_with_lost_ack(fault_duration, closes_endpoint, reuses_nic)) {
      return *status;
    }
  }
  throw std::runtime_error("the receiver left after the fault at every fault_duration");
}

TEST(ReceiverExitTest, WriteWithLostAckSucceedsIfReceiverCloses) {
  EXPECT_EQ(complete_write_with_lost_ack(/*closes_endpoint=*/true), SPRAY_WRITE_OK);
}

TEST(ReceiverExitTest, WriteWithLostAckSucceeds) {
  EXPECT_EQ(complete_write_with_lost_ack(/*closes_endpoint=*/false), SPRAY_WRITE_OK);
}

TEST(ReceiverExitTest, WriteWithLostAckSucceedsAfterNicReuse) {
  EXPECT_EQ(complete_write_with_lost_ack(/*closes_endpoint=*/true, /*reuses_nic=*/true),
            SPRAY_WRITE_OK);
}

TEST(ReceiverExitTest, ConfirmationChannelsLeaveDescriptorsForClients) {
  constexpr rlim_t kDescriptorCount = 128;
  const ServeProcess cluster("", {"--workers=1", "--worker-timeout=60s", "--set=fabric.hosts=80"});
  const rlimit limit{kDescriptorCount, kDescriptorCount};
  ASSERT_EQ(prlimit(cluster.get_process_id(), RLIMIT_NOFILE, &limit, nullptr), 0);
  std::deque<Host> hosts;
  while (hosts.size() < 80) {
    hosts.emplace_back(0, cluster.make_options());
  }
  Host& sender = hosts.front();
  const spray_peer peer = sender.endpoint.connect_peer(hosts.back().endpoint.get_address());
  EXPECT_EQ(sender.complete_write(make_write(peer, hosts.back().region.get_key(), 0, {})),
            SPRAY_WRITE_OK);
}

// The upload advances by a batch in every few deliveries, so most follow a full socket.
constexpr std::size_t kDeliveryCount = 128;

int find_socket(std::uint16_t peer_port) {
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    sockaddr_in peer{};
    socklen_t peer_size = sizeof(peer);
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &peer_size) == 0 &&
        peer.sin_family == AF_INET && ntohs(peer.sin_port) == peer_port) {
      return descriptor;
    }
  }
  throw std::runtime_error("no socket is connected to peer_port");
}

// On loopback, a send buffer takes all of kUploadWindowSize. On a slow link it is smaller.
void shrink_send_buffer(std::uint16_t peer_port) {
  const int buffer_size = 64 << 10;
  SPRAY_CHECK(
      setsockopt(find_socket(peer_port), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(int)) == 0);
}

// Reports, for each delivery, whether a poll with a timeout of 0 took 50 ms or more.
void poll_during_upload(TcpStream& control) {
  const auto port = control.receive_value<std::uint16_t>();
  const std::string address = fmt::format("127.0.0.1:{}", port);
  spray_options options{};
  options.cluster = address.c_str();
  Endpoint endpoint(options);
  shrink_send_buffer(port);
  const std::vector<std::byte> source(2 * attach::kUploadWindowSize);
  endpoint.post_write(make_write(endpoint.connect_peer(endpoint.get_address()), 0, 0, source));
  control.send_value(std::uint8_t{0});
  for (std::size_t index = 0; index < kDeliveryCount; ++index) {
    bool has_blocked = false;
    wait_until([&] {
      spray_completion completion{};
      const auto start_time = cluster::Clock::now();
      const bool has_completion = !endpoint.poll_completions({&completion, 1}).empty();
      has_blocked |= cluster::Clock::now() - start_time >= 50ms;
      return has_completion;
    });
    control.send_value(static_cast<std::uint8_t>(has_blocked));
  }
  _exit(0);
}

struct UploadResult {
  std::size_t blocked_count = 0;  // Of the deliveries.
  std::size_t confirmation_count = 0;
};

// A mock gateway delivers writes to a client, and reads its connections only after it has exited.
UploadResult deliver_during_upload() {
  ControlStreams control;
  ChildProcess receiver([&] { poll_during_upload(control.child); });
  std::atomic<bool> is_congested = true;
  std::size_t confirmation_count = 0;  // For the network thread only.
  cluster::Mailbox<std::size_t> final_counts;
  cluster::Mailbox<cluster::ChannelPointer> channels;
  const auto send_events = [](cluster::Channel& channel, nic::ClientOutput output) {
    output.request_number = attach::kAttachRequestNumber;
    channel.send_message(
        cluster::encode_message<attach::GatewayMessage>(attach::NicEvents{0s, std::move(output)}));
  };
  const auto accept_client = [&](const cluster::ChannelPointer& channel,
                                 const cluster::Bytes& request) {
    cluster::ChannelHandlers handlers{[](const cluster::Bytes&) {}, {}};
    handlers.is_congested = [&] { return is_congested.load(); };
    if (request.size() == sizeof(attach::ConfirmationChannelRequest)) {
      handlers.handle_message = [&](const cluster::Bytes& bytes) {
        attach::ConfirmationCount message;
        cluster::deserialize_values(bytes, message);
        confirmation_count = message.count;
      };
      handlers.handle_close = [&](cluster::CloseReason, const std::string&) {
        final_counts.push_value(confirmation_count);
      };
      channel->set_handlers(std::move(handlers));
      channel->set_liveness({attach::kInfiniteInterval, attach::kInfiniteInterval});
      channel->send_message(request);
      return;
    }
    channel->set_handlers(std::move(handlers));
    attach::AttachReply reply;
    reply.address = {.cluster_id = 1, .client = 1, .nic = 0, .plane_mask = 1};
    reply.liveness = {1s, kTestTimeout};
    channel->set_liveness(reply.liveness);
    channel->send_message(cluster::serialize_values(reply));
    send_events(*channel, {});
    channels.push_value(channel);
  };
  cluster::Network network(cluster::make_library_credentials(""));
  control.parent.send_value(network.listen_at({"127.0.0.1", 0}, accept_client).port);
  control.parent.receive_value<std::uint8_t>();  // The client has posted its write.
  const cluster::ChannelPointer channel =
      channels.wait_for_value({}, cluster::Clock::now() + kTestTimeout).value_or(nullptr);

  UploadResult result;
  for (std::size_t index = 0; index < kDeliveryCount; ++index) {
    nic::ClientOutput output;
    output.deliveries.push_back(
        {.size = 0, .immediate = 0, .source_nic = 0, .incarnation = 0, .source = 1});
    send_events(*channel, std::move(output));
    result.blocked_count += control.parent.receive_value<std::uint8_t>();
  }
  receiver.kill_process();
  network.post_task([&] {
    send_events(*channel, {});  // The client's kernel answers with a reset.
    is_congested = false;
  });
  const auto final_count = final_counts.wait_for_value({}, cluster::Clock::now() + kTestTimeout);
  EXPECT_TRUE(final_count.has_value());
  result.confirmation_count = final_count.value_or(0);
  return result;
}

// A loaded machine can delay some polls, but not most.
TEST(ReceiverExitTest, PollReturnsAtOnceWhileConfirmationIsBehindUpload) {
  EXPECT_LT(deliver_during_upload().blocked_count, kDeliveryCount / 4);
}

TEST(ReceiverExitTest, ConfirmsPolledWritesDuringUpload) {
  EXPECT_EQ(deliver_during_upload().confirmation_count, kDeliveryCount);
}

// The segments with data that the socket has sent, and the bytes that it has yet to send.
std::pair<std::uint32_t, std::uint32_t> read_send_counts(int descriptor) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  SPRAY_CHECK(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size) == 0);
  return {info.tcpi_data_segs_out - info.tcpi_total_retrans, info.tcpi_notsent_bytes};
}

// An exit discards the segments beyond TCP's congestion window, which starts at 10.
TEST(ReceiverExitTest, ConfirmsBacklogWithinInitialCongestionWindow) {
  constexpr std::size_t kBacklogCount = 64;
  const auto encode_events = [](nic::ClientOutput output) {
    output.request_number = attach::kAttachRequestNumber;
    return cluster::encode_message<attach::GatewayMessage>(
        attach::NicEvents{0s, std::move(output)});
  };
  cluster::Mailbox<cluster::ChannelPointer> channels;
  const auto accept_client = [&](const cluster::ChannelPointer& channel,
                                 const cluster::Bytes& request) {
    channel->set_handlers({[](const cluster::Bytes&) {}, {}});
    // A channel that stayed in `channels` would outlive `network`.
    if (request.size() == sizeof(attach::ConfirmationChannelRequest)) {
      channel->set_liveness({attach::kInfiniteInterval, attach::kInfiniteInterval});
      channel->send_message(request);
      return;
    }
    attach::AttachReply reply;
    reply.address = {.cluster_id = 1, .client = 1, .nic = 0, .plane_mask = 1};
    reply.liveness = {kTestTimeout, 2 * kTestTimeout};
    channel->set_liveness(reply.liveness);
    channel->send_messages({cluster::serialize_values(reply), encode_events({})});
    channels.push_value(channel);
  };
  cluster::Network network(cluster::make_library_credentials(""));
  const std::uint16_t port = network.listen_at({"127.0.0.1", 0}, accept_client).port;
  const std::string address = fmt::format("127.0.0.1:{}", port);
  spray_options options{};
  options.cluster = address.c_str();
  Endpoint endpoint(options);
  const cluster::ChannelPointer channel =
      channels.wait_for_value({}, cluster::Clock::now() + kTestTimeout).value_or(nullptr);
  ASSERT_NE(channel, nullptr);
  const int descriptor = find_socket(port);
  const std::uint32_t earlier_segment_count = read_send_counts(descriptor).first;

  nic::ClientOutput output;
  output.deliveries.push_back(
      {.size = 0, .immediate = 0, .source_nic = 0, .incarnation = 0, .source = 1});
  channel->send_messages(std::vector(kBacklogCount, encode_events(output)));
  std::size_t polled_count = 0;
  wait_until([&] {
    std::array<spray_completion, kBacklogCount> completions{};
    polled_count += endpoint.poll_completions(completions).size();
    return polled_count == kBacklogCount;
  });

  const auto [segment_count, unsent_size] = read_send_counts(descriptor);
  EXPECT_LT(segment_count - earlier_segment_count, 10);
  EXPECT_EQ(unsent_size, 0);
  channel->close();  // The endpoint's destructor waits for it.
}

}  // namespace
}  // namespace spray::test
