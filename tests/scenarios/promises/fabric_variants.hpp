#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

namespace spray::promises {

// Settings under which every promise must hold.
struct FabricVariant {
  std::string name;
  std::vector<std::string> overrides;
};

inline void PrintTo(const FabricVariant& variant, std::ostream* output) { *output << variant.name; }

inline std::vector<FabricVariant> list_fabric_variants() {
  return {
      {"Default", {}},
      {"EntropyLabels", {"transport.path_label=entropy"}},
      {"TrimmingOff", {"fabric.trimming=false"}},
      {"EntropyLabelsTrimmingOff", {"transport.path_label=entropy", "fabric.trimming=false"}},
      {"Rate25G", {"fabric.link_rate=25Gbps", "fabric.port_buffer=64KiB"}},
      {"Rate800G", {"fabric.link_rate=800Gbps", "fabric.port_buffer=1MiB", "fabric.planes=4"}},
      {"ShortLinks", {"fabric.link_delay=200ns"}},
      {"LongLinks", {"fabric.link_delay=2us", "fabric.switch_latency=500ns"}},
      {"Mtu1024", {"transport.mtu=1024"}},
      {"Mtu9000", {"transport.mtu=9000"}},
      {"SmallBuffers", {"fabric.port_buffer=32KiB"}},
      {"TwoPlanes", {"fabric.planes=2"}},
      {"TwelvePlanes", {"fabric.planes=12"}},
      {"OnePlaneNics", {"fabric.nic_ports=one-plane", "fabric.planes=2"}},
      {"Oversubscribed", {"fabric.spines=2"}},
  };
}

class PromiseTest : public testing::TestWithParam<FabricVariant> {
 protected:
  // `text` under the variant's settings, then `overrides`.
  static Scenario make_scenario(const std::string& text,
                                const std::vector<std::string>& overrides = {}) {
    std::vector<std::string> all_overrides = GetParam().overrides;
    all_overrides.insert(all_overrides.end(), overrides.begin(), overrides.end());
    return parse_scenario(text, all_overrides);
  }

  // Runs `scenario` through the engine, and expects no safety or liveness violation.
  static fuzz::RunRecord run_scenario(const Scenario& scenario) {
    fuzz::RunRecord record = fuzz::record_run(scenario);
    EXPECT_EQ(fuzz::check_record(scenario, record), std::nullopt);
    return record;
  }

  static std::int64_t count_errors(const fuzz::RunRecord& record) {
    return std::ranges::count(record.writes, false, &fuzz::WriteRow::is_ok);
  }
};

}  // namespace spray::promises

#define SPRAY_INSTANTIATE_PROMISE_TEST(suite)                                          \
  INSTANTIATE_TEST_SUITE_P(Fabrics, suite,                                             \
                           testing::ValuesIn(spray::promises::list_fabric_variants()), \
                           testing::PrintToStringParamName())
