#include <gmock/gmock.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

namespace spray::fuzz {
namespace {

using testing::HasSubstr;

// The violation in the record of a run that had `overrides`, against the scenario without them.
std::string check_changed_run(const std::vector<std::string>& overrides) {
  constexpr std::string_view kScenario = R"(
    fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 2 }
    hardware = { post_interval = "500ns" }
    traffic = [{ name = "a", pattern = "all-to-all", size = "64KiB", window = 2 },
               { after = "a", pattern = "ring", size = "4KiB", compute = "10us" }])";
  return check_record(parse_scenario(kScenario), record_run(parse_scenario(kScenario, overrides)))
      .value_or("");
}

TEST(PostingCheckerTest, RejectsARunThatIgnoresAPostingKey) {
  EXPECT_EQ(check_changed_run({}), "");
  EXPECT_THAT(check_changed_run({"traffic.1.after="}), HasSubstr("before its predecessors"));
  EXPECT_THAT(check_changed_run({"traffic.1.compute=9990ns"}), HasSubstr("its compute time"));
  EXPECT_THAT(check_changed_run({"traffic.1.compute=13us"}), HasSubstr("started late"));
  EXPECT_THAT(check_changed_run({"traffic.0.window=3"}), HasSubstr("than its window"));
  EXPECT_THAT(check_changed_run({"hardware.post_interval=490ns"}), HasSubstr("post_interval"));
}

}  // namespace
}  // namespace spray::fuzz
