#include "sim/workload/simulated_memory.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "scenario/parser.hpp"
#include "sim/workload/source_memory.hpp"

namespace spray::workload {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPacketSize = 4096;

auto throws_violation(const std::string& problem) {
  return testing::ThrowsMessage<RunError>(testing::HasSubstr(problem));
}

// NIC 0 receives two writes of three packets from NIC 1.
struct MemoryFixture {
  explicit MemoryFixture(const std::vector<std::string>& overrides = {})
      : scenario(parse_scenario(R"(
          fabric = { hosts = 2, nics_per_host = 1 }
          traffic = [{ pattern = "incast", senders = 1, size = "12KiB", writes = 2 }])",
                                overrides)),
        topology(scenario.fabric),
        plan(scenario, topology),
        memory(scenario, plan, 0) {
    memory.start_step(0);
  }

  bool place_packet(std::uint32_t step, std::uint32_t write, std::uint32_t packet,
                    Picoseconds now = 1us) {
    const bool is_real = scenario.job.payload == PayloadMode::kBytes;
    const std::uint64_t offset = packet * kPacketSize;
    const std::uint64_t source_address = get_source_address(step, write, is_real) + offset;
    return memory.place_payload(
        {.address = get_buffer_address(scenario.traffic[0].overlaps ? 0 : write) + offset,
         .size = kPacketSize},
        {.source_address = source_address,
         .bytes = read_source_memory(source_address + content_shift, is_real ? kPacketSize : 0),
         .is_corrupt = false},
        now);
  }

  void place_write(std::uint32_t step, std::uint32_t write) {
    for (const std::uint32_t packet : {2, 0, 1}) {
      EXPECT_TRUE(place_packet(step, write, packet));
    }
  }

  bool deliver_write(std::uint32_t write) {
    return memory.deliver_write(write, 1, 3 * kPacketSize, 1ms);
  }

  Scenario scenario;
  Topology topology;
  TrafficPlan plan;
  SimulatedMemory memory;
  std::uint32_t content_shift = 0;
};

TEST(SimulatedMemoryTest, RecordsPlacementTimesInAnyOrder) {
  MemoryFixture fixture;
  fixture.place_packet(0, 1, 2, 10us);
  fixture.place_packet(0, 1, 0, 17us);
  EXPECT_FALSE(fixture.memory.get_halves()[1].is_placed());
  fixture.place_packet(0, 1, 1, 19us);
  const ReceiverHalf& half = fixture.memory.get_halves()[1];
  EXPECT_TRUE(half.is_placed());
  EXPECT_EQ(half.get_delivery_time(), kNever);
  EXPECT_TRUE(fixture.deliver_write(1));
  EXPECT_EQ(half.get_delivery_order(), 1);
  EXPECT_NE(half.get_delivery_time(), kNever);
  EXPECT_EQ(half.get_missing_size(), 0);
  EXPECT_EQ(fixture.memory.get_first_placement_time(1), 10us);
  EXPECT_EQ(half.get_last_placement_time(), 19us);
  EXPECT_EQ(half.get_max_gap(), 7us);
}

TEST(SimulatedMemoryTest, ComparesRealBytesWithTheSource) {
  MemoryFixture fixture({"job.payload=bytes"});
  fixture.place_write(0, 0);
  EXPECT_TRUE(fixture.deliver_write(0));
  fixture.content_shift = 1;
  EXPECT_THAT([&] { fixture.place_write(0, 1); }, throws_violation("bytes differ"));
}

TEST(SimulatedMemoryTest, OverlappingWritesMustEndWithTheLastPosted) {
  MemoryFixture ordered({"traffic.0.overlap=true"});
  ordered.place_write(0, 0);
  ordered.place_write(0, 1);
  EXPECT_THAT([&] { ordered.place_packet(0, 0, 1); }, throws_violation("duplicate"));

  MemoryFixture reordered({"traffic.0.overlap=true"});
  reordered.place_packet(0, 0, 0);
  EXPECT_THAT([&] { reordered.place_packet(0, 1, 2); },
              throws_violation("before an earlier write to the same range"));
}

TEST(SimulatedMemoryTest, FailedWriteMayArriveOnlyUntilItsBufferIsWrittenAgain) {
  MemoryFixture fixture;
  fixture.memory.close_write(0, /*is_ok=*/false);
  fixture.memory.start_step(1);
  EXPECT_FALSE(fixture.place_packet(0, 0, 0));
  EXPECT_FALSE(fixture.deliver_write(0));
  EXPECT_TRUE(fixture.place_packet(1, 0, 1));
  EXPECT_THAT([&] { fixture.place_packet(0, 0, 1); }, throws_violation("from an earlier step"));
}

TEST(SimulatedMemoryTest, RefusesPlacementOutsideTheRegion) {
  MemoryFixture fixture;
  EXPECT_THAT([&] { fixture.place_packet(0, 2, 0); }, throws_violation("outside its region"));
}

}  // namespace
}  // namespace spray::workload
