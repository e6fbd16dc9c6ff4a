#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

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

// A healthy run of four leaves, to whose evidence a test adds the events of links of leaf 1.
class SlowAddedEventTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kLoggingPeriod = 32;

  // Spreads `count` reports over the run and over the routes out of one link.
  void add_reports(EventKind kind, std::uint8_t plane, std::uint16_t spine, std::uint32_t count,
                   Congestion congestion) {
    const auto sources = model_.topology.get_leaf_nics(1);
    LeafEvidence& leaf = evidence_[1];
    const Picoseconds end_time =
        std::ranges::max(leaf.data_log.departures, {}, &Departure::time).time;
    for (std::uint32_t index = 0; index < count; ++index) {
      const auto destinations = model_.topology.get_leaf_nics(2 + index % 2);
      leaf.events.at(static_cast<std::size_t>(kind))
          .add_events({.source = sources[index % sources.size()],
                       .destination = destinations[(index * 5 + index / 64) % destinations.size()],
                       .spine = spine,
                       .plane = plane,
                       .core_code = 0,
                       .count = 1,
                       .congestion = static_cast<std::uint32_t>(congestion) & 3U,
                       .first_time = end_time * (index + 1) / (count + 1),
                       .excess_delay_ns = kind == EventKind::kLate ? 40'000 : 0});
    }
  }

  // Removes the arrival of one logged control packet, and returns the link that it left leaf 1 by.
  Component lose_logged_packet() {
    const PacketLog& log = evidence_[1].control_log;
    const auto departure = std::ranges::find_if(log.departures, [&](const Departure& entry) {
      return entry.spine != kNoSpine &&
             PacketLog::get_hash(entry.key) < log.threshold / kLoggingPeriod;
    });
    SPRAY_CHECK(departure != log.departures.end());
    const auto plane = static_cast<std::uint32_t>(std::countr_zero(departure->planes));
    std::erase_if(
        evidence_[model_.topology.get_location(departure->destination).leaf].control_log.receipts,
        [&](const Receipt& receipt) {
          return receipt.key == departure->key && receipt.plane == plane;
        });
    return {FaultTarget::kFabricLink, plane, 1, departure->spine};
  }

  // The first candidate of each suspect.
  [[nodiscard]] std::vector<Component> list_components() const {
    std::vector<Component> components;
    for (const Suspect& suspect : find_in_sparse_logs(model_, evidence_, kLoggingPeriod)) {
      components.push_back(suspect.candidates.front());
    }
    return components;
  }

 private:
  engine::Model model_{parse_scenario(R"(
fabric = {hosts=32, nics_per_leaf=64, planes=2}
traffic = [{pattern="all-to-all", size="1MiB", jitter="20us"}])")};
  Evidence evidence_ = simulate_evidence(model_);
};

TEST_F(SlowAddedEventTest, OnlyManyLossesBesideTrimsListALink) {
  add_reports(EventKind::kLost, 1, 6, 8, Congestion::kTrimming);
  add_reports(EventKind::kLost, 0, 9, 60, Congestion::kTrimming);
  const std::vector<Component> expected{{FaultTarget::kFabricLink, 0, 1, 9}};
  EXPECT_EQ(list_components(), expected);
}

TEST_F(SlowAddedEventTest, SlowLinksAreListedIfTheirReportsAreThinned) {
  constexpr std::uint16_t kLinkCount = 12;
  for (std::uint16_t spine = 0; spine < kLinkCount; ++spine) {
    add_reports(EventKind::kLate, 1, spine, 600, Congestion::kNone);
  }
  EXPECT_EQ(list_components().size(), kLinkCount);
}

TEST_F(SlowAddedEventTest, OneLoggedLossPutsTheCongestionOfALinkInDoubt) {
  const Component link = lose_logged_packet();
  add_reports(EventKind::kLost, static_cast<std::uint8_t>(link.plane),
              static_cast<std::uint16_t>(link.spine), 60, Congestion::kOverflow);
  EXPECT_EQ(list_components(), std::vector{link});
}

}  // namespace
}  // namespace spray::suspects
