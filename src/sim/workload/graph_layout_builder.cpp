#include "sim/workload/graph_layout_builder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "sim/workload/address.hpp"
#include "sim/workload/write_sizes.hpp"

namespace spray::workload {

GraphLayoutBuilder::GraphLayoutBuilder(GraphLayout& layout, std::uint32_t mtu)
    : layout_(&layout), graph_(layout.graph_), mtu_(mtu) {}

void GraphLayoutBuilder::build_tables() {
  classify_communicators();
  std::vector<ProgramSummary> summaries;
  for (const graph::Program& program : graph_->get_programs()) {
    summaries.push_back(summarize_program(program));
  }
  for (graph::Rank rank = 0; rank < graph_->get_rank_count(); ++rank) {
    add_rank(rank, summaries[graph_->get_program_index(rank)]);
  }
}

// A host pattern names, for each member, the first member on the same host.
void GraphLayoutBuilder::classify_communicators() {
  std::map<std::vector<std::uint32_t>, std::uint32_t> pattern_ids;
  std::vector<std::uint32_t> pattern;
  for (std::uint32_t communicator = 0; communicator < graph_->get_communicator_count();
       ++communicator) {
    std::unordered_map<std::uint32_t, std::uint32_t> first_members;
    pattern.clear();
    for (const graph::Member& member : graph_->get_members(communicator)) {
      pattern.push_back(
          first_members.try_emplace(layout_->hosts_[member.rank], pattern.size()).first->second);
    }
    host_counts_.push_back(static_cast<std::uint32_t>(first_members.size()));
    layout_->members_per_host_.push_back(
        graph_->count_members_per_host(communicator, layout_->block_->ranks_per_host));
    host_pattern_ids_.push_back(pattern_ids.try_emplace(pattern, pattern_ids.size()).first->second);
  }
}

GraphLayoutBuilder::ProgramSummary GraphLayoutBuilder::summarize_program(
    const graph::Program& program) {
  ProgramSummary summary;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> class_indexes;
  for (const graph::Program::Section& section : program.get_sections()) {
    for (std::uint32_t offset = 0; offset < section.length; ++offset) {
      const graph::Operation* operation = program.get_node(section.first_node + offset).operation;
      if (!operation->is_communication()) {
        summary.class_indexes.push_back(kNoClass);
        continue;
      }
      const std::uint32_t collective_id =
          collective_ids_.try_emplace(operation->collective, collective_ids_.size()).first->second;
      const auto [entry, is_new] =
          class_indexes.try_emplace({collective_id, operation->slot}, class_indexes.size());
      if (is_new) {
        summary.classes.push_back({operation, collective_id, 0});
      }
      summary.classes[entry->second].node_count += section.repeat_count;
      summary.class_indexes.push_back(entry->second);
    }
  }
  return summary;
}

TrafficLoad GraphLayoutBuilder::add_transfers(const Collective& collective, graph::Binding binding,
                                              EdgeDirection direction, WriteMap& map) const {
  const std::span<const graph::Member> members = graph_->get_members(binding.communicator);
  const std::uint32_t host_size = layout_->members_per_host_[binding.communicator];
  const CollectiveSchedule schedule(collective, static_cast<std::uint32_t>(members.size()),
                                    host_size);
  const bool is_outgoing = direction == EdgeDirection::kOutgoing;
  const std::uint32_t count =
      is_outgoing ? schedule.count_sends(binding.member) : schedule.count_receives(binding.member);
  // The transfers between hosts of these two grow with the group. They differ by at most a byte,
  // and all are writes or none is, so the first stands for all.
  const bool is_exchange = collective.kind == CollectiveKind::kAllToAll &&
                           host_counts_[binding.communicator] * host_size == members.size();
  const std::uint32_t first_uniform =
      schedule.is_ring() || is_exchange ? schedule.count_local_transfers() : count;
  TrafficLoad load;
  std::set<std::uint32_t> peers;
  for (std::uint32_t index = 0; index < count && index <= first_uniform; ++index) {
    const Transfer transfer = is_outgoing ? schedule.get_send(binding.member, index)
                                          : schedule.get_receive(binding.member, index);
    const std::uint32_t run_length = index == first_uniform ? count - index : 1;
    const bool is_write =
        !layout_->is_intra_host(members[binding.member].rank, members[transfer.peer].rank);
    map.add_transfers(run_length, is_write);
    if (is_write) {
      load += TrafficLoad{1, 0, static_cast<double>(transfer.size),
                          static_cast<double>(count_packets(transfer.size, mtu_))}
                  .repeat_writes(run_length);
      peers.insert(transfer.peer);
    }
  }
  load.connection_count = is_exchange ? load.write_count : peers.size();
  return load;
}

const GraphLayoutBuilder::MemberSummary& GraphLayoutBuilder::summarize_member(
    const NodeClass& node_class, graph::Binding binding) {
  std::vector<MemberSummary>& summaries =
      member_summaries_[std::uint64_t{node_class.collective_id} << 32 |
                        host_pattern_ids_[binding.communicator]];
  const Collective& collective = node_class.operation->collective;
  std::uint64_t transfer_count = 0;
  while (summaries.size() < graph_->get_members(binding.communicator).size()) {
    const graph::Binding member{binding.communicator, static_cast<std::uint32_t>(summaries.size())};
    WriteMaps maps;
    const std::array loads{
        add_transfers(collective, member, EdgeDirection::kOutgoing, maps.sends),
        add_transfers(collective, member, EdgeDirection::kIncoming, maps.receives)};
    transfer_count += maps.receives.get_transfer_count();
    summaries.push_back({&*layout_->write_maps_.insert(std::move(maps)).first, loads});
  }
  layout_->max_transfer_count_ = std::max(layout_->max_transfer_count_, transfer_count);
  return summaries[binding.member];
}

void GraphLayoutBuilder::add_rank(graph::Rank rank, const ProgramSummary& summary) {
  const std::span<const graph::Binding> bindings = graph_->get_bindings(rank);
  std::array<TrafficLoad, 2>& loads = layout_->loads_.emplace_back();
  std::vector<const WriteMaps*> maps;
  // The collectives of one communicator mostly use the same connections.
  std::vector<std::array<std::uint64_t, 2>> slot_connection_counts(bindings.size());
  double transfer_count = 0;
  for (const NodeClass& node_class : summary.classes) {
    const std::uint32_t slot = node_class.operation->slot;
    const MemberSummary& member = summarize_member(node_class, bindings[slot]);
    const std::uint64_t count = node_class.node_count * layout_->get_iteration_count();
    maps.push_back(member.maps);
    transfer_count +=
        static_cast<double>(count) * std::max(member.maps->sends.get_transfer_count(),
                                              member.maps->receives.get_transfer_count());
    for (std::size_t direction = 0; direction < loads.size(); ++direction) {
      TrafficLoad load = member.loads[direction].repeat_writes(count);
      std::uint64_t& connection_count = slot_connection_counts[slot][direction];
      load.connection_count -= std::min(load.connection_count, connection_count);
      connection_count += load.connection_count;
      loads[direction] += load;
    }
  }
  if (transfer_count > kMaxWritesPerNic || layout_->count_instances(rank) > kMaxWritesPerNic) {
    throw InputError(fmt::format(
        "rank {} of a graph has more than {} nodes, or transfers in one direction, in a step "
        "with iterations = {}",
        rank, kMaxWritesPerNic, layout_->get_iteration_count()));
  }
  const auto [entry, is_new] = table_indexes_.try_emplace(
      {graph_->get_program_index(rank), std::move(maps)}, table_indexes_.size());
  if (is_new) {
    layout_->tables_.push_back(make_table(graph_->get_program(rank), summary, entry->first.second));
  }
  layout_->table_indexes_.push_back(entry->second);
}

GraphLayout::Table GraphLayoutBuilder::make_table(const graph::Program& program,
                                                  const ProgramSummary& summary,
                                                  const std::vector<const WriteMaps*>& maps) const {
  GraphLayout::Table table;
  table.positions.reserve(summary.class_indexes.size());
  for (const graph::Program::Section& section : program.get_sections()) {
    SPRAY_CHECK(section.first_stored == table.positions.size());
    TransferIndexes stride;
    for (const std::uint32_t class_index :
         std::span(summary.class_indexes).subspan(section.first_stored, section.length)) {
      const WriteMaps* node_maps = class_index == kNoClass ? nullptr : maps[class_index];
      table.positions.push_back({stride, node_maps});
      if (node_maps != nullptr) {
        stride.outgoing += node_maps->sends.get_write_count();
        stride.incoming += node_maps->receives.get_write_count();
        stride.receive += node_maps->receives.get_transfer_count();
      }
    }
    table.sections.push_back({section, table.counts, stride});
    table.counts = add_indexes(table.counts, stride, section.repeat_count);
  }
  return table;
}

}  // namespace spray::workload
