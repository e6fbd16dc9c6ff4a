// The collectives of the PyTorch back end, with each rank's group in this process.

#include "host/collectives/group.hpp"

#include <gmock/gmock.h>

#include <barrier>
#include <future>
#include <numeric>

#include "base/error.hpp"
#include "support/api_host.hpp"

namespace spray::collectives {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Values = std::vector<std::uint32_t>;

constexpr std::size_t kThreadCount = 2;

// With the largest, an all-to-all has more lanes than run at a time.
constexpr std::array<std::size_t, 4> kElementCounts = {0, 1, 1001, 1'000'003};

Bytes view_bytes(Values& values) { return std::as_writable_bytes(std::span(values)); }

std::vector<Bytes> view_parts(std::vector<Values>& parts) {
  std::vector<Bytes> views(parts.size());
  std::ranges::transform(parts, views.begin(), view_bytes);
  return views;
}

Values generate_values(std::size_t count, std::uint32_t seed) {
  Values values(count);
  std::iota(values.begin(), values.end(), seed << 24);
  return values;
}

// Unlike a sum, the result shows the order of the ranks, and whether the last step was marked.
constexpr std::uint32_t combine_values(std::uint32_t partial, std::uint32_t local, bool is_last) {
  return partial * 31 + local + (is_last ? 1 : 0);
}

Reduction make_reduction() {
  return {sizeof(std::uint32_t), [](Bytes output, Bytes partial, Bytes local, bool is_last) {
            const auto* partials = reinterpret_cast<const std::uint32_t*>(partial.data());
            std::transform(
                partials, partials + partial.size() / sizeof(*partials),
                reinterpret_cast<const std::uint32_t*>(local.data()),
                reinterpret_cast<std::uint32_t*>(output.data()),
                std::bind(combine_values, std::placeholders::_1, std::placeholders::_2, is_last));
          }};
}

// Element `index` of generate_values with each rank as the seed, reduced downwards to `last_rank`.
std::uint32_t compute_reduced_value(std::size_t index, int last_rank, int rank_count) {
  const auto get_value = [&](int distance) {
    return static_cast<std::uint32_t>(index + ((last_rank + distance) % rank_count << 24));
  };
  std::uint32_t value = get_value(rank_count - 1);
  for (int distance = rank_count - 2; distance >= 0; --distance) {
    value = combine_values(value, get_value(distance), distance == 0);
  }
  return value;
}

Values compute_reduced_values(std::size_t count, int last_rank, int rank_count) {
  Values values(count);
  for (std::size_t index = 0; index < count; ++index) {
    values[index] = compute_reduced_value(index, last_rank, rank_count);
  }
  return values;
}

// The result is the error message, which is empty for a success.
std::future<std::string> start_job(Group& group, Schedule schedule, Job job = {}) {
  const auto result = std::make_shared<std::promise<std::string>>();
  job.phases = {[schedule = std::move(schedule)] { return schedule; }};
  job.finish = [result](const std::exception_ptr& error) {
    try {
      error ? std::rethrow_exception(error) : result->set_value("");
    } catch (const messaging::GroupError& failure) {
      result->set_value(failure.what());
    }
  };
  group.submit_job(std::move(job));
  return result->get_future();
}

std::string wait_for_job(std::future<std::string> result) {
  SPRAY_CHECK(result.wait_for(test::kTestTimeout) == std::future_status::ready);
  return result.get();
}

void check_job(Group& group, Schedule schedule) {
  EXPECT_EQ(wait_for_job(start_job(group, std::move(schedule))), "");
}

Job make_transfer_job(std::uint32_t tag) {
  Job job;
  job.tag = tag;
  return job;
}

// Calls `function` on a thread for each rank. No group closes before all have returned.
void run_ranks(int rank_count, const std::function<void(Group&, Membership)>& function) {
  std::vector<messaging::Name> names(rank_count);
  std::barrier barrier(rank_count);
  std::vector<std::jthread> threads;
  for (int rank = 0; rank < rank_count; ++rank) {
    threads.emplace_back([&, rank] {
      Group group(rank, kThreadCount,
                  messaging::EndpointSettings::read_environment(nullptr, 60'000),
                  [&](const messaging::Name& name) {
                    names[rank] = name;
                    barrier.arrive_and_wait();
                    auto result = names;
                    barrier.arrive_and_wait();
                    return result;
                  });
      function(group, group.get_membership());
      barrier.arrive_and_wait();
    });
  }
}

class CollectiveTest : public testing::TestWithParam<int> {
 protected:
  static void run_sizes(const std::function<void(Group&, Membership, std::size_t)>& function) {
    run_ranks(GetParam(), [&](Group& group, Membership member) {
      for (const std::size_t count : std::span(kElementCounts).first(GetParam() == 3 ? 4 : 3)) {
        function(group, member, count);
      }
    });
  }

  // Part r has `count` + r values.
  static std::vector<Values> generate_parts(std::size_t count,
                                            const std::function<int(int)>& seed) {
    std::vector<Values> parts;
    for (int rank = 0; rank < GetParam(); ++rank) {
      parts.push_back(generate_values(count + rank, seed(rank)));
    }
    return parts;
  }
};

TEST_P(CollectiveTest, AllReduceEndsEachPartAtItsRank) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    Values values = generate_values(count, member.rank);
    check_job(group, make_all_reduce(member, view_bytes(values), make_reduction()));

    int last_rank = 0;
    for (std::size_t index = 0; index < count; ++index) {
      last_rank += values[index] != compute_reduced_value(index, last_rank, GetParam()) ? 1 : 0;
      ASSERT_EQ(values[index], compute_reduced_value(index, last_rank, GetParam())) << index;
    }
    EXPECT_EQ(last_rank, count > 1 ? GetParam() - 1 : 0);
  });
}

TEST_P(CollectiveTest, ReduceScatterKeepsItsInputs) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    const auto inputs = generate_parts(count, [&](int) { return member.rank; });
    auto parts = inputs;
    Values output(count + member.rank);
    check_job(group,
              make_reduce_scatter(member, view_bytes(output), view_parts(parts), make_reduction()));

    EXPECT_TRUE(output == compute_reduced_values(output.size(), member.rank, GetParam()));
    EXPECT_TRUE(parts == inputs);
  });
}

TEST_P(CollectiveTest, AllGatherTakesUnequalParts) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    auto expected = generate_parts(count, std::identity{});
    auto parts = generate_parts(count, [](int) { return 99; });
    check_job(group, make_all_gather(member, view_parts(parts), view_bytes(expected[member.rank])));

    EXPECT_TRUE(parts == expected);
  });
}

TEST_P(CollectiveTest, ReduceChangesOnlyTheRootAndBroadcastTheOthers) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    const int root = static_cast<int>(count % GetParam());
    const Values input = generate_values(count, member.rank);
    const Values expected = compute_reduced_values(count, root, GetParam());
    Values values = input;
    check_job(group, make_reduce(member, view_bytes(values), root, make_reduction()));
    EXPECT_TRUE(values == (member.rank == root ? expected : input));

    check_job(group, make_broadcast(member, view_bytes(values), root));
    EXPECT_TRUE(values == expected);
  });
}

TEST_P(CollectiveTest, ScatterReturnsWhatGatherHasTaken) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    const int root = static_cast<int>(count % GetParam());
    auto expected = generate_parts(count, std::identity{});
    auto parts = generate_parts(count, [](int) { return 99; });
    const auto views = member.rank == root ? view_parts(parts) : std::vector<Bytes>{};
    check_job(group, make_gather(member, views, view_bytes(expected[member.rank]), root));
    EXPECT_EQ(parts == expected, member.rank == root);

    Values output(count + member.rank);
    check_job(group, make_scatter(member, view_bytes(output), views, root));
    EXPECT_TRUE(output == expected[member.rank]);
  });
}

TEST_P(CollectiveTest, AllToAllTransposesUnequalParts) {
  run_sizes([](Group& group, Membership member, std::size_t count) {
    auto inputs = generate_parts(count, [&](int peer) { return 16 * member.rank + peer; });
    std::vector outputs(GetParam(), Values(count + member.rank));
    check_job(group, make_all_to_all(member, view_parts(outputs), view_parts(inputs)));

    for (int peer = 0; peer < GetParam(); ++peer) {
      EXPECT_TRUE(outputs[peer] == generate_values(count + member.rank, 16 * peer + member.rank));
    }
  });
}

TEST_P(CollectiveTest, BarrierWaitsForEveryRank) {
  std::atomic<int> arrival_count = 0;
  run_ranks(GetParam(), [&](Group& group, Membership member) {
    for (int late_rank = 0; late_rank < GetParam(); ++late_rank) {
      std::this_thread::sleep_for(member.rank == late_rank ? 5ms : 0ms);
      ++arrival_count;
      check_job(group, make_barrier(member));
      EXPECT_GE(arrival_count, (late_rank + 1) * GetParam());
    }
  });
}

INSTANTIATE_TEST_SUITE_P(RankCounts, CollectiveTest, testing::Values(1, 2, 3, 9));

TEST(GroupTest, ReceiveFromAnyRankDelaysNoCollective) {
  run_ranks(3, [](Group& group, Membership member) {
    Values values = generate_values(100'000, member.rank);
    int source_rank = kAnyRank;
    std::future<std::string> transfer;
    if (member.rank == 0) {
      const Step step{.receive = Message{kAnyRank, view_bytes(values)},
                      .finish = [&](int rank) { source_rank = rank; }};
      transfer = start_job(group, make_single_step(step), make_transfer_job(0));
    }
    check_job(group, make_barrier(member));
    if (member.rank == 2) {
      transfer = start_job(group, make_single_step({.send = Message{0, view_bytes(values)}}),
                           make_transfer_job(0));
    }
    if (transfer.valid()) {
      EXPECT_EQ(wait_for_job(std::move(transfer)), "");
      EXPECT_TRUE(values == generate_values(values.size(), 2));
      EXPECT_EQ(source_rank, member.rank == 0 ? 2 : kAnyRank);
    }
  });
}

// Either rank 1 gets a message beyond its buffer, or rank 0 one of the right size with another
// signature.
TEST(GroupTest, OtherArgumentsOnOneRankFailEveryRank) {
  std::atomic<int> detection_count = 0;
  run_ranks(4, [&](Group& group, Membership member) {
    Values values(member.rank == 1 ? 7 : 8);
    const std::string error = wait_for_job(
        start_job(group, make_all_reduce(member, view_bytes(values), make_reduction())));
    EXPECT_NE(error, "");
    detection_count += error.find("has called another collective") != std::string::npos ? 1 : 0;
    EXPECT_EQ(wait_for_job(start_job(group, make_barrier(member))), error);
  });
  EXPECT_GE(detection_count, 1);
}

using ScheduleMaker = std::function<Schedule(Membership, Values&, std::vector<Values>&)>;

// In several pairs, some ranks would only send.
TEST(GroupTest, NoRankSucceedsIfOneCallsAnotherCollectiveOrRoot) {
  const auto bind_root = [](auto make_schedule, int root) -> ScheduleMaker {
    return std::bind_front(make_schedule, root);
  };
  const auto broadcast = [](int root, Membership member, Values& values, std::vector<Values>&) {
    return make_broadcast(member, view_bytes(values), root);
  };
  const auto reduce = [](int root, Membership member, Values& values, std::vector<Values>&) {
    return make_reduce(member, view_bytes(values), root, make_reduction());
  };
  const auto gather = [](int root, Membership member, Values& values, std::vector<Values>& parts) {
    return make_gather(member, view_parts(parts), view_bytes(values), root);
  };
  const auto scatter = [](int root, Membership member, Values& values, std::vector<Values>& parts) {
    return make_scatter(member, view_bytes(values), view_parts(parts), root);
  };
  const auto exchange = [](Membership member, Values&, std::vector<Values>& parts) {
    return make_all_to_all(member, view_parts(parts), std::vector(3, view_bytes(parts.back())));
  };
  const std::vector<std::array<ScheduleMaker, 2>> pairs = {
      {bind_root(broadcast, 0), bind_root(broadcast, 1)},
      {bind_root(reduce, 1), bind_root(reduce, 0)},
      {bind_root(gather, 1), bind_root(gather, 0)},
      {bind_root(scatter, 0), bind_root(scatter, 1)},
      {bind_root(gather, 1), exchange}};
  for (const auto& makers : pairs) {
    run_ranks(3, [&](Group& group, Membership member) {
      Values values(4);
      std::vector parts(4, values);
      check_job(group, make_barrier(member));
      const Schedule schedule = makers[member.rank == 0 ? 0 : 1](member, values, parts);
      EXPECT_NE(wait_for_job(start_job(group, schedule)), "");
    });
  }
}

TEST(GroupTest, OtherLayoutOnOneRankChangesNoBuffer) {
  run_ranks(3, [](Group& group, Membership member) {
    const Values input = generate_values(300'000, member.rank);
    Values values = input;
    const auto has_mismatch = std::make_shared<std::atomic<bool>>();
    check_job(group, make_tentative_all_reduce(member, view_bytes(values), make_reduction(),
                                               member.rank == 1 ? 5 : 0, has_mismatch));

    EXPECT_TRUE(*has_mismatch);
    EXPECT_TRUE(values == input);
    check_job(group, make_barrier(member));
  });
}

TEST(GroupTest, ReceiveRefusesAShorterMessageOrAnotherSignature) {
  for (const bool is_shorter : {true, false}) {
    run_ranks(2, [&](Group& group, Membership member) {
      Values values(member.rank == 0 && is_shorter ? 3 : 4);
      const Message message{1 - member.rank, view_bytes(values), is_shorter ? 0U : member.rank};
      const Step step = member.rank == 0 ? Step{.send = message} : Step{.receive = message};
      const std::string error =
          wait_for_job(start_job(group, make_single_step(step), make_transfer_job(0)));
      if (member.rank == 1) {
        EXPECT_THAT(error, HasSubstr("sizes and data types must be equal"));
      }
    });
  }
}

TEST(GroupTest, ReceiveFromAnyRankFailsWhenEveryPeerHasEnded) {
  run_ranks(3, [](Group& group, Membership member) {
    check_job(group, make_barrier(member));
    if (member.rank != 0) {
      // The message shows that rank 0 has left the barrier.
      wait_for_job(
          start_job(group, make_single_step({.receive = Message{0, {}}}), make_transfer_job(1)));
      group.abort_group("test");
      return;
    }
    const auto run_step = [&](const Step& step, std::uint32_t tag) {
      return wait_for_job(start_job(group, make_single_step(step), make_transfer_job(tag)));
    };
    run_step({.send = Message{1, {}}}, 1);
    run_step({.send = Message{2, {}}}, 1);
    EXPECT_NE(run_step({.receive = Message{kAnyRank, {}}}, 0), "");
  });
}

TEST(GroupTest, ExceptionAtTheEndOfAJobFailsTheGroup) {
  run_ranks(1, [](Group& group, Membership member) {
    std::promise<void> failure;
    Job job;
    job.finish = [&](const std::exception_ptr& error) {
      error ? failure.set_value() : throw std::bad_alloc();
    };
    group.submit_job(std::move(job));

    ASSERT_EQ(failure.get_future().wait_for(test::kTestTimeout), std::future_status::ready);
    EXPECT_THAT(wait_for_job(start_job(group, make_barrier(member))), HasSubstr("bad_alloc"));
    group.abort_group("test");
  });
}

// The first segments agree, and a worker's would be missing or left over.
TEST(GroupTest, AllToAllDetectsAPartThatExceedsItsBuffer) {
  run_ranks(2, [](Group& group, Membership member) {
    std::vector inputs(2, Values(1 << 16));
    std::vector outputs = inputs;
    outputs[1].resize(member.rank == 0 ? 1 << 15 : 1 << 16);
    const std::string error = wait_for_job(
        start_job(group, make_all_to_all(member, view_parts(outputs), view_parts(inputs))));
    if (member.rank == 0) {
      EXPECT_THAT(error, HasSubstr("has called another collective"));
    }
  });
}

TEST(GroupTest, ErrorOnAWorkerFailsEveryRank) {
  run_ranks(3, [](Group& group, Membership member) {
    Values values(1 << 18);
    const Reduction reduction{
        sizeof(values[0]), [&](Bytes, Bytes, Bytes local, bool) {
          if (member.rank == 0 && local.data() == view_bytes(values).data() + (64 << 10)) {
            throw RunError("lane 1 has failed");
          }
        }};
    EXPECT_THAT(
        wait_for_job(start_job(group, make_all_reduce(member, view_bytes(values), reduction))),
        HasSubstr(member.rank == 0 ? "lane 1 has failed" : "its peer has ended"));
  });
}

TEST(GroupTest, TimeoutNamesTheAbsentRank) {
  run_ranks(2, [](Group& group, Membership member) {
    if (member.rank == 0) {
      Job job;
      job.name = "barrier";
      job.timeout = 50ms;
      EXPECT_THAT(wait_for_job(start_job(group, make_barrier(member), job)),
                  HasSubstr("barrier has waited for rank 1 until its timeout of 50 ms"));
    }
  });
}

TEST(GroupTest, RanksThatAskGetTheOriginsOfTheCurrentCollective) {
  run_ranks(3, [](Group& group, Membership member) {
    for (const std::uint64_t first_label : {10, 20}) {
      Job job;
      job.origin = {first_label + member.rank, std::chrono::steady_clock::now() - 1h};
      std::vector<std::uint64_t> labels = {job.origin.label};
      if (member.rank != 1) {
        job.may_start = [&](std::span<const CallOrigin> origins) {
          for (const CallOrigin& origin : origins) {
            labels.push_back(origin.label);
            EXPECT_LE(origin.time, std::chrono::steady_clock::now() - 1h);
            EXPECT_GT(origin.time, std::chrono::steady_clock::now() - 2h);
          }
          return true;
        };
      }
      EXPECT_EQ(wait_for_job(start_job(group, make_barrier(member), job)), "");
      if (member.rank != 1) {
        EXPECT_THAT(labels,
                    testing::UnorderedElementsAre(first_label, first_label + 1, first_label + 2));
      }
    }
  });
}

TEST(GroupTest, RejectedOriginsFailEveryRankBeforeAResult) {
  run_ranks(3, [](Group& group, Membership member) {
    Job job;
    if (member.rank == 0) {
      job.may_start = [](std::span<const CallOrigin>) -> bool {
        throw messaging::GroupError("test");
      };
    }
    Values values(1000, 1);
    const Schedule schedule = make_all_reduce(member, view_bytes(values), make_reduction());
    EXPECT_THAT(wait_for_job(start_job(group, schedule, job)), HasSubstr("has failed"));
    EXPECT_THAT(values, testing::Each(1));
  });
}

TEST(GroupTest, AbortFailsTheWaitingAndQueuedJobsOfEveryRank) {
  run_ranks(4, [](Group& group, Membership member) {
    check_job(group, make_barrier(member));
    if (member.rank == 3) {
      group.abort_group("test");
    }
    Values values(1000);
    const Schedule schedule = make_all_reduce(member, view_bytes(values), make_reduction());
    std::array results = {start_job(group, schedule), start_job(group, schedule)};
    for (auto& result : results) {
      EXPECT_THAT(wait_for_job(std::move(result)),
                  HasSubstr(member.rank == 3 ? "has failed: test" : "its peer has ended"));
    }
  });
}

}  // namespace
}  // namespace spray::collectives
