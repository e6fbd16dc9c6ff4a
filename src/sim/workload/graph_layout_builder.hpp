#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <unordered_map>
#include <utility>
#include <vector>

#include "sim/workload/graph_layout.hpp"

namespace spray::workload {

// Fills the tables and the loads of a GraphLayout. It enumerates the transfers of a collective once
// for all communicators whose members share hosts in the same way.
class GraphLayoutBuilder {
 public:
  // `layout` has its ranks placed, and must outlive the builder.
  GraphLayoutBuilder(GraphLayout& layout, std::uint32_t mtu);

  void build_tables();

 private:
  // One member's transfers in one collective.
  struct MemberSummary {
    const WriteMaps* maps;
    std::array<TrafficLoad, 2> loads;  // By EdgeDirection.
  };

  // The nodes of a program that have one collective and one slot.
  struct NodeClass {
    const graph::Operation* operation;
    std::uint32_t collective_id;
    std::uint64_t node_count;
  };

  struct ProgramSummary {
    std::vector<NodeClass> classes;
    std::vector<std::uint32_t> class_indexes;  // By stored node; kNoClass for compute.
  };

  static constexpr std::uint32_t kNoClass = UINT32_MAX;

  void classify_communicators();
  ProgramSummary summarize_program(const graph::Program& program);
  // Appends the transfers of the member of `binding` to `map`, and returns their load.
  TrafficLoad add_transfers(const Collective& collective, graph::Binding binding,
                            EdgeDirection direction, WriteMap& map) const;
  const MemberSummary& summarize_member(const NodeClass& node_class, graph::Binding binding);
  void add_rank(graph::Rank rank, const ProgramSummary& summary);
  // `maps`: by node class.
  [[nodiscard]] GraphLayout::Table make_table(const graph::Program& program,
                                              const ProgramSummary& summary,
                                              const std::vector<const WriteMaps*>& maps) const;

  GraphLayout* layout_;
  const graph::Graph* graph_;
  std::uint32_t mtu_;
  // These two are by communicator.
  std::vector<std::uint32_t> host_pattern_ids_;
  std::vector<std::uint32_t> host_counts_;
  std::map<Collective, std::uint32_t> collective_ids_;
  // By collective id and host pattern id, then by member.
  std::unordered_map<std::uint64_t, std::vector<MemberSummary>> member_summaries_;
  // By program index, and the maps of its node classes.
  std::map<std::pair<std::uint32_t, std::vector<const WriteMaps*>>, std::uint32_t> table_indexes_;
};

}  // namespace spray::workload
