#include <gtest/gtest.h>

#include <bit>
#include <functional>

#include "base/error.hpp"
#include "scenario/parser.hpp"

namespace spray {
namespace {

TEST(StoredFaultTest, OnlyWhatAFaultTableGivesIsValid) {
  const Scenario scenario =
      parse_scenario("fabric.hosts = 16\ntraffic = [{pattern = 'ring', size = '1MiB'}]");
  const std::vector<Fault> faults = parse_fault(
      {"target=leaf", "kind=flap", "period=1ms", "down_time=1us", "duration=3ms"}, scenario);
  EXPECT_NO_THROW(validate_faults(faults, scenario.fabric));
  EXPECT_NO_THROW(validate_faults({}, scenario.fabric));

  const std::vector<std::function<void(Fault&)>> changes{
      [](Fault& fault) { fault.plane = 4'000'000; },
      [](Fault& fault) { fault.leaf = 4'000'000; },
      [](Fault& fault) { fault.spine = 4'000'000; },
      [](Fault& fault) { fault.period = {}; },
      [](Fault& fault) { fault.start = Picoseconds::min(); },
      [](Fault& fault) { fault.kind = std::bit_cast<FaultKind>(std::uint8_t{200}); }};
  for (const auto& change_fault : changes) {
    std::vector<Fault> changed_faults = faults;
    change_fault(changed_faults.front());
    EXPECT_THROW(validate_faults(changed_faults, scenario.fabric), InputError);
  }
}

}  // namespace
}  // namespace spray
