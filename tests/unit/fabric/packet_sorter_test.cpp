#include "sim/fabric/packet_sorter.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

namespace spray::fabric {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kStripeCount = 5000;
constexpr TimeRange kRange{100us, 2us};

struct Arrivals {
  NicLanes layout{.lane_count = 30, .plane_stride = 0};
  std::uint32_t fresh_count = 50;  // These two are means for each lane.
  std::uint32_t held_count = 10;
  TimeRange fresh_times = kRange;
  Picoseconds time_step{1};
};

using Lanes = std::map<std::uint32_t, std::vector<Packet>>;

void sort_lanes(Lanes& lanes, const StripeTable& stripes) {
  for (auto& [index, packets] : lanes) {
    std::ranges::sort(packets, [&](const Packet& left, const Packet& right) {
      return arrives_earlier(left, right, stripes);
    });
  }
}

void check_sort(const Arrivals& arrivals, PacketSorter& sorter, const StripeTable& stripes) {
  const NicLanes layout = arrivals.layout;
  const std::uint32_t port_count =
      layout.plane_stride == 0 ? layout.lane_count : layout.plane_stride;
  std::mt19937_64 random(arrivals.fresh_count);
  std::uint32_t next_stripe = 0;
  const auto draw_packet = [&](TimeRange range) {
    const auto step_count = static_cast<std::uint64_t>(range.duration / arrivals.time_step);
    const auto step = static_cast<std::int64_t>(random() % step_count);
    return Packet{.key = make_order_key(range.begin + step * arrivals.time_step, 0),
                  .stripe = next_stripe++,
                  .plane = static_cast<std::uint8_t>(random() % (layout.lane_count / port_count)),
                  .flags = 0,
                  .port = static_cast<std::uint16_t>(kNicBlockSize + random() % port_count)};
  };
  Lanes expected;
  for (std::uint32_t index = 0; index < arrivals.held_count * layout.lane_count; ++index) {
    const Packet packet = draw_packet({kRange.begin - 1us, 2us});
    expected[layout.get_lane(packet)].push_back(packet);
  }
  sort_lanes(expected, stripes);
  HeldLanes held;
  for (auto [index, packets] : expected) {
    const std::size_t count = packets.size();
    packets.resize(count + kLanePadding);
    HeldLanes::Writer writer(held, 1);
    writer.reserve_packets(count);
    writer.append_lane(index, std::span(packets).first(count));
  }
  Buffer<Packet> fresh;
  for (std::uint32_t index = 0; index < arrivals.fresh_count * layout.lane_count; ++index) {
    fresh.push_back(draw_packet(arrivals.fresh_times));
    expected[layout.get_lane(fresh[index])].push_back(fresh[index]);
  }
  ASSERT_LE(next_stripe, kStripeCount);
  sort_lanes(expected, stripes);

  const std::span<const Lane> lanes = sorter.sort_packets(held, fresh, layout, kRange, stripes);
  EXPECT_TRUE(held.get_packets().empty() && fresh.empty());
  ASSERT_TRUE(std::ranges::equal(lanes, expected, {}, &Lane::index, &Lanes::value_type::first));
  for (const Lane& lane : lanes) {
    EXPECT_TRUE(std::ranges::equal(std::span(lane.packets, lane.count), expected[lane.index], {},
                                   &Packet::stripe, &Packet::stripe))
        << "lane " << lane.index;
  }
}

// One sorter takes all of `inputs` in turn.
void check_sorts(const std::vector<Arrivals>& inputs) {
  StripeTable stripes;
  for (std::uint32_t index = 0; index < kStripeCount; ++index) {
    transport::Stripe stripe{};
    stripe.header.source = index * 7919 % kStripeCount;  // Breaks ties, in another order.
    stripes.add_stripe(stripe, 0);
  }
  for (const InstructionSet instruction_set :
       {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    PacketSorter sorter(std::min(instruction_set, detect_instruction_set()));
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      SCOPED_TRACE(testing::Message() << "instruction set " << static_cast<int>(instruction_set)
                                      << ", input " << index);
      check_sort(inputs[index], sorter, stripes);
    }
  }
}

TEST(PacketSorterTest, OrdersLanesOfEveryLength) {
  std::vector<Arrivals> inputs;
  for (std::uint32_t count = 0; count < 130; count += 3) {
    inputs.push_back({.fresh_count = count, .held_count = count % 4 * 10});
  }
  check_sorts(inputs);
}

TEST(PacketSorterTest, OrdersEqualKeysByContent) { check_sorts({{.time_step = 2ns}, {}}); }

TEST(PacketSorterTest, OrdersPacketsOutsideTheTimeRange) {
  check_sorts({{.fresh_times = {kRange.begin - 100ns, 2us}},
               {.fresh_times = {kRange.begin - 49us, 2us}},
               {.fresh_times = {kRange.begin, 19us}},
               {}});
}

TEST(PacketSorterTest, GivesEachPlaneItsOwnLanes) {
  check_sorts({{.layout = {.lane_count = 60, .plane_stride = 20}, .fresh_count = 8}, {}});
}

}  // namespace
}  // namespace spray::fabric
