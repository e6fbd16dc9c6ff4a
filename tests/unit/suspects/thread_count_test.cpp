#include <gtest/gtest.h>

#include <algorithm>

#include "analysis/suspects/suspects.hpp"
#include "report/suspect_output.hpp"
#include "scenario/parser.hpp"
#include "simulated_evidence.hpp"

namespace spray::suspects {
namespace {

void expect_equal_results(const std::string& faults, std::ptrdiff_t expected_confirmed_count) {
  const engine::Model model(parse_scenario(R"(
fabric = {hosts=16, nics_per_leaf=16}
traffic = [{pattern="all-to-all", size="128KiB"}]
fault = )" + faults));
  const Evidence evidence = simulate_evidence(model);
  const std::vector<Suspect> expected = find_suspects(model.scenario, model.topology, evidence, 1);
  EXPECT_EQ(std::ranges::count(expected, true, &Suspect::is_confirmed), expected_confirmed_count);
  EXPECT_EQ(report::format_suspects_csv(model.scenario.fabric,
                                        find_suspects(model.scenario, model.topology, evidence, 3)),
            report::format_suspects_csv(model.scenario.fabric, expected));
}

// The plane has enough events for threads of its own, and the links together have.
TEST(SuspectsTest, TheResultDoesNotDependOnTheThreadCount) {
  expect_equal_results(R"([
  {target="plane", kind="drop", plane=1, probability=0.05, silent=true},
  {target="fabric-link", kind="down", count=8, silent=true},
])",
                       9);
}

// The set of all planes has enough events for threads in one IntervalSearch.
TEST(SuspectsTest, AFitToManyEventsDoesNotDependOnTheThreadCount) {
  expect_equal_results(R"([{target="plane", kind="drop", count=8, probability=0.02, silent=true}])",
                       8);
}

}  // namespace
}  // namespace spray::suspects
