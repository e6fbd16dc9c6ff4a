#include "base/hash.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

constexpr std::uint64_t kMutationCount = 1500;

// Applies 1 to 3 insertions, deletions or replacements, drawn from `seed`.
std::string mutate_text(std::string text, std::uint64_t seed) {
  constexpr std::string_view kAlphabet = "0123456789.,;-+e \t\n\"'#[]{}=>x\xC3";
  for (std::uint64_t edit = 0; edit <= seed % 3; ++edit) {
    const std::uint64_t hash = hash_values(seed, edit);
    text.replace(reduce_to_range(hash, static_cast<std::uint32_t>(text.size())), hash & 1,
                 hash >> 1 & 1, kAlphabet[(hash >> 2) % kAlphabet.size()]);
  }
  return text;
}

// Each mutant of `text` must be refused with an InputError or survive a round trip.
template <typename Load>
void check_mutants(const std::string& text, Load load) {
  std::uint64_t accepted_count = 0;
  for (std::uint64_t seed = 0; seed < kMutationCount; ++seed) {
    const std::string mutant = mutate_text(text, seed);
    Scenario scenario;
    try {
      scenario = load(mutant);
    } catch (const InputError&) {
      continue;
    }
    ++accepted_count;
    ASSERT_EQ(write_and_reload(scenario), scenario) << mutant;
  }
  EXPECT_GT(accepted_count, kMutationCount / 10);
  EXPECT_LT(accepted_count, kMutationCount);
}

TEST(MutationTest, Scenario) {
  check_mutants(R"(seed = 3
fabric = {hosts = 9, ecn = [0.1, 0.9], link_delay = "1.5us"}
[[traffic]]
pattern = "ring"
size = [1, "2MB"]
hosts = "1-7"
[[fault_process]]
target = "nic"
kind = "drop"
probability = 1e-2
per_hour = 900
repair_time = ["1ms", "2s"]
)",
                [](const std::string& text) { return parse_scenario(text); });
}

TEST(MutationTest, WriteList) {
  check_mutants("src;dst;bytes;start_ns\n0;9;1.048.576;0\n\"120\";3;4 KiB;2,5\n7;8;1e3;12.25\n",
                [](const std::string& text) { return load_list(text, {}); });
}

TEST(MutationTest, ConnectionMatrix) {
  check_mutants(R"(0->1 id 1 start 0.5 size 10 send_done_trigger 1 recv_done_trigger 1
2->3 trigger 1 size 20 send_done_trigger 2
3->2 trigger 1 size 20 send_done_trigger 2
4->5 trigger 2 size 30
trigger id 1 multishot
trigger id 2 barrier count 2
)",
                [](const std::string& text) {
                  return load_list(text, {"traffic.format=htsim", "traffic.start_unit=us"});
                });
}

}  // namespace
}  // namespace spray::test
