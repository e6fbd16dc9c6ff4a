#include "scenario/aicb/converter.hpp"

#include <fmt/core.h>

#include <map>

#include "scenario/aicb/pipeline_rows.hpp"
#include "scenario/graph/collective_schedule.hpp"
#include "scenario/graph/graph_file.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::aicb {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

std::string make_file(const std::string& keys, const std::vector<std::string>& rows) {
  std::string text = "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: " + keys + "\n" +
                     std::to_string(rows.size()) + "\n";
  for (const std::string& row : rows) {
    text += row + "\n";
  }
  return text;
}

graph::Graph import_text(const std::string& text, const ImportOptions& options = {}) {
  return convert_workload(parse_workload(text, "model.txt"), options).graph;
}

// The destination and the bytes of each node in which `rank` sends to another host, in order.
std::vector<std::pair<graph::Rank, std::uint64_t>> list_sizes(const graph::Graph& graph,
                                                              graph::Rank rank,
                                                              std::uint32_t gpus_per_host = 8) {
  std::vector<std::pair<graph::Rank, std::uint64_t>> result;
  for (graph::NodeIndex node = 0; node < graph.get_program(rank).get_node_count(); ++node) {
    const graph::Operation& operation = *graph.get_program(rank).get_node(node).operation;
    if (!operation.is_communication()) {
      continue;
    }
    const auto [communicator, member] = graph.get_bindings(rank)[operation.slot];
    const std::span<const graph::Member> members = graph.get_members(communicator);
    const CollectiveSchedule schedule(operation.collective,
                                      static_cast<std::uint32_t>(members.size()),
                                      graph.count_members_per_host(communicator, gpus_per_host));
    std::map<graph::Rank, std::uint64_t> sizes;
    for (std::uint32_t index = schedule.count_local_transfers();
         index < schedule.count_sends(member); ++index) {
      const Transfer send = schedule.get_send(member, index);
      sizes[members[send.peer].rank] += send.size;
    }
    result.insert(result.end(), sizes.begin(), sizes.end());
  }
  return result;
}

// The compute times of `rank` in nanoseconds, which name its tasks.
std::vector<std::int64_t> list_compute_times(const graph::Graph& graph, graph::Rank rank) {
  std::vector<std::int64_t> times;
  for (graph::NodeIndex node = 0; node < graph.get_program(rank).get_node_count(); ++node) {
    if (const graph::Operation* operation = graph.get_program(rank).get_node(node).operation;
        !operation->is_communication()) {
      times.push_back(operation->duration / std::chrono::nanoseconds{1});
    }
  }
  return times;
}

// One GPU for each stage. Row r takes 100 + r ns forward and 200 + r ns backward.
std::string make_pipeline(int stage_count, int virtual_stage_count, int microbatch_count) {
  std::vector<std::string> rows;
  for (int row = 0; row < virtual_stage_count * microbatch_count; ++row) {
    rows.push_back(fmt::format("a -1 {} NONE 0 {} NONE 0 0 NONE 0 0", 100 + row, 200 + row));
  }
  return make_file(fmt::format("1 pp: {0} vpp: {1} ga: {2} all_gpus: {0} pp_comm: 8", stage_count,
                               virtual_stage_count, microbatch_count),
                   rows);
}

TEST(ConverterTest, KeepsTheOrderTheComputeTimesAndTheOverlap) {
  const graph::Graph graph = import_text(
      make_file("16 all_gpus: 32", {"a -1 1000 ALLGATHER 800 2000 NONE 0 3000 ALLREDUCE 64 7",
                                    "b -1 10 NONE 0 20 REDUCESCATTER 1600 30 ALLREDUCE 128 5"}));

  // Only its update and the next collective of its group wait for a weight gradient.
  EXPECT_THAT(graph::format_graph(graph), HasSubstr(R"({
  compute 1us
  all-gather 800B slot 0 after 1
  compute 37ns after 1
  reduce-scatter 1600B slot 0 after 1
  compute 35ns after 1
  all-reduce 128B slot 1 after 1
  compute 5ns after 1 2
  compute 5us after 3
  all-reduce 64B slot 1 after 1 3
  compute 7ns after 1 2
})"));
  // 15 / 16 of the buffer leaves the host, over 8 NICs; 93.75 is rounded up.
  EXPECT_THAT(list_sizes(graph, 3),
              ElementsAre(Pair(11, 94), Pair(11, 187), Pair(19, 128), Pair(19, 64)));
}

TEST(ConverterTest, BuildsTheGroupsOfEachParallelism) {
  // Three stages of 32 GPUs. GPU 33 is in the second.
  const graph::Graph graph =
      import_text(make_file("2 ep: 8 pp: 3 vpp: 1 ga: 1 all_gpus: 96 pp_comm 500",
                            {"a -1 0 ALLTOALL_EP 800 0 ALLREDUCE 999 0 ALLGATHER 1600 0",
                             "b -1 0 NONE 0 0 NONE 0 0 REDUCESCATTER_DP_EP 3200 0"}));

  EXPECT_THAT(list_sizes(graph, 33),
              ElementsAre(Pair(41, 4 * 800 / 8), Pair(65, 500), Pair(49, 3200 / 2),
                          Pair(41, 1600 * 15 / 16 / 4), Pair(1, 500)));
  EXPECT_THAT(list_sizes(graph, 57), Contains(Pair(33, 1600 * 15 / 16 / 4)));
}

TEST(ConverterTest, ALargePipelineHasOneShortProgramForEachStage) {
  const std::vector<std::string> rows(32 * 16,
                                      "a -1 9 ALLTOALL_EP 800 9 ALLTOALL_EP 800 0 NONE 0 0");
  const graph::Graph graph =
      import_text(make_file("8 ep: 4 pp: 16 vpp: 8 ga: 32 all_gpus: 49152 pp_comm: 500", rows));

  EXPECT_EQ(graph.get_programs().size(), 16U);
  const graph::Program& program = graph.get_program(20'000);
  EXPECT_EQ(program.get_node_count(), 2 * 256 * 6U);
  EXPECT_LT(program.get_sections().back().first_stored, 60U);
}

TEST(ConverterTest, StagesAlternateForwardAndBackwardTasksAfterTheirWarmup) {
  EXPECT_THAT(list_compute_times(import_text(make_pipeline(4, 1, 4)), 1),
              ElementsAre(100, 101, 102, 200, 103, 201, 202, 203));
  // A batch of microbatches passes each virtual stage in turn.
  EXPECT_THAT(list_compute_times(import_text(make_pipeline(3, 2, 3)), 1),
              ElementsAre(100, 102, 104, 101, 103, 105, 201, 203, 205, 200, 202, 204));
  EXPECT_THAT(list_compute_times(import_text(make_pipeline(2, 2, 4)), 1),
              ElementsAre(100, 102, 101 + 201, 103 + 203, 104, 200, 106, 202, 105 + 205, 107 + 207,
                          204, 206));
}

// The numbers of the first and the last row in the pipeline.
std::pair<std::size_t, std::size_t> find_body(const std::vector<std::string>& leading_rows,
                                              const std::vector<std::string>& microbatch_rows,
                                              const std::vector<std::string>& trailing_rows,
                                              std::size_t microbatch_count) {
  std::vector<std::string> rows = leading_rows;
  for (std::size_t count = 0; count < microbatch_count; ++count) {
    rows.insert(rows.end(), microbatch_rows.begin(), microbatch_rows.end());
  }
  rows.insert(rows.end(), trailing_rows.begin(), trailing_rows.end());
  const Workload workload = parse_workload(make_file("1", rows), "model.txt");
  const std::span<const Layer> body = find_pipeline_rows(workload.layers, microbatch_count);
  return {body.front().row_number, body.back().row_number};
}

TEST(ConverterTest, ThePipelineHasExactlyTheRowsOfTheMicrobatches) {
  const std::string gradients = " -1 1 ALLGATHER 8 1 NONE 0 1 REDUCESCATTER 8 100";
  const std::string backward = " -1 1 NONE 0 1 ALLREDUCE 8 1 NONE 0 100";
  const std::string forward = " -1 1 ALLGATHER 8 1 NONE 0 1 NONE 0 100";
  const std::string empty = " -1 1 NONE 8 1 NONE 8 1 NONE 0 100";
  const std::string measured = " -1 900 NONE 0 900 NONE 0 1 NONE 0 100";
  for (const std::size_t count : {1, 2, 5}) {
    // As AICB writes sequence parallelism without compute times.
    const std::vector<std::string> layers{"embedding_layer" + empty, "mlp_row" + forward,
                                          "mlp_row" + forward, "embedding_norm" + forward};
    EXPECT_THAT(find_body({"grad_norm" + gradients}, layers,
                          {"cross_entropy1" + forward, "optimizer1" + forward}, count),
                Pair(2, 1 + 4 * count));
    if (count > 1) {
      EXPECT_THAT(find_body({"a" + gradients}, layers, {"b" + forward, "c" + forward}, count),
                  Pair(2, 1 + 4 * count));
    }
    // Names that tell nothing.
    EXPECT_THAT(find_body({"a" + gradients, "a" + backward}, {"a" + measured, "a" + measured},
                          {"a" + forward, "a" + forward}, count),
                Pair(3, 2 + 2 * count));
    EXPECT_THAT(find_body({}, {"a" + forward, "a" + forward}, {}, count), Pair(1, 2 * count));
    EXPECT_THAT(find_body({}, {"a" + gradients, "a" + gradients}, {}, count), Pair(1, 2 * count));
  }
}

TEST(ConverterTest, WarnsOfUnequalMicrobatches) {
  const std::vector<std::string> rows(5, "a -1 9 NONE 0 9 NONE 0 0 NONE 0 0");
  const std::string text = make_file("1 pp: 2 ga: 2 all_gpus: 2 pp_comm: 8", rows);

  EXPECT_THAT(convert_workload(parse_workload(text, "model.txt"), {}).warnings,
              ElementsAre(HasSubstr("rows 1-5")));
}

TEST(ConverterTest, NoPipelineShapeOrRowSelectionDeadlocks) {
  for (int stage_count = 2; stage_count <= 6; ++stage_count) {
    for (int virtual_stage_count = 1; virtual_stage_count <= 4; ++virtual_stage_count) {
      for (int microbatch_count = 2; microbatch_count <= 14; ++microbatch_count) {
        const std::string text = make_pipeline(stage_count, virtual_stage_count, microbatch_count);
        EXPECT_NO_THROW(import_text(text));
        EXPECT_NO_THROW(import_text(text, {.gpu_count = {}, .rows = {2, 7}}));
      }
    }
  }
}

TEST(ConverterTest, AnAllReduceSendsTheBytesOfARingThroughAllRanks) {
  const graph::Graph graph =
      import_text(make_file("2 all_gpus: 16", {"a -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 8388608 0"}));
  for (const std::uint32_t gpus_per_host : {2, 4, 8}) {
    // 2 (n - 1) / n of the buffer leaves each host, over the NICs that the group of 8 has there.
    const double expected_size = 8388608 * 2.0 * 7 / 8 / (gpus_per_host / 2.0);
    const std::uint64_t size = list_sizes(graph, 0, gpus_per_host).at(0).second;
    EXPECT_NEAR(static_cast<double>(size), expected_size, 4.0);  // Chunks are whole bytes.
  }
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
      {make_file("16 all_gpus: 16", {"a -1 0 ALLTOALL 1e12 0 NONE 0 0 NONE 0 0"}),
       " rank 0, line 3 (all-to-all of 1TB): needs writes above"}};
  for (const auto& entry : cases) {
    EXPECT_THAT(test::capture_input_error([&] { import_text(entry.first); }),
                HasSubstr("model.txt:" + entry.second));
  }
}

}  // namespace
}  // namespace spray::aicb
