#include "sim/engine/nic_stage.hpp"

#include <algorithm>
#include <bit>

#include "base/flat_array.hpp"

namespace spray::engine {

using fabric::Packet;

namespace {

constexpr std::size_t kMinPrefetchedArrivalCount = 16;
constexpr std::int64_t kMaxPrefetchedTurnCount = 16;

fabric::NicLanes make_nic_lanes(const FabricConfig& config) {
  const std::uint32_t port_count = std::min(config.nics_per_leaf, fabric::kNicBlockSize);
  return config.nic_ports == NicPorts::kOnePlane
             ? fabric::NicLanes{port_count * config.plane_count, port_count}
             : fabric::NicLanes{port_count, 0};
}

}  // namespace

NicStage::NicStage(fabric::LeafLinks& links, nic::LeafNics& nics,
                   const metrics::LeafRecorder& recorder, Picoseconds interval)
    : links_(&links),
      runner_(links, nics),
      prefetch_context_{
          .nics = &nics,
          .recorder = &recorder,
          .ports = &runner_.get_ports(),
          .stripes = &links.stripes,
          .turn_count = static_cast<std::uint32_t>(std::min(
              kMaxPrefetchedTurnCount, interval / links.network->full_packet_duration + 1))},
      lanes_(make_nic_lanes(links.network->config)),
      blocks_(fabric::count_nic_blocks(links.network->config)) {
  for (Block& block : blocks_) {
    block.nic_indices.assign(lanes_.lane_count, kNoIndex);
  }
  const Topology& topology = links.network->topology;
  for (const NicId id : topology.get_leaf_nics(links.leaf)) {
    const NicLocation& location = topology.get_location(id);
    const std::uint32_t lane = location.port % fabric::kNicBlockSize +
                               std::countr_zero(location.plane_mask) * lanes_.plane_stride;
    blocks_[location.port / fabric::kNicBlockSize].nic_indices[lane] = location.index;
  }
  refresh_deadlines();
}

void NicStage::run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace) {
  workspace.checked_stripes.invalidate_entries();
  // Every second interval starts with the blocks that ran last, which are still in the cache.
  const bool is_descending = begin / (end - begin) % 2 != 0;
  for (std::size_t position = 0; position < blocks_.size(); ++position) {
    run_block(is_descending ? blocks_.size() - 1 - position : position, begin, end, workspace);
  }
}

void NicStage::run_block(std::size_t block_index, Picoseconds begin, Picoseconds end,
                         Workspace& workspace) {
  Block& block = blocks_[block_index];
  fabric::Buffer<Packet>& arrivals = workspace.nic_arrivals[block_index];
  if (arrivals.empty() && std::min(block.next_arrival_time, block.next_wake_time) >= end) {
    return;
  }
  // A trickle of packets touches less state than the prefetcher would load.
  const bool is_prefetched =
      arrivals.size() + block.held.get_packets().size() >= kMinPrefetchedArrivalCount;
  prefetch_pages(arrivals);
  prefetch_pages(block.held.get_packets());
  const fabric::Network& network = *links_->network;
  const Picoseconds arrival_duration = end - begin + network.full_packet_duration +
                                       network.hardware.get_cable_spread(fabric::Hop::kLeafToNic);
  const std::span<const fabric::Lane> lanes = workspace.ports.sorter.sort_packets(
      block.held, arrivals, lanes_, {begin, arrival_duration}, links_->stripes);
  fabric::Buffer<NicTask>& tasks = workspace.nic_tasks;
  list_tasks(block, lanes, end, tasks);
  for (std::ptrdiff_t position = is_prefetched ? -NicPrefetcher::kDepth : 0;
       position < std::ssize(tasks); ++position) {
    const LineCursor cursor =
        is_prefetched ? workspace.nic_prefetcher.prefetch_tasks(prefetch_context_, tasks, position)
                      : LineCursor();
    if (position >= 0) {
      runner_.run_nic(tasks[position], begin, end, cursor, workspace);
      block.next_wake_time =
          std::min(block.next_wake_time, runner_.get_wake_time(tasks[position].nic_index));
    }
  }
}

void NicStage::list_tasks(Block& block, std::span<const fabric::Lane> lanes, Picoseconds end,
                          fabric::Buffer<NicTask>& tasks) const {
  tasks.clear();
  fabric::HeldLanes::Writer held(block.held, lanes.size());
  block.next_arrival_time = kNever;
  block.next_wake_time = kNever;
  for (std::uint32_t lane = 0; lane < lanes_.lane_count; ++lane) {
    NicTask task{.nic_index = block.nic_indices[lane], .arrival_count = 0, .arrivals = nullptr};
    if (!lanes.empty() && lanes.front().index == lane) {
      const std::span<Packet> packets(lanes.front().packets, lanes.front().count);
      lanes = lanes.subspan(1);
      const fabric::ReceivePipeline pipeline =
          links_->network->hardware.get_receive_pipeline(links_->leaf, task.nic_index);
      task.arrivals = packets.data();
      task.arrival_count = static_cast<std::uint32_t>(pipeline.release_packets(packets, end));
      if (const auto later_packets = packets.subspan(task.arrival_count); !later_packets.empty()) {
        block.next_arrival_time =
            std::min(block.next_arrival_time, pipeline.get_ready_time(later_packets.front(), end));
        held.reserve_packets(later_packets.size());
        held.append_lane(lane, later_packets);
      }
    }
    if (task.nic_index == kNoIndex) {
      continue;
    }
    if (task.arrival_count != 0 || runner_.get_wake_time(task.nic_index) < end) {
      tasks.push_back(task);
    } else {
      block.next_wake_time = std::min(block.next_wake_time, runner_.get_wake_time(task.nic_index));
    }
  }
}

Picoseconds NicStage::get_next_event_time() const {
  Picoseconds time = kNever;
  for (const Block& block : blocks_) {
    time = std::min({time, block.next_arrival_time, block.next_wake_time});
  }
  return time;
}

void NicStage::mark_stripes() {
  for (const Block& block : blocks_) {
    links_->stripes.mark_packets(block.held.get_packets());
  }
}

void NicStage::refresh_deadlines() {
  for (Block& block : blocks_) {
    block.next_wake_time = kNever;
    for (const std::uint32_t index : block.nic_indices) {
      if (index != kNoIndex) {
        runner_.refresh_wake_time(index);
        block.next_wake_time = std::min(block.next_wake_time, runner_.get_wake_time(index));
      }
    }
  }
}

void NicStage::invalidate_signals() {
  runner_.invalidate_signals();
  refresh_deadlines();
}

}  // namespace spray::engine
