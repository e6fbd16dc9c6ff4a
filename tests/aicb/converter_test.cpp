#include "scenario/aicb/converter.hpp"

#include <map>

#include "scenario/scenario_testing.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::aicb {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

std::string make_file(const std::string& keys, const std::vector<std::string>& rows) {
  std::string text = "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: " + keys + "\n" +
                     std::to_string(rows.size()) + "\n";
  for (const std::string& row : rows) {
    text += row + "\n";
  }
  return text;
}

Scenario import_text(const std::string& text, const ImportOptions& options = {}) {
  return parse_scenario(convert_workload(parse_workload(text, "model.txt"), options).scenario_text);
}

// The bytes that `nic` sends to each peer in one block.
std::map<NicId, std::uint64_t> sum_sizes(const Scenario& scenario, std::uint32_t traffic_block,
                                         NicId nic) {
  const Topology topology(scenario.fabric);
  const workload::TrafficPlan plan(scenario, topology);
  std::vector<workload::PlannedWrite> writes;
  plan.list_writes(0, plan.get_segment(nic, traffic_block), workload::EdgeDirection::kOutgoing,
                   writes);
  std::map<NicId, std::uint64_t> sizes;
  for (const workload::PlannedWrite& write : writes) {
    sizes[write.destination] += write.size;
  }
  return sizes;
}

// The destination and the bytes of each block in which `nic` sends any, in the scenario's order.
std::vector<std::pair<NicId, std::uint64_t>> list_sizes(const Scenario& scenario, NicId nic) {
  std::vector<std::pair<NicId, std::uint64_t>> sizes;
  for (std::uint32_t block = 0; block < scenario.traffic.size(); ++block) {
    if (scenario.traffic[block].hosts.contains(nic / scenario.fabric.nics_per_host)) {
      std::ranges::copy_if(sum_sizes(scenario, block, nic), std::back_inserter(sizes),
                           [](const auto& size) { return size.second != 0; });
    }
  }
  return sizes;
}

TEST(ConverterTest, KeepsTheOrderTheComputeTimesAndTheOverlap) {
  const Scenario scenario = import_text(
      make_file("16 all_gpus: 32", {"a -1 1000 ALLGATHER 800 2000 NONE 0 3000 ALLREDUCE 64 7",
                                    "b -1 10 NONE 0 20 REDUCESCATTER 1600 30 ALLREDUCE 128 5"}));
  std::vector<std::string> names;
  std::vector<Picoseconds> compute_times;
  std::vector<std::vector<std::uint32_t>> predecessors;
  for (const TrafficBlock& block : scenario.traffic) {
    names.push_back(block.name);
    compute_times.push_back(block.compute.max);
    predecessors.push_back(block.predecessors);
  }

  EXPECT_THAT(names, ElementsAre("a-1-forward", "b-2-input-gradient", "b-2-weight-gradient",
                                 "a-1-weight-gradient"));
  EXPECT_THAT(compute_times, ElementsAre(1000ns, 7ns + 10ns + 20ns, 5ns + 30ns, 35ns + 5000ns));
  // Nothing waits for a weight gradient.
  EXPECT_THAT(predecessors, ElementsAre(IsEmpty(), ElementsAre(0), ElementsAre(1), ElementsAre(1)));
  // 15 / 16 of the buffer leaves the host, over 8 NICs; 93.75 is rounded up.
  EXPECT_THAT(sum_sizes(scenario, 0, 3), ElementsAre(Pair(11, 94)));
  EXPECT_THAT(sum_sizes(scenario, 2, 3), ElementsAre(Pair(19, 128)));
}

TEST(ConverterTest, BuildsTheGroupsOfEachParallelism) {
  // Three stages of 32 GPUs. GPU 33 is in the second.
  const Scenario scenario =
      import_text(make_file("2 ep: 8 pp: 3 vpp: 1 ga: 1 all_gpus: 96 pp_comm 500",
                            {"a -1 0 ALLTOALL_EP 800 0 ALLREDUCE 999 0 ALLGATHER 1600 0",
                             "b -1 0 NONE 0 0 NONE 0 0 REDUCESCATTER_DP_EP 3200 0"}));

  EXPECT_THAT(list_sizes(scenario, 33),
              ElementsAre(Pair(41, 4 * 800 / 8), Pair(65, 500), Pair(49, 3200 / 2),
                          Pair(41, 1600 * 15 / 16 / 4), Pair(1, 500)));
  EXPECT_THAT(list_sizes(scenario, 57), Contains(Pair(33, 1600 * 15 / 16 / 4)));
}

TEST(ConverterTest, TheStagesOfALargePipelineShareBlocks) {
  const std::vector<std::string> rows(24 * 16,
                                      "a -1 9 ALLTOALL_EP 800 9 ALLTOALL_EP 800 0 NONE 0 0");
  const Scenario scenario =
      import_text(make_file("8 ep: 4 pp: 16 vpp: 8 ga: 24 all_gpus: 49152 pp_comm: 500", rows));

  // Each stage has 768 collectives and about 384 transfers, in 192 + 15 slots of each pass.
  EXPECT_NEAR(static_cast<double>(scenario.traffic.size()), (768 + 384) * 207.0 / 192, 10);
}

TEST(ConverterTest, AnAllReduceSendsTheBytesOfARingThroughAllRanks) {
  const std::string text =
      make_file("2 all_gpus: 16", {"a -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 8388608 0"});
  for (const std::uint32_t gpus_per_host : {2, 4, 8}) {
    ImportOptions options;
    options.gpus_per_host = gpus_per_host;
    // 2 (n - 1) / n of the buffer leaves each host, over the NICs that the group of 8 has there.
    const double expected_size = 8388608 * 2.0 * 7 / 8 / (gpus_per_host / 2.0);
    const std::uint64_t size = sum_sizes(import_text(text, options), 0, 0).at(gpus_per_host);
    EXPECT_NEAR(static_cast<double>(size), expected_size, 4.0);  // Chunks are whole bytes.
  }
}

TEST(ConverterTest, TrafficInsideAHostCanCountAsCompute) {
  const std::string text = make_file("8", {"a -1 0 ALLREDUCE 8000000 0 NONE 0 0 ALLREDUCE 8 0"});
  ImportOptions options;
  options.gpu_count = 16;
  EXPECT_EQ(import_text(text, options).traffic.at(0).compute.max, 0us);
  options.intra_host_rate = 800'000'000'000;
  EXPECT_EQ(import_text(text, options).traffic.at(0).compute.max, 140us);
}

TEST(ConverterTest, AcceptsFilesAsUsersSaveThem) {
  EXPECT_EQ(
      import_text("My model\n\nhybrid_transformer_fwd_in_bckwd\tMODEL_PARALLEL_NPU_GROUP: 8 "
                  "all_gpus: 16,,\n"
                  "1,,,\n\n\"a\",-1,1.0E+3,none,0,0,None,0,0,AllReduce,64,0\n\n"),
      import_text(make_file("8 all_gpus: 16", {"a -1 1000 NONE 0 0 NONE 0 0 ALLREDUCE 64 0"})));
}

TEST(ConverterTest, RefusesWhatItCannotHonourByLine) {
  const std::string row = "a -1 0 ALLREDUCE 8 0 NONE 0 0 NONE 0 0";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "1: the parallelism policy"},
      {"\nDLRM\n1\n" + row, "2: the parallelism policy is \"DLRM\""},
      {make_file("8", {row}), "1: the header has no all_gpus"},
      {make_file("8 all_gpus: 20", {row}), "1: 20 GPUs are not a multiple"},
      {make_file("8 all_gpus: 16 cp: 2", {row}), "1: unknown header key"},
      {make_file("8 all_gpus: 16 pp: 2", {row}), "1: pp is 2, but the header lacks pp_comm"},
      {make_file("8 all_gpus: 16 checkpoints: 1 0", {row}), "1: checkpoints must be 0"},
      {make_file("8 all_gpus: 16", {row}) + row, "2: announces 1 layer rows, but the file has 2"},
      {make_file("8 all_gpus: 16", {row, "b -1 0"}), "4: a layer row has 3 fields"},
      {make_file("8 all_gpus: 16", {"a -1 -5 NONE 0 0 NONE 0 0 NONE 0 0"}),
       "3: the forward compute time"},
      {make_file("8 all_gpus: 16", {"a -1 0 NONE 0 0 GATHER 8 0 NONE 0 0"}),
       "3: the input gradient collective"},
      {make_file("16 all_gpus: 16", {"a -1 0 BROADCAST 8 0 NONE 0 0 NONE 0 0"}),
       "3: a BROADCAST between hosts"},
      {make_file("3 all_gpus: 24", {row}), "3: tensor-parallel groups of 3 GPUs"}};
  for (const auto& entry : cases) {
    EXPECT_THAT(test::capture_input_error([&] { import_text(entry.first); }),
                HasSubstr("model.txt:" + entry.second));
  }
}

}  // namespace
}  // namespace spray::aicb
