#include "sim/workload/traffic_plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "scenario/block_dependencies.hpp"
#include "scenario/host_placement.hpp"
#include "sim/workload/address.hpp"

namespace spray::workload {
namespace {

enum class DrawPurpose : std::uint32_t { kSizes = 0x7261'0002, kJitter, kCompute, kPostInterval };

std::uint32_t add_write_count(std::uint32_t begin, std::uint64_t edge_count,
                              std::uint64_t writes_per_edge, NicId nic) {
  const std::uint64_t end = begin + edge_count * writes_per_edge;
  if (end > kMaxWritesPerNic) {
    throw InputError(fmt::format("NIC {} has more than {} writes a step in one direction", nic,
                                 kMaxWritesPerNic));
  }
  return static_cast<std::uint32_t>(end);
}

}  // namespace

std::string format_write(std::uint32_t step, const PlannedWrite& write) {
  return fmt::format(
      "the write of {} bytes from NIC {} to NIC {} (step {}, traffic block {}, round {}, write {})",
      write.size, write.source, write.destination, step, write.traffic_block, write.round,
      write.repetition);
}

void throw_write_violation(std::uint32_t step, const PlannedWrite& write, std::string_view problem,
                           Picoseconds now) {
  throw RunError(fmt::format("self-check failed at {} ps for {}: {}", now.count(),
                             format_write(step, write), problem));
}

TrafficPlan::TrafficPlan(const Scenario& scenario, const Topology& topology)
    : scenario_(&scenario), successors_(list_successors(scenario.traffic)) {
  for (const TrafficBlock& block : scenario.traffic) {
    has_block_progress_ = has_block_progress_ || block.window != 0 || !block.predecessors.empty();
    has_omitted_blocks_ = has_omitted_blocks_ || block.step_interval != 1;
    has_graphs_ = has_graphs_ || block.has_graph();
    const std::uint64_t seed = hash_values(scenario.seed, blocks_.size());
    const std::size_t drawing_block =
        block.is_transposed() ? block.transposed_block : blocks_.size();
    PeerLayout layout(scenario, block, topology,
                      compute_placement_seed(scenario.seed, drawing_block));
    WriteSizes sizes(block, layout, hash_values(scenario.seed, drawing_block, DrawPurpose::kSizes));
    // A product past the limit saturates, and index_segments refuses it.
    const std::uint64_t writes_per_edge = std::min<std::uint64_t>(
        std::uint64_t{block.write_count} * block.round_count, kMaxWritesPerNic + 1);
    blocks_.push_back(
        {.layout = std::move(layout),
         .sizes = std::move(sizes),
         .jitter_seed = hash_values(seed, DrawPurpose::kJitter),
         .compute_seed = hash_values(seed, DrawPurpose::kCompute),
         .writes_per_edge = block.is_collective() && !block.has_graph()
                                ? 0
                                : static_cast<std::uint32_t>(writes_per_edge),
         .has_edge_sizes = block.pattern == TrafficPattern::kList || block.has_graph()});
    Block& planned_block = blocks_.back();
    for (std::uint32_t member = 0; block.pattern == TrafficPattern::kList &&
                                   member < planned_block.layout.get_members().size();
         ++member) {
      planned_block.list_loads.push_back(
          {sum_list_load(planned_block, member, EdgeDirection::kOutgoing),
           sum_list_load(planned_block, member, EdgeDirection::kIncoming)});
    }
  }
  index_segments(scenario.fabric.get_nic_count());
  for (const Segment& segment : segments_) {
    const TrafficLoad load = compute_load(segment, EdgeDirection::kOutgoing);
    blocks_[segment.traffic_block].load += load;
    packet_count_ += load.packet_count;
  }
  for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
    write_count_ += get_outgoing_count(nic);
  }
  for (const Segment& segment : segments_) {
    if (const GraphLayout* graph = find_graph_layout(segment.traffic_block)) {
      const TransferIndexes counts = graph->count_transfers(segment.member);
      node_instance_count_ += graph->count_instances(segment.member);
      blocks_[segment.traffic_block].node_instance_count += graph->count_instances(segment.member);
      intra_host_transfer_count_ += counts.receive - counts.incoming;
    }
    if (get_config(segment.traffic_block).has_internal_dependencies()) {
      awaited_write_count_ += segment.outgoing_end - segment.outgoing_begin;
    } else if (!successors_[segment.traffic_block].empty()) {
      ++awaited_write_count_;
    }
  }
}

void TrafficPlan::index_segments(std::uint32_t nic_count) {
  segment_offsets_.resize(nic_count + 1);
  for (const Block& block : blocks_) {
    for (const NicId nic : block.layout.get_members()) {
      ++segment_offsets_[nic + 1];
    }
  }
  std::partial_sum(segment_offsets_.begin(), segment_offsets_.end(), segment_offsets_.begin());
  segments_.resize(segment_offsets_.back());

  std::vector<std::uint32_t> next_indexes = segment_offsets_;
  for (std::uint32_t block_index = 0; block_index < blocks_.size(); ++block_index) {
    Block& block = blocks_[block_index];
    const std::span<const NicId> members = block.layout.get_members();
    Segment first{};
    for (std::uint32_t member = 0; member < members.size(); ++member) {
      const NicId nic = members[member];
      const std::uint32_t index = next_indexes[nic]++;
      const Segment previous = index == segment_offsets_[nic] ? Segment{} : segments_[index - 1];
      const auto compute_end = [&](std::uint32_t begin, EdgeDirection direction) {
        return add_write_count(begin, block.layout.get_edge_count(member, direction),
                               get_writes_per_edge(block_index, member), nic);
      };
      segments_[index] = {
          .traffic_block = block_index,
          .member = member,
          .outgoing_begin = previous.outgoing_end,
          .outgoing_end = compute_end(previous.outgoing_end, EdgeDirection::kOutgoing),
          .incoming_begin = previous.incoming_end,
          .incoming_end = compute_end(previous.incoming_end, EdgeDirection::kIncoming)};
      first = member == 0 ? segments_[index] : first;
      block.is_aligned = block.is_aligned &&
                         segments_[index].outgoing_begin == first.outgoing_begin &&
                         segments_[index].incoming_begin == first.incoming_begin;
    }
  }
}

std::span<const TrafficPlan::Segment> TrafficPlan::get_segments(NicId nic) const {
  return std::span(segments_).subspan(segment_offsets_[nic],
                                      segment_offsets_[nic + 1] - segment_offsets_[nic]);
}

const TrafficPlan::Segment* TrafficPlan::find_segment(NicId nic,
                                                      std::uint32_t traffic_block) const {
  const std::span<const Segment> segments = get_segments(nic);
  const auto match = std::ranges::lower_bound(segments, traffic_block, {}, &Segment::traffic_block);
  return match != segments.end() && match->traffic_block == traffic_block ? &*match : nullptr;
}

const TrafficPlan::Segment& TrafficPlan::get_segment(NicId nic, std::uint32_t traffic_block) const {
  const std::span<const Segment> segments = get_segments(nic);
  return *std::ranges::lower_bound(segments, traffic_block, {}, &Segment::traffic_block);
}

Picoseconds TrafficPlan::draw_compute_time(std::uint32_t step, NicId nic,
                                           std::uint32_t traffic_block) const {
  const std::uint32_t host = nic / scenario_->fabric.nics_per_host;
  return get_config(traffic_block)
      .compute.draw_duration(
          hash_values(blocks_[traffic_block].compute_seed, get_job_step(step), host));
}

Picoseconds TrafficPlan::draw_start_delay(std::uint32_t step, NicId nic,
                                          std::uint32_t traffic_block) const {
  const TrafficBlock& config = get_config(traffic_block);
  Picoseconds delay{0};
  if (config.jitter.count() != 0) {
    const std::uint32_t host = nic / scenario_->fabric.nics_per_host;
    delay += Picoseconds{static_cast<std::int64_t>(
        hash_values(blocks_[traffic_block].jitter_seed, get_job_step(step), host) %
        (config.jitter.count() + 1))};
  }
  if (!config.compute.is_zero()) {
    delay += draw_compute_time(step, nic, traffic_block);
  }
  return delay;
}

Picoseconds TrafficPlan::draw_post_interval(std::uint32_t step, NicId nic,
                                            std::uint32_t outgoing_index) const {
  const DurationRange& range = scenario_->hardware.post_interval;
  return range.min == range.max
             ? range.min
             : range.draw_duration(hash_values(scenario_->seed, DrawPurpose::kPostInterval,
                                               get_job_step(step), nic, outgoing_index));
}

std::uint32_t TrafficPlan::count_posting_steps(std::uint32_t traffic_block) const {
  return count_posting_steps(traffic_block, scenario_->job.step_count);
}

std::uint32_t TrafficPlan::count_posting_steps(std::uint32_t traffic_block,
                                               std::uint32_t step_count) const {
  const std::uint32_t interval = get_config(traffic_block).step_interval;
  const auto count_earlier_posts = [&](std::uint32_t step) {
    return (get_job_step(step) + interval - 1) / interval;
  };
  return static_cast<std::uint32_t>(count_earlier_posts(step_count) - count_earlier_posts(0));
}

std::uint64_t TrafficPlan::count_graph_nodes(std::uint32_t step_count) const {
  std::uint64_t count = 0;
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    if (get_config(index).pattern == TrafficPattern::kGraph) {
      count += blocks_[index].node_instance_count * count_posting_steps(index, step_count);
    }
  }
  return count;
}

std::uint32_t TrafficPlan::count_posted_writes(std::uint32_t step, NicId nic) const {
  if (!has_omitted_blocks_) {
    return get_outgoing_count(nic);
  }
  std::uint32_t count = 0;
  for (const Segment& segment : get_segments(nic)) {
    count +=
        is_posted(step, segment.traffic_block) ? segment.outgoing_end - segment.outgoing_begin : 0;
  }
  return count;
}

std::uint32_t TrafficPlan::get_outgoing_count(NicId nic) const {
  const std::span<const Segment> segments = get_segments(nic);
  return segments.empty() ? 0 : segments.back().outgoing_end;
}

std::uint32_t TrafficPlan::get_incoming_count(NicId nic) const {
  const std::span<const Segment> segments = get_segments(nic);
  return segments.empty() ? 0 : segments.back().incoming_end;
}

PlannedWrite TrafficPlan::get_outgoing_write(std::uint32_t step, NicId nic,
                                             std::uint32_t outgoing_index) const {
  const std::span<const Segment> segments = get_segments(nic);
  const Segment& segment =
      *std::ranges::upper_bound(segments, outgoing_index, {}, &Segment::outgoing_end);
  return describe_write(step, segment, EdgeDirection::kOutgoing,
                        outgoing_index - segment.outgoing_begin);
}

PlannedWrite TrafficPlan::get_incoming_write(std::uint32_t step, NicId nic,
                                             std::uint32_t incoming_index) const {
  const std::span<const Segment> segments = get_segments(nic);
  const Segment& segment =
      *std::ranges::upper_bound(segments, incoming_index, {}, &Segment::incoming_end);
  return describe_write(step, segment, EdgeDirection::kIncoming,
                        incoming_index - segment.incoming_begin);
}

std::uint32_t TrafficPlan::get_writes_per_edge(std::uint32_t traffic_block,
                                               std::uint32_t member) const {
  const Block& block = blocks_[traffic_block];
  if (block.writes_per_edge != 0) {
    return block.writes_per_edge;
  }
  return get_config(traffic_block)
      .count_collective_rounds(
          block.layout.get_group(member / scenario_->fabric.nics_per_host).size);
}

std::uint32_t TrafficPlan::get_round_count(const PlannedWrite& write) const {
  const TrafficBlock& config = get_config(write.traffic_block);
  return blocks_[write.traffic_block].writes_per_edge == 0
             ? get_writes_per_edge(write.traffic_block,
                                   get_segment(write.destination, write.traffic_block).member)
             : config.round_count;
}

PlannedWrite TrafficPlan::get_next_round_write(std::uint32_t step,
                                               const PlannedWrite& received) const {
  return describe_write(
      step, get_segment(received.destination, received.traffic_block), EdgeDirection::kOutgoing,
      (received.round + 1) * scenario_->traffic[received.traffic_block].write_count);
}

void TrafficPlan::list_writes(std::uint32_t step, const Segment& segment, EdgeDirection direction,
                              std::vector<PlannedWrite>& writes) const {
  if (!is_posted(step, segment.traffic_block)) {
    writes.clear();
    return;
  }
  writes.resize(direction == EdgeDirection::kOutgoing
                    ? segment.outgoing_end - segment.outgoing_begin
                    : segment.incoming_end - segment.incoming_begin);
  for (std::uint32_t index = 0; index < writes.size(); ++index) {
    writes[index] = describe_write(step, segment, direction, index);
  }
}

PlannedWrite TrafficPlan::describe_write(std::uint32_t step, const Segment& segment,
                                         EdgeDirection direction, std::uint32_t index) const {
  const std::uint32_t block_index = segment.traffic_block;
  const TrafficBlock& config = scenario_->traffic[block_index];
  const Block& block = blocks_[block_index];
  const std::uint32_t writes_per_edge = get_writes_per_edge(block_index, segment.member);
  const PeerEdge edge = block.layout.get_edge(segment.member, direction, index / writes_per_edge);
  const std::uint32_t ordinal = index % writes_per_edge;
  const Picoseconds start =
      config.start + edge.start + draw_start_delay(step, edge.source, block_index);
  const auto get_end_segment = [&](NicId nic, EdgeDirection own_direction) -> const Segment& {
    return block.is_aligned || direction == own_direction ? segment : get_segment(nic, block_index);
  };
  return {
      .source = edge.source,
      .destination = edge.destination,
      .size = block.has_edge_sizes
                  ? edge.size
                  : block.sizes.draw_size(get_job_step(step), block.layout, edge, ordinal),
      .start = start,
      .traffic_block = block_index,
      .round = ordinal / config.write_count,
      .repetition = ordinal % config.write_count,
      .outgoing_index = get_end_segment(edge.source, EdgeDirection::kOutgoing).outgoing_begin +
                        edge.outgoing_index * writes_per_edge + ordinal,
      .incoming_index = get_end_segment(edge.destination, EdgeDirection::kIncoming).incoming_begin +
                        edge.incoming_index * writes_per_edge + ordinal,
      .position = edge.position,
      .row = config.trigger_count == 0 ? nullptr : &config.listed_writes[edge.position]};
}

std::uint16_t TrafficPlan::get_exchange_round(const PlannedWrite& write) const {
  // Each round takes as long as its longest write, and members need several windows to drift apart.
  constexpr std::uint64_t kMaxSizeRatio = 2;
  constexpr std::uint64_t kMinWindowCount = 4;
  const TrafficBlock& config = get_config(write.traffic_block);
  if (config.window == 0 || config.skew != 0 || config.max_size > kMaxSizeRatio * config.min_size ||
      blocks_[write.traffic_block].writes_per_edge != 1) {
    return 0;
  }
  const Segment& segment = *find_segment(write.source, write.traffic_block);
  const HostGroup group = blocks_[write.traffic_block].layout.get_group(
      segment.member / scenario_->fabric.nics_per_host);
  if (group.size <= kMinWindowCount * config.window ||
      group.size > transport::kMaxExchangeRound + 1) {
    return 0;
  }
  return static_cast<std::uint16_t>(write.outgoing_index - segment.outgoing_begin + 1);
}

std::uint32_t TrafficPlan::count_later_rounds(const PlannedWrite& write) const {
  if (const GraphLayout* graph = find_graph_layout(write.traffic_block)) {
    const Segment& segment = get_segment(write.source, write.traffic_block);
    return graph->count_later_rounds(segment.member, write.outgoing_index - segment.outgoing_begin);
  }
  return get_config(write.traffic_block).round_count - 1 - write.round;
}

// With skew alone, all writes to one destination have the same size.
std::uint16_t TrafficPlan::get_fan_in(const PlannedWrite& write) const {
  const TrafficBlock& config = get_config(write.traffic_block);
  if (config.skew == 0 || config.window != 0 || config.min_size != config.max_size ||
      config.is_transposed()) {
    return 0;
  }
  const Segment& segment = *find_segment(write.source, write.traffic_block);
  const HostGroup group = blocks_[write.traffic_block].layout.get_group(
      segment.member / scenario_->fabric.nics_per_host);
  const FabricConfig& fabric = scenario_->fabric;
  const std::uint32_t port_count =
      fabric.nic_ports == NicPorts::kAllPlanes ? fabric.plane_count : 1;
  // Writes whose starts are far apart do not arrive at once.
  const std::chrono::duration<double> arrival_time{
      8.0 * static_cast<double>(write.size) * (group.size - 1) /
      (static_cast<double>(fabric.link_rate.get_bits_per_second()) * port_count)};
  const Picoseconds spread = config.jitter + config.compute.max - config.compute.min;
  return static_cast<std::uint16_t>(
      arrival_time < 2 * spread ? 0 : std::min(group.size - 1, transport::kMaxFanIn));
}

transport::AllToAllHint TrafficPlan::get_all_to_all_hint(const PlannedWrite& write) const {
  // Writes that differ by more drift out of step.
  constexpr std::uint64_t kSizesPerSpread = 16;
  if (const GraphLayout* graph = find_graph_layout(write.traffic_block)) {
    const Segment& segment = get_segment(write.source, write.traffic_block);
    return graph->get_all_to_all_hint(segment.member,
                                      write.outgoing_index - segment.outgoing_begin);
  }
  const TrafficBlock& config = get_config(write.traffic_block);
  if (config.pattern != TrafficPattern::kAllToAll || config.window != 0 || config.skew != 0 ||
      kSizesPerSpread * (config.max_size - config.min_size) > config.max_size) {
    return {};
  }
  const PeerLayout& layout = blocks_[write.traffic_block].layout;
  const std::uint32_t host_size = scenario_->fabric.nics_per_host;
  const Segment& segment = *find_segment(write.source, write.traffic_block);
  const HostGroup group = layout.get_group(segment.member / host_size);
  const std::uint32_t rank = segment.member / host_size - group.begin;
  const std::uint32_t edge_index = (write.outgoing_index - segment.outgoing_begin) /
                                   blocks_[write.traffic_block].writes_per_edge;
  return {.group_size = group.size,
          .rank = rank,
          .peer_rank = (rank + 1 + edge_index) % group.size,
          .root = layout.get_members()[segment.member - rank * host_size]};
}

TrafficLoad TrafficPlan::compute_load(const Segment& segment, EdgeDirection direction) const {
  const TrafficBlock& config = scenario_->traffic[segment.traffic_block];
  const Block& block = blocks_[segment.traffic_block];
  if (const GraphLayout* graph = block.layout.find_graph_layout()) {
    return graph->get_load(segment.member, direction);
  }
  const std::uint32_t mtu = scenario_->transport.mtu;
  const std::uint32_t edge_count = block.layout.get_edge_count(segment.member, direction);
  const std::uint32_t writes_per_edge = get_writes_per_edge(segment.traffic_block, segment.member);
  TrafficLoad load{.write_count = std::uint64_t{edge_count} * writes_per_edge,
                   .connection_count = edge_count};
  if (config.is_collective() && edge_count != 0) {
    const std::uint64_t chunk_size = describe_write(0, segment, direction, 0).size;
    load.payload_bytes = static_cast<double>(load.write_count * chunk_size);
    load.packet_count = static_cast<double>(load.write_count * count_packets(chunk_size, mtu));
    return load;
  }
  if (config.pattern != TrafficPattern::kList) {
    const auto write_count = static_cast<double>(load.write_count);
    load.payload_bytes = write_count * block.sizes.get_mean_size();
    load.packet_count = write_count * block.sizes.compute_mean_packet_count(mtu);
    return load;
  }
  return block.list_loads[segment.member].at(static_cast<std::size_t>(direction));
}

TrafficLoad TrafficPlan::sum_list_load(const Block& block, std::uint32_t member,
                                       EdgeDirection direction) const {
  const std::uint32_t mtu = scenario_->transport.mtu;
  const std::uint32_t edge_count = block.layout.get_edge_count(member, direction);
  const std::uint32_t writes_per_edge = block.writes_per_edge;
  TrafficLoad load{.write_count = std::uint64_t{edge_count} * writes_per_edge,
                   .connection_count = edge_count};
  // Rows are sorted by source and destination, so the rows of one connection are adjacent.
  PeerEdge previous;
  for (std::uint32_t index = 0; index < edge_count; ++index) {
    const PeerEdge edge = block.layout.get_edge(member, direction, index);
    load.payload_bytes += static_cast<double>(edge.size) * writes_per_edge;
    load.packet_count += static_cast<double>(count_packets(edge.size, mtu)) * writes_per_edge;
    if (previous.source == edge.source && previous.destination == edge.destination) {
      --load.connection_count;
    }
    previous = edge;
  }
  return load;
}

TrafficLoad TrafficPlan::compute_load(std::span<const NicId> nics, EdgeDirection direction) const {
  TrafficLoad load;
  for (const NicId nic : nics) {
    for (const Segment& segment : get_segments(nic)) {
      load += compute_load(segment, direction);
    }
  }
  return load;
}

TrafficLoad TrafficPlan::compute_outgoing_load(std::span<const NicId> nics) const {
  return compute_load(nics, EdgeDirection::kOutgoing);
}

TrafficLoad TrafficPlan::compute_incoming_load(std::span<const NicId> nics) const {
  return compute_load(nics, EdgeDirection::kIncoming);
}

TrafficLoad TrafficPlan::compute_total_load() const {
  TrafficLoad load;
  for (const Segment& segment : segments_) {
    load += compute_load(segment, EdgeDirection::kOutgoing);
  }
  return load;
}

TrafficLoad TrafficPlan::compute_run_load() const {
  TrafficLoad total;
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    total += blocks_[index].load.repeat_writes(count_posting_steps(index));
  }
  return total;
}

TrafficLoad TrafficPlan::compute_run_load(std::span<const NicId> nics,
                                          EdgeDirection direction) const {
  TrafficLoad total;
  for (const NicId nic : nics) {
    for (const Segment& segment : get_segments(nic)) {
      total += compute_load(segment, direction)
                   .repeat_writes(count_posting_steps(segment.traffic_block));
    }
  }
  return total;
}

bool TrafficPlan::has_traffic_between_leaves(const Topology& topology) const {
  const auto find_locality = [&] {
    for (NicId nic = 0; nic < scenario_->fabric.get_nic_count(); ++nic) {
      for (std::uint32_t index = 0; index < get_outgoing_count(nic); ++index) {
        const NicId peer = get_outgoing_write(0, nic, index).destination;
        if (topology.get_location(peer).leaf != topology.get_location(nic).leaf) {
          return Locality::kBetweenLeaves;
        }
      }
    }
    return Locality::kWithinLeaves;
  };
  if (*locality_ == Locality::kUnknown) {
    *locality_ = find_locality();
  }
  return *locality_ == Locality::kBetweenLeaves;
}

}  // namespace spray::workload
