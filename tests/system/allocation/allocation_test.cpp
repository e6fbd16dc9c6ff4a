// Fails the allocations of a loaded endpoint, one call stack in each run. Errors are allowed. A
// false success, a duplicate, a gap, a wrong byte, a crash or a hang is not.
//
// SPRAY_ALLOCATION_CASES sets the number of runs of each test, or is `all` for two at every call
// stack. SPRAY_ALLOCATION_SEED selects them.

#include <execinfo.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "host/backend/options.hpp"
#include "system/allocation/rank.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

struct Interface {
  const char* name;
  Load load;
  void (*load_library)();
};

constexpr std::array kInterfaces = {Interface{"Api", run_api_load, [] {}},
                                    Interface{"Fabric", run_fabric_load, load_provider},
                                    Interface{"Nccl", run_nccl_load, load_nccl_plugin},
                                    Interface{"Collectives", run_collective_load, [] {}}};

// addr2line resolves the offsets.
std::string describe_fault(const AllocationFault& fault) {
  std::string text = fmt::format("{} failure of occurrence {} of",
                                 fault.is_persistent ? "persistent" : "single", fault.occurrence);
  const std::unique_ptr<char*, void (*)(void*)> frames(
      backtrace_symbols(fault.stack.data(), static_cast<int>(fault.stack.size())), std::free);
  for (const char* frame : std::span(frames.get(), fault.stack.size())) {
    text += fmt::format("\n  {}", frame);
  }
  return text;
}

// The parameters are an index of kInterfaces, and whether `spray serve` is the network.
class AllocationFailureTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    interface_.load_library();
    unsetenv("SPRAY_CLUSTER");
    if (std::get<bool>(GetParam())) {
      cluster_.emplace("[transport]\ntimeout = \"2ms\"\n",
                       std::vector<std::string>{"--workers=1", "--worker-timeout=60s"});
      setenv("SPRAY_CLUSTER", cluster_->get_address().c_str(), 1);
    }
    setenv("SPRAY_SEND_THREADS", "3", 1);
  }

  // Returns a single and a persistent fault for each call stack of two runs without one.
  std::vector<AllocationFault> draw_faults(std::uint64_t seed) {
    setenv("SPRAY_TIMEOUT_MS", "60000", 1);
    std::map<CallStack, std::uint32_t> counts;
    for (int run = 0; run < 2; ++run) {
      const LoadResult result = run_load(interface_.load, {});
      EXPECT_EQ(result.violation, "");
      EXPECT_TRUE(result.is_complete);
      for (const AllocationFault& allocation : result.last_allocations) {
        counts.emplace(allocation.stack, allocation.occurrence);
      }
    }
    std::mt19937_64 random(seed);
    std::vector<AllocationFault> faults;
    for (const auto& [stack, count] : counts) {
      const bool is_first_persistent = random() % 2 == 0;
      faults.push_back({stack, 1, is_first_persistent});
      faults.push_back(
          {stack, static_cast<std::uint32_t>(1 + random() % count), !is_first_persistent});
    }
    std::ranges::shuffle(faults, random);
    return faults;
  }

  const Interface& interface_ = kInterfaces.at(std::get<int>(GetParam()));
  std::optional<ServeProcess> cluster_;
};

TEST_P(AllocationFailureTest, KeepsEveryPromise) {
  const std::string case_text = backend::resolve_text(nullptr, "SPRAY_ALLOCATION_CASES", "10");
  const std::size_t max_case_count = case_text == "all" ? SIZE_MAX : std::stoul(case_text);
  const std::vector faults =
      draw_faults(std::stoull(backend::resolve_text(nullptr, "SPRAY_ALLOCATION_SEED", "1")));
  setenv("SPRAY_TIMEOUT_MS", "300", 1);
  std::size_t case_count = 0;
  for (auto fault = faults.begin(); fault != faults.end() && case_count < max_case_count; ++fault) {
    const LoadResult result = run_load(interface_.load, *fault);
    case_count += result.has_injected_fault ? 1 : 0;
    EXPECT_EQ(result.violation, "") << describe_fault(*fault);
  }
  EXPECT_GT(case_count, 0);
  fmt::print("{} runs with a fault, from {} call stacks\n", case_count, faults.size() / 2);
}

INSTANTIATE_TEST_SUITE_P(, AllocationFailureTest,
                         testing::Combine(testing::Range<int>(0, kInterfaces.size()),
                                          testing::Bool()),
                         [](const auto& parameter) {
                           return std::string(kInterfaces.at(std::get<int>(parameter.param)).name) +
                                  (std::get<bool>(parameter.param) ? "Served" : "Udp");
                         });

}  // namespace
}  // namespace spray::test
