// The simulated clock counts the fabric's time and the clients' sleep, and nothing else. No client
// stops it for ever, or ends the run.

#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "host/attach/protocol.hpp"
#include "net/channel/network.hpp"
#include "sim/engine/step_controller.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

TEST(ClockTest, RestartsHostOfClientThatRetries) {
  const ServeProcess cluster(
      "[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nduration = '1s'\n");
  Host sender(0, cluster.make_options("0"));
  Host other_host(0, cluster.make_options("15"));
  const spray_key key = other_host.region.get_key();

  // The other host's writes alone would advance the clock by microseconds.
  wait_until([&] {
    other_host.endpoint.post_write(make_write(other_host.connect_to(other_host), key, 0, {}));
    return sender.complete_write(make_write(sender.connect_to(other_host), key, 0, {})) ==
           SPRAY_WRITE_OK;
  });
  EXPECT_GE(sender.endpoint.get_time(), 1s);
}

// Returns the status of an empty write of `host` to itself.
spray_write_status complete_own_write(Host& host) {
  spray_write write = make_write(host.connect_to(host), host.region.get_key(), 0, {});
  write.flags = 0;
  return host.complete_write(write);
}

spray_write_status complete_periodic_write(Host& host) {
  std::this_thread::sleep_for(2ms);
  return complete_own_write(host);
}

void compute_for(cluster::Seconds cpu_time) {
  const double end_time = cluster::read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) + cpu_time.count();
  while (cluster::read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) < end_time) {
  }
}

// Returns when sleep counts, which it does not while clients may still attach. The writes keep the
// reads from being a wait for the clock.
void wait_for_idle_time(Host& host) {
  wait_until([&] {
    const std::chrono::nanoseconds start_time = host.endpoint.get_time();
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(complete_own_write(host), SPRAY_WRITE_OK);
    return host.endpoint.get_time() > start_time + 1ms;
  });
}

// Steps run back to back, so the fabric is never idle.
constexpr const char* kBusyScenario = R"(
[job]
steps = 1000
step_period = "1us"
[[traffic]]
pattern = "permutation"
hosts = "1-6"
size = "1GiB"
)";

// Far above an empty write's 12 us, and below the shortest credit of idle time.
constexpr auto kMaxWriteTime = 100us;

TEST(ClockTest, RestartsHostOfClientThatRetriesWithoutSleep) {
  const ServeProcess cluster(
      "[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nduration = '300ms'\n");
  Host host(0, cluster.make_options("0"));
  const auto deadline = cluster::Clock::now() + kTestTimeout;
  while (complete_own_write(host) != SPRAY_WRITE_OK) {
    ASSERT_LT(cluster::Clock::now(), deadline);
  }
  EXPECT_GE(host.endpoint.get_time(), 300ms);
}

TEST(ClockTest, ReachesFaultBesideWriterThatHasReadClock) {
  const ServeProcess cluster(
      "[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nat = '500ms'\n");
  Host host(0, cluster.make_options("0"));
  std::ignore = host.endpoint.get_time();
  wait_until([&] { return complete_periodic_write(host) == SPRAY_WRITE_HOST_CRASHED; });
  EXPECT_GE(host.endpoint.get_time(), 500ms);
}

// The writes alone would advance the clock by 12 us each.
TEST(ClockTest, AdvancesForWaitingClientBesideWriter) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options());
  const Endpoint waiting_endpoint(cluster.make_options());
  const std::chrono::nanoseconds end_time = host.endpoint.get_time() + 200ms;

  for (int write_count = 0; waiting_endpoint.get_time() < end_time; ++write_count) {
    ASSERT_LT(write_count, 2000);
    ASSERT_EQ(complete_periodic_write(host), SPRAY_WRITE_OK);
  }
}

TEST(ClockTest, AdvancesForClientThatReadsItInLoop) {
  const ServeProcess cluster;
  const Endpoint endpoint(cluster.make_options());
  const auto deadline = cluster::Clock::now() + kTestTimeout;
  for (const auto end_time = endpoint.get_time() + 50ms; endpoint.get_time() < end_time;) {
    ASSERT_LT(cluster::Clock::now(), deadline);
  }
}

TEST(ClockTest, CountsNoComputationWhileClientTimesWritesOfAnother) {
  for (const std::string scenario_text : {"", kBusyScenario}) {
    const ServeProcess cluster(scenario_text);
    const Endpoint timing_endpoint(cluster.make_options("1"));
    Host host(0, cluster.make_options("0"));
    if (scenario_text != kBusyScenario) {
      wait_for_idle_time(host);
    }
    const std::chrono::nanoseconds start_time = timing_endpoint.get_time();
    for (const auto cpu_time : {0ms, 2ms, 20ms, 150ms}) {
      compute_for(cpu_time);
      ASSERT_EQ(complete_own_write(host), SPRAY_WRITE_OK);
    }
    compute_for(2ms);  // The library reuses a time for 1 ms.
    EXPECT_LT(timing_endpoint.get_time() - start_time, 2 * kMaxWriteTime) << scenario_text;
  }
}

// The other client makes no call, so only a query of the gateway finds it running.
TEST(ClockTest, CountsNoComputationOfClientThatSocketWakes) {
  const ServeProcess cluster;
  ControlStreams control;
  const ChildProcess computing_process([&] {
    const Endpoint endpoint(cluster.make_options("1"));
    control.child.send_value(std::uint8_t{0});
    control.child.receive_value<std::uint8_t>();
    compute_for(200ms);
    control.child.send_value(std::uint8_t{0});
    control.child.receive_value<std::uint8_t>();
  });
  control.parent.receive_value<std::uint8_t>();
  Host host(0, cluster.make_options("0"));
  wait_for_idle_time(host);

  const std::chrono::nanoseconds start_time = host.endpoint.get_time();
  control.parent.send_value(std::uint8_t{0});
  control.parent.receive_value<std::uint8_t>();
  // One query, which credits 20 ms at most, can miss the computation on a loaded machine.
  EXPECT_LT(host.endpoint.get_time() - start_time, 50ms);
}

// A library such as MPI polls several times before it returns to the program.
TEST(ClockTest, CountsNoComputationAfterEmptyPolls) {
  const ServeProcess cluster(kBusyScenario);
  Host host(0, cluster.make_options("0"));
  const std::chrono::nanoseconds start_time = host.endpoint.get_time();
  const auto deadline = cluster::Clock::now() + kTestTimeout;
  for (int index = 0; index < 4; ++index) {
    host.endpoint.post_write(make_write(host.connect_to(host), host.region.get_key(), 0, {}));
    for (int completion_count = 0; completion_count < 2;) {
      ASSERT_LT(cluster::Clock::now(), deadline);
      completion_count += host.has_completion() ? 1 : 0;
    }
    for (int poll_count = 0; poll_count < 8; ++poll_count) {
      ASSERT_FALSE(host.has_completion());
    }
    compute_for(20ms);
  }
  EXPECT_LT(host.endpoint.get_time() - start_time, 2 * kMaxWriteTime);
}

// The stops are shorter and longer than the silence after which others' writes go on.
TEST(ClockTest, CountsNoStopOfReceiver) {
  const ServeProcess cluster(kBusyScenario, {"--workers=2", "--worker-timeout=120s"});
  const ReceiverProcess receiver(cluster.make_options("15"), 1);
  Host host(0, cluster.make_options("0"));
  const std::vector source = generate_bytes(1, 1);
  const spray_peer peer = host.endpoint.connect_peer(receiver.address);
  for (const auto stop_time : {300ms, 1500ms}) {
    receiver.process->pause_process();
    const std::chrono::nanoseconds start_time = host.endpoint.get_time();
    host.endpoint.post_write(make_write(peer, ReceiverProcess::kKey, 0, source));
    std::this_thread::sleep_for(stop_time);
    receiver.process->resume_process();
    ASSERT_EQ(host.wait_for_statuses(1).front(), SPRAY_WRITE_OK);
    EXPECT_LT(host.endpoint.get_time() - start_time, kMaxWriteTime);
  }
}

// Returns once every thread has stopped. The clock would count a sleep while the process still
// runs.
void stop_without_sleep(pid_t process_id) {
  const auto is_stopped = [](const std::filesystem::directory_entry& thread) {
    std::string line;
    std::getline(std::ifstream(thread.path() / "stat"), line);
    return line.find(") T ") != std::string::npos;
  };
  const std::string path = "/proc/" + std::to_string(process_id) + "/task";
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  kill(process_id, SIGSTOP);
  while (!std::ranges::all_of(std::filesystem::directory_iterator(path), is_stopped)) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

TEST(ClockTest, CountsNoStopOfSimulator) {
  const ServeProcess cluster("", {"--workers=2", "--worker-timeout=120s"});
  Host host(0, cluster.make_options("0"));
  spray_write write = make_write(host.connect_to(host), host.region.get_key(), 0, {});
  write.flags = 0;
  wait_for_idle_time(host);
  for (const bool stops_gateway : {false, true}) {
    const std::chrono::nanoseconds start_time = host.endpoint.get_time();
    stop_without_sleep(stops_gateway ? cluster.get_process_id() : cluster.get_worker_id(1));
    host.endpoint.post_write(write);
    std::this_thread::sleep_for(200ms);
    kill(stops_gateway ? cluster.get_process_id() : cluster.get_worker_id(1), SIGCONT);
    ASSERT_EQ(host.wait_for_statuses(1).front(), SPRAY_WRITE_OK);
    EXPECT_LT(host.endpoint.get_time() - start_time, kMaxWriteTime);
  }
}

TEST(SlowClockTest, ServesOthersOnlyAsNeededBesideEndlessComputation) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options("0"));
  const std::jthread computing_thread([](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
    }
  });
  const std::chrono::nanoseconds start_time = host.endpoint.get_time();
  ASSERT_EQ(complete_own_write(host), SPRAY_WRITE_OK);
  std::this_thread::sleep_for(100ms);
  EXPECT_LT(host.endpoint.get_time() - start_time, kMaxWriteTime);

  wait_until([&] { return host.endpoint.get_time() > start_time + 50ms; });
}

TEST(ClockTest, CompletesWritesBesideClientThatStopsDuringUpload) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options("0"));
  cluster::Network network(cluster::make_library_credentials(""));
  const cluster::ChannelPointer channel = network.connect_to(
      cluster::parse_address(cluster.get_address(), ""), {}, {[](const cluster::Bytes&) {}, {}});
  channel->send_message(cluster::serialize_values(attach::AttachRequest{}));
  channel->send_message(cluster::encode_message<attach::ClientMessage>(attach::WriteBatch{}));
  const spray_write write = make_write(host.connect_to(host), host.region.get_key(), 0, {});

  for (int index = 0; index < 20; ++index) {
    host.endpoint.post_write(write);
    int completion_count = 0;
    wait_until([&] {
      const Region region = host.endpoint.register_memory(host.memory);
      completion_count += host.has_completion() ? 1 : 0;
      return completion_count == 2;
    });
  }
}

TEST(ClockTest, AdvancesIdleClockAtWallSpeedAtMostWithLongWindows) {
  const auto start_time = std::chrono::steady_clock::now();
  const ServeProcess cluster("link_delay = '50ms'\n[transport]\ntimeout = '10s'\n");
  const Endpoint endpoint(cluster.make_options());
  wait_until([&] { return endpoint.get_time() >= 1500ms; });
  const std::chrono::nanoseconds time = endpoint.get_time();
  EXPECT_LE(time, std::chrono::steady_clock::now() - start_time);
}

TEST(ClockTest, CountsNoWindowOfClientsAsStallOfStep) {
  Scenario scenario;
  scenario.transport.timeout = 1ms;
  engine::StepController controller(scenario);
  ASSERT_EQ(controller.plan_round(0s).kind, engine::RoundKind::kStartStep);
  for (int window = 0; window < 1'100'000; ++window) {
    controller.handle_status(
        {.next_event_time = controller.get_time(), .open_count = 1, .packets = {}});
    ASSERT_EQ(controller.plan_round(controller.get_time()).kind, engine::RoundKind::kRunWindow);
  }
}

}  // namespace
}  // namespace spray::test
