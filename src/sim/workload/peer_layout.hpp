#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/graph_layout.hpp"
#include "sim/workload/traffic_load.hpp"

namespace spray::workload {

// One (source, destination) entry of a traffic block.
struct PeerEdge {
  NicId source = 0;
  NicId destination = 0;
  std::uint32_t outgoing_index = 0;  // Among the block's edges from `source`.
  std::uint32_t incoming_index = 0;  // Among the block's edges to `destination`.
  // All-to-all and ring: the destination host's position in the placement. List: the row index.
  // Graph: the instance index of the sender's node.
  std::uint32_t position = 0;
  // Copied from a list's row, so that describing a write costs one cache miss.
  std::uint64_t size = 0;
  Picoseconds start{0};
};

// The positions of one group's hosts in the placement.
struct HostGroup {
  std::uint32_t begin;
  std::uint32_t size;
};

// Who writes to whom in one traffic block; the same in every step. The edges of all-to-all and ring
// are computed from the host placement, those of a graph from its GraphLayout, and those of the
// other patterns are stored. In a list or a graph, each write is an edge.
class PeerLayout {
 public:
  // Throws InputError if the block's hosts do not admit the pattern.
  PeerLayout(const Scenario& scenario, const TrafficBlock& block, const Topology& topology,
             std::uint64_t seed);

  // The members are the NICs that take part in the block.
  [[nodiscard]] std::span<const NicId> get_members() const { return members_; }
  [[nodiscard]] std::uint32_t get_edge_count(std::uint32_t member, EdgeDirection direction) const;
  [[nodiscard]] PeerEdge get_edge(std::uint32_t member, EdgeDirection direction,
                                  std::uint32_t index) const;

  // Null unless the block has a graph, whose ranks are then the members.
  [[nodiscard]] const GraphLayout* find_graph_layout() const { return graph_.get(); }

  // These require all-to-all or ring.
  [[nodiscard]] HostGroup get_group(std::uint32_t position) const;
  [[nodiscard]] std::uint32_t get_host_count() const {
    return static_cast<std::uint32_t>(hosts_.size());
  }

 private:
  // Stored edges, grouped by one of their ends.
  struct Adjacency {
    std::vector<std::uint32_t> offsets;  // By member, into `edges`.
    std::vector<PeerEdge> edges;
  };

  [[nodiscard]] bool has_groups() const { return group_size_ != 0; }
  [[nodiscard]] const Adjacency& get_adjacency(EdgeDirection direction) const {
    return direction == EdgeDirection::kOutgoing ? outgoing_ : incoming_;
  }
  [[nodiscard]] PeerEdge get_graph_edge(graph::Rank rank, EdgeDirection direction,
                                        std::uint32_t index) const;
  void index_edges(std::vector<PeerEdge> edges, std::uint32_t nic_count);

  bool is_ring_;
  bool wraps_;
  std::uint32_t nics_per_host_;
  std::uint32_t group_size_ = 0;
  std::vector<std::uint32_t> hosts_;  // By position.
  std::vector<NicId> members_;        // With groups: by position, then by index in the host.
  Adjacency outgoing_;
  Adjacency incoming_;
  std::shared_ptr<const GraphLayout> graph_;
};

}  // namespace spray::workload
