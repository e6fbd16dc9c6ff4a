// No client stops the simulated clock or ends the run, and the idle clock keeps to wall speed.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <thread>

#include "cluster/serve/upload_holds.hpp"
#include "cluster/worker/clock_pacer.hpp"
#include "host/attach/protocol.hpp"
#include "net/channel/network.hpp"
#include "serve/processes.hpp"
#include "sim/engine/step_controller.hpp"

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

// Returns the status of an empty write of `host` to itself, after a sleep that is below a tick.
spray_write_status complete_periodic_write(Host& host) {
  std::this_thread::sleep_for(2ms);
  spray_write write = make_write(host.connect_to(host), host.region.get_key(), 0, {});
  write.flags = 0;
  return host.complete_write(write);
}

TEST(SlowClockTest, ReachesFaultBesideClientThatWritesWithoutPause) {
  const ServeProcess cluster(
      "[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nat = '500ms'\n");
  // A client that has read the clock delays no fault once it has left.
  static_cast<void>(Endpoint(cluster.make_options("1")).get_time());
  Host host(0, cluster.make_options("0"));
  wait_until([&] { return complete_periodic_write(host) == SPRAY_WRITE_HOST_CRASHED; });
}

// The timing client only reads the clock, more than a tick apart. A fault is always ahead.
TEST(SlowClockTest, SkipsNoIdleTimeWhileClientTimesWritesOfAnother) {
  std::string scenario_text;
  for (int time_ms = 50; time_ms <= 10'000; time_ms += 50) {
    scenario_text += fmt::format(
        "[[fault]]\ntarget = 'nic'\nnic = 15\nkind = 'down'\nat = '{}ms'\nduration = '1ms'\n",
        time_ms);
  }
  const ServeProcess cluster(scenario_text);
  const Endpoint timing_endpoint(cluster.make_options("1"));
  Host host(0, cluster.make_options("0"));
  const auto record_time = cluster::Clock::now() + cluster::ClockPacer::kMaxLag + 500ms;

  std::vector<std::chrono::nanoseconds> durations;
  while (durations.size() < 21) {
    const std::chrono::nanoseconds start_time = timing_endpoint.get_time();
    for (int index = 0; index < 10; ++index) {
      ASSERT_EQ(complete_periodic_write(host), SPRAY_WRITE_OK);
    }
    const std::chrono::nanoseconds duration = timing_endpoint.get_time() - start_time;
    if (cluster::Clock::now() >= record_time) {
      durations.push_back(duration);
    }
  }

  // The idle clock also runs in a trial that a loaded machine delays beyond the grace period.
  std::ranges::sort(durations);
  EXPECT_LT(durations[durations.size() / 2], 1ms);
}

// The waiting client only reads the clock. The median advance counts, since the idle clock also
// runs in a trial that a loaded machine delays beyond the grace period.
TEST(KnownIssueClockPacerSlowTest, AdvancesClockForWaitingClientBesideWriter) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options());
  const Endpoint waiting_endpoint(cluster.make_options());
  static_cast<void>(host.endpoint.get_time());
  const auto record_time = cluster::Clock::now() + cluster::ClockPacer::kMaxLag + 2s;

  std::vector<std::chrono::nanoseconds> advances;
  while (advances.size() < 21) {
    const bool is_recorded = cluster::Clock::now() >= record_time;
    const std::chrono::nanoseconds start_time = waiting_endpoint.get_time();
    std::chrono::nanoseconds end_time = start_time;
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(complete_periodic_write(host), SPRAY_WRITE_OK);
      end_time = waiting_endpoint.get_time();
    }
    if (is_recorded) {
      advances.push_back(end_time - start_time);
    }
  }

  std::ranges::sort(advances);
  const std::chrono::nanoseconds median_advance = advances[advances.size() / 2];
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(median_advance, 10ms), "median_advance");
}

TEST(ClockTest, CompletesWritesBesideClientThatStopsDuringUpload) {
  const ServeProcess cluster;
  Host host(0, cluster.make_options("0"));
  cluster::Network network(cluster::make_library_credentials(""));
  const cluster::ChannelPointer channel = network.connect_to(
      cluster::parse_address(cluster.get_address(), ""), {}, {[](const cluster::Bytes&) {}, {}});
  channel->send_message(cluster::serialize_values(attach::AttachRequest{}));
  channel->send_message(
      cluster::encode_message<attach::ClientMessage>(attach::WriteBatch{0, true, {}, {}}));
  const spray_write write = make_write(host.connect_to(host), host.region.get_key(), 0, {});

  for (int index = 0; index < 20; ++index) {
    host.endpoint.post_write(write);
    int completion_count = 0;
    wait_until([&] {
      const Region region = host.endpoint.register_memory(host.memory);  // Counts as activity.
      completion_count += host.has_completion() ? 1 : 0;
      return completion_count == 2;
    });
  }
}

TEST(ClockTest, LimitsHoldOfUploadThatNeverEnds) {
  serve::UploadHolds holds;
  const cluster::Clock::time_point start_time{1h};
  holds.extend_hold(0, start_time);
  EXPECT_EQ(holds.get_remaining_duration(start_time), cluster::ClockPacer::kGracePeriod);

  const cluster::Clock::time_point end_time = start_time + serve::UploadHolds::kMaxDuration;
  holds.extend_hold(0, end_time);
  EXPECT_EQ(holds.get_remaining_duration(end_time), 0ms);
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
