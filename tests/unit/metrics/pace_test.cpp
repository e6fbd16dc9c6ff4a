#include <gtest/gtest.h>

#include <functional>

#include "analysis/verdicts/backlog_table.hpp"
#include "analysis/verdicts/failure_period.hpp"
#include "analysis/verdicts/step_verdicts.hpp"
#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;

// Full packets in a microsecond on one port.
constexpr double kPortPacketRate = 12'500.0 / 4160;

constexpr std::string_view kPlaneFailure = R"(
[[fault]]
target = "plane"
plane = 0
kind = "down"
at = "100us"
)";

// How many ports' worth of a write are sent and placed in the microsecond from `time_us` on.
using PortProfile = std::function<double(const workload::PlannedWrite&, int time_us)>;

// Plays a transport that follows a PortProfile, and restores each leaf from its state now and then.
class ScriptedFabric {
 public:
  ScriptedFabric(std::string_view faults, const std::vector<std::string>& overrides)
      : model_(std::string(test::kSmallRing).append(faults), overrides) {
    for (NicId nic = 0; nic < model_.scenario.fabric.get_nic_count(); ++nic) {
      for (std::uint32_t index = 0; index < model_.plan.get_incoming_count(nic); ++index) {
        const workload::PlannedWrite write = model_.plan.get_incoming_write(0, nic, index);
        transfers_.push_back({write, write.size, 0.0});
      }
    }
    for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
      recorders_.push_back(model_.make_recorder(leaf));
    }
  }

  Totals run_step(const PortProfile& get_port_count) {
    for (int time_us = 0; time_us < 4000; ++time_us) {
      for (Transfer& transfer : transfers_) {
        advance_transfer(transfer, time_us * 1us, get_port_count(transfer.write, time_us));
      }
      for (std::uint32_t leaf = 0; time_us % 100 == 0 && leaf < recorders_.size(); ++leaf) {
        LeafRecorder restored = model_.make_recorder(leaf);
        test::restore_state(restored, test::save_state(recorders_[leaf]));
        recorders_[leaf] = std::move(restored);
      }
    }
    EXPECT_EQ(std::ranges::count(transfers_, 0, &Transfer::missing_size), transfers_.size());
    ResultChunk chunk;
    for (LeafRecorder& recorder : recorders_) {
      chunk.merge(recorder.end_step(300ms));
    }
    judge_step(model_.scenario, model_.topology, model_.plan, chunk);
    return chunk.totals;
  }

 private:
  struct Transfer {
    workload::PlannedWrite write;
    std::uint64_t missing_size;
    double packet_credit;
  };

  void advance_transfer(Transfer& transfer, Picoseconds time, double port_count) {
    const workload::PlannedWrite& write = transfer.write;
    const NicLocation& destination = model_.topology.get_location(write.destination);
    LeafRecorder& receiver = recorders_[destination.leaf];
    transport::PacketHeader header{};
    header.source = write.source;
    header.data.immediate = write.incoming_index;
    transfer.packet_credit += time >= write.start ? port_count * kPortPacketRate : 0.0;
    for (; transfer.packet_credit >= 1 && transfer.missing_size != 0; --transfer.packet_credit) {
      receiver.record_placement(destination.index, header, 0, 4096, time + 500ns);
      transfer.missing_size -= 4096;
      if (transfer.missing_size == 0) {
        receiver.record_write_times(destination.index, write.incoming_index,
                                    {write.start, time + 500ns});
      }
    }
  }

  test::MeasuredScenario model_;
  std::vector<Transfer> transfers_;
  std::vector<LeafRecorder> recorders_;
};

// Of the first fault.
PaceScore measure_pace(const PortProfile& profile, const std::vector<std::string>& overrides = {},
                       std::string_view faults = kPlaneFailure) {
  return ScriptedFabric(faults, overrides).run_step(profile).faults.get_value(0).pace;
}

// Seven ports, but `port_count` into NIC 2 during [`begin_us`, `end_us`).
PortProfile make_dip(int begin_us, int end_us, double port_count) {
  return [=](const workload::PlannedWrite& write, int time_us) {
    return write.destination == 2 && time_us >= begin_us && time_us < end_us ? port_count : 7.0;
  };
}

TEST(PaceTest, IsOneAtTheSurvivingCapacity) {
  EXPECT_NEAR(measure_pace(make_dip(0, 0, 0)).score, 1.0, 0.02);
}

TEST(PaceTest, FlagsALateRetirement) {
  EXPECT_NEAR(measure_pace(make_dip(100, 300, 3.5)).score, 1.0, 0.02);
  const PaceScore pace = measure_pace(make_dip(100, 310, 3.5));
  EXPECT_NEAR(pace.score, 0.75, 0.02);
  EXPECT_EQ(pace.nic, 2);
  EXPECT_EQ(pace.start_time, 300us);
  EXPECT_EQ(pace.end_time, 320us);
}

TEST(PaceTest, FlagsAStarvedReceiverThatWasNeverSaturated) {
  EXPECT_NEAR(measure_pace(make_dip(0, 4000, 4.2)).score, 0.6, 0.02);
}

TEST(PaceTest, FlagsAStalledTailOnceAHundredPacketsAreOwed) {
  // 20 packets are left after 778 us. They are owed in every 20 us.
  EXPECT_GT(measure_pace(make_dip(778, 870, 0)).score, 0.0);
  const PaceScore pace = measure_pace(make_dip(778, 900, 0));
  EXPECT_EQ(pace.score, 0.0);
  EXPECT_NEAR(test::to_microseconds(pace.end_time - pace.start_time), 100, 1);
}

TEST(PaceTest, OwesASmallBacklogOnlyThePaceOfTheLargest) {
  const auto measure_small_writes = [](double port_count) {
    return measure_pace(
               [=](const workload::PlannedWrite& write, int /*time_us*/) {
                 return write.traffic_block == 0 ? 7.0 : port_count;
               },
               {"traffic.0.hosts=0-1", "traffic.1={pattern='ring', size='16MiB', hosts='2-3'}"})
        .score;
  };
  EXPECT_NEAR(measure_small_writes(1.76), 1.0, 0.03);
  EXPECT_LT(measure_small_writes(1.4), 0.8);
}

TEST(BacklogTableTest, DividesWhatLostThePlaneByTheSendersOtherPlanes) {
  const test::MeasuredScenario model(std::string(test::kSmallRing).append(kPlaneFailure),
                                     {"fault.0.target=leaf", "fault.0.leaf=0"});
  SurvivingCapacity capacity(model.topology, {model.scenario.faults.data()});
  BacklogTable backlogs(model.topology, capacity, capacity.find_epoch(100us), /*failed_planes=*/1);
  // NIC 2 keeps eight ports, but reaches both NICs of leaf 0 through seven.
  backlogs.add_size(backlogs.add_route(2, 0), 7 * 12'500 * 100);
  backlogs.add_size(backlogs.add_route(2, 1), 7 * 12'500 * 100);
  EXPECT_NEAR(backlogs.compute_drain_time(), 200e6, 1e4);
}

TEST(PaceTest, IsTheSameIfTheWholeFabricPausesBetweenPackets) {
  const auto measure_bursts = [](double port_count) {
    return measure_pace([=](const workload::PlannedWrite& /*write*/, int time_us) {
             return time_us % 10 == 0 ? 10 * port_count : 0.0;
           })
        .score;
  };
  EXPECT_NEAR(measure_bursts(7), 1.0, 0.02);
  EXPECT_NEAR(measure_bursts(4.2), 0.6, 0.02);
}

TEST(PaceTest, OwesAWriteFromOneRoundTripAfterItsPost) {
  const auto measure_start = [](int start_us) {
    return measure_pace(make_dip(0, start_us, 0), {"traffic.0.start=500us"}).score;
  };
  EXPECT_NEAR(measure_start(508), 1.0, 0.02);
  EXPECT_NEAR(measure_start(518), 0.5, 0.02);
}

TEST(PaceTest, DrainTimeCountsAPostAtOnce) {
  // NIC 2 is owed its ports until a write of four times its backlog is posted to another NIC.
  const auto measure_dip = [](int begin_us) {
    return measure_pace(make_dip(begin_us, begin_us + 20, 3.5),
                        {"traffic.0.hosts=1-2",
                         "traffic.1={pattern='ring', size='128MiB', hosts='0,3', start='400us'}"})
        .score;
  };
  EXPECT_NEAR(measure_dip(380), 0.5, 0.02);
  EXPECT_GT(measure_dip(400), 0.85);
}

TEST(StepReplayTest, ASenderOwesItsPortsToItsLastOpenConnection) {
  // Each sender's three short writes end after 228 us.
  const auto measure_recovery = [](double port_count) {
    const PortProfile profile = [=](const workload::PlannedWrite& write, int time_us) {
      const bool is_in_dip = write.destination == 2 && time_us >= 400 && time_us < 420;
      return write.traffic_block == 1 ? 1.75
                                      : (time_us < 229 ? 1.75 : (is_in_dip ? port_count : 7.0));
    };
    return ScriptedFabric(kPlaneFailure,
                          {"traffic.1={pattern='all-to-all', size='4800KiB'}", "fault.0.at=30us"})
        .run_step(profile)
        .faults.get_value(0)
        .recovery;
  };
  EXPECT_EQ(measure_recovery(6.0).duration, 0us);
  EXPECT_EQ(measure_recovery(5.9).certain_duration, 371us);
}

TEST(LargeStepTest, KeepsNoRecordOfEachWrite) {
  for (const auto& [size, expected_size] : {std::pair("127MiB", 4160), std::pair("129MiB", 4096)}) {
    const test::MeasuredScenario model(
        std::string(test::kSmallRing).append(kPlaneFailure),
        {"traffic.0.writes=1024", std::string("traffic.0.size=") + size});
    LeafRecorder recorder = model.make_recorder(0);
    recorder.record_placement(0, {}, 0, 4096, 400us);
    recorder.record_write_times(0, 0, {0us, 400us});
    // Only the records by write count wire bytes.
    const ResultChunk chunk = recorder.end_step(300ms);
    const PlacementSeries::Reader reader(chunk.rows.at(0).receivers.at(0).placements);
    EXPECT_EQ(reader.get_entry().size, expected_size) << size;
  }
}

TEST(PaceTest, GivesALaterOutageNewTimeOnlyAfterALongUpTime) {
  const auto measure_flap = [](const std::string& down_time) {
    return measure_pace(make_dip(500, 690, 0), {"fault.0.kind=flap", "fault.0.period=400us",
                                                "fault.0.down_time=" + down_time})
        .score;
  };
  EXPECT_NEAR(measure_flap("200us"), 1.0, 0.02);
  EXPECT_EQ(measure_flap("201us"), 0.0);
}

TEST(PaceTest, JudgesEachFailureUntilTheNextFault) {
  const Totals totals =
      ScriptedFabric(kPlaneFailure, {"fault.1={target='plane', plane=1, kind='down', at='400us'}"})
          .run_step([](const workload::PlannedWrite& /*write*/, int time_us) {
            return time_us < 400 ? 7.0 : (time_us < 600 ? 0.0 : 4.5);
          });
  EXPECT_NEAR(totals.faults.get_value(0).pace.score, 1.0, 0.02);
  EXPECT_NEAR(totals.faults.get_value(1).pace.score, 0.75, 0.02);
}

TEST(PaceTest, JudgesNoWindowOfAShortFailureOrOfAnotherKindOfFault) {
  const PortProfile stall = make_dip(100, 900, 0);
  EXPECT_FALSE(measure_pace(stall, {"fault.0.duration=219us"}).is_judged());
  EXPECT_FALSE(measure_pace(stall, {"fault.0.kind=drop", "fault.0.probability=0.5"}).is_judged());
}

}  // namespace
}  // namespace spray::metrics
