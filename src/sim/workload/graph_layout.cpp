#include "sim/workload/graph_layout.hpp"

#include <algorithm>

#include "sim/workload/graph_layout_builder.hpp"

namespace spray::workload {
namespace {

// Replaces `value` with the remainder. Most graphs repeat nothing, and a division is slow.
std::uint32_t take_quotient(std::uint32_t& value, std::uint32_t divisor) {
  if (value < divisor) {
    return 0;
  }
  const std::uint32_t quotient = value / divisor;
  value %= divisor;
  return quotient;
}

// The last of `elements` whose key is at most `key`.
template <typename Element, typename Projection>
const Element& find_last_element(std::span<const Element> elements, std::uint32_t key,
                                 Projection get_key) {
  return *std::prev(std::ranges::upper_bound(elements.subspan(1), key, {}, get_key));
}

// Saturates beyond the clock's range, where the run ends with an error.
Picoseconds convert_to_duration(double picoseconds) {
  constexpr double kMaxCount = 9.2e18;
  return Picoseconds{static_cast<std::int64_t>(std::min(picoseconds, kMaxCount))};
}

}  // namespace

GraphLayout::GraphLayout(const Scenario& scenario, const TrafficBlock& block)
    : block_(&block),
      graph_(&*block.graph),
      intra_host_latency_(scenario.fabric.get_unloaded_round_trip(Distance::kPod) / 2) {
  const std::vector<std::uint32_t> hosts = block.hosts.list_hosts();
  for (graph::Rank rank = 0; rank < graph_->get_rank_count(); ++rank) {
    hosts_.push_back(hosts.at(rank / block.ranks_per_host));
    nics_.push_back(hosts_.back() * scenario.fabric.nics_per_host + rank % block.ranks_per_host);
  }
  compute_factors_.resize(block.stragglers.empty() ? 0 : hosts_.size(), 1.0);
  for (const auto& straggler : block.stragglers) {
    for (const std::uint32_t& host : std::ranges::equal_range(hosts_, straggler.host)) {
      compute_factors_[&host - hosts_.data()] = straggler.factor;
    }
  }
  GraphLayoutBuilder(*this, scenario.transport.mtu).build_tables();
}

TransferIndexes GraphLayout::count_transfers(graph::Rank rank) const {
  return add_indexes({}, get_table(rank).counts, get_iteration_count());
}

NodePart GraphLayout::make_part(NodeInstance instance, TransferPosition position) const {
  const graph::Node node = graph_->get_program(instance.rank).get_node(instance.node);
  const graph::Binding binding = graph_->get_bindings(instance.rank)[node.operation->slot];
  const std::span<const graph::Member> members = graph_->get_members(binding.communicator);
  return {.instance = instance,
          .position = position,
          .operation = node.operation,
          .sequence = node.sequence,
          .binding = binding,
          .members = members,
          .schedule = {node.operation->collective, static_cast<std::uint32_t>(members.size()),
                       members_per_host_[binding.communicator]}};
}

NodePart GraphLayout::get_part(NodeInstance instance) const {
  return make_part(instance, get_position(instance));
}

TransferPosition GraphLayout::get_position(NodeInstance instance) const {
  const Table& table = get_table(instance.rank);
  const Section& section =
      find_last_element(std::span(table.sections), instance.node,
                        [](const Section& other) { return other.nodes.first_node; });
  std::uint32_t offset = instance.node - section.nodes.first_node;
  const std::uint32_t repetition = take_quotient(offset, section.nodes.length);
  const TransferPosition& position = table.positions[section.nodes.first_stored + offset];
  const TransferIndexes begin = add_indexes(
      add_indexes(section.begin, table.counts, instance.iteration), section.stride, repetition);
  return {add_indexes(begin, position.begin, 1), position.maps};
}

NodePart GraphLayout::find_part(graph::Rank rank, Sequence sequence, std::uint32_t index) const {
  const Table& table = get_table(rank);
  const std::uint32_t iteration = take_quotient(index, table.counts.*sequence);
  const auto get_begin = [&](const auto& element) { return element.begin.*sequence; };
  const Section& section = find_last_element(std::span(table.sections), index, get_begin);
  index -= get_begin(section);
  const std::uint32_t repetition = take_quotient(index, section.stride.*sequence);
  const auto positions =
      std::span(table.positions).subspan(section.nodes.first_stored, section.nodes.length);
  const TransferPosition& position = find_last_element(positions, index, get_begin);
  const auto offset = static_cast<std::uint32_t>(&position - positions.data());
  const TransferIndexes begin =
      add_indexes(add_indexes(section.begin, table.counts, iteration), section.stride, repetition);
  return make_part(
      {rank, iteration, section.nodes.first_node + repetition * section.nodes.length + offset},
      {add_indexes(begin, position.begin, 1), position.maps});
}

PartTransfer GraphLayout::find_write(graph::Rank rank, EdgeDirection direction,
                                     std::uint32_t index) const {
  const bool is_outgoing = direction == EdgeDirection::kOutgoing;
  const Sequence sequence = is_outgoing ? &TransferIndexes::outgoing : &TransferIndexes::incoming;
  PartTransfer transfer{find_part(rank, sequence, index), 0};
  const TransferPosition& position = transfer.part.position;
  transfer.index = (is_outgoing ? position.maps->sends : position.maps->receives)
                       .find_transfer(index - position.begin.*sequence);
  return transfer;
}

PartTransfer GraphLayout::find_receive(graph::Rank rank, std::uint32_t index) const {
  PartTransfer transfer{find_part(rank, &TransferIndexes::receive, index), 0};
  transfer.index = index - transfer.part.position.begin.receive;
  return transfer;
}

Picoseconds GraphLayout::compute_intra_host_duration(std::uint64_t size) const {
  constexpr double kBitPicosecondsPerByte = 8e12;
  return block_->intra_host_rate == 0
             ? Picoseconds{0}
             : convert_to_duration(static_cast<double>(size) * kBitPicosecondsPerByte /
                                   static_cast<double>(block_->intra_host_rate));
}

Picoseconds GraphLayout::compute_duration(graph::Rank rank,
                                          const graph::Operation& operation) const {
  return compute_factors_.empty() || compute_factors_[rank] == 1.0
             ? operation.duration
             : convert_to_duration(static_cast<double>(operation.duration.count()) *
                                   compute_factors_[rank]);
}

}  // namespace spray::workload
