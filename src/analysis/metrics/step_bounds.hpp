#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "analysis/metrics/graph_bounds.hpp"
#include "analysis/metrics/resource_bound.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::metrics {

// Lower bounds on the times of one step's writes, under one set of faults. Times are offsets in the
// step, and kNever if a write cannot be posted or end. Thread-safe once the release times are set.
class StepBounds {
 public:
  // The last round of a ring.
  struct RingEnd {
    NicId source;
    NicId destination;
    EndTimes times;
  };

  // The references must outlive the object. At first no write waits for a block or a trigger.
  StepBounds(const Scenario& scenario, const Topology& topology, const workload::TrafficPlan& plan,
             std::uint32_t step, StepFaults faults);

  [[nodiscard]] const Scenario& get_scenario() const { return *scenario_; }
  [[nodiscard]] const Topology& get_topology() const { return *topology_; }
  [[nodiscard]] const workload::TrafficPlan& get_plan() const { return *plan_; }
  [[nodiscard]] std::uint32_t get_step() const { return step_; }
  [[nodiscard]] const StepFaults& get_faults() const { return faults_; }
  [[nodiscard]] bool has_faults() const { return !faults_.faults.empty(); }
  // Whether a fault covers a port of `nic`, other than one of a whole plane.
  [[nodiscard]] bool has_port_fault(NicId nic) const;

  // `times`: when the predecessors of the block end, for each of its members.
  void set_ready_times(std::uint32_t traffic_block, std::vector<Picoseconds> times);
  // `times`: when the trigger releases each row of the block's list.
  void set_trigger_times(std::uint32_t traffic_block, std::vector<Picoseconds> times);

  // Bounds the nodes of a graph block, from its ready times on.
  void propagate_graph(std::uint32_t traffic_block);
  // Null before propagate_graph.
  [[nodiscard]] const GraphBounds* find_graph_bounds(std::uint32_t traffic_block) const {
    return graphs_[traffic_block].get();
  }

  // The earliest post of `write`, whatever the window and the post interval are.
  [[nodiscard]] Picoseconds get_release_time(const workload::PlannedWrite& write) const;

  [[nodiscard]] ResourceTimeline make_timeline(const Resource& resource) const {
    return {*scenario_, *topology_, faults_, resource};
  }
  [[nodiscard]] Demand make_demand(const workload::PlannedWrite& write, Picoseconds start) const;

  // When `write`, posted at `start`, ends if it has the resource of `timeline` to itself.
  [[nodiscard]] EndTimes bound_write(const workload::PlannedWrite& write, Picoseconds start,
                                     ResourceTimeline& timeline) const;
  // The same without faults, in constant time.
  [[nodiscard]] EndTimes bound_unloaded_write(const workload::PlannedWrite& write,
                                              Picoseconds start) const;

  // These set `demands` to those of `writes`, which are one NIC's in one block, in index order. No
  // demand starts before `min_start`.
  void make_outgoing_demands(std::span<const workload::PlannedWrite> writes, Picoseconds min_start,
                             std::vector<Demand>& demands) const;
  void make_incoming_demands(std::span<const workload::PlannedWrite> writes, Picoseconds min_start,
                             std::vector<Demand>& demands) const;

  // Follows the data of a ring from a NIC's `first_write`, posted at `start`, through every round.
  [[nodiscard]] RingEnd follow_ring(const workload::PlannedWrite& first_write,
                                    Picoseconds start) const;

 private:
  const Scenario* scenario_;
  const Topology* topology_;
  const workload::TrafficPlan* plan_;
  std::uint32_t step_;
  StepFaults faults_;
  // By traffic block; empty for a block that does not wait.
  std::vector<std::vector<Picoseconds>> ready_times_;
  std::vector<std::vector<Picoseconds>> trigger_times_;
  std::vector<std::shared_ptr<const GraphBounds>> graphs_;
};

}  // namespace spray::metrics
