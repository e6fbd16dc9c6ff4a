#include "transport/path/component_table.hpp"

#include "transport/path/detour_limiter.hpp"
#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

using ComponentTableTest = NicFixture;
using DetourLimiterTest = NicFixture;

void retire_component(ComponentTable& table, NicContext& nic, Component component) {
  table.update_entry(nic, component, 0us, [](ComponentTable::Entry& entry) {
    entry.health.record_failure({10us, 256, 150us}, ComponentHealth::Evidence::kLoss, 0us, 0us);
  });
}

TEST_F(ComponentTableTest, AdvertisesOnlyLocalComponents) {
  ComponentTable table;
  for (const Component component : {Component::make_port(0, 3), Component::make_port(2, 4),
                                    Component::make_link(0, 9, 1), Component::make_link(1, 7, 1)}) {
    retire_component(table, get_nic(), component);
  }
  EXPECT_EQ(table.get_summary().retired_planes, 1 << 3);
  EXPECT_EQ(table.poll_changed_link().value_or(kNoComponent).key,
            Component::make_link(0, 9, 1).key);
  EXPECT_FALSE(table.poll_changed_link().has_value());
  EXPECT_TRUE(table.may_have_link(7));
  EXPECT_FALSE(table.may_have_link(8));
  EXPECT_EQ(get_nic().path_events.get_size(), 4);
}

TEST_F(ComponentTableTest, FullTableKeepsLocalComponents) {
  ComponentTable table;
  for (std::uint32_t leaf = 0; leaf < 2 * ComponentTable::kMaxEntryCount; ++leaf) {
    retire_component(table, get_nic(), Component::make_link(leaf, 9, 1));
  }
  EXPECT_EQ(table.get_entries().size(), ComponentTable::kMaxEntryCount);
  EXPECT_EQ(table.find_planes(Component::make_link(0, 9)).size(), 1);
}

TEST_F(DetourLimiterTest, MarksStopTheDetoursOfTheirPlaneOnly) {
  DetourLimiter limiter;
  limiter.allocate_state(get_profile());
  const auto draw_detours = [&] {
    const int first_plane = limiter.admit_detour(get_nic(), 0, 0) ? 0b01 : 0;
    return first_plane | (limiter.admit_detour(get_nic(), 1, 0) ? 0b10 : 0);
  };
  EXPECT_EQ(draw_detours(), 0);
  for (int index = 0; index < 100; ++index) {
    draw_detours();
  }
  EXPECT_EQ(draw_detours(), 0b11);
  for (int index = 0; index < 20; ++index) {
    limiter.record_marks(0, 0xff, 0b10);
  }
  EXPECT_EQ(draw_detours(), 0b01);
}

TEST_F(DetourLimiterTest, UnusedSlotAdmitsOneDetourOnItsUplink) {
  DetourLimiter limiter;
  limiter.allocate_state(get_profile());
  limiter.record_unused_slots(5, 0b100);
  EXPECT_EQ(limiter.find_spine(get_nic(), 2, [](std::uint32_t) { return true; }), 5);
  EXPECT_EQ(limiter.find_spine(get_nic(), 2, [](std::uint32_t spine) { return spine == 7; }), 7);
  EXPECT_EQ(limiter.find_spine(get_nic(), 2, [](std::uint32_t) { return false; }), kNoIndex);
  EXPECT_TRUE(limiter.admit_detour(get_nic(), 2, 5));
  limiter.record_marks(0, 0xff, 0b100);
  EXPECT_FALSE(limiter.admit_detour(get_nic(), 2, 5));
}

}  // namespace
}  // namespace spray::transport
