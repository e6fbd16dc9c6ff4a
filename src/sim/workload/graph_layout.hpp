#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "scenario/graph/collective_schedule.hpp"
#include "scenario/graph/graph.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_load.hpp"
#include "sim/workload/write_map.hpp"
#include "transport/work.hpp"

namespace spray::workload {

// One execution of a node in a step.
struct NodeInstance {
  graph::Rank rank;
  std::uint32_t iteration;
  graph::NodeIndex node;

  auto operator<=>(const NodeInstance&) const = default;
};

// Counts of, or indexes into, the three sequences of a rank in a step. Each is ordered by
// iteration, then by node, then by the collective's schedule.
struct TransferIndexes {
  std::uint32_t outgoing = 0;  // Writes.
  std::uint32_t incoming = 0;  // Writes.
  std::uint32_t receive = 0;   // Incoming writes, and transfers from the rank's own host.
};

// `base` + `count` * `stride`.
inline TransferIndexes add_indexes(TransferIndexes base, TransferIndexes stride,
                                   std::uint32_t count) {
  return {base.outgoing + count * stride.outgoing, base.incoming + count * stride.incoming,
          base.receive + count * stride.receive};
}

struct WriteMaps {
  WriteMap sends;
  WriteMap receives;

  auto operator<=>(const WriteMaps&) const = default;
};

// Where the transfers of a node instance are in its rank's sequences.
struct TransferPosition {
  TransferIndexes begin;
  const WriteMaps* maps;

  // These take an index in the schedule. The first two require a write.
  [[nodiscard]] std::uint32_t get_outgoing_index(std::uint32_t send) const {
    return begin.outgoing + maps->sends.find_write(send);
  }
  [[nodiscard]] std::uint32_t get_incoming_index(std::uint32_t receive) const {
    return begin.incoming + maps->receives.find_write(receive);
  }
  [[nodiscard]] std::uint32_t get_receive_index(std::uint32_t receive) const {
    return begin.receive + receive;
  }
};

// One rank's part in a message or a collective.
struct NodePart {
  NodeInstance instance;
  TransferPosition position;
  const graph::Operation* operation;
  std::uint32_t sequence;
  graph::Binding binding;
  std::span<const graph::Member> members;
  CollectiveSchedule schedule;

  [[nodiscard]] std::uint32_t get_send_count() const {
    return position.maps->sends.get_transfer_count();
  }
  [[nodiscard]] std::uint32_t get_receive_count() const {
    return position.maps->receives.get_transfer_count();
  }
  [[nodiscard]] Transfer get_send(std::uint32_t index) const {
    return schedule.get_send(binding.member, index);
  }
  [[nodiscard]] Transfer get_receive(std::uint32_t index) const {
    return schedule.get_receive(binding.member, index);
  }
};

// A send or a receive of a NodePart.
struct PartTransfer {
  NodePart part;
  std::uint32_t index;  // In the schedule.
};

// One write, as seen from one of its ends.
struct GraphWrite {
  std::uint64_t size;
  graph::Rank peer;
  std::uint32_t peer_index;       // In the peer's sequence of the other direction.
  std::uint32_t sender_instance;  // See GraphLayout::get_instance_index.
};

// Places the ranks of a graph block on NICs, and maps between their nodes and the indexes of their
// writes in logarithmic time. Ranks with equal programs and equal numbers of transfers share one
// table, with an entry for each stored node. Immutable and thread-safe.
class GraphLayout {
 public:
  // The arguments must outlive the layout. Throws InputError if a rank has more than
  // kMaxWritesPerNic nodes, or transfers in one direction, in a step.
  GraphLayout(const Scenario& scenario, const TrafficBlock& block);
  GraphLayout(const GraphLayout&) = delete;
  GraphLayout& operator=(const GraphLayout&) = delete;

  [[nodiscard]] const graph::Graph& get_graph() const { return *graph_; }
  [[nodiscard]] std::uint32_t get_iteration_count() const { return block_->iteration_count; }
  // By rank.
  [[nodiscard]] std::span<const NicId> get_nics() const { return nics_; }

  // These three cover all iterations.
  [[nodiscard]] std::uint64_t count_instances(graph::Rank rank) const {
    return std::uint64_t{graph_->get_program(rank).get_node_count()} * get_iteration_count();
  }
  [[nodiscard]] TransferIndexes count_transfers(graph::Rank rank) const;
  [[nodiscard]] const TrafficLoad& get_load(graph::Rank rank, EdgeDirection direction) const {
    return loads_[rank][static_cast<std::size_t>(direction)];
  }

  // Among the instances of its rank.
  [[nodiscard]] std::uint32_t get_instance_index(NodeInstance instance) const {
    return instance.iteration * graph_->get_program(instance.rank).get_node_count() + instance.node;
  }

  // These two require a communication node.
  [[nodiscard]] NodePart get_part(NodeInstance instance) const;
  [[nodiscard]] TransferPosition get_position(NodeInstance instance) const;
  // The node of member `peer` in the same message or collective as `part`.
  [[nodiscard]] NodeInstance find_peer_instance(const NodePart& part, std::uint32_t peer) const {
    const graph::Member member = part.members[peer];
    return {member.rank, part.instance.iteration, graph_->find_node(member, part.sequence)};
  }

  // These take an index in one of the rank's sequences.
  [[nodiscard]] GraphWrite describe_write(graph::Rank rank, EdgeDirection direction,
                                          std::uint32_t index) const;
  // What a collective library would tell the transport about an outgoing write.
  [[nodiscard]] transport::AllToAllHint get_all_to_all_hint(graph::Rank rank,
                                                            std::uint32_t index) const;
  // The later rounds of its channel, if the write is part of a ring.
  [[nodiscard]] std::uint32_t count_later_rounds(graph::Rank rank, std::uint32_t index) const;
  [[nodiscard]] PartTransfer find_write(graph::Rank rank, EdgeDirection direction,
                                        std::uint32_t index) const;
  [[nodiscard]] PartTransfer find_receive(graph::Rank rank, std::uint32_t index) const;

  // Whether the transfers between two ranks bypass the fabric.
  [[nodiscard]] bool is_intra_host(graph::Rank source, graph::Rank destination) const {
    return hosts_[source] == hosts_[destination];
  }
  // How long a transfer of `size` bytes inside a host occupies its sender.
  [[nodiscard]] Picoseconds compute_intra_host_duration(std::uint64_t size) const;
  // From the end of that to its delivery. The NICs of a host can belong to different leaves, and
  // nothing acts on another leaf sooner than a packet could.
  [[nodiscard]] Picoseconds get_intra_host_latency() const { return intra_host_latency_; }

  // Of a compute node, with the factor of a straggler.
  [[nodiscard]] Picoseconds compute_duration(graph::Rank rank,
                                             const graph::Operation& operation) const;

  // Without the graph itself.
  [[nodiscard]] std::uint64_t compute_memory_size() const;
  // Of all members of the largest collective.
  [[nodiscard]] std::uint64_t get_max_transfer_count() const { return max_transfer_count_; }

 private:
  friend class GraphLayoutBuilder;

  using Sequence = std::uint32_t TransferIndexes::*;

  struct Section {
    graph::Program::Section nodes;
    TransferIndexes begin;   // In the iteration.
    TransferIndexes stride;  // Of one repetition.
  };

  struct Table {
    std::vector<Section> sections;
    std::vector<TransferPosition> positions;  // By stored node; relative to the repetition.
    TransferIndexes counts;                   // Of one iteration.
  };

  struct Cursor;

  // Moves the calling thread's cursor for `direction` to the part that has write `index`.
  [[nodiscard]] Cursor& seek_write(graph::Rank rank, EdgeDirection direction,
                                   std::uint32_t index) const;
  [[nodiscard]] const Table& get_table(graph::Rank rank) const {
    return tables_[table_indexes_[rank]];
  }
  [[nodiscard]] NodePart make_part(NodeInstance instance, TransferPosition position) const;
  // The part that holds element `index` of `sequence`.
  [[nodiscard]] NodePart find_part(graph::Rank rank, Sequence sequence, std::uint32_t index) const;

  std::uint64_t id_;  // Unique in the process, unlike the address.
  const TrafficBlock* block_;
  const graph::Graph* graph_;
  Picoseconds intra_host_latency_;
  std::uint64_t max_transfer_count_ = 0;
  std::set<WriteMaps> write_maps_;
  std::vector<Table> tables_;
  std::vector<std::uint32_t> members_per_host_;  // By communicator.
  // These are by rank.
  std::vector<NicId> nics_;
  std::vector<std::uint32_t> hosts_;
  std::vector<std::uint32_t> table_indexes_;
  std::vector<double> compute_factors_;  // Empty without stragglers.
  std::vector<std::array<TrafficLoad, 2>> loads_;
};

}  // namespace spray::workload
