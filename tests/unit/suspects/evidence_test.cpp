#include "analysis/suspects/evidence.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "analysis/suspects/reported_events.hpp"
#include "scenario/parser.hpp"

namespace spray::suspects {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kLeafSize = 64;
constexpr auto kLostIndex = static_cast<std::size_t>(EventKind::kLost);

class EvidenceTest : public testing::Test {
 protected:
  static void add_loss(Evidence& evidence, NicId source, NicId destination, std::uint32_t spine,
                       Picoseconds time) {
    evidence[source / kLeafSize]
        .events.at(kLostIndex)
        .add_events({source, destination, static_cast<std::uint16_t>(spine), 0, 0, 1, 0, time, 0});
  }

  // Appends a step in which NIC 0 receives `trim_count` headers at `trim_time`. Returns the
  // congestion of a loss on a route to that NIC at `loss_time`, which must exceed all earlier ones.
  Congestion append_step(std::uint32_t trim_count, Picoseconds trim_time, Picoseconds loss_time) {
    Evidence step;
    CongestionLog& log = step[0].congestion = {get_congestion_epoch_shift(scenario_.fabric), 1024};
    CongestionDetector detector(scenario_.fabric, 2 * kLeafSize);
    for (std::uint32_t index = 0; index < trim_count; ++index) {
      detector.count_marks(/*link_index=*/0, /*mark_count=*/1, trim_time, log);
    }
    log.compact_entries();
    add_loss(step, /*source=*/kLeafSize, /*destination=*/0, /*spine=*/0, loss_time);
    append_step_evidence(scenario_, topology_, std::move(step), evidence_);
    return std::ranges::max(list_events(), {}, &Event::time).congestion;
  }

  [[nodiscard]] std::vector<Event> list_events() const {
    return list_reported_events(ComponentIndex(scenario_, topology_), evidence_, 1);
  }

  Scenario scenario_ = parse_scenario(R"(
    fabric = {hosts=128, nics_per_leaf=64}
    traffic = [{pattern="ring", size="4KiB"}])");
  Topology topology_{scenario_.fabric};
  Evidence evidence_;
};

TEST_F(EvidenceTest, CongestionAppliesOnlyToTheLossesOfItsTime) {
  const Picoseconds epoch{std::int64_t{1} << get_congestion_epoch_shift(scenario_.fabric)};
  EXPECT_EQ(append_step(4096, epoch, epoch), Congestion::kOverflow);
  EXPECT_EQ(append_step(0, 0ns, 65 * epoch), Congestion::kNone);
  EXPECT_EQ(append_step(4096, 100 * epoch, 164 * epoch), Congestion::kNone);
  EXPECT_EQ(append_step(4096, 300 * epoch, 236 * epoch), Congestion::kNone);
}

TEST_F(EvidenceTest, FewTrimmedHeadersShowNoOverflow) {
  EXPECT_EQ(append_step(100, 1ms, 1ms), Congestion::kTrimming);
}

TEST_F(EvidenceTest, EachOfManyDeadLinksOfALeafKeepsItsEvents) {
  constexpr std::uint32_t kDeadLinkCount = 8;
  constexpr std::uint32_t kRouteCount = 30;
  for (std::uint32_t spine = 0; spine < kLeafSize; ++spine) {
    for (NicId nic = 0; nic < (spine < kDeadLinkCount ? kRouteCount : 1); ++nic) {
      add_loss(evidence_, nic, (1 + (nic + spine) % 15) * kLeafSize, spine, 1us);
    }
  }
  std::map<std::uint32_t, std::uint32_t> event_counts;
  for (const Event& event : list_events()) {
    ++event_counts[event.route.spine];
  }
  for (std::uint32_t spine = 0; spine < kDeadLinkCount; ++spine) {
    EXPECT_GE(event_counts[spine], kRouteCount / 2) << spine;
  }
}

TEST_F(EvidenceTest, EventsOfADeadLeafAreSampled) {
  for (std::uint32_t spine = 0; spine < kLeafSize; ++spine) {
    for (NicId nic = 0; nic < 30; ++nic) {
      add_loss(evidence_, nic, (1 + (nic + spine) % 15) * kLeafSize, spine, 1us);
    }
  }
  EXPECT_LT(list_events().size(), 64);
}

TEST(CongestionLogTest, EpochsDoubleIndependentlyOfTheOrderOfTheEntries) {
  for (const bool is_reversed : {false, true}) {
    CongestionLog log(/*epoch_shift=*/0, /*max_entry_count=*/16);
    for (int index = 0; index < 100; ++index) {
      log.add_epoch(3, Picoseconds{is_reversed ? 99 - index : index}, Congestion::kOverflow);
    }
    log.compact_entries();
    const auto find_congestion = [&](std::uint32_t link_index, int time) {
      return log.find_congestion(link_index, Picoseconds{time}, Picoseconds{time});
    };
    EXPECT_EQ(find_congestion(3, 0), Congestion::kOverflow);
    EXPECT_EQ(find_congestion(3, 103), Congestion::kOverflow);
    EXPECT_EQ(find_congestion(3, 104), Congestion::kNone);
    EXPECT_EQ(find_congestion(2, 50), Congestion::kNone);
  }
}

}  // namespace
}  // namespace spray::suspects
