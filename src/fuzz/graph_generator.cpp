#include "fuzz/graph_generator.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/topology.hpp"
#include "fuzz/random_stream.hpp"
#include "scenario/graph/graph.hpp"

namespace spray::fuzz {
namespace {

using graph::NodeIndex;
using graph::NodeKind;
using graph::Rank;

constexpr std::uint32_t kMaxRankCount = 12;
constexpr std::uint32_t kMaxPacketCount = 3000;

// One entry of a layer. Every rank adds its nodes in the order of the entries, so none deadlocks.
struct LayerEntry {
  graph::Operation operation;
  // Each is the ranks of a message, of a collective, or one that computes.
  std::vector<std::vector<Rank>> groups;
  std::vector<std::uint32_t> predecessor_distances;
};

class GraphGenerator {
 public:
  GraphGenerator(RandomStream& random, const Scenario& scenario, const TrafficBlock& block,
                 std::uint32_t rank_count)
      : random_(&random), scenario_(&scenario), block_(&block), ranks_(rank_count) {}

  graph::Graph generate_graph() && {
    const std::uint32_t layer_count = random_->draw_element({1U, 1U, 2U, 6U});
    std::vector<LayerEntry> layer(random_->draw_integer(1, 8));
    const std::uint64_t max_size =
        std::uint64_t{scenario_->transport.mtu} * kMaxPacketCount /
        (layer_count * layer.size() * ranks_.size() * block_->iteration_count);
    for (LayerEntry& entry : layer) {
      entry = generate_entry(max_size);
    }
    for (std::uint32_t index = 0; index < layer_count; ++index) {
      for (const LayerEntry& entry : layer) {
        add_entry(entry);
      }
    }
    add_entry(generate_entry(max_size));
    for (const RankState& rank : ranks_) {
      builder_.add_rank(builder_.add_program(rank.nodes), rank.communicators);
    }
    return std::move(builder_).build_graph();
  }

 private:
  struct RankState {
    graph::NodeList nodes;
    std::vector<std::uint32_t> communicators;             // By slot.
    std::map<std::uint32_t, NodeIndex> last_collectives;  // By slot.
  };

  LayerEntry generate_entry(std::uint64_t max_size) {
    LayerEntry entry;
    for (std::uint32_t count = random_->draw_element({0U, 1U, 1U, 2U, 4U}); count > 0; --count) {
      entry.predecessor_distances.push_back(random_->draw_element({1U, 1U, 1U, 2U, 3U, 7U}));
    }
    entry.operation.kind =
        ranks_.size() == 1
            ? NodeKind::kCompute
            : random_->draw_element({NodeKind::kCompute, NodeKind::kSend, NodeKind::kCollective});
    if (entry.operation.kind == NodeKind::kCompute) {
      generate_compute(entry);
    } else {
      entry.operation.collective.size = random_->draw_log_uniform(1, max_size + 1) - 1;
      entry.operation.kind == NodeKind::kSend ? generate_messages(entry)
                                              : generate_collectives(entry);
    }
    if (random_->draw_boolean(0.3)) {
      std::erase_if(entry.groups,
                    [&](const auto& /*group*/) { return random_->draw_boolean(0.5); });
    }
    return entry;
  }

  void generate_compute(LayerEntry& entry) {
    const Picoseconds round_trip = scenario_->fabric.get_unloaded_round_trip();
    // Equal durations make nodes end at the same instant.
    entry.operation.duration = round_trip * random_->draw_element({0, 1, 4, 4, 13}) / 4;
    entry.operation.stream = random_->draw_element<std::uint16_t>({0, 1, 1, 2});
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      entry.groups.push_back({rank});
    }
  }

  // A shift, or an incast to rank 0.
  void generate_messages(LayerEntry& entry) {
    const auto rank_count = static_cast<std::uint32_t>(ranks_.size());
    const std::uint32_t shift = random_->draw_index(rank_count);
    for (Rank rank = shift == 0 ? 1 : 0; rank < rank_count; ++rank) {
      entry.groups.push_back({rank, shift == 0 ? 0 : (rank + shift) % rank_count});
    }
  }

  void generate_collectives(LayerEntry& entry) {
    using enum CollectiveKind;
    const auto rank_count = static_cast<std::uint32_t>(ranks_.size());
    std::vector<Rank> order(rank_count);
    std::iota(order.begin(), order.end(), 0);
    if (random_->draw_boolean(0.3)) {
      for (std::uint32_t count = rank_count; count > 1; --count) {
        std::swap(order[count - 1], order[random_->draw_index(count)]);
      }
    }
    const std::uint32_t group_size =
        random_->draw_boolean(0.5) ? rank_count : random_->draw_integer(2, rank_count);
    for (auto begin = order.begin(); order.end() - begin >= group_size; begin += group_size) {
      entry.groups.emplace_back(begin, begin + group_size);
    }
    Collective& collective = entry.operation.collective;
    collective.kind = random_->draw_element({kAllReduce, kAllReduce, kAllGather, kReduceScatter,
                                             kAllToAll, kBroadcast, kReduce, kGather, kScatter});
    collective.channel_count = static_cast<std::uint16_t>(block_->channel_count);
    collective.algorithm = block_->algorithm;
    if (collective.kind >= kBroadcast) {
      collective.root = random_->draw_index(group_size);
    }
  }

  void add_entry(const LayerEntry& entry) {
    for (const std::vector<Rank>& group : entry.groups) {
      for (const Rank rank : group) {
        RankState& state = ranks_[rank];
        graph::Operation operation = entry.operation;
        const NodeIndex index = state.nodes.get_node_count();
        std::vector<NodeIndex> predecessors;
        for (const std::uint32_t distance : entry.predecessor_distances) {
          if (distance <= index) {
            predecessors.push_back(index - distance);
          }
        }
        if (operation.is_communication()) {
          operation.slot = find_slot(state, operation.kind, group);
        }
        if (operation.kind == NodeKind::kSend && rank == group.back()) {
          operation.kind = NodeKind::kReceive;
        } else if (operation.kind == NodeKind::kCollective) {
          if (const auto [last, is_first] =
                  state.last_collectives.try_emplace(operation.slot, index);
              !is_first) {
            predecessors.push_back(std::exchange(last->second, index));
          }
        }
        state.nodes.add_node(operation, predecessors);
      }
    }
  }

  std::uint32_t find_slot(RankState& rank, NodeKind kind, const std::vector<Rank>& group) {
    const auto [entry, is_new] = communicators_.try_emplace({kind, group});
    if (is_new) {
      entry->second = builder_.add_communicator(group);
    }
    const auto slot = static_cast<std::uint32_t>(
        std::ranges::find(rank.communicators, entry->second) - rank.communicators.begin());
    if (slot == rank.communicators.size()) {
      rank.communicators.push_back(entry->second);
    }
    return slot;
  }

  RandomStream* random_;
  const Scenario* scenario_;
  const TrafficBlock* block_;
  std::vector<RankState> ranks_;
  graph::GraphBuilder builder_;
  std::map<std::pair<NodeKind, std::vector<Rank>>, std::uint32_t> communicators_;
};

TrafficBlock generate_graph_block(RandomStream& random, const Scenario& scenario,
                                  const TrafficBlock& original) {
  const FabricConfig& fabric = scenario.fabric;
  TrafficBlock block;
  block.name = original.name;
  block.pattern = TrafficPattern::kGraph;
  block.start = original.start;
  block.jitter = original.jitter;
  block.predecessors = original.predecessors;
  block.compute = original.compute;
  block.priority = original.priority;
  block.iteration_count = random.draw_element({1U, 1U, 2U, 3U});
  block.algorithm = random.draw_element({CollectiveAlgorithm::kRing, CollectiveAlgorithm::kTree});
  block.channel_count = random.draw_element({1U, 1U, 2U});
  block.ranks_per_host =
      fabric.nic_ports == NicPorts::kOnePlane ? 1 : random.draw_integer(1, fabric.nics_per_host);
  block.intra_host_rate =
      fabric.link_rate.get_bits_per_second() * random.draw_element({0U, 1U, 16U});

  const Topology topology(fabric);
  const auto get_planes = [&](std::uint32_t host) {
    return topology.get_location(host * fabric.nics_per_host).plane_mask;
  };
  std::vector<std::uint32_t> hosts{random.draw_index(fabric.host_count - 1)};
  for (std::uint32_t host = hosts.front() + 1;
       host < fabric.host_count && (hosts.size() + 1) * block.ranks_per_host <= kMaxRankCount;
       ++host) {
    if (get_planes(host) == get_planes(hosts.front()) && random.draw_boolean(0.9)) {
      hosts.push_back(host);
    }
  }
  block.hosts = HostSet(hosts);
  if (random.draw_boolean(0.3)) {
    block.stragglers.push_back({hosts.back(), random.draw_element({1.5, 4.0})});
  }
  const auto rank_count = static_cast<std::uint32_t>(hosts.size() * block.ranks_per_host) -
                          (random.draw_boolean(0.2) ? block.ranks_per_host - 1 : 0);
  block.graph =
      graph::SharedGraph(GraphGenerator(random, scenario, block, rank_count).generate_graph());
  return block;
}

}  // namespace

void generate_graphs(Scenario& scenario) {
  RandomStream random(hash_values(scenario.seed, 0x677261706873));
  for (TrafficBlock& block : scenario.traffic) {
    if (&block == scenario.traffic.data() || random.draw_boolean(0.4)) {
      block = generate_graph_block(random, scenario, block);
    }
  }
}

}  // namespace spray::fuzz
