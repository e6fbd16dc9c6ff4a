#include "analysis/metrics/chain_index.hpp"

#include <algorithm>
#include <utility>

#include "sim/workload/trigger_table.hpp"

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

std::optional<WriteEvent> ChainIndex::find_predecessor_event(std::uint32_t traffic_block,
                                                             NicId nic) {
  const auto [entry, is_new] = predecessor_events_.try_emplace({traffic_block, nic});
  std::optional<WriteEvent>& last = entry->second;
  if (!is_new) {
    return last;
  }
  for (const std::uint32_t predecessor : plan_->get_config(traffic_block).predecessors) {
    const auto* segment = plan_->find_segment(nic, predecessor);
    if (segment == nullptr || plan_->get_config(predecessor).has_graph()) {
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

std::vector<ChainIndex::Activations> ChainIndex::list_activations(
    std::uint32_t traffic_block) const {
  std::vector<Activations> triggers(plan_->get_config(traffic_block).trigger_count);
  for (const NicId nic : plan_->get_members(traffic_block)) {
    for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
      for (const WriteEvent& event :
           list_events(plan_->get_segment(nic, traffic_block), direction)) {
        const std::uint32_t trigger = event.is_completion ? event.write.row->send_done_trigger
                                                          : event.write.row->receive_done_trigger;
        if (trigger != kNoTrigger) {
          triggers[trigger].events.push_back(event);
        }
      }
    }
  }
  for (auto& [events, indexes_by_nic] : triggers) {
    std::ranges::stable_sort(events, {}, &WriteEvent::get_time);
    for (std::size_t index = 0; index < events.size(); ++index) {
      const WriteEvent& event = events[index];
      indexes_by_nic.emplace_back(
          event.is_completion ? event.write.source : event.write.destination, index);
    }
    std::ranges::sort(indexes_by_nic);
  }
  return triggers;
}

// A NIC observes its own activations at once, and the others a round trip later. This selects from
// the merge of those two sequences without building it.
WriteEvent ChainIndex::find_activation(const PlannedWrite& write) {
  std::vector<Activations>& triggers = activations_[write.traffic_block];
  if (triggers.empty()) {
    triggers = list_activations(write.traffic_block);
  }
  const EventList& events = triggers[write.row->start_trigger].events;
  const auto own =
      std::ranges::equal_range(triggers[write.row->start_trigger].indexes_by_nic, write.source, {},
                               &std::pair<NicId, std::size_t>::first);
  using Entry = std::pair<NicId, std::size_t>;
  const auto get_position = [&](const Entry& entry) {
    return static_cast<std::size_t>(&entry - &*own.begin());
  };
  const auto count_own_events = [&](auto precedes) {
    return static_cast<std::size_t>(std::ranges::partition_point(own, precedes) - own.begin());
  };
  const Picoseconds round_trip = topology_->get_config().get_unloaded_round_trip();
  // The events that the NIC observes before its own `entry`.
  const auto count_earlier_events = [&](const Entry& entry) {
    const auto arrived_count = static_cast<std::size_t>(
        std::ranges::lower_bound(events, events[entry.second].get_time() - round_trip, {},
                                 &WriteEvent::get_time) -
        events.begin());
    return get_position(entry) + arrived_count -
           count_own_events([&](const Entry& other) { return other.second < arrived_count; });
  };

  const std::size_t rank = write.row->required_activations - 1;
  const std::size_t own_count =
      count_own_events([&](const Entry& entry) { return count_earlier_events(entry) < rank; });
  if (const auto next = own.begin() + static_cast<std::ptrdiff_t>(own_count);
      next != own.end() && count_earlier_events(*next) == rank) {
    return events[next->second];
  }
  const std::size_t remote_rank = rank - own_count;
  WriteEvent event = events.at(remote_rank + count_own_events([&](const Entry& entry) {
                                 return entry.second - get_position(entry) <= remote_rank;
                               }));
  event.transit_time = round_trip;
  return event;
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
  if (workload::has_start_trigger(write)) {
    return find_activation(write);
  }
  const std::uint32_t ordinal = write.outgoing_index - segment.outgoing_begin;
  if (block.window == 0 || ordinal < block.window) {
    return std::nullopt;
  }
  EventList& completions = window_completions_[{write.traffic_block, write.source}];
  if (completions.empty()) {
    completions = list_events(segment, EdgeDirection::kOutgoing);
    std::ranges::stable_sort(completions, {}, &WriteEvent::get_time);
  }
  return completions.at(ordinal - block.window);
}

}  // namespace spray::metrics
