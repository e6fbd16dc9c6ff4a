#include "sim/nic/block_progress.hpp"

namespace spray::nic {

BlockProgress::BlockProgress(const workload::TrafficPlan& plan, NicId nic)
    : plan_(&plan),
      nic_(nic),
      states_(plan.has_block_progress() ? plan.get_segments(nic).size() : 0) {}

void BlockProgress::start_step(std::uint32_t step) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const Segment& segment = plan_->get_segments(nic_)[index];
    const TrafficBlock& block = plan_->get_config(segment.traffic_block);
    State& state = states_[index];
    state = {.unfinished_write_count = count_awaited_events(segment),
             .window_end =
                 block.window == 0 ? segment.outgoing_end : segment.outgoing_begin + block.window};
    for (const std::uint32_t predecessor : block.predecessors) {
      const Segment* awaited = plan_->find_segment(nic_, predecessor);
      if (awaited != nullptr && count_awaited_events(*awaited) != 0 &&
          plan_->is_posted(step, predecessor)) {
        ++state.unfinished_predecessor_count;
        state.ready_time = kNever;
      }
    }
  }
}

Picoseconds BlockProgress::get_ready_time(std::uint32_t traffic_block) const {
  return states_.empty() ? Picoseconds{0}
                         : states_[get_index(plan_->get_segment(nic_, traffic_block))].ready_time;
}

std::vector<BlockProgress::Segment> BlockProgress::count_finished_write(std::uint32_t traffic_block,
                                                                        Picoseconds now) {
  std::vector<Segment> ready_segments;
  if (states_.empty() ||
      --states_[get_index(plan_->get_segment(nic_, traffic_block))].unfinished_write_count != 0) {
    return ready_segments;
  }
  states_[get_index(plan_->get_segment(nic_, traffic_block))].end_time = now;
  for (const std::uint32_t successor : plan_->get_successors(traffic_block)) {
    const Segment* segment = plan_->find_segment(nic_, successor);
    if (segment != nullptr && --states_[get_index(*segment)].unfinished_predecessor_count == 0) {
      states_[get_index(*segment)].ready_time = now;
      ready_segments.push_back(*segment);
    }
  }
  return ready_segments;
}

std::optional<std::uint32_t> BlockProgress::advance_window(std::uint32_t traffic_block) {
  if (states_.empty()) {
    return std::nullopt;
  }
  const Segment& segment = plan_->get_segment(nic_, traffic_block);
  std::uint32_t& window_end = states_[get_index(segment)].window_end;
  return window_end < segment.outgoing_end ? std::optional(window_end++) : std::nullopt;
}

std::uint32_t BlockProgress::count_awaited_events(const Segment& segment) const {
  return plan_->get_config(segment.traffic_block).has_graph() ? 1 : segment.get_write_count();
}

std::size_t BlockProgress::get_index(const Segment& segment) const {
  return &segment - plan_->get_segments(nic_).data();
}

}  // namespace spray::nic
