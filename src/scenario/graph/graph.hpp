#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "scenario/graph/program.hpp"

// One iteration of a job: a program for each rank. A program names communicators by slot, and each
// rank binds its slots, so ranks that differ only in their peers share a program.
namespace spray::graph {

using Rank = std::uint32_t;

// One member of a communicator.
struct Member {
  Rank rank;
  std::uint32_t slot;  // Under which that rank's program knows the communicator.

  bool operator==(const Member&) const = default;
};

// One slot of a rank.
struct Binding {
  std::uint32_t communicator;
  std::uint32_t member;  // The rank's index in it.

  bool operator==(const Binding&) const = default;
};

// The graph of a scenario has passed validate_graph: the members of each
// communicator agree on its operations, and no rank can deadlock.
class Graph {
 public:
  [[nodiscard]] std::uint32_t get_rank_count() const {
    return static_cast<std::uint32_t>(program_indexes_.size());
  }
  [[nodiscard]] std::span<const Program> get_programs() const { return programs_; }
  [[nodiscard]] std::uint32_t get_program_index(Rank rank) const { return program_indexes_[rank]; }
  [[nodiscard]] const Program& get_program(Rank rank) const {
    return programs_[program_indexes_[rank]];
  }
  // By slot.
  [[nodiscard]] std::span<const Binding> get_bindings(Rank rank) const {
    return std::span(bindings_).subspan(binding_offsets_[rank],
                                        binding_offsets_[rank + 1] - binding_offsets_[rank]);
  }
  [[nodiscard]] std::uint32_t get_communicator_count() const {
    return static_cast<std::uint32_t>(member_offsets_.size() - 1);
  }
  // Distinct ranks. For messages: the source, then the destination.
  [[nodiscard]] std::span<const Member> get_members(std::uint32_t communicator) const {
    return std::span(members_).subspan(
        member_offsets_[communicator],
        member_offsets_[communicator + 1] - member_offsets_[communicator]);
  }
  // The node of `member` in operation `sequence` of its communicator.
  [[nodiscard]] NodeIndex find_node(Member member, std::uint32_t sequence) const {
    return get_program(member.rank).find_node(member.slot, sequence);
  }
  // CollectiveSchedule's `members_per_host`, if each run of `ranks_per_host` ranks shares a host.
  // It is 1 if the hosts have unequal shares of the communicator. Linear in its members.
  [[nodiscard]] std::uint32_t count_members_per_host(std::uint32_t communicator,
                                                     std::uint32_t ranks_per_host) const;

  // Of every collective.
  void set_algorithm(CollectiveAlgorithm algorithm, std::uint32_t channel_count);

  [[nodiscard]] std::uint64_t compute_memory_size() const;
  [[nodiscard]] std::uint64_t compute_hash() const;
  bool operator==(const Graph&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(programs_, program_indexes_, binding_offsets_, bindings_, member_offsets_, members_);
  }

 private:
  friend class GraphBuilder;

  std::vector<Program> programs_;
  std::vector<std::uint32_t> program_indexes_;     // By rank.
  std::vector<std::uint32_t> binding_offsets_{0};  // By rank, into `bindings_`.
  std::vector<Binding> bindings_;
  std::vector<std::uint32_t> member_offsets_{0};  // By communicator, into `members_`.
  std::vector<Member> members_;
};

class GraphBuilder {
 public:
  // Returns the index of the program, which is that of an equal earlier one.
  std::uint32_t add_program(const NodeList& nodes);
  [[nodiscard]] const Program& get_program(std::uint32_t index) const {
    return graph_.programs_[index];
  }
  // Returns the index of the new communicator.
  std::uint32_t add_communicator(std::span<const Rank> ranks);
  // Adds the next rank. `communicators` has one for each slot of the program.
  void add_rank(std::uint32_t program, std::span<const std::uint32_t> communicators);

  // Throws InputError unless each communicator is bound exactly once by each of its ranks, and by
  // no other.
  Graph build_graph() &&;

 private:
  Graph graph_;
  std::unordered_multimap<std::uint64_t, std::uint32_t> programs_by_hash_;
};

}  // namespace spray::graph
