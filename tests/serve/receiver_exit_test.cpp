// A receiver that exits without closing its endpoint, as soon as it has its completions.

#include <gmock/gmock.h>
#include <sched.h>
#include <unistd.h>

#include "serve/processes.hpp"
#include "socket/tcp_stream.hpp"

namespace spray::test {
namespace {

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
    TcpStream control = TcpStream::connect_to("127.0.0.1", std::to_string(listener.get_port()), {});
    TcpStream child_control = listener.accept_stream();
    control.set_receive_timeout(kTestTimeout);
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

}  // namespace
}  // namespace spray::test
