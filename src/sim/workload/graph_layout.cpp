#include "sim/workload/graph_layout.hpp"

#include <algorithm>
#include <atomic>
#include <optional>

#include "sim/workload/graph_layout_builder.hpp"

namespace spray::workload {
namespace {

constexpr std::uint32_t kNoMember = UINT32_MAX;

std::uint64_t generate_layout_id() {
  static std::atomic<std::uint64_t> last_id = 0;
  return ++last_id;
}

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

// A thread mostly asks for several writes of one node in a row, and for several to one peer.
struct GraphLayout::Cursor {
  std::uint64_t layout_id = 0;
  std::optional<NodePart> part;
  std::uint32_t begin = 0;  // The index of the part's first write.
  const WriteMap* map = nullptr;
  std::uint32_t transfer = 0;      // Of the last write, in the schedule.
  std::uint32_t peer = kNoMember;  // The two fields below belong to it.
  std::uint32_t sender_instance = 0;
  TransferPosition peer_position{};
};

GraphLayout::GraphLayout(const Scenario& scenario, const TrafficBlock& block)
    : id_(generate_layout_id()),
      block_(&block),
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

std::uint64_t GraphLayout::compute_memory_size() const {
  std::uint64_t size = nics_.size() * (sizeof(loads_.front()) + 3 * sizeof(std::uint32_t)) +
                       compute_factors_.size() * sizeof(double) +
                       members_per_host_.size() * sizeof(std::uint32_t);
  for (const Table& table : tables_) {
    size +=
        table.sections.size() * sizeof(Section) + table.positions.size() * sizeof(TransferPosition);
  }
  return size;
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

GraphLayout::Cursor& GraphLayout::seek_write(graph::Rank rank, EdgeDirection direction,
                                             std::uint32_t index) const {
  thread_local constinit std::array<Cursor, 2> cursors;
  Cursor& cursor = cursors[static_cast<std::size_t>(direction)];
  if (cursor.layout_id != id_ || cursor.part->instance.rank != rank ||
      index - cursor.begin >= cursor.map->get_write_count()) {
    const bool is_outgoing = direction == EdgeDirection::kOutgoing;
    const Sequence sequence = is_outgoing ? &TransferIndexes::outgoing : &TransferIndexes::incoming;
    const TransferPosition& position =
        cursor.part.emplace(find_part(rank, sequence, index)).position;
    cursor.layout_id = id_;
    cursor.begin = position.begin.*sequence;
    cursor.map = is_outgoing ? &position.maps->sends : &position.maps->receives;
    cursor.peer = kNoMember;
  }
  cursor.transfer = cursor.map->find_transfer(index - cursor.begin);
  return cursor;
}

PartTransfer GraphLayout::find_write(graph::Rank rank, EdgeDirection direction,
                                     std::uint32_t index) const {
  const Cursor& cursor = seek_write(rank, direction, index);
  return {*cursor.part, cursor.transfer};
}

GraphWrite GraphLayout::describe_write(graph::Rank rank, EdgeDirection direction,
                                       std::uint32_t index) const {
  const bool is_outgoing = direction == EdgeDirection::kOutgoing;
  Cursor& cursor = seek_write(rank, direction, index);
  const NodePart& part = *cursor.part;
  const Transfer transfer =
      is_outgoing ? part.get_send(cursor.transfer) : part.get_receive(cursor.transfer);
  if (cursor.peer != transfer.peer) {
    const NodeInstance peer = find_peer_instance(part, transfer.peer);
    cursor.peer = transfer.peer;
    cursor.peer_position = get_position(peer);
    cursor.sender_instance = get_instance_index(is_outgoing ? part.instance : peer);
  }
  return {.size = transfer.size,
          .peer = part.members[transfer.peer].rank,
          .peer_index = is_outgoing ? cursor.peer_position.get_incoming_index(transfer.peer_index)
                                    : cursor.peer_position.get_outgoing_index(transfer.peer_index),
          .sender_instance = cursor.sender_instance};
}

// The members with one index in their hosts form an all-to-all.
transport::AllToAllHint GraphLayout::get_all_to_all_hint(graph::Rank rank,
                                                         std::uint32_t index) const {
  const Cursor& cursor = seek_write(rank, EdgeDirection::kOutgoing, index);
  const NodePart& part = *cursor.part;
  if (part.operation->collective.kind != CollectiveKind::kAllToAll) {
    return {};
  }
  const std::uint32_t host_size = members_per_host_[part.binding.communicator];
  const auto group_size = static_cast<std::uint32_t>(part.members.size() / host_size);
  if (cursor.map->get_write_count() + 1 != group_size) {
    return {};
  }
  return {.group_size = group_size,
          .rank = part.binding.member / host_size,
          .peer_rank = part.get_send(cursor.transfer).peer / host_size,
          .root = nics_[part.members[part.binding.member % host_size].rank]};
}

std::uint32_t GraphLayout::count_later_rounds(graph::Rank rank, std::uint32_t index) const {
  const Cursor& cursor = seek_write(rank, EdgeDirection::kOutgoing, index);
  return cursor.part->schedule.is_ring() ? (cursor.part->get_send_count() - 1 - cursor.transfer) /
                                               cursor.part->operation->collective.channel_count
                                         : 0;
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
