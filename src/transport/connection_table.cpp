#include "transport/connection_table.hpp"

namespace spray::transport {

std::uint32_t ConnectionTable::add_connection(const SendConnection& connection) {
  Entry& entry = entries_.emplace_back();
  entry.peer = connection.paths.peer;
  entry.index = pool_.allocate();
  pool_[entry.index] = connection;
  return indices_.insert_last(entries_);
}

SendConnection ConnectionTable::expand_entry(const Entry& entry) {
  SendConnection connection;
  connection.writes = WriteQueue(entry.sequence, entry.index);
  connection.incarnation = entry.incarnation;
  connection.paths = {.peer = entry.peer,
                      .leaf = entry.leaf,
                      .advertised_planes = entry.advertised_planes,
                      .links = entry.links,
                      .rtt = entry.rtt,
                      .slack = entry.slack,
                      .has_many_senders = entry.has_many_senders};
  connection.liveness.restart_timeouts(entry.answer_time);
  connection.next_plane = entry.next_plane;
  connection.turn_slot_count = entry.turn_slot_count;
  connection.leaf_plane_count = entry.leaf_plane_count;
  connection.is_uplink_paced = entry.is_uplink_paced;
  connection.is_starting = entry.is_starting;
  connection.awaits_first_ack = entry.awaits_first_ack;
  connection.has_unhinted_write = entry.has_unhinted_write;
  return connection;
}

void ConnectionTable::try_pack(std::uint32_t index) {
  // Fewer connections have little to save, and are mostly in flight.
  constexpr std::size_t kMinPackedCount = 32;
  const std::uint32_t pool_index = get_pool_index(index);
  const SendConnection& connection = pool_[pool_index];
  if (entries_.size() < kMinPackedCount || !connection.writes.is_quiescent()) {
    return;
  }
  const Entry entry = {.answer_time = connection.liveness.last_answer_time,
                       .index = connection.writes.get_current_index(),
                       .sequence = connection.writes.get_next_sequence(),
                       .incarnation = connection.incarnation,
                       .peer = connection.paths.peer,
                       .leaf = connection.paths.leaf,
                       .advertised_planes = connection.paths.advertised_planes,
                       .links = connection.paths.links,
                       .rtt = connection.paths.rtt,
                       .slack = connection.paths.slack,
                       .next_plane = connection.next_plane,
                       .turn_slot_count = connection.turn_slot_count,
                       .leaf_plane_count = connection.leaf_plane_count,
                       .is_packed = true,
                       .is_uplink_paced = connection.is_uplink_paced,
                       .is_starting = connection.is_starting,
                       .awaits_first_ack = connection.awaits_first_ack,
                       .has_unhinted_write = connection.has_unhinted_write,
                       .has_many_senders = connection.paths.has_many_senders};
  SendConnection expanded = expand_entry(entry);
  expanded.writes = connection.writes;
  if (expanded == connection) {
    entries_[index] = entry;
    pool_.release(pool_index);
  }
}

SendConnection ConnectionTable::get_copy(std::uint32_t index) const {
  const Entry& entry = entries_[index];
  return entry.is_packed ? expand_entry(entry) : pool_[entry.index];
}

}  // namespace spray::transport
