#include <gtest/gtest.h>

#include <algorithm>

#include "analysis/suspects/suspects.hpp"
#include "report/suspect_output.hpp"
#include "scenario/parser.hpp"
#include "simulated_evidence.hpp"

namespace spray::suspects {
namespace {

// The plane has enough events for threads of its own, and the links together have.
constexpr std::string_view kScenario = R"(
fabric = {hosts=16, nics_per_leaf=16}
traffic = [{pattern="all-to-all", size="128KiB"}]
fault = [
  {target="plane", kind="drop", plane=1, probability=0.05, silent=true},
  {target="fabric-link", kind="down", count=8, silent=true},
])";

TEST(SuspectsTest, TheResultDoesNotDependOnTheThreadCount) {
  const engine::Model model(parse_scenario(kScenario));
  const Evidence evidence = simulate_evidence(model);

  const std::vector<Suspect> expected = find_suspects(model.scenario, model.topology, evidence, 1);
  EXPECT_EQ(std::ranges::count(expected, true, &Suspect::is_confirmed), 9);
  EXPECT_EQ(report::format_suspects_csv(model.scenario.fabric,
                                        find_suspects(model.scenario, model.topology, evidence, 3)),
            report::format_suspects_csv(model.scenario.fabric, expected));
}

}  // namespace
}  // namespace spray::suspects
