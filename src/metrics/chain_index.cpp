#include "metrics/chain_index.hpp"

#include <algorithm>
#include <utility>

#include "workload/trigger_table.hpp"

namespace spray::metrics {

using workload::EdgeDirection;
using workload::PlannedWrite;

std::optional<WriteEvent> ChainIndex::find_event(const PlannedWrite& write,
                                                 bool is_completion) const {
  const std::vector<ChainRecord>& records =
      chunk_->rows.at(topology_->get_location(write.destination).leaf).chain_records;
  const auto get_key = [](const auto& value) {
    return std::pair(value.destination, value.incoming_index);
  };
  const auto record = std::ranges::lower_bound(records, get_key(write), {}, get_key);
  if (record == records.end() || get_key(*record) != get_key(write)) {
    return std::nullopt;
  }
  return WriteEvent{write, *record, is_completion};
}

ChainIndex::EventList ChainIndex::list_events(const workload::TrafficPlan::Segment& segment,
                                              EdgeDirection direction) const {
  std::vector<PlannedWrite> writes;
  plan_->list_writes(chunk_->step, segment, direction, writes);
  EventList events;
  for (const PlannedWrite& write : writes) {
    if (const auto event = find_event(write, direction == EdgeDirection::kOutgoing)) {
      events.push_back(*event);
    }
  }
  return events;
}

std::optional<WriteEvent> ChainIndex::find_predecessor_event(const PlannedWrite& write) const {
  std::optional<WriteEvent> last;
  for (const std::uint32_t predecessor : plan_->get_config(write.traffic_block).predecessors) {
    const auto* segment = plan_->find_segment(write.source, predecessor);
    if (segment == nullptr) {
      continue;
    }
    for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
      for (const WriteEvent& event : list_events(*segment, direction)) {
        if (!last || event.get_time() > last->get_time()) {
          last = event;
        }
      }
    }
  }
  return last;
}

ChainIndex::EventList ChainIndex::list_activations(const PlannedWrite& write) {
  std::vector<EventList>& activations = activations_[write.traffic_block];
  const auto add_events = [&](const EventList& events) {
    for (const WriteEvent& event : events) {
      const std::uint32_t trigger = event.is_completion ? event.write.row->send_done_trigger
                                                        : event.write.row->receive_done_trigger;
      if (trigger != kNoTrigger) {
        activations[trigger].push_back(event);
      }
    }
  };
  if (activations.empty()) {
    activations.resize(plan_->get_config(write.traffic_block).trigger_count);
    for (const NicId nic : plan_->get_members(write.traffic_block)) {
      const auto& segment = plan_->get_segment(nic, write.traffic_block);
      add_events(list_events(segment, EdgeDirection::kOutgoing));
      add_events(list_events(segment, EdgeDirection::kIncoming));
    }
  }
  EventList events = activations[write.row->start_trigger];
  for (WriteEvent& event : events) {
    if ((event.is_completion ? event.write.source : event.write.destination) != write.source) {
      event.transit_time = topology_->get_config().get_unloaded_round_trip();
    }
  }
  return events;
}

std::optional<WriteEvent> ChainIndex::find_release_event(const PlannedWrite& write) {
  const TrafficBlock& block = plan_->get_config(write.traffic_block);
  const auto& segment = plan_->get_segment(write.source, write.traffic_block);
  if (write.round != 0) {
    return find_event(
        plan_->get_incoming_write(chunk_->step, write.source,
                                  segment.incoming_begin + write.round * block.write_count - 1),
        /*is_completion=*/false);
  }
  const bool has_trigger = workload::has_start_trigger(write);
  const std::uint32_t ordinal = write.outgoing_index - segment.outgoing_begin;
  if (!has_trigger && (block.window == 0 || ordinal < block.window)) {
    return std::nullopt;
  }
  const std::tuple key(write.traffic_block, write.source,
                       has_trigger ? write.row->start_trigger : kNoTrigger);
  if (releases_.empty() || key != releases_key_) {
    releases_key_ = key;
    releases_ =
        has_trigger ? list_activations(write) : list_events(segment, EdgeDirection::kOutgoing);
    std::ranges::stable_sort(releases_, {}, &WriteEvent::get_observed_time);
  }
  return releases_.at(has_trigger ? write.row->required_activations - 1 : ordinal - block.window);
}

}  // namespace spray::metrics
