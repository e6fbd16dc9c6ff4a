// Clients write around a ring while something fails, and their records are checked afterwards.

#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <set>

#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSlotSize = 40'000;
constexpr std::size_t kMaxOutstandingCount = 32;
// A slot is reused long after its write has ended, so that a replayed packet shows as wrong bytes.
constexpr std::size_t kSlotCount = 256;

constexpr const char* kBackgroundTraffic = R"(
[job]
steps = 60000
step_period = "200us"
[[traffic]]
pattern = "permutation"
size = "64KiB"
[output]
writes = false
)";

// One client, with what it has sent to the next one and received from the previous one.
struct Member {
  explicit Member(const spray_options& options) : host(kSlotCount * kSlotSize, options) {}

  Host host;
  std::vector<spray_write_status> statuses;  // By write number.
  std::vector<std::uint32_t> received_numbers;
  std::uint32_t posted_count = 0;
  std::chrono::nanoseconds time{0};
};

class Ring {
 public:
  explicit Ring(const ServeProcess& cluster) {
    for (const char* nic : {"0", "2", "6", "12"}) {  // The first two share a leaf.
      members_.emplace_back(cluster.make_options(nic));
    }
  }

  // Returns when each member has `count` more successes.
  void run_successes(std::size_t count) {
    std::vector<std::size_t> expected_counts;
    for (const Member& member : members_) {
      expected_counts.push_back(count + std::ranges::count(member.statuses, SPRAY_WRITE_OK));
    }
    for (std::size_t index = 0; index < members_.size(); ++index) {
      run_until([&] {
        return std::cmp_greater_equal(std::ranges::count(members_[index].statuses, SPRAY_WRITE_OK),
                                      expected_counts[index]);
      });
    }
  }

  void run_until(const std::function<bool()>& is_finished) {
    const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
    while (!is_finished() && !testing::Test::HasFailure()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (std::size_t index = 0; index < members_.size(); ++index) {
        poll_member(members_[index]);
        post_writes(members_[index], get_successor(index));
      }
    }
  }

  [[nodiscard]] std::size_t count_status(spray_write_status status) const {
    std::size_t count = 0;
    for (const Member& member : members_) {
      count += std::ranges::count(member.statuses, status);
    }
    return count;
  }

  [[nodiscard]] const Member& get_member(std::size_t index) const { return members_[index]; }

  // Every success was received exactly once, in order, and no later byte has replaced its own.
  void check_records() {
    is_posting_ = false;
    run_until([&] {
      return std::ranges::all_of(members_, [](const Member& member) {
        return member.statuses.size() == member.posted_count;
      });
    });
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const Member& sender = members_[index];
      Member& receiver = get_successor(index);
      poll_member(receiver);
      const std::vector<std::uint32_t>& received = receiver.received_numbers;
      EXPECT_EQ(std::ranges::adjacent_find(received, std::greater_equal{}), received.end());
      for (std::uint32_t number = 0; number < sender.posted_count; ++number) {
        if (sender.statuses[number] == SPRAY_WRITE_OK) {
          ASSERT_TRUE(std::ranges::binary_search(received, number)) << number;
          ASSERT_TRUE(number + kSlotCount < sender.posted_count || is_placed(receiver, number));
        }
      }
    }
  }

 private:
  Member& get_successor(std::size_t index) { return members_[(index + 1) % members_.size()]; }

  [[nodiscard]] std::span<const std::byte> get_source(std::uint32_t number) const {
    return std::span(source_).subspan(number % 65'521, kSlotSize);
  }

  [[nodiscard]] bool is_placed(const Member& receiver, std::uint32_t number) const {
    return std::ranges::equal(
        get_source(number),
        std::span(receiver.host.memory).subspan(number % kSlotCount * kSlotSize, kSlotSize));
  }

  // After an error, a member waits for its outstanding writes and connects again.
  void post_writes(Member& sender, const Member& receiver) {
    const auto get_outstanding_count = [&] { return sender.posted_count - sender.statuses.size(); };
    if (get_outstanding_count() != 0 && !sender.statuses.empty() &&
        sender.statuses.back() != SPRAY_WRITE_OK) {
      return;
    }
    const spray_peer peer = sender.host.connect_to(receiver.host);
    for (; is_posting_ && get_outstanding_count() < kMaxOutstandingCount; ++sender.posted_count) {
      const std::uint32_t number = sender.posted_count;
      sender.host.endpoint.post_write(make_write(peer, receiver.host.region.get_key(),
                                                 number % kSlotCount * kSlotSize,
                                                 get_source(number), number));
    }
  }

  void poll_member(Member& member) {
    std::array<spray_completion, kSlotCount> buffer{};
    for (const spray_completion& completion :
         member.host.endpoint.poll_completions(buffer, 200us)) {
      if (completion.kind == SPRAY_COMPLETION_SEND) {
        EXPECT_EQ(completion.context, member.statuses.size());
        member.statuses.push_back(completion.status);
      } else {
        EXPECT_TRUE(is_placed(member, completion.immediate)) << completion.immediate;
        member.received_numbers.push_back(completion.immediate);
      }
    }
    const std::chrono::nanoseconds previous_time =
        std::exchange(member.time, member.host.endpoint.get_time());
    EXPECT_GE(member.time, previous_time);
  }

  std::vector<std::byte> source_ = generate_bytes(kSlotSize + 65'521, 1);
  std::deque<Member> members_;
  bool is_posting_ = true;
};

struct WorkerLoss {
  const char* name;
  const char* checkpoint_option;
  int signal_number;
};

std::ostream& operator<<(std::ostream& stream, const WorkerLoss& loss) {
  return stream << loss.name;
}

class WorkerLossTest : public testing::TestWithParam<WorkerLoss> {};

TEST_P(WorkerLossTest, CompletesEachWriteOnceOrWithError) {
  const ServeProcess cluster(kBackgroundTraffic,
                             {"--workers=3", "--worker-timeout=2s", GetParam().checkpoint_option});
  Ring ring(cluster);
  for (const std::size_t worker_index : {2, 0}) {
    ring.run_successes(300);
    const std::size_t crashed_count = ring.count_status(SPRAY_WRITE_HOST_CRASHED);
    cluster.signal_worker(worker_index, GetParam().signal_number);
    ring.run_until([&] { return ring.count_status(SPRAY_WRITE_HOST_CRASHED) > crashed_count; });
  }
  ring.run_successes(100);
  ring.check_records();
}

INSTANTIATE_TEST_SUITE_P(
    Losses, WorkerLossTest,
    testing::Values(WorkerLoss{"KillAfterCheckpoint", "--checkpoint-interval=50ms", SIGKILL},
                    WorkerLoss{"KillWithoutCheckpoint", "--checkpoint-interval=0s", SIGKILL},
                    WorkerLoss{"StopAfterCheckpoint", "--checkpoint-interval=50ms", SIGSTOP}),
    testing::PrintToStringParamName());

TEST(FabricFaultTest, DeliversEveryWriteThroughLossCorruptionAndDuplicates) {
  std::string scenario = kBackgroundTraffic;
  for (const char* kind : {"drop", "corrupt", "duplicate"}) {
    scenario += std::string("[[fault]]\ntarget = \"plane\"\ncount = 2\nprobability = 0.01\n") +
                "kind = \"" + kind + "\"\n";
  }
  const ServeProcess cluster(scenario);
  Ring ring(cluster);
  ring.run_successes(300);
  ring.check_records();

  EXPECT_THAT(ring.get_member(1).statuses, testing::Each(SPRAY_WRITE_OK));
  EXPECT_GT(ring.get_member(1).host.endpoint.get_counters().retransmitted_packets, 0);
}

TEST(FabricFaultTest, PlaneEvidenceShowsTheCorruptingPlane) {
  const ServeProcess cluster(
      "[[fault]]\ntarget = 'plane'\nplane = 1\nkind = 'corrupt'\nprobability = 0.2\n");
  Ring ring(cluster);
  ring.run_successes(100);

  const std::vector<spray_plane_evidence> planes =
      ring.get_member(1).host.endpoint.get_plane_evidence();
  ASSERT_GT(planes.size(), 1);
  for (std::size_t plane = 0; plane < planes.size(); ++plane) {
    EXPECT_EQ(planes[plane].corrupt_packets != 0, plane == 1);
  }
}

TEST(FabricFaultTest, AppliesScenarioHostCrashesToClients) {
  // NIC 6 restarts about once a millisecond.
  const ServeProcess cluster(R"(
[[fault_process]]
target = "host"
kind = "crash"
host = 3
per_hour = 3600000
repair_time = "10us"
until = "20s"
)");
  Ring ring(cluster);
  ring.run_until([&] {
    return ring.count_status(SPRAY_WRITE_HOST_CRASHED) != 0 &&
           ring.count_status(SPRAY_WRITE_TIMEOUT) != 0;
  });
  ring.run_successes(100);
  ring.check_records();

  EXPECT_THAT(ring.get_member(0).statuses, testing::Each(SPRAY_WRITE_OK));
  // These writes may have been delivered before the crash, which a rejection would deny.
  EXPECT_EQ(ring.count_status(SPRAY_WRITE_INVALID_KEY), 0);
}

}  // namespace
}  // namespace spray::test
