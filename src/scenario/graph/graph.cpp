#include "scenario/graph/graph.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"

namespace spray::graph {
namespace {

constexpr std::uint32_t kUnbound = UINT32_MAX;

}  // namespace

std::uint32_t Graph::count_members_per_host(std::uint32_t communicator,
                                            std::uint32_t ranks_per_host) const {
  const std::span<const Member> members = get_members(communicator);
  const auto get_host = [&](std::size_t member) { return members[member].rank / ranks_per_host; };
  std::uint32_t count = 1;
  while (count < members.size() && get_host(count) == get_host(0)) {
    ++count;
  }
  bool is_even = members.size() % count == 0;
  for (std::size_t member = count; is_even && count > 1 && member < members.size(); ++member) {
    is_even = (get_host(member) == get_host(member - 1)) == (member % count != 0);
  }
  return is_even ? count : 1;
}

std::uint64_t Graph::compute_memory_size() const {
  std::uint64_t size =
      bindings_.size() * sizeof(Binding) + members_.size() * sizeof(Member) +
      (2 * program_indexes_.size() + member_offsets_.size()) * sizeof(std::uint32_t);
  for (const Program& program : programs_) {
    size += program.compute_memory_size();
  }
  return size;
}

std::uint64_t Graph::compute_hash() const {
  std::uint64_t hash = get_rank_count();
  for (const Program& program : programs_) {
    hash = hash_values(hash, program.compute_hash());
  }
  for (const std::uint32_t index : program_indexes_) {
    hash = hash_values(hash, index);
  }
  for (const Binding& binding : bindings_) {
    hash = hash_values(hash, binding.communicator, binding.member);
  }
  return hash;
}

void Graph::set_algorithm(CollectiveAlgorithm algorithm, std::uint32_t channel_count) {
  for (Program& program : programs_) {
    program.set_algorithm(algorithm, channel_count);
  }
}

std::uint32_t GraphBuilder::add_program(const NodeList& nodes) {
  Program program(nodes);
  const std::uint64_t hash = program.compute_hash();
  for (auto [entry, end] = programs_by_hash_.equal_range(hash); entry != end; ++entry) {
    if (graph_.programs_[entry->second] == program) {
      return entry->second;
    }
  }
  const auto index = static_cast<std::uint32_t>(graph_.programs_.size());
  graph_.programs_.push_back(std::move(program));
  programs_by_hash_.emplace(hash, index);
  return index;
}

std::uint32_t GraphBuilder::add_communicator(std::span<const Rank> ranks) {
  for (const Rank rank : ranks) {
    graph_.members_.push_back({rank, kUnbound});
  }
  graph_.member_offsets_.push_back(static_cast<std::uint32_t>(graph_.members_.size()));
  return graph_.get_communicator_count() - 1;
}

void GraphBuilder::add_rank(std::uint32_t program, std::span<const std::uint32_t> communicators) {
  SPRAY_CHECK(communicators.size() == graph_.programs_.at(program).get_slot_count());
  graph_.program_indexes_.push_back(program);
  for (const std::uint32_t communicator : communicators) {
    graph_.bindings_.push_back({communicator, kUnbound});
  }
  graph_.binding_offsets_.push_back(static_cast<std::uint32_t>(graph_.bindings_.size()));
}

Graph GraphBuilder::build_graph() && {
  // Each rank's slots in the order of their communicators, in which the loop below meets them.
  std::vector<std::uint32_t> order(graph_.bindings_.size());
  for (std::uint32_t index = 0; index < order.size(); ++index) {
    order[index] = index;
  }
  const std::vector<std::uint32_t>& offsets = graph_.binding_offsets_;
  for (Rank rank = 0; rank < graph_.get_rank_count(); ++rank) {
    std::ranges::sort(order.begin() + offsets[rank], order.begin() + offsets[rank + 1], {},
                      [&](std::uint32_t index) { return graph_.bindings_[index].communicator; });
  }
  const auto throw_foreign_binding = [&](Rank rank, std::uint32_t position) {
    throw InputError(fmt::format("rank {} binds communicator {} twice, or is not a member of it",
                                 rank, graph_.bindings_[order[position]].communicator));
  };
  std::vector<std::uint32_t> positions = offsets;
  for (std::uint32_t communicator = 0; communicator < graph_.get_communicator_count();
       ++communicator) {
    for (std::uint32_t index = 0; index < graph_.get_members(communicator).size(); ++index) {
      Member& member = graph_.members_[graph_.member_offsets_[communicator] + index];
      const Rank rank = member.rank;
      if (rank >= graph_.get_rank_count() || positions[rank] == offsets[rank + 1] ||
          graph_.bindings_[order[positions[rank]]].communicator > communicator) {
        throw InputError(
            fmt::format("communicator {} has rank {} twice, or that rank does not bind it",
                        communicator, rank));
      }
      Binding& binding = graph_.bindings_[order[positions[rank]]];
      if (binding.communicator != communicator) {
        throw_foreign_binding(rank, positions[rank]);
      }
      binding.member = index;
      member.slot = order[positions[rank]++] - offsets[rank];
    }
  }
  for (Rank rank = 0; rank < graph_.get_rank_count(); ++rank) {
    if (positions[rank] != offsets[rank + 1]) {
      throw_foreign_binding(rank, positions[rank]);
    }
  }
  return std::move(graph_);
}

}  // namespace spray::graph
