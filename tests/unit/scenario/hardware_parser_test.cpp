#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

TEST(HardwareParserTest, DefaultsToIdealHardwareAndOmitsItsTable) {
  const Scenario scenario = parse_with_overrides({"hardware.preset=ideal"});

  EXPECT_EQ(scenario, parse_with_overrides({}));
  EXPECT_THAT(format_scenario(scenario), Not(HasSubstr("[hardware]")));
}

TEST(HardwareParserTest, KeysOverrideThePreset) {
  const Scenario scenario = parse_with_overrides(
      {"hardware.clock_offset=0ns", "hardware.preset=Typical", "hardware.post_interval=5ns"});

  const HardwareConfig expected{.nic_link_delay_spread = 200ns,
                                .fabric_link_delay_spread = 2us,
                                .clock_offset = 0ns,
                                .nic_latency = {600ns, 1400ns},
                                .post_interval = {5ns, 5ns}};
  EXPECT_EQ(scenario.hardware, expected);
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(HardwareParserTest, RefusesAnOverriddenPresetWithoutEffect) {
  const Scenario typical = parse_with_overrides({"hardware.preset=typical"});
  const auto parse_resolved = [&](const std::vector<std::string>& overrides) {
    return parse_scenario(format_scenario(typical), overrides);
  };

  EXPECT_THAT(capture_input_error([&] { parse_resolved({"hardware.preset=ideal"}); }),
              HasSubstr("no effect"));
  const std::string assignment = "hardware.clock_offset=0ns";
  EXPECT_THAT(capture_input_error([&] {
                parse_resolved({"hardware.preset=ideal", assignment});
              }),
              HasSubstr("no effect"));
  EXPECT_EQ(parse_resolved({"hardware.preset=typical", assignment}), parse_resolved({assignment}));
  EXPECT_EQ(parse_resolved({"hardware.preset=typical"}), typical);
  EXPECT_EQ(parse_resolved({"hardware=", "hardware.preset=ideal"}).hardware, HardwareConfig{});
}

TEST(HardwareParserTest, RejectsInvalidValues) {
  const auto capture_error = [](const std::string& assignment) {
    return capture_input_error([&] { parse_with_overrides({assignment}); });
  };

  EXPECT_THAT(capture_error("hardware.preset=real"), HasSubstr("one of ideal, typical"));
  EXPECT_THAT(capture_error("hardware.nic_latency=[2us,1us]"), HasSubstr("from 2us to 1ms"));
  EXPECT_THAT(capture_error("hardware.fabric_link_delay_spread=1s"), HasSubstr("to 1ms"));
  EXPECT_THAT(capture_error("hardware.clock_offset=[1us,2us]"), HasSubstr("a single value"));
  EXPECT_THAT(capture_error("hardware.nic_latncy=1us"), HasSubstr("\"nic_latency\""));
}

}  // namespace
}  // namespace spray::test
