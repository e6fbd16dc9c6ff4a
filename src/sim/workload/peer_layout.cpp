#include "sim/workload/peer_layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "scenario/host_placement.hpp"

namespace spray::workload {
namespace {

// The block's NICs, split into sets whose members can reach each other.
std::map<PlaneMask, std::vector<NicId>> group_nics_by_planes(const TrafficBlock& block,
                                                             const Topology& topology) {
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  std::map<PlaneMask, std::vector<NicId>> sets;
  for (const std::uint32_t host : block.hosts.list_hosts()) {
    for (NicId nic = host * nics_per_host; nic < (host + 1) * nics_per_host; ++nic) {
      sets[topology.get_location(nic).plane_mask].push_back(nic);
    }
  }
  return sets;
}

std::vector<PeerEdge> draw_permutation(const TrafficBlock& block, const Topology& topology,
                                       std::uint64_t seed) {
  if (block.hosts.get_host_count() < 2) {
    throw InputError("a permutation needs at least 2 hosts");
  }
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  const auto is_same_host = [&](NicId a, NicId b) {
    return a / nics_per_host == b / nics_per_host;
  };
  std::vector<PeerEdge> edges;
  for (const auto& [plane_mask, sources] : group_nics_by_planes(block, topology)) {
    const auto count = static_cast<std::uint32_t>(sources.size());
    std::vector<NicId> destinations = sources;
    shuffle_values(destinations, hash_values(seed, plane_mask));
    // Every host has equally many NICs in the set, so a valid partner for the swap always exists.
    for (std::uint32_t index = 0; index < count; ++index) {
      for (std::uint32_t attempt = 0; is_same_host(sources[index], destinations[index]);
           ++attempt) {
        const std::uint32_t partner =
            reduce_to_range(hash_values(seed, sources[index], attempt), count);
        if (!is_same_host(sources[partner], destinations[index])) {
          std::swap(destinations[index], destinations[partner]);
        }
      }
    }
    for (std::uint32_t index = 0; index < count; ++index) {
      edges.push_back({.source = sources[index], .destination = destinations[index]});
    }
  }
  return edges;
}

std::vector<PeerEdge> draw_incast(const TrafficBlock& block, const Topology& topology,
                                  std::uint64_t seed) {
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  std::vector<NicId> senders =
      group_nics_by_planes(block, topology)[topology.get_location(block.receiver).plane_mask];
  std::erase_if(senders,
                [&](NicId nic) { return nic / nics_per_host == block.receiver / nics_per_host; });
  if (senders.size() < block.sender_count) {
    throw InputError(
        fmt::format("incast has senders = {}, but only {} NICs of other hosts reach receiver = {}",
                    block.sender_count, senders.size(), block.receiver));
  }
  shuffle_values(senders, seed);
  std::vector<PeerEdge> edges;
  edges.reserve(block.sender_count);
  for (const NicId sender : std::span(senders).first(block.sender_count)) {
    edges.push_back({.source = sender, .destination = block.receiver});
  }
  return edges;
}

}  // namespace

PeerLayout::PeerLayout(const Scenario& scenario, const TrafficBlock& block,
                       const Topology& topology, std::uint64_t seed)
    : is_ring_(block.is_ring()),
      wraps_(block.wraps),
      nics_per_host_(topology.get_config().nics_per_host) {
  if (block.has_graph()) {
    graph_ = std::make_shared<const GraphLayout>(scenario, block);
    members_.assign(graph_->get_nics().begin(), graph_->get_nics().end());
    return;
  }
  std::vector<PeerEdge> edges;
  switch (block.pattern) {
    case TrafficPattern::kAllToAll:
    case TrafficPattern::kRing:
    case TrafficPattern::kAllReduce:
    case TrafficPattern::kAllGather:
    case TrafficPattern::kReduceScatter:
      group_size_ = block.get_full_group_size();
      hosts_ = order_hosts(block, topology.get_config(), group_size_, seed);
      for (const std::uint32_t host : hosts_) {
        for (std::uint32_t index = 0; index < nics_per_host_; ++index) {
          members_.push_back(host * nics_per_host_ + index);
        }
      }
      return;
    case TrafficPattern::kBroadcast:
    case TrafficPattern::kReduce:
    case TrafficPattern::kGraph:
      SPRAY_CHECK(block.has_graph());
      break;
    case TrafficPattern::kPermutation:
      edges = draw_permutation(block, topology, seed);
      break;
    case TrafficPattern::kIncast:
      edges = draw_incast(block, topology, seed);
      break;
    case TrafficPattern::kList:
      edges.reserve(block.listed_writes.size());
      for (const ListedWrite& row : block.listed_writes) {
        edges.push_back({.source = row.source,
                         .destination = row.destination,
                         .position = static_cast<std::uint32_t>(edges.size()),
                         .size = row.size,
                         .start = row.start});
      }
      break;
  }
  index_edges(std::move(edges), topology.get_config().get_nic_count());
}

void PeerLayout::index_edges(std::vector<PeerEdge> edges, std::uint32_t nic_count) {
  std::vector<std::uint32_t> outgoing_counts(nic_count);
  std::vector<std::uint32_t> incoming_counts(nic_count);
  for (PeerEdge& edge : edges) {
    edge.outgoing_index = outgoing_counts[edge.source]++;
    edge.incoming_index = incoming_counts[edge.destination]++;
  }

  outgoing_.offsets.push_back(0);
  incoming_.offsets.push_back(0);
  std::vector<std::uint32_t> member_indexes(nic_count);
  for (NicId nic = 0; nic < nic_count; ++nic) {
    if (outgoing_counts[nic] != 0 || incoming_counts[nic] != 0) {
      member_indexes[nic] = static_cast<std::uint32_t>(members_.size());
      members_.push_back(nic);
      outgoing_.offsets.push_back(outgoing_.offsets.back() + outgoing_counts[nic]);
      incoming_.offsets.push_back(incoming_.offsets.back() + incoming_counts[nic]);
    }
  }

  incoming_.edges.resize(edges.size());
  for (const PeerEdge& edge : edges) {
    incoming_.edges[incoming_.offsets[member_indexes[edge.destination]] + edge.incoming_index] =
        edge;
  }
  if (!std::ranges::is_sorted(edges, {}, &PeerEdge::source)) {
    std::ranges::stable_sort(edges, {}, &PeerEdge::source);
  }
  outgoing_.edges = std::move(edges);
}

HostGroup PeerLayout::get_group(std::uint32_t position) const {
  const std::uint32_t begin = position - position % group_size_;
  return {.begin = begin, .size = std::min(group_size_, get_host_count() - begin)};
}

std::uint32_t PeerLayout::get_edge_count(std::uint32_t member, EdgeDirection direction) const {
  if (has_groups()) {
    const std::uint32_t position = member / nics_per_host_;
    const HostGroup group = get_group(position);
    const std::uint32_t peer_count = group.size - 1;
    if (!wraps_ &&
        position - group.begin == (direction == EdgeDirection::kOutgoing ? peer_count : 0)) {
      return 0;
    }
    return is_ring_ ? std::min(peer_count, 1U) : peer_count;
  }
  if (graph_ != nullptr) {
    const TransferIndexes counts = graph_->count_transfers(member);
    return direction == EdgeDirection::kOutgoing ? counts.outgoing : counts.incoming;
  }
  const Adjacency& adjacency = get_adjacency(direction);
  return adjacency.offsets[member + 1] - adjacency.offsets[member];
}

PeerEdge PeerLayout::get_graph_edge(graph::Rank rank, EdgeDirection direction,
                                    std::uint32_t index) const {
  const bool is_outgoing = direction == EdgeDirection::kOutgoing;
  const GraphWrite write = graph_->describe_write(rank, direction, index);
  return {.source = members_[is_outgoing ? rank : write.peer],
          .destination = members_[is_outgoing ? write.peer : rank],
          .outgoing_index = is_outgoing ? index : write.peer_index,
          .incoming_index = is_outgoing ? write.peer_index : index,
          .position = write.sender_instance,
          .size = write.size};
}

PeerEdge PeerLayout::get_edge(std::uint32_t member, EdgeDirection direction,
                              std::uint32_t index) const {
  if (!has_groups()) {
    if (graph_ != nullptr) {
      return get_graph_edge(member, direction, index);
    }
    const Adjacency& adjacency = get_adjacency(direction);
    return adjacency.edges[adjacency.offsets[member] + index];
  }
  // Edge k goes from rank r to rank r + 1 + k, so it has the same index at both ends.
  const bool is_outgoing = direction == EdgeDirection::kOutgoing;
  const std::uint32_t position = member / nics_per_host_;
  const HostGroup group = get_group(position);
  const std::uint32_t distance = is_outgoing ? index + 1 : group.size - index - 1;
  const std::uint32_t peer_position =
      position + distance - (position + distance >= group.begin + group.size ? group.size : 0);
  const NicId peer = hosts_[peer_position] * nics_per_host_ + member % nics_per_host_;
  return {.source = is_outgoing ? members_[member] : peer,
          .destination = is_outgoing ? peer : members_[member],
          .outgoing_index = index,
          .incoming_index = index,
          .position = is_outgoing ? peer_position : position};
}

}  // namespace spray::workload
