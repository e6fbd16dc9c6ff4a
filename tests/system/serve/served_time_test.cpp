// Served times equal the fabric's, and no client's threads, disk or drains affect another client.

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "net/channel/network.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

spray_write make_silent_write(Host& sender, const Host& receiver,
                              std::span<const std::byte> source) {
  spray_write write = make_write(sender.connect_to(receiver), receiver.region.get_key(), 0, source);
  write.flags = 0;
  return write;
}

// Returns the simulated time of `write_count` writes that are posted together.
std::chrono::nanoseconds measure_writes(Host& sender, const Host& receiver, std::size_t size,
                                        std::size_t write_count) {
  const std::vector<std::byte> source(size);
  std::vector writes(write_count, make_silent_write(sender, receiver, source));
  for (std::size_t index = 0; index < write_count; ++index) {
    writes[index].remote_offset = index * size;
  }
  const std::chrono::nanoseconds start_time = sender.endpoint.get_time();
  sender.endpoint.post_writes(writes);
  EXPECT_EQ(sender.wait_for_statuses(write_count), std::vector(write_count, SPRAY_WRITE_OK));
  return sender.endpoint.get_time() - start_time;
}

TEST(ServedTimeTest, AdvancesBesideTwoThreadsThatBlockOnOneEndpoint) {
  constexpr int kWriteCount = 20;
  const ServeProcess cluster;
  Host sender(0, cluster.make_options());
  Host receiver(0, cluster.make_options());
  const auto poll_until_stop = [&] {
    while (receiver.wait_for_completions(1).front().immediate < kWriteCount) {
    }
  };
  const std::array pollers{std::jthread(poll_until_stop), std::jthread(poll_until_stop)};

  const spray_peer peer = sender.connect_to(receiver);
  for (std::uint32_t index = 0; index < kWriteCount + pollers.size(); ++index) {
    ASSERT_EQ(sender.complete_write(make_write(peer, receiver.region.get_key(), 0, {}, index)),
              SPRAY_WRITE_OK);
  }
}

TEST(ServedTimeTest, FailsPostOnCrashedHostBesideStoppedClient) {
  const ServeProcess cluster("[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\n",
                             {"--workers=1", "--worker-timeout=1h"});
  const ReceiverProcess bystander(cluster.make_options("15"), 1);
  Host host(0, cluster.make_options("0"));
  ASSERT_EQ(host.complete_write(make_silent_write(host, host, {})), SPRAY_WRITE_HOST_CRASHED);

  bystander.process->pause_process();
  for (int index = 0; index < 3; ++index) {
    std::this_thread::sleep_for(index == 0 ? 1500ms : 50ms);  // The clock stops meanwhile.
    EXPECT_EQ(host.complete_write(make_silent_write(host, host, {})), SPRAY_WRITE_HOST_CRASHED);
  }
}

// The parent of a vfork waits uninterruptibly, as for a disk, until its child ends.
TEST(ServedTimeTest, SlowAdvancesBesideClientInUninterruptibleWait) {
  const ServeProcess cluster;
  ControlStreams streams;
  const ChildProcess bystander([&] {
    const Endpoint endpoint(cluster.make_options());
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    streams.child.send_value(true);
    // Without CLONE_VM the child is a copy. It ends when its parent's end of the pipe is closed.
    if (syscall(SYS_clone, CLONE_VFORK | SIGCHLD, nullptr, nullptr, nullptr, nullptr) == 0) {
      syscall(SYS_close, descriptors[1]);
      syscall(SYS_read, descriptors[0], descriptors.data(), 1);
      syscall(SYS_exit, 0);
    }
  });
  ASSERT_TRUE(streams.parent.receive_value<bool>());
  Host host(0, cluster.make_options());

  for (int index = 0; index < 3; ++index) {
    std::this_thread::sleep_for(50ms);  // The gateway queries the clients meanwhile.
    EXPECT_EQ(host.complete_write(make_silent_write(host, host, {})), SPRAY_WRITE_OK);
  }
}

TEST(ServedTimeTest, FailsWritesWhileNoWorkerIsLeft) {
  const TemporaryDirectory directory;
  const ServeProcess cluster("",
                             {"--listen=127.0.0.1:0", "--expect-workers=1", "--worker-timeout=2s"});
  ChildProcess worker([&] {
    execl(SPRAY_PROGRAM, "spray", "worker", "--threads=1", "--join", cluster.get_address().c_str(),
          "--state-dir", directory.get_path().c_str(), nullptr);
  });
  Host host(0, cluster.make_options());
  ASSERT_EQ(host.complete_write(make_silent_write(host, host, {})), SPRAY_WRITE_OK);

  worker.kill_process();
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(host.complete_write(make_silent_write(host, host, {})), SPRAY_WRITE_HOST_CRASHED);
  }
}

TEST(ServedTimeTest, NextClientOfNicHasNoDrainOfItsPredecessor) {
  const ServeProcess cluster;
  Endpoint(cluster.make_options("0"))
      .plan_drain({0, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 0, 3'600'000'000'000});
  Host sender(0, cluster.make_options("0"));
  const Host receiver(1 << 20, cluster.make_options("15"));

  measure_writes(sender, receiver, receiver.memory.size(), 1);

  EXPECT_GT(sender.endpoint.get_plane_evidence()[0].sent_packets, 0);
}

// Returns the larger time of 3 and of 96 writes, over that of one write of the same bytes.
// `delays` are injected into the receiver's NIC once the sender is attached.
double measure_slowdown_of_many_writes(const ServeProcess& cluster,
                                       const std::vector<std::string>& delays = {}) {
  constexpr std::size_t kSize = std::size_t{96} << 20;
  Host sender(0, cluster.make_options("0"));
  for (const std::string& delay : delays) {
    std::ignore = cluster.run_command(
        "inject", {"target=nic", "nic=15", "kind=delay", "extra_delay=" + delay});
  }
  const Host receiver(kSize, cluster.make_options("15"));
  measure_writes(sender, receiver, kSize, 1);
  const cluster::Seconds expected_time = measure_writes(sender, receiver, kSize, 1);
  const std::chrono::nanoseconds large_time = measure_writes(sender, receiver, kSize / 3, 3);
  return std::max(large_time, measure_writes(sender, receiver, kSize / 96, 96)) / expected_time;
}

TEST(ServedTimeTest, SlowManyWritesTakeTheTimeOfOneOverLongLinks) {
  EXPECT_LT(measure_slowdown_of_many_writes(
                ServeProcess("pods = 2\ncores = 4\ncore_link_delay = '150us'\n")),
            1.05);
}

// In `spray run`, 96 writes beside this delay take 1.22 times as long as one.
TEST(ServedTimeTest, SlowManyWritesTakeTheFabricsTimeBesideADelayFault) {
  EXPECT_LT(measure_slowdown_of_many_writes(ServeProcess(
                "[[fault]]\ntarget = 'nic'\nnic = 15\nkind = 'delay'\nextra_delay = '600us'\n")),
            1.25);
}

TEST(ServedTimeTest, SlowManyWritesTakeTheFabricsTimeBesideAnInjectedDelay) {
  const ServeProcess cluster;
  std::ignore =
      cluster.run_command("inject", {"target=nic", "nic=15", "kind=delay", "extra_delay=600us"});
  EXPECT_LT(measure_slowdown_of_many_writes(cluster), 1.25);
}

TEST(ServedTimeTest, SlowAttachedClientFollowsTheSumOfInjectedDelays) {
  EXPECT_LT(measure_slowdown_of_many_writes(ServeProcess(), std::vector<std::string>(15, "40us")),
            1.25);
}

// The clock runs while the client sleeps, because the scenario's packets are in flight.
TEST(ServedTimeTest, ReadsNoTimeFromBeforeShortSleep) {
  const ServeProcess cluster(
      "[job]\nsteps = 1000\nstep_period = '1us'\n"
      "[[traffic]]\npattern = 'permutation'\nhosts = '1-2'\nsize = '1GiB'\n",
      {"--workers=1"});
  Host host(0, cluster.make_options("0"));
  measure_writes(host, host, 0, 1);
  std::vector<std::chrono::nanoseconds> durations;
  for (int index = 0; index < 100; ++index) {
    std::this_thread::sleep_for(500us);
    durations.push_back(measure_writes(host, host, 0, 1));
  }
  std::ranges::sort(durations);
  EXPECT_LE(durations[durations.size() * 3 / 4], durations.front() + 4us);
}

// The first thread wakes the second one, and then blocks. The clock must not run in between.
TEST(ServedTimeTest, SlowCountsNoComputationAfterHandoff) {
  constexpr int kRoundCount = 300;
  const ServeProcess cluster(
      "[job]\nsteps = 1000\nstep_period = '1us'\n"
      "[[traffic]]\npattern = 'permutation'\nhosts = '1-2'\nsize = '1GiB'\n",
      {"--workers=1"});
  Host host(0, cluster.make_options("0"));
  const spray_write write = make_silent_write(host, host, {});
  std::mutex mutex;
  std::condition_variable condition;
  int request_count = 0;
  const std::jthread worker([&] {
    for (int index = 0; index < kRoundCount; ++index) {
      std::unique_lock lock(mutex);
      ASSERT_TRUE(condition.wait_for(lock, kTestTimeout, [&] { return request_count > index; }));
      lock.unlock();
      const double end_time = cluster::read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) + 1e-3;
      while (cluster::read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) < end_time) {
      }
      host.endpoint.post_write(write);
    }
  });
  measure_writes(host, host, 0, 1);

  std::vector<std::chrono::nanoseconds> durations;
  for (int index = 0; index < kRoundCount; ++index) {
    const std::chrono::nanoseconds start_time = host.endpoint.get_time();
    {
      const std::lock_guard lock(mutex);
      ++request_count;
    }
    condition.notify_one();
    ASSERT_EQ(host.wait_for_statuses(1).front(), SPRAY_WRITE_OK);
    durations.push_back(host.endpoint.get_time() - start_time);
  }
  EXPECT_LE(std::ranges::max(durations), std::ranges::min(durations) + 4us);
}

TEST(ServedTimeTest, SlowCountsNoComputationInNewThread) {
  const ServeProcess cluster(
      "[job]\nsteps = 1000\nstep_period = '1us'\n"
      "[[traffic]]\npattern = 'permutation'\nhosts = '1-2'\nsize = '1GiB'\n",
      {"--workers=1"});
  Host host(0, cluster.make_options("0"));
  measure_writes(host, host, 0, 1);

  std::vector<std::chrono::nanoseconds> durations;
  for (int index = 0; index < 300; ++index) {
    const std::chrono::nanoseconds start_time = host.endpoint.get_time();
    std::thread([] {
      while (cluster::read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) < 1e-3) {
      }
    }).join();
    measure_writes(host, host, 0, 1);
    durations.push_back(host.endpoint.get_time() - start_time);
  }
  EXPECT_LE(std::ranges::max(durations), std::ranges::min(durations) + 4us);
}

}  // namespace
}  // namespace spray::test
