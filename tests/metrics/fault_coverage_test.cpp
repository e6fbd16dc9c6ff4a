#include "analysis/verdicts/fault_coverage.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "analysis/verdicts/path_outage.hpp"

namespace spray::metrics {
namespace {

TEST(FaultCoverageTest, ReusesOnlyEqualResults) {
  FabricConfig fabric;
  fabric.host_count = 12;
  fabric.nics_per_host = 2;
  fabric.nics_per_leaf = 8;
  fabric.plane_count = 1;
  fabric.spine_count = 1;
  const Topology topology(fabric);
  std::vector<Fault> storage;
  Picoseconds end_time{0};
  for (const FaultTarget target :
       {FaultTarget::kFabricLink, FaultTarget::kNicLink, FaultTarget::kNic, FaultTarget::kLeaf,
        FaultTarget::kSpine, FaultTarget::kPlane, FaultTarget::kHost}) {
    Fault& fault = storage.emplace_back();
    fault.target = target;
    fault.nic = static_cast<NicId>(storage.size());
    fault.host = 4;
    fault.start = end_time + Picoseconds{2};
    end_time += Picoseconds{4};
    fault.end = end_time;
  }
  const FaultList faults = select_faults(storage, Picoseconds{0}, end_time);
  FaultCoverage coverage(topology, faults);
  const NicId nic_count = topology.get_config().get_nic_count();
  std::size_t write_count = 0;
  for (NicId pair = 0; pair < nic_count * nic_count; ++pair) {
    WriteRecord record{};
    record.source = pair / nic_count;
    record.destination = pair % nic_count;
    for (record.post_time = Picoseconds{0}; record.post_time <= end_time; ++record.post_time) {
      for (const int duration : {0, 1, 2, 5}) {
        record.completion_time = record.post_time + Picoseconds{duration};
        const FaultList write_faults = select_write_faults(topology, faults, record);
        ASSERT_EQ(coverage.has_faults_on_all_paths({record.source, record.destination, 0, 0,
                                                    record.post_time, record.post_time,
                                                    record.completion_time}),
                  compute_covered_duration(topology, write_faults, record) > Picoseconds{0});
        ++write_count;
      }
    }
  }
  EXPECT_LT(coverage.get_result_count(), write_count / 10);
}

}  // namespace
}  // namespace spray::metrics
