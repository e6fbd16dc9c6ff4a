#include "analysis/metrics/graph_path.hpp"

#include <algorithm>
#include <bit>

#include "analysis/metrics/path_latency.hpp"

namespace spray::metrics {

using workload::EdgeDirection;
using workload::NodeInstance;
using workload::NodePart;

GraphPath::GraphPath(const workload::TrafficPlan& plan, const ChainIndex& index, std::uint32_t step,
                     std::uint32_t traffic_block)
    : plan_(&plan),
      index_(&index),
      layout_(plan.find_graph_layout(traffic_block)),
      step_(step),
      traffic_block_(traffic_block),
      records_(layout_->get_nics().size()) {}

NodeTimes GraphPath::get_times(NodeInstance instance) const {
  return records_[instance.rank]->nodes[layout_->get_instance_index(instance)];
}

graph::Rank GraphPath::trace_rank(graph::Rank rank, GraphPathVisitor& visitor) {
  std::optional<NodeInstance> ended = find_last_node(rank, layout_->get_iteration_count() - 1);
  while (ended.has_value()) {
    const NodeInstance started = trace_node(*ended, visitor);
    rank = started.rank;
    ended = find_start_cause(started);
    if (!ended.has_value() && started.iteration != 0) {
      ended = find_last_node(rank, started.iteration - 1);
    }
  }
  return rank;
}

std::optional<NodeInstance> GraphPath::find_last_node(graph::Rank rank,
                                                      std::uint32_t iteration) const {
  for (graph::NodeIndex end = layout_->get_graph().get_program(rank).get_node_count(); end > 0;
       --end) {
    if (const NodeInstance instance{rank, iteration, end - 1};
        get_times(instance).end == records_[rank]->iterations[iteration].end) {
      return instance;
    }
  }
  return std::nullopt;
}

std::optional<NodeInstance> GraphPath::find_start_cause(NodeInstance instance) {
  const graph::Program& program = layout_->get_graph().get_program(instance.rank);
  const graph::Node node = program.get_node(instance.node);
  const RankRecord& record = *records_[instance.rank];
  const Picoseconds start = get_times(instance).start;
  if (start == record.iterations[instance.iteration].start) {
    return std::nullopt;
  }
  for (const std::uint32_t distance : node.predecessor_distances) {
    const NodeInstance predecessor{instance.rank, instance.iteration, instance.node - distance};
    if (get_times(predecessor).end == start) {
      return predecessor;
    }
  }
  // It waited for its stream.
  const auto [entry, is_new] = stream_ends_.try_emplace(instance.rank);
  for (std::uint32_t index = 0; is_new && index < record.nodes.size(); ++index) {
    const graph::Operation& operation =
        *program.get_node(index % program.get_node_count()).operation;
    if (const NodeTimes times = record.nodes[index];
        !operation.is_communication() && times.end != times.start) {
      entry->second[{operation.stream, times.end}] = index;
    }
  }
  return NodeInstance{instance.rank, instance.iteration,
                      entry->second.at({node.operation->stream, start}) % program.get_node_count()};
}

NodeInstance GraphPath::trace_node(NodeInstance instance, GraphPathVisitor& visitor) {
  const NodeTimes times = get_times(instance);
  const NicId nic = layout_->get_nics()[instance.rank];
  const graph::Operation& operation =
      *layout_->get_graph().get_program(instance.rank).get_node(instance.node).operation;
  if (!operation.is_communication()) {
    const Picoseconds duration = layout_->compute_duration(instance.rank, operation);
    visitor.add_compute(duration);
    visitor.add_pause(nic, times.end, times.end - times.start - duration);
    return instance;
  }
  if (times.end == times.start) {
    return instance;
  }
  const NodePart part = layout_->get_part(instance);
  std::optional<TransferEvent> event;
  find_last_delivery(part, {0, part.get_receive_count()}, times.start, event);
  for (std::uint32_t send = 0; send < part.get_send_count(); ++send) {
    if (TransferEvent end = find_send_event(part, send, /*is_completion=*/true);
        !event.has_value() || end.time > event->time) {
      event = end;
    }
  }
  visitor.add_pause(nic, times.end, times.end - event.value().time);
  for (;;) {
    const NodePart sender = layout_->get_part(event->sender);
    const Picoseconds start = get_times(event->sender).start;
    std::optional<TransferEvent> release;
    find_last_delivery(sender, sender.get_send(event->send).dependencies, start, release);
    const Picoseconds release_time = release.has_value() ? release->time : start;
    if (event->write.has_value()) {
      visitor.add_graph_write(*event->write, release_time);
    } else {
      visitor.add_intra_host_transfer(event->time - release_time);
    }
    if (!release.has_value()) {
      return event->sender;
    }
    event = release;
  }
}

void GraphPath::find_last_delivery(const NodePart& part, IndexRange receives, Picoseconds min_time,
                                   std::optional<TransferEvent>& last) const {
  for (std::uint32_t index = receives.begin; index < receives.end; ++index) {
    const Transfer receive = part.get_receive(index);
    const TransferEvent event =
        find_send_event(layout_->get_part(layout_->find_peer_instance(part, receive.peer)),
                        receive.peer_index, /*is_completion=*/false);
    if (event.time > (last.has_value() ? last->time : min_time)) {
      last = event;
    }
  }
}

GraphPath::TransferEvent GraphPath::find_send_event(const NodePart& part, std::uint32_t send,
                                                    bool is_completion) const {
  TransferEvent event{part.instance, send, Picoseconds{0}};
  const Transfer transfer = part.get_send(send);
  const NodeInstance peer = layout_->find_peer_instance(part, transfer.peer);
  if (layout_->is_intra_host(part.instance.rank, peer.rank)) {
    const IntraHostDelivery& delivery = find_intra_host_delivery(
        peer.rank, layout_->get_position(peer).get_receive_index(transfer.peer_index));
    event.time =
        is_completion ? delivery.due_time - layout_->get_intra_host_latency() : delivery.time;
    return event;
  }
  const NicId nic = layout_->get_nics()[part.instance.rank];
  event.write = index_->find_event(
      plan_->get_outgoing_write(step_, nic,
                                plan_->get_segment(nic, traffic_block_).outgoing_begin +
                                    part.position.get_outgoing_index(send)),
      is_completion);
  event.time = event.write.value().get_time();
  return event;
}

const IntraHostDelivery& GraphPath::find_intra_host_delivery(graph::Rank rank,
                                                             std::uint32_t receive_index) const {
  return *std::ranges::lower_bound(records_[rank]->intra_host_deliveries, receive_index, {},
                                   &IntraHostDelivery::receive_index);
}

std::uint64_t GraphPath::sum_concurrent_size(const Scenario& scenario, const Topology& topology,
                                             const WriteEvent& event, Picoseconds release_time,
                                             EdgeDirection direction) {
  const NicId nic =
      direction == EdgeDirection::kOutgoing ? event.write.source : event.write.destination;
  const auto [entry, is_new] = posted_writes_.try_emplace({nic, direction});
  std::vector<PostedWrite>& writes = entry->second;
  if (is_new) {
    for (const WriteEvent& other :
         index_->list_events(plan_->get_segment(nic, traffic_block_), direction)) {
      writes.push_back({other.record.post_time, other.record.delivery_time, other.write.size});
    }
    std::ranges::sort(writes, {}, &PostedWrite::delivery_time);
  }
  const Picoseconds first_arrival =
      release_time + get_data_latency(scenario, topology.get_distance(event.write.source,
                                                                      event.write.destination));
  const double bytes_per_picosecond = std::popcount(topology.get_location(nic).plane_mask) *
                                      scenario.fabric.link_rate.get_bytes_per_picosecond();
  std::uint64_t size = 0;
  for (auto write =
           std::ranges::lower_bound(writes, first_arrival, {}, &PostedWrite::delivery_time);
       write != writes.end() && write->delivery_time <= event.record.delivery_time; ++write) {
    const std::uint64_t wire_size = get_wire_size(write->size, scenario.transport.mtu);
    const auto max_size = static_cast<std::uint64_t>(
        bytes_per_picosecond * static_cast<double>((write->delivery_time - first_arrival).count()));
    size += write->post_time >= release_time ? wire_size : std::min(wire_size, max_size);
  }
  return size;
}

}  // namespace spray::metrics
