#include "system/allocation/rank.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <memory>
#include <thread>

#include "base/error.hpp"
#include "support/api_host.hpp"

namespace spray::test {

struct SharedState {
  struct Side {
    alignas(1 << 16) std::array<std::byte, 2 * kSlotSize> source;
    std::array<std::byte, kMessageCount * kSlotSize> region;
    alignas(1 << 16) std::array<std::array<std::byte, 512>, 4> values;
    std::atomic<std::size_t> value_count;
    std::atomic<bool> has_succeeded;
    std::atomic<bool> has_ended;
    std::array<char, 256> violation;
  };

  std::array<Side, 2> sides;
  AllocationLog log;
};

namespace {

constexpr std::chrono::microseconds kSleepTime{200};

// Packed, single, empty, eager and rendezvous ones. The count is prime to the loads' own periods.
constexpr std::array<std::size_t, 17> kSizes = {
    8, 16, 104, 0, 1504, 24, 4000, 20'000, 32, 304, kSlotSize, 2000, 40, 0, 70'000, 48, 56};

bool has_message(const Rank& sender, const Rank& receiver, std::size_t number) {
  const std::span message = sender.get_message(number);
  return std::memcmp(message.data(), receiver.get_slot(number).data(), message.size()) == 0;
}

pid_t start_rank(Load load, Rank rank, const AllocationFault& fault, AllocationLog& log) {
  const pid_t id = fork();
  SPRAY_CHECK(id >= 0);
  if (id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (rank.get_index() == 0) {
      arm_allocation_fault(fault, log);
    }
    [&]() noexcept { load(rank); }();
    _exit(0);
  }
  return id;
}

// Returns the violation, if a process crashes or hangs.
std::string wait_for_ranks(const std::array<pid_t, 2>& ids, SharedState& state) {
  std::string violation;
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!state.sides[0].has_ended || !state.sides[1].has_ended) {
    const bool is_overdue = std::chrono::steady_clock::now() > deadline;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      std::atomic<bool>& has_ended = state.sides[index].has_ended;
      int status = 0;
      if (!has_ended && is_overdue) {
        kill(ids[index], SIGKILL);
      }
      has_ended = has_ended || waitpid(ids[index], &status, is_overdue ? 0 : WNOHANG) != 0;
      if (status != 0) {
        violation += fmt::format("rank {} {}, wait status {:#x}; ", index,
                                 is_overdue ? "hangs" : "has crashed", status);
      }
    }
    std::this_thread::sleep_for(kSleepTime);
  }
  return violation;
}

}  // namespace

std::span<std::byte> Rank::get_source() const { return state_.sides[index_].source; }

std::span<std::byte> Rank::get_region() const { return state_.sides[index_].region; }

std::span<std::byte> Rank::get_message(std::size_t number) const {
  return get_source().subspan(64 * number, kSizes[number % kSizes.size()]);
}

void Rank::check_sent_message(std::size_t number) const {
  check_promise(has_message(*this, {1 - index_, state_}, number), "success without its bytes",
                number);
}

void Rank::check_received_message(std::size_t number, std::size_t size) const {
  check_promise(
      size == get_message(number).size() && has_message({1 - index_, state_}, *this, number),
      "received another message, or wrong bytes", number);
}

void Rank::check_promise(bool condition, const char* violation, std::size_t number) const {
  std::array<char, 256>& text = state_.sides[index_].violation;
  if (!condition && text[0] == '\0') {
    std::snprintf(text.data(), text.size(), "rank %d, operation %zu: %s; ", index_, number,
                  violation);
  }
}

bool Rank::exchange_bytes(std::span<std::byte> bytes) {
  SharedState::Side& local = state_.sides[index_];
  const SharedState::Side& peer = state_.sides[1 - index_];
  SPRAY_CHECK(bytes.size() <= local.values.at(exchange_count_).size());
  std::ranges::copy(bytes, local.values[exchange_count_].begin());
  local.value_count = exchange_count_ + 1;
  while (peer.value_count <= exchange_count_) {
    if (peer.has_ended) {
      return false;
    }
    std::this_thread::sleep_for(kSleepTime);
  }
  std::copy_n(peer.values[exchange_count_++].begin(), bytes.size(), bytes.begin());
  return true;
}

void Rank::record_success() const { state_.sides[index_].has_succeeded = true; }

bool Rank::has_peer_finished() const {
  return state_.sides[1 - index_].has_succeeded || state_.sides[1 - index_].has_ended;
}

void Rank::wait_for_peer() const {
  while (!has_peer_finished()) {
    std::this_thread::sleep_for(kSleepTime);
  }
}

void Rank::protect_buffers() const {
  SPRAY_CHECK(mprotect(get_source().data(), get_source().size() + get_region().size(), PROT_NONE) ==
              0);
}

LoadResult run_load(Load load, const AllocationFault& fault) {
  constexpr std::size_t kSize = sizeof(SharedState) + alignof(SharedState);
  const std::unique_ptr<void, void (*)(void*)> mapping(
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0),
      [](void* base) { munmap(base, kSize); });
  SPRAY_CHECK(mapping.get() != MAP_FAILED);
  void* base = mapping.get();
  std::size_t size = kSize;
  auto& state =
      *static_cast<SharedState*>(std::align(alignof(SharedState), sizeof(SharedState), base, size));
  std::array<pid_t, 2> ids{};
  for (const int index : {0, 1}) {
    std::ranges::copy(generate_bytes(2 * kSlotSize, index), state.sides[index].source.begin());
    ids[index] = start_rank(load, {index, state}, fault, state.log);
  }

  LoadResult result;
  result.violation = wait_for_ranks(ids, state);
  for (const SharedState::Side& side : state.sides) {
    result.violation += side.violation.data();
  }
  result.is_complete = state.sides[0].has_succeeded && state.sides[1].has_succeeded;
  result.has_injected_fault = state.log.has_injected_fault;
  for (const AllocationLog::Site& site : state.log.sites) {
    if (site.count != 0) {
      result.last_allocations.push_back({site.stack, site.count});
    }
  }
  return result;
}

}  // namespace spray::test
