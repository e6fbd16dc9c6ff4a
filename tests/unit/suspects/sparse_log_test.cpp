#include <gtest/gtest.h>

#include <algorithm>

#include "analysis/suspects/suspects.hpp"
#include "scenario/parser.hpp"
#include "simulated_evidence.hpp"

// Small runs, with logs as sparse as those of large ones.
namespace spray::suspects {
namespace {

// Keeps one in `factor` of the logged stripes.
std::vector<Suspect> find_in_sparse_logs(const engine::Model& model, Evidence evidence,
                                         std::uint64_t factor) {
  for (auto& [leaf, leaf_evidence] : evidence) {
    leaf_evidence.data_log.threshold /= factor;
    leaf_evidence.control_log.threshold /= factor;
  }
  return find_suspects(model.scenario, model.topology, evidence, 1);
}

TEST(SlowSparseLogTest, DeadLinksOfASpineDoNotConfirmIt) {
  const engine::Model model(parse_scenario(R"(
fabric = {hosts=64, nics_per_leaf=32, planes=2}
hardware = {preset="typical"}
traffic = [{pattern="all-to-all", size="32KiB", group_size=64, placement="random", jitter="20us"}]
fault = [{target="fabric-link", kind="down", count=300}])"));
  std::size_t confirmed_count = 0;
  for (const Suspect& suspect : find_in_sparse_logs(model, simulate_evidence(model), 32)) {
    const Component& component = suspect.candidates.front();
    const auto is_named = [&](const Fault& fault) {
      return component == Component{fault.target, fault.plane, fault.leaf, fault.spine};
    };
    confirmed_count += suspect.is_confirmed ? 1 : 0;
    EXPECT_TRUE(!suspect.is_confirmed || std::ranges::any_of(model.scenario.faults, is_named))
        << describe_component(component);
  }
  EXPECT_GE(confirmed_count, 270U);
}

TEST(SlowSparseLogTest, ProbesOfAnIncastMakeNoSuspect) {
  const engine::Model model(parse_scenario(R"(
fabric = {hosts=4096}
traffic = [{pattern="incast", senders=32760, size=8}])"));
  const Evidence evidence = simulate_evidence(model);
  for (const std::uint64_t factor : {8, 32}) {
    for (const Suspect& suspect : find_in_sparse_logs(model, evidence, factor)) {
      ADD_FAILURE() << factor << ": " << describe_component(suspect.candidates.front());
    }
  }
}

}  // namespace
}  // namespace spray::suspects
