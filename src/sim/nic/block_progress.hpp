#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/workload/traffic_plan.hpp"

namespace spray::nic {

// Tracks the `after` dependencies and the windows of one NIC's traffic blocks during a step. Holds
// no state if the scenario has neither.
class BlockProgress {
 public:
  using Segment = workload::TrafficPlan::Segment;

  // `plan` must outlive the object.
  BlockProgress(const workload::TrafficPlan& plan, NicId nic);

  void start_step(std::uint32_t step);

  // When the last predecessor of `traffic_block` ended on this NIC: 0 if the NIC has no write in
  // any of them, and kNever while one is unfinished.
  [[nodiscard]] Picoseconds get_ready_time(std::uint32_t traffic_block) const;

  // Whether `traffic_block` has successors, and ended on this NIC at `time`.
  [[nodiscard]] bool has_ended_at(std::uint32_t traffic_block, Picoseconds time) const {
    return !states_.empty() && !plan_->get_successors(traffic_block).empty() &&
           states_[get_index(plan_->get_segment(nic_, traffic_block))].end_time == time;
  }

  // Counts a delivery to the NIC or a successful completion at it. Of a graph, only the end of the
  // rank counts. Returns the segments that have become ready.
  std::vector<Segment> count_finished_write(std::uint32_t traffic_block, Picoseconds now);

  // Counts a completion with any outcome. Returns the outgoing index of the write that enters the
  // block's window.
  std::optional<std::uint32_t> advance_window(std::uint32_t traffic_block);

  // Includes the ready times that the ideal time keeps.
  static std::uint64_t estimate_memory_size(const workload::TrafficPlan& plan, NicId nic) {
    return plan.has_block_progress()
               ? plan.get_segments(nic).size() * (sizeof(State) + 2 * sizeof(Picoseconds))
               : 0;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(states_);
  }

 private:
  struct State {
    Picoseconds ready_time{0};
    Picoseconds end_time = kNever;
    std::uint64_t unfinished_write_count = 0;  // In both directions.
    std::uint32_t unfinished_predecessor_count = 0;
    std::uint32_t window_end = 0;  // The first outgoing index that has not entered the window.
  };

  [[nodiscard]] std::uint32_t count_awaited_events(const Segment& segment) const;
  [[nodiscard]] std::size_t get_index(const Segment& segment) const;

  const workload::TrafficPlan* plan_;
  NicId nic_;
  std::vector<State> states_;  // By the index among the NIC's segments.
};

}  // namespace spray::nic
