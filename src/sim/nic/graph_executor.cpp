#include "sim/nic/graph_executor.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"

namespace spray::nic {
namespace {

using graph::NodeIndex;
using workload::EdgeDirection;
using workload::NodePart;
using Segment = workload::TrafficPlan::Segment;

// A time past the clock's range stays below kNever, so that the run ends with that error.
Picoseconds add_duration(Picoseconds time, Picoseconds duration) {
  return time + std::min(duration, kNever - std::chrono::hours{1} - time);
}

// Null unless the plan records nodes.
template <typename Rank>
metrics::NodeTimes* find_node_times(Rank& rank, NodeIndex node) {
  return rank.record.nodes.empty() ? nullptr
                                   : &rank.record.nodes[rank.layout->get_instance_index(
                                         {rank.segment.member, rank.get_iteration(), node})];
}

}  // namespace

GraphExecutor::GraphExecutor(LeafState& leaf, NicId nic) : leaf_(&leaf), nic_(nic) {
  const workload::TrafficPlan& plan = leaf.environment->plan;
  for (const Segment& segment : plan.get_segments(nic)) {
    if (const workload::GraphLayout* layout = plan.find_graph_layout(segment.traffic_block)) {
      ranks_.push_back({.segment = segment,
                        .layout = layout,
                        .program = &layout->get_graph().get_program(segment.member)});
    }
  }
}

std::uint64_t GraphExecutor::estimate_memory_size(const workload::TrafficPlan& plan, NicId nic) {
  std::uint64_t size = 0;
  for (const Segment& segment : plan.get_segments(nic)) {
    if (const workload::GraphLayout* layout = plan.find_graph_layout(segment.traffic_block)) {
      const workload::TransferIndexes counts = layout->count_transfers(segment.member);
      size += sizeof(Rank) + counts.receive / 8 +
              layout->get_iteration_count() * sizeof(metrics::RankIteration);
      if (plan.records_nodes()) {
        size += layout->count_instances(segment.member) * sizeof(metrics::NodeTimes) +
                (counts.receive - counts.incoming) * sizeof(metrics::IntraHostDelivery);
      }
    }
  }
  return size;
}

GraphExecutor::Rank& GraphExecutor::get_rank(std::uint32_t traffic_block) {
  return *std::ranges::lower_bound(ranks_, traffic_block, {},
                                   [](const Rank& rank) { return rank.segment.traffic_block; });
}

void GraphExecutor::start_step() {
  SPRAY_CHECK(events_.empty());
  const workload::TrafficPlan& plan = leaf_->environment->plan;
  for (Rank& rank : ranks_) {
    const Segment segment = rank.segment;
    rank = {.segment = segment, .layout = rank.layout, .program = rank.program};
    if (!plan.is_posted(leaf_->step, segment.traffic_block)) {
      continue;
    }
    rank.is_open = true;
    ++leaf_->progress.blocked_count;
    rank.streams.resize(rank.program->get_stream_count());
    rank.delivered_bits.resize((rank.layout->count_transfers(segment.member).receive + 63) / 64);
    rank.record.traffic_block = segment.traffic_block;
    rank.record.rank = segment.member;
    if (plan.records_nodes()) {
      rank.record.nodes.resize(rank.layout->count_instances(segment.member));
    }
  }
}

void GraphExecutor::schedule_start(std::uint32_t traffic_block, Picoseconds ready_time) {
  if (const Rank& rank = get_rank(traffic_block); rank.is_open) {
    const Picoseconds step_start = leaf_->step_start_time;
    add_event(rank,
              step_start + leaf_->environment->plan.get_nic_start(leaf_->step, nic_, traffic_block,
                                                                  ready_time - step_start),
              EventKind::kStart, 0);
  }
}

void GraphExecutor::handle_crash(Picoseconds now) {
  for (Rank& rank : ranks_) {
    if (rank.is_open && !rank.record.iterations.empty()) {
      crash_rank(rank, now);
    }
  }
}

// A built-in collective fails only by its writes, like the other patterns.
void GraphExecutor::crash_rank(Rank& rank, Picoseconds now) {
  const Segment& segment = rank.segment;
  if (leaf_->environment->plan.get_config(segment.traffic_block).pattern ==
      TrafficPattern::kGraph) {
    rank.is_open = false;
    --leaf_->progress.blocked_count;
    leaf_->progress.last_completion_time = std::max(leaf_->progress.last_completion_time, now);
    rank.record.crash_time = now;
    rank.record.has_cancelled_write =
        rank.released_write_count != segment.outgoing_end - segment.outgoing_begin;
  }
}

void GraphExecutor::cancel_ranks() {
  SPRAY_CHECK(events_.empty());
  for (Rank& rank : ranks_) {
    leaf_->progress.blocked_count -= std::exchange(rank.is_open, false) ? 1 : 0;
  }
}

std::vector<metrics::RankRecord> GraphExecutor::take_records() {
  std::vector<metrics::RankRecord> records;
  for (Rank& rank : ranks_) {
    if (leaf_->environment->plan.is_posted(leaf_->step, rank.segment.traffic_block)) {
      std::ranges::sort(rank.record.intra_host_deliveries, {},
                        &metrics::IntraHostDelivery::receive_index);
      records.push_back(std::exchange(rank.record, {}));
    }
  }
  return records;
}

void GraphExecutor::add_event(const Rank& rank, Picoseconds time, EventKind kind,
                              std::uint64_t index) {
  events_.push_back({time, static_cast<std::uint32_t>(&rank - ranks_.data()), kind, index});
  std::ranges::push_heap(events_, std::greater{});
  ++leaf_->progress.open_count;
}

void GraphExecutor::add_intra_host_transfer(const LeafMessage& message) {
  --leaf_->progress.open_count;
  add_event(get_rank(message.get_traffic_block()), message.time, EventKind::kIntraHostDelivery,
            message.get_receive_index());
}

// The events of one rank and instant are handled together, so that a stream selects among all the
// nodes that they release.
void GraphExecutor::run_due_events(Picoseconds now) {
  while (get_next_event_time() <= now) {
    const Event first = events_.front();
    while (get_next_event_time() == first.time && events_.front().rank_index == first.rank_index) {
      std::ranges::pop_heap(events_, std::greater{});
      const Event event = events_.back();
      events_.pop_back();
      handle_event(event, now);
    }
    advance_rank(ranks_[first.rank_index], now);
  }
}

void GraphExecutor::handle_event(const Event& event, Picoseconds now) {
  --leaf_->progress.open_count;
  leaf_->progress.last_completion_time = std::max(leaf_->progress.last_completion_time, now);
  Rank& rank = ranks_[event.rank_index];
  if (!rank.is_open) {
    return;
  }
  const auto index = static_cast<std::uint32_t>(event.index);
  switch (event.kind) {
    case EventKind::kStart:
      if (leaf_->environment->host_schedule.is_crashed(nic_, now)) {
        crash_rank(rank, now);
      }
      if (rank.is_open) {
        start_iteration(rank, now);
      }
      break;
    case EventKind::kComputeEnd:
      leaf_->graph_work.ended_nodes.push_back(index);
      break;
    case EventKind::kIntraHostSendEnd:
      count_finished_transfer(rank, index);
      break;
    case EventKind::kIntraHostDelivery:
      if (!rank.record.nodes.empty()) {
        rank.record.intra_host_deliveries.push_back({index, event.time, now});
      }
      deliver_transfer(rank, rank.layout->find_receive(rank.segment.member, index), now);
      break;
  }
}

bool GraphExecutor::handle_success(std::uint32_t outgoing_index, Picoseconds now) {
  const auto rank = std::ranges::upper_bound(
      ranks_, outgoing_index, {}, [](const Rank& other) { return other.segment.outgoing_end; });
  if (rank == ranks_.end() || outgoing_index < rank->segment.outgoing_begin) {
    return false;
  }
  if (rank->is_open) {
    count_finished_transfer(*rank, rank->layout
                                       ->find_write(rank->segment.member, EdgeDirection::kOutgoing,
                                                    outgoing_index - rank->segment.outgoing_begin)
                                       .part.instance.node);
    advance_rank(*rank, now);
  }
  return true;
}

bool GraphExecutor::handle_delivery(std::uint32_t incoming_index, Picoseconds now) {
  const auto rank = std::ranges::upper_bound(
      ranks_, incoming_index, {}, [](const Rank& other) { return other.segment.incoming_end; });
  if (rank == ranks_.end() || incoming_index < rank->segment.incoming_begin) {
    return false;
  }
  // A write can be delivered after its timeout, and so after the cancellation.
  if (rank->is_open) {
    deliver_transfer(*rank,
                     rank->layout->find_write(rank->segment.member, EdgeDirection::kIncoming,
                                              incoming_index - rank->segment.incoming_begin),
                     now);
    advance_rank(*rank, now);
  }
  return true;
}

void GraphExecutor::advance_rank(Rank& rank, Picoseconds now) {
  GraphWork& work = leaf_->graph_work;
  while (rank.is_open && !rank.record.iterations.empty()) {
    if (!work.ended_nodes.empty()) {
      const NodeIndex node = work.ended_nodes.back();
      work.ended_nodes.pop_back();
      end_node(rank, node, now);
    } else if (!work.changed_streams.empty()) {
      Stream& stream = rank.streams[work.changed_streams.back()];
      work.changed_streams.pop_back();
      if (!stream.is_busy && !stream.ready_nodes.empty()) {
        stream.is_busy = true;
        std::ranges::pop_heap(stream.ready_nodes, std::greater{});
        const NodeIndex node = stream.ready_nodes.back();
        stream.ready_nodes.pop_back();
        start_compute(rank, node, *rank.program->get_node(node).operation, now);
      }
    } else if (rank.unfinished_node_count == 0) {
      end_iteration(rank, now);
    } else {
      return;
    }
  }
}

void GraphExecutor::start_iteration(Rank& rank, Picoseconds now) {
  rank.record.iterations.push_back({.start = now});
  rank.accounted_time = now;
  rank.unfinished_node_count = rank.program->get_node_count();
  for (const NodeIndex node : rank.program->get_roots()) {
    release_node(rank, node, *rank.program->get_node(node).operation, now);
  }
}

void GraphExecutor::end_iteration(Rank& rank, Picoseconds now) {
  rank.record.iterations.back().end = now;
  if (rank.record.iterations.size() < rank.layout->get_iteration_count()) {
    start_iteration(rank, now);
    return;
  }
  rank.is_open = false;
  --leaf_->progress.blocked_count;
  leaf_->progress.last_completion_time = std::max(leaf_->progress.last_completion_time, now);
  leaf_->graph_work.ended_blocks.push_back(rank.segment.traffic_block);
}

void GraphExecutor::account_time(Rank& rank, Picoseconds now) {
  const Picoseconds duration = now - std::exchange(rank.accounted_time, now);
  if (rank.running_compute_count != 0) {
    metrics::RankIteration& iteration = rank.record.iterations.back();
    iteration.compute += duration;
    iteration.overlap += rank.running_communication_count != 0 ? duration : Picoseconds{0};
  }
}

void GraphExecutor::release_node(Rank& rank, NodeIndex node, const graph::Operation& operation,
                                 Picoseconds now) {
  if (operation.is_communication()) {
    start_communication(rank, node, now);
  } else if (operation.stream == 0) {
    start_compute(rank, node, operation, now);
  } else {
    const std::uint16_t stream = rank.program->find_stream_index(operation.stream);
    std::vector<NodeIndex>& ready_nodes = rank.streams[stream].ready_nodes;
    ready_nodes.push_back(node);
    std::ranges::push_heap(ready_nodes, std::greater{});
    leaf_->graph_work.changed_streams.push_back(stream);
  }
}

void GraphExecutor::start_compute(Rank& rank, NodeIndex node, const graph::Operation& operation,
                                  Picoseconds now) {
  account_time(rank, now);
  ++rank.running_compute_count;
  if (metrics::NodeTimes* times = find_node_times(rank, node)) {
    times->start = now;
  }
  if (const Picoseconds duration = rank.layout->compute_duration(rank.segment.member, operation);
      duration.count() == 0) {
    leaf_->graph_work.ended_nodes.push_back(node);
  } else {
    add_event(rank, add_duration(now, duration), EventKind::kComputeEnd, node);
  }
}

void GraphExecutor::start_communication(Rank& rank, NodeIndex node, Picoseconds now) {
  account_time(rank, now);
  ++rank.running_communication_count;
  if (metrics::NodeTimes* times = find_node_times(rank, node)) {
    times->start = now;
  }
  const NodePart part = rank.layout->get_part({rank.segment.member, rank.get_iteration(), node});
  std::uint32_t remaining_count = part.get_send_count();
  for (std::uint32_t index = 0; index < part.get_receive_count(); ++index) {
    remaining_count += rank.is_delivered(part.position.get_receive_index(index)) ? 0 : 1;
  }
  // The extra count ends a node that has no unfinished transfer.
  rank.nodes.insert(node, {.remaining_count = remaining_count + 1, .is_running = 1});
  for (std::uint32_t index = 0; index < part.get_send_count(); ++index) {
    try_start_send(rank, part, index, now);
  }
  count_finished_transfer(rank, node);
}

void GraphExecutor::end_node(Rank& rank, NodeIndex node, Picoseconds now) {
  account_time(rank, now);
  const graph::Node ended = rank.program->get_node(node);
  if (ended.operation->is_communication()) {
    --rank.running_communication_count;
  } else {
    --rank.running_compute_count;
    if (const std::uint16_t stream = rank.program->find_stream_index(ended.operation->stream);
        stream != 0) {
      rank.streams[stream].is_busy = false;
      leaf_->graph_work.changed_streams.push_back(stream);
    }
  }
  if (metrics::NodeTimes* times = find_node_times(rank, node)) {
    times->end = now;
  }
  --rank.unfinished_node_count;
  for (const std::uint32_t distance : ended.successor_distances) {
    const NodeIndex index = node + distance;
    const graph::Node successor = rank.program->get_node(index);
    if (const auto count = static_cast<std::uint32_t>(successor.predecessor_distances.size());
        count > 1) {
      NodeState* state = rank.nodes.find(index);
      if (state == nullptr) {
        state = &rank.nodes.insert(index, {.remaining_count = count, .is_running = 0});
      }
      if (--state->remaining_count != 0) {
        continue;
      }
      rank.nodes.erase(index);
    }
    release_node(rank, index, *successor.operation, now);
  }
}

void GraphExecutor::deliver_transfer(Rank& rank, const workload::PartTransfer& receive,
                                     Picoseconds now) {
  const NodePart& part = receive.part;
  const std::uint32_t receive_index = part.position.get_receive_index(receive.index);
  rank.delivered_bits[receive_index / 64] |= std::uint64_t{1} << receive_index % 64;
  const NodeState* state = rank.nodes.find(part.instance.node);
  if (state == nullptr || state->is_running == 0 ||
      part.instance.iteration != rank.get_iteration()) {
    return;
  }
  const IndexRange sends = part.get_receive(receive.index).dependencies;
  for (std::uint32_t index = sends.begin; index < sends.end; ++index) {
    try_start_send(rank, part, index, now);
  }
  count_finished_transfer(rank, part.instance.node);
}

void GraphExecutor::try_start_send(Rank& rank, const NodePart& part, std::uint32_t index,
                                   Picoseconds now) {
  const Transfer send = part.get_send(index);
  // Receives mostly arrive in index order, so the last is the likeliest to be missing.
  for (std::uint32_t end = send.dependencies.end; end > send.dependencies.begin; --end) {
    if (!rank.is_delivered(part.position.get_receive_index(end - 1))) {
      return;
    }
  }
  if (rank.layout->is_intra_host(part.instance.rank, part.members[send.peer].rank)) {
    rank.record.intra_host_size += part.schedule.compute_payload_size(part.binding.member, index);
    send_inside_host(rank, part, send, now);
  } else {
    ++rank.released_write_count;
    leaf_->graph_work.released_writes.push_back(rank.segment.outgoing_begin +
                                                part.position.get_outgoing_index(index));
  }
}

void GraphExecutor::send_inside_host(Rank& rank, const NodePart& part, const Transfer& send,
                                     Picoseconds now) {
  const workload::GraphLayout& layout = *rank.layout;
  const Picoseconds end_time = add_duration(std::max(now, rank.intra_host_idle_time),
                                            layout.compute_intra_host_duration(send.size));
  rank.intra_host_idle_time = end_time;
  const workload::NodeInstance peer = layout.find_peer_instance(part, send.peer);
  const NicId destination = layout.get_nics()[peer.rank];
  leaf_->outbox.push_back(LeafMessage::make_intra_host_transfer(
      add_duration(end_time, layout.get_intra_host_latency()),
      leaf_->environment->topology->get_location(destination).leaf, destination,
      rank.segment.traffic_block, layout.get_position(peer).get_receive_index(send.peer_index)));
  ++leaf_->progress.open_count;
  if (end_time == now) {
    count_finished_transfer(rank, part.instance.node);
  } else {
    add_event(rank, end_time, EventKind::kIntraHostSendEnd, part.instance.node);
  }
}

void GraphExecutor::count_finished_transfer(Rank& rank, NodeIndex node) {
  if (--rank.nodes.find(node)->remaining_count == 0) {
    rank.nodes.erase(node);
    leaf_->graph_work.ended_nodes.push_back(node);
  }
}

}  // namespace spray::nic
