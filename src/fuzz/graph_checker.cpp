#include "fuzz/graph_checker.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "analysis/metrics/chain_index.hpp"
#include "analysis/metrics/critical_path.hpp"
#include "base/error.hpp"

namespace spray::fuzz {
namespace {

using graph::NodeIndex;
using metrics::NodeTimes;

class RankChecker {
 public:
  RankChecker(const engine::Model& model, const metrics::ResultChunk& chunk,
              const metrics::RankRecord& record)
      : plan_(&model.environment.plan),
        layout_(plan_->find_graph_layout(record.traffic_block)),
        program_(&layout_->get_graph().get_program(record.rank)),
        record_(&record),
        index_(model.topology, *plan_, chunk),
        step_(chunk.step),
        has_pause_(std::ranges::count(model.scenario.faults, FaultKind::kPause, &Fault::kind) !=
                   0) {}

  void check_rank() {
    for (instance_ = {record_->rank, 0, 0}; instance_.iteration < record_->iterations.size();
         ++instance_.iteration) {
      const metrics::RankIteration& iteration = record_->iterations[instance_.iteration];
      Picoseconds end = iteration.start;
      for (instance_.node = 0; instance_.node < program_->get_node_count(); ++instance_.node) {
        check_start(iteration.start);
        if (get_times(instance_.node).end != kNever) {
          check_end();
        }
        end = std::max(end, get_times(instance_.node).end);
      }
      require(iteration.end == end, "an iteration does not end with its last node");
      require(instance_.iteration == 0 ||
                  iteration.start == record_->iterations[instance_.iteration - 1].end,
              "an iteration does not start at the previous one's end");
    }
  }

 private:
  void require(bool condition, std::string_view problem) const {
    if (!condition) {
      throw RunError(fmt::format("{}: step {}, traffic block {}, rank {}, iteration {}, node {}",
                                 problem, step_, record_->traffic_block, instance_.rank,
                                 instance_.iteration, instance_.node));
    }
  }

  [[nodiscard]] NodeTimes get_times(NodeIndex node) const {
    return record_->nodes.at(instance_.iteration * program_->get_node_count() + node);
  }

  void check_start(Picoseconds ready_time) const {
    const graph::Node node = program_->get_node(instance_.node);
    for (const std::uint32_t distance : node.predecessor_distances) {
      ready_time = std::max(ready_time, get_times(instance_.node - distance).end);
    }
    const NodeTimes times = get_times(instance_.node);
    require(times.start >= ready_time, "a node started before its predecessors had ended");
    Picoseconds stream_wait{0};
    for (NodeIndex index = 0; index < program_->get_node_count(); ++index) {
      if (const NodeTimes other = get_times(index);
          index != instance_.node && node.operation->stream != 0 && other.start != kNever &&
          times.start != kNever &&
          program_->get_node(index).operation->stream == node.operation->stream) {
        require(other.end <= times.start || other.start >= times.end,
                "two nodes of a stream overlap");
        stream_wait += std::clamp(other.end, ready_time, times.start) -
                       std::clamp(other.start, ready_time, times.start);
      }
    }
    require(times.start - ready_time == stream_wait ||
                (times.start == kNever && record_->crash_time != kNever),
            "a node started late");
    require(times.end == kNever || times.end <= record_->crash_time,
            "a node ended after its rank's crash");
  }

  void check_end() const {
    const graph::Operation& operation = *program_->get_node(instance_.node).operation;
    const NodeTimes times = get_times(instance_.node);
    Picoseconds end = times.start;
    bool is_exact = !has_pause_;
    if (operation.is_communication()) {
      const workload::NodePart part = layout_->get_part(instance_);
      end = find_last_delivery(part, {0, part.get_receive_count()});
      for (std::uint32_t index = 0; index < part.get_send_count(); ++index) {
        const Transfer send = part.get_send(index);
        if (layout_->is_intra_host(instance_.rank, part.members[send.peer].rank)) {
          is_exact = is_exact && plan_->get_config(record_->traffic_block).intra_host_rate == 0;
          continue;
        }
        const auto event = index_.find_event(
            plan_->get_outgoing_write(
                step_, get_nic(),
                get_segment().outgoing_begin + part.position.get_outgoing_index(index)),
            /*is_completion=*/true);
        require(event.has_value(), "a node ended although its write failed");
        require(event->write.size == send.size &&
                    event->write.destination == layout_->get_nics()[part.members[send.peer].rank],
                "a write differs from its collective's schedule");
        const Picoseconds release_time = find_last_delivery(part, send.dependencies);
        require(release_time == kNever || event->record.post_time >= release_time,
                "a write was posted before the receives that it waits for");
        end = std::max(end, event->get_time());
      }
    } else {
      end += layout_->compute_duration(instance_.rank, operation);
    }
    require(end == kNever || (is_exact ? times.end == end : times.end >= end),
            "a node does not end with its work");
  }

  // At least the node's start. kNever if one was delivered although it failed, and has no record.
  [[nodiscard]] Picoseconds find_last_delivery(const workload::NodePart& part,
                                               IndexRange receives) const {
    Picoseconds time = get_times(instance_.node).start;
    for (std::uint32_t index = receives.begin; index < receives.end; ++index) {
      if (layout_->is_intra_host(instance_.rank, part.members[part.get_receive(index).peer].rank)) {
        const auto delivery = std::ranges::find(record_->intra_host_deliveries,
                                                part.position.get_receive_index(index),
                                                &metrics::IntraHostDelivery::receive_index);
        require(delivery != record_->intra_host_deliveries.end(),
                "a node ended before a transfer inside its host");
        time = std::max(time, delivery->time);
      } else {
        const auto event = index_.find_event(
            plan_->get_incoming_write(
                step_, get_nic(),
                get_segment().incoming_begin + part.position.get_incoming_index(index)),
            /*is_completion=*/false);
        time = std::max(time, event.has_value() ? event->get_time() : kNever);
      }
    }
    return time;
  }

  [[nodiscard]] NicId get_nic() const { return layout_->get_nics()[record_->rank]; }
  [[nodiscard]] const workload::TrafficPlan::Segment& get_segment() const {
    return plan_->get_segment(get_nic(), record_->traffic_block);
  }

  const workload::TrafficPlan* plan_;
  const workload::GraphLayout* layout_;
  const graph::Program* program_;
  const metrics::RankRecord* record_;
  metrics::ChainIndex index_;
  std::uint32_t step_;
  bool has_pause_;
  workload::NodeInstance instance_{};
};

void check_critical_path(const engine::Model& model, const metrics::ResultChunk& chunk) {
  metrics::WriteTotals step;
  for (const auto& [traffic_block, writes] : chunk.totals.blocks) {
    step.merge(writes);
  }
  if (step.get_ok_count() != step.get_write_count()) {
    return;
  }
  Picoseconds sum{0};
  for (const metrics::PathBlock& block :
       metrics::trace_critical_path(model.scenario, model.topology, model.environment.plan, chunk)
           .blocks) {
    const metrics::PathTimes& times = block.times;
    for (const Picoseconds time :
         {times.start_delay, times.compute, times.intra_host, times.posting, times.wire,
          times.latency, times.queueing, times.faults, times.unattributed}) {
      sum += std::chrono::abs(time);
    }
  }
  if (sum != step.slowest_time) {
    throw RunError(fmt::format("the critical path of step {} has {} ps of its {} ps", chunk.step,
                               sum.count(), step.slowest_time.count()));
  }
}

}  // namespace

void check_graph_records(const engine::Model& model, const metrics::ResultChunk& chunk) {
  if (chunk.graphs.empty()) {
    return;
  }
  for (const metrics::LeafRows& rows : chunk.rows) {
    for (const metrics::RankRecord& record : rows.ranks) {
      RankChecker(model, chunk, record).check_rank();
    }
  }
  check_critical_path(model, chunk);
}

}  // namespace spray::fuzz
