#include "host/udp/helper_threads.hpp"

#include <gmock/gmock.h>

#include <latch>

#include "support/api_host.hpp"
#include "support/deadline.hpp"

namespace spray::test {
namespace {

TEST(HelperThreadsTest, RunsEachTaskOnceBeforeReturning) {
  const Deadline deadline;
  udp::HelperThreads threads(4);
  for (std::uint32_t round = 0; round < 2000; ++round) {
    const std::uint32_t task_count = 1 + round % 8;
    std::vector<int> run_counts(task_count);
    threads.run_tasks(task_count, [&](std::uint32_t index) { ++run_counts.at(index); });
    ASSERT_THAT(run_counts, testing::Each(1));
  }
}

TEST(HelperThreadsTest, RunsTasksConcurrently) {
  const Deadline deadline;
  udp::HelperThreads threads(3);
  std::latch started_tasks(3);
  threads.run_tasks(3, [&](std::uint32_t /*index*/) { started_tasks.arrive_and_wait(); });
  EXPECT_TRUE(started_tasks.try_wait());
}

TEST(HelperThreadsTest, ThrowsTheExceptionOfAnyThreadAfterAllTasks) {
  const Deadline deadline;
  udp::HelperThreads threads(3);
  for (std::uint32_t failing_thread = 0; failing_thread < 3; ++failing_thread) {
    std::latch started_tasks(3);
    std::atomic<int> ended_count = 0;
    const auto task = [&](std::uint32_t /*index*/) {
      started_tasks.arrive_and_wait();
      if (udp::HelperThreads::get_thread_index() == failing_thread) {
        throw std::bad_alloc();
      }
      ++ended_count;
    };
    EXPECT_THROW(threads.run_tasks(3, task), std::bad_alloc);
    EXPECT_EQ(ended_count, 2);
  }
}

TEST(HelperThreadsTest, LargeWriteIsIntactWithAnyThreadCount) {
  const std::vector source = generate_bytes(8 << 20, 1);
  for (const char* thread_count : {"1", "3", "8"}) {
    setenv("SPRAY_SEND_THREADS", thread_count, 1);
    Host sender;
    unsetenv("SPRAY_SEND_THREADS");
    Host receiver(source.size());
    const spray_peer peer = sender.connect_to(receiver);

    EXPECT_EQ(sender.complete_write(make_write(peer, receiver.region.get_key(), 0, source)),
              SPRAY_WRITE_OK);
    receiver.wait_for_completions(1);
    EXPECT_TRUE(receiver.memory == source);
    EXPECT_EQ(receiver.endpoint.get_counters().malformed_datagrams, 0);
  }
}

}  // namespace
}  // namespace spray::test
