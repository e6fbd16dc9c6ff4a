#include <gtest/gtest.h>

#include <functional>

#include "metrics/metrics_testing.hpp"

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
      halves_.emplace_back();
      for (std::uint32_t index = 0; index < model_.plan.get_incoming_count(nic); ++index) {
        const workload::PlannedWrite write = model_.plan.get_incoming_write(0, nic, index);
        transfers_.push_back({write, 0.0});
        halves_.back().emplace_back(write.size);
      }
    }
    for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
      recorders_.push_back(make_recorder(leaf));
    }
  }

  Totals run_step(const PortProfile& get_port_count) {
    for (int time_us = 0; time_us < 4000; time_us += 4) {
      for (LeafRecorder& recorder : recorders_) {
        recorder.get_pace_tracker().begin_window(time_us * 1us, (time_us + 4) * 1us);
      }
      for (int slot = time_us; slot < time_us + 4; ++slot) {
        for (Transfer& transfer : transfers_) {
          advance_transfer(transfer, slot * 1us, get_port_count(transfer.write, slot));
        }
      }
      end_window(/*restores=*/time_us % 100 == 0);
    }
    Totals totals;
    for (LeafRecorder& recorder : recorders_) {
      totals.merge(recorder.end_step(300ms).totals);
    }
    return totals;
  }

 private:
  struct Transfer {
    workload::PlannedWrite write;
    double packet_credit;
  };

  LeafRecorder make_recorder(std::uint32_t leaf) {
    LeafRecorder recorder = model_.make_recorder(leaf);
    for (const NicId nic : model_.topology.get_leaf_nics(leaf)) {
      recorder.get_pace_tracker().attach_memory(model_.topology.get_location(nic).index,
                                                halves_[nic]);
    }
    return recorder;
  }

  void advance_transfer(Transfer& transfer, Picoseconds time, double port_count) {
    const workload::PlannedWrite& write = transfer.write;
    const NicLocation& source = model_.topology.get_location(write.source);
    const NicLocation& destination = model_.topology.get_location(write.destination);
    PaceTracker& sender = recorders_[source.leaf].get_pace_tracker();
    LeafRecorder& receiver = recorders_[destination.leaf];
    if (time == write.start && sender.record_post(source.index, write, time)) {
      receiver.get_pace_tracker().record_post_notice(destination.index, write.incoming_index, time);
    }
    workload::ReceiverHalf& half = halves_[write.destination][write.incoming_index];
    transport::PacketHeader header{};
    header.source = write.source;
    transfer.packet_credit += time >= write.start ? port_count * kPortPacketRate : 0.0;
    for (; transfer.packet_credit >= 1 && half.get_missing_size() != 0; --transfer.packet_credit) {
      half.add_placement(write.size - half.get_missing_size(), 4096, time);
      if (half.get_missing_size() == 0) {
        EXPECT_TRUE(half.end_placement());
      }
      sender.record_transmission(source.index, write.destination, 4160, 1);
      sender.record_acknowledgement(source.index, 0);
      receiver.record_placement(destination.index, header, 0, 4096, time + 500ns);
    }
  }

  void end_window(bool restores) {
    DrainSample sample;
    for (LeafRecorder& recorder : recorders_) {
      recorder.get_pace_tracker().end_window();
      sample.merge(recorder.get_pace_tracker().get_drain_sample());
    }
    for (std::uint32_t leaf = 0; leaf < recorders_.size(); ++leaf) {
      if (restores) {
        LeafRecorder restored = make_recorder(leaf);
        test::restore_state(restored, test::save_state(recorders_[leaf]));
        recorders_[leaf] = std::move(restored);
      }
      recorders_[leaf].get_pace_tracker().record_drain_sample(sample);
    }
  }

  test::MeasuredScenario model_;
  std::vector<std::vector<workload::ReceiverHalf>> halves_;  // By NIC.
  std::vector<Transfer> transfers_;
  std::vector<LeafRecorder> recorders_;
};

// Of the failures that start at 100 us.
PaceScore measure_pace(const PortProfile& profile, const std::vector<std::string>& overrides = {},
                       std::string_view faults = kPlaneFailure) {
  return ScriptedFabric(faults, overrides)
      .run_step(profile)
      .pace_scores.get_value(Picoseconds{100us}.count());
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

TEST(BacklogTrackerTest, DividesWhatLostThePlaneByTheSendersOtherPlanes) {
  const test::MeasuredScenario model(std::string(test::kSmallRing).append(kPlaneFailure),
                                     {"fault.0.target=leaf", "fault.0.leaf=0"});
  const FaultList faults{model.scenario.faults.data()};
  BacklogTracker backlogs({&model.scenario, &model.topology, &model.plan, 0});
  backlogs.begin_period(find_failure_period(faults, model.scenario.fabric, 100us), faults);
  // NIC 2 keeps eight ports, but reaches both NICs of leaf 0 through seven.
  backlogs.add_incoming_size(0, 2, 7 * 12'500 * 100);
  backlogs.add_incoming_size(1, 2, 7 * 12'500 * 100);
  EXPECT_NEAR(test::to_microseconds(backlogs.sample_drain_time(faults, 100us)), 200, 0.01);
}

TEST(BacklogTrackerTest, CountsSentBytesUntilHalfARoundTripBeforeTheirAck) {
  const test::MeasuredScenario model(std::string(test::kSmallRing).append(kPlaneFailure), {});
  const FaultList faults{model.scenario.faults.data()};
  BacklogTracker backlogs({&model.scenario, &model.topology, &model.plan, 0});
  backlogs.begin_period(find_failure_period(faults, model.scenario.fabric, 100us), faults);
  // Each window of 4 us sends 10 packets, whose ACKs come five windows later.
  constexpr std::int64_t kWindowSize = 7 * 12'500 * 4;
  backlogs.record_post(0, 2, 20 * kWindowSize);
  for (std::uint32_t window = 1; window <= 20; ++window) {
    backlogs.record_transmission(0, 2, kWindowSize, 10);
    backlogs.set_unacknowledged_count(0, 10 * std::min(window, 5U));
    EXPECT_NEAR(test::to_microseconds(backlogs.sample_drain_time(faults, 100us)),
                window <= 5 ? 80 : 80 - 4 * (window - 4), 0.01);
  }
}

TEST(PaceTest, OwesAWriteFromOneRoundTripAfterItsPost) {
  const auto measure_start = [](int start_us) {
    return measure_pace(make_dip(0, start_us, 0), {"traffic.0.start=500us"}).score;
  };
  EXPECT_NEAR(measure_start(508), 1.0, 0.02);
  EXPECT_NEAR(measure_start(518), 0.5, 0.02);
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
  EXPECT_NEAR(totals.pace_scores.get_value(Picoseconds{100us}.count()).score, 1.0, 0.02);
  EXPECT_NEAR(totals.pace_scores.get_value(Picoseconds{400us}.count()).score, 0.75, 0.02);
}

TEST(PaceTest, JudgesNoWindowOfAShortFailureOrOfAnotherKindOfFault) {
  const PortProfile stall = make_dip(100, 900, 0);
  EXPECT_FALSE(measure_pace(stall, {"fault.0.duration=219us"}).is_judged());
  EXPECT_FALSE(measure_pace(stall, {"fault.0.kind=drop", "fault.0.probability=0.5"}).is_judged());
}

}  // namespace
}  // namespace spray::metrics
