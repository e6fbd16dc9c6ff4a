#include "transport/sender.hpp"

#include <utility>

namespace spray::transport {
namespace {

void report_completion(NicContext& nic, const SendConnection& connection, const QueuedWrite& write,
                       WriteStatus status) {
  nic.completions.append() = {.kind = CompletionKind::kSend,
                              .status = status,
                              .peer = connection.paths.peer,
                              .incarnation = connection.incarnation,
                              .immediate = 0,
                              .context = write.context,
                              .size = write.size};
}

}  // namespace

void Sender::reserve_connections(std::uint32_t count) {
  connections_.reserve(count);
  connection_indices_.reserve(count);
  // A few peers have a second write, which must not double the pool.
  writes_.reserve(count + count / 64 + 1);
  posted_writes_.reserve(count);
}

std::uint32_t Sender::post_write(NicContext& nic, const WriteRequest& request, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const std::uint32_t index = open_connection(nic, request.destination);
  SendConnection& connection = connections_[index];
  if (connection.writes.is_empty()) {
    connection.liveness.restart_timeouts(now);
  }
  const std::uint32_t packet_count = profile.count_packets(request.size);
  add_backlog(nic, connection, request.size + std::uint64_t{packet_count} * kHeaderSize);
  posted_writes_.push_back({.peer_offset = request.destination - nic.id,
                            .write_index = connection.writes.push(writes_, request, packet_count),
                            .started_connection = connection.is_scheduled ? kNoIndex : index});
  connection.is_scheduled = true;
  wake_transmission();
  return connection.incarnation;
}

std::uint32_t Sender::open_connection(NicContext& nic, NicId peer) {
  if (const std::uint32_t* index = connection_indices_.find(peer)) {
    return *index;
  }
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_.emplace_back();
  connection.writes = WriteQueue(profile.config.initial_sequence);
  connection.incarnation = first_incarnation_;
  connection.paths.peer = peer;
  connection.paths.leaf = profile.get_location(peer).leaf;
  connection.next_plane = static_cast<std::uint8_t>(nic.draw_below(profile.plane_count));
  connection.window = congestion_.add_connection(profile);
  path_selector_.add_connection(profile);
  if (profile.balances_labels) {
    label_balancer_.add_connection(nic);
  }
  unused_incarnation_ = std::max(unused_incarnation_, first_incarnation_ + 1);
  ++nic.counters.opened_connections;
  return connection_indices_.insert(peer, static_cast<std::uint32_t>(connections_.size() - 1));
}

void Sender::add_backlog(const NicContext& nic, SendConnection& connection,
                         std::uint64_t wire_size) {
  const Profile& profile = *nic.profile;
  const float backlog = connection.backlog + static_cast<float>(wire_size);
  clear_backlog(nic, connection);
  set_backlog(nic, connection, backlog);
  // Unacknowledged packets may need to be sent again, so a short write must not take their share.
  const std::uint32_t unacknowledged_count =
      connection.writes.get_next_sequence() - connection.writes.get_acknowledged_sequence();
  const float unacknowledged_size = std::min(
      static_cast<float>(unacknowledged_count * profile.config.mtu), connection.weight.decode());
  const float earlier_weight = connection.weight.decode();
  connection.weight =
      CompactNumber::encode(std::min(std::max(backlog, unacknowledged_size), profile.max_weight));
  weight_sum_ += connection.weight.decode_integer();
  posted_weight_sum_ = static_cast<float>(weight_sum_);
  if (is_uplink_paced(nic, connection)) {
    congestion_.get_uplink_pacer().add_weight(connection.weight.decode_integer());
  }
  // The next turn of a light connection is far off, and its receiver would idle until then.
  if (connection.is_scheduled && connection.schedule_key > virtual_time_ &&
      connection.weight.decode() >= 2 * earlier_weight) {
    connection.schedule_key =
        virtual_time_ +
        static_cast<std::uint64_t>(static_cast<float>(connection.schedule_key - virtual_time_) *
                                   earlier_weight / connection.weight.decode());
    has_stale_keys_ = true;
  }
}

void Sender::clear_backlog(const NicContext& nic, SendConnection& connection) {
  if (connection.backlog != 0) {
    set_backlog(nic, connection, 0);
    weight_sum_ -= connection.weight.decode_integer();
    if (nic.profile->balances_uplinks) {
      timetable_.remove_peer(static_cast<std::uint32_t>(&connection - connections_.data()));
    }
    if (is_uplink_paced(nic, connection)) {
      congestion_.get_uplink_pacer().remove_weight(connection.weight.decode_integer());
    }
  }
}

void Sender::complete_writes(NicContext& nic, std::uint32_t connection_index) {
  SendConnection& connection = connections_[connection_index];
  WriteQueue& writes = connection.writes;
  while (!writes.is_empty() &&
         (writes.is_stopped() || writes.get_oldest_index() != writes.get_current_index())) {
    const WriteStatus status = writes_[writes.get_oldest_index()].status;
    if (status != WriteStatus::kOk) {
      fail_connection(nic, connection_index, status);
      return;
    }
    if (!writes.is_oldest_acknowledged(writes_)) {
      return;
    }
    report_completion(nic, connection, writes.pop_oldest(writes_), WriteStatus::kOk);
  }
}

void Sender::fail_connection(NicContext& nic, std::uint32_t connection_index, WriteStatus status) {
  SendConnection& connection = connections_[connection_index];
  recovery_.remove_stripes(connection, connection_index);
  while (!connection.writes.is_empty()) {
    report_completion(nic, connection, connection.writes.pop_oldest(writes_), status);
    // A timeout is every write's own error; a rejection is only the first one's.
    status = status == WriteStatus::kTimeout ? status : WriteStatus::kFlushed;
  }
  connection.writes = WriteQueue(nic.profile->config.initial_sequence);
  clear_backlog(nic, connection);
  connection.liveness.state = ConnectionLiveness::State::kActive;
  connection.paths.has_verified_route = false;
  ++connection.incarnation;
  unused_incarnation_ = std::max(unused_incarnation_, connection.incarnation + 1);
  wake_transmission();
}

void Sender::limit_window(NicId peer, std::uint32_t packet_limit) {
  const std::uint32_t index = *connection_indices_.find(peer);
  congestion_.get_host_window(connections_[index].window).set_packet_limit(packet_limit);
  schedule_connection(index);
}

double Sender::get_window(const Profile& profile, NicId peer) const {
  const std::uint32_t* index = connection_indices_.find(peer);
  return index == nullptr ? 0 : congestion_.get_window_size(profile, connections_[*index].window);
}

std::size_t Sender::get_memory_size() const {
  return connections_.get_memory_size() + writes_.get_memory_size() + scheduler_.get_memory_size() +
         repair_queue_.get_memory_size() + paced_connections_.get_memory_size() +
         posted_writes_.get_memory_size() + recovery_.get_stripes().get_memory_size() +
         prober_.get_memory_size() + path_selector_.get_memory_size() +
         label_balancer_.get_memory_size() + uplink_balancer_.get_memory_size() +
         timetable_.get_memory_size() + congestion_.get_memory_size() +
         connection_indices_.get_memory_size();
}

}  // namespace spray::transport
