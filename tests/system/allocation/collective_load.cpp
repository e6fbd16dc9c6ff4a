// Both ranks run all-gathers and all-reduces in a group with two threads.

#include <algorithm>
#include <thread>

#include "base/error.hpp"
#include "host/collectives/group.hpp"
#include "system/allocation/rank.hpp"

namespace spray::test {
namespace {

using collectives::Bytes;

constexpr std::size_t kGatherCount = 18;
// The slots that follow those of the all-gathers. It takes both threads.
constexpr std::size_t kReduceSize = 16 * kSlotSize;

void add_bytes(Bytes output, Bytes partial, Bytes local, bool /*is_last*/) {
  std::ranges::transform(partial, local, output.begin(), std::bit_xor<>{});
}

class CollectiveLoad {
 public:
  explicit CollectiveLoad(Rank& rank)
      : rank_(rank),
        group_(rank.get_index(), 2, messaging::EndpointSettings::read_environment(nullptr, 0),
               [&](const messaging::Name& name) {
                 std::vector names(2, name);
                 SPRAY_CHECK(rank.exchange_value(names[1 - rank.get_index()]));
                 return names;
               }) {}

  void run_collectives() {
    for (std::size_t number = 0; number < kGatherCount; ++number) {
      if (!run_all_gather(number) || (number % 9 == 4 && !run_all_reduce(number))) {
        return;
      }
    }
    rank_.record_success();
    rank_.wait_for_peer();
  }

 private:
  enum class Outcome : std::uint8_t { kPending, kSuccess, kFailure };

  // These return false at an error.
  bool run_job(const char* name, std::function<collectives::Schedule()> make_schedule) {
    outcome_ = Outcome::kPending;
    collectives::Job job;
    job.name = name;
    job.phases = {std::move(make_schedule)};
    job.finish = [this](const std::exception_ptr& error) {
      const Outcome outcome = error ? Outcome::kFailure : Outcome::kSuccess;
      rank_.check_promise(outcome_.exchange(outcome) == Outcome::kPending, "a job ends twice", 0);
    };
    group_.submit_job(std::move(job));
    while (outcome_ == Outcome::kPending) {
      std::this_thread::sleep_for(std::chrono::microseconds{100});
    }
    return outcome_ == Outcome::kSuccess;
  }

  bool run_all_gather(std::size_t number) {
    const Bytes input = rank_.get_message(number);
    const bool has_succeeded = run_job("all_gather", [=, this] {
      std::vector<Bytes> parts(2, rank_.get_slot(number).first(input.size()));
      parts[rank_.get_index()] = input;
      return make_all_gather(group_.get_membership(), parts, input);
    });
    if (has_succeeded) {
      rank_.check_received_message(number, input.size());
    }
    return has_succeeded;
  }

  bool run_all_reduce(std::size_t number) {
    const Bytes buffer = rank_.get_region().subspan(kGatherCount * kSlotSize, kReduceSize);
    std::ranges::fill(buffer, static_cast<std::byte>(number << (4 * rank_.get_index())));
    const bool has_succeeded = run_job("all_reduce", [=, this] {
      return make_all_reduce(group_.get_membership(), buffer, {1, add_bytes});
    });
    const auto expected_value = static_cast<std::byte>(number << 4 | number);
    rank_.check_promise(!has_succeeded || std::ranges::count(buffer, expected_value) == kReduceSize,
                        "a wrong result of an all-reduce", number);
    return has_succeeded;
  }

  Rank& rank_;
  std::atomic<Outcome> outcome_ = Outcome::kPending;
  collectives::Group group_;
};

}  // namespace

void run_collective_load(Rank& rank) {
  try {
    CollectiveLoad(rank).run_collectives();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): an error is no violation.
  }
  rank.protect_buffers();
}

}  // namespace spray::test
