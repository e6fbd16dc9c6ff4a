#include "host/udp/post_queue.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

#include "host/backend/conversion.hpp"
#include "host/udp/pack.hpp"

namespace spray::udp {
namespace {

// The two further copies of a longer write would cost about as much as a packet of its own.
constexpr std::uint32_t kMaxEntrySize = 2048 + sizeof(PackEntry);

// Outstanding writes in packs to one peer. It bounds the memory of their receiver, and exceeds what
// a sequence range holds without packs.
constexpr std::uint32_t kMaxPackedCount = 1 << 15;

constexpr std::uint32_t kScansPerIndexEntry = 64;

// An idle connection frees a larger queue, or each of many peers could keep that of its longest
// burst.
constexpr std::size_t kMaxIdleQueueSize = 64 << 10;

}  // namespace

void PostQueue::Extent::add_write(const spray_write& write) {
  begin = std::min(begin, write.remote_offset);
  end = std::max(end, write.remote_offset + write.size);
}

bool PostQueue::Extent::overlaps_write(const spray_write& write) const {
  return std::max(begin, write.remote_offset) < std::min(end, write.remote_offset + write.size);
}

PostQueue::PostQueue(transport::Endpoint& endpoint, WindowLimiter& limiter,
                     CompletionQueue& completions, std::uint32_t mtu)
    : endpoint_(endpoint),
      limiter_(limiter),
      completions_(completions),
      mtu_(mtu),
      max_entry_size_(std::min(mtu / 2, kMaxEntrySize)) {}

PostQueue::Connection& PostQueue::get_connection(NicId peer) {
  if (peer >= connections_.size()) {
    connections_.resize(peer + 1);
  }
  return connections_[peer];
}

void PostQueue::clear_error_state(NicId peer) {
  if (peer < connections_.size()) {
    connections_[peer].is_in_error_state = false;
  }
}

void PostQueue::add_write(const spray_write& write) {
  Connection& connection = get_connection(write.peer);
  if (connection.is_in_error_state) {
    completions_.append() = backend::make_failed_completion(write, SPRAY_WRITE_FLUSHED);
    return;
  }
  spray_write& queued_write = connection.writes.append() = write;
  // No region reaches either offset.
  queued_write.remote_offset = std::min(write.remote_offset, kPackOffsetBit / 2);
  if ((write.flags & SPRAY_WRITE_HIGH_PRIORITY) != 0) {
    connection.priority_count = connection.writes.get_size();
  }
  new_size_ += sizeof(PackEntry) + write.size;
  schedule_peer(write.peer, connection);
}

void PostQueue::schedule_peer(NicId peer, Connection& connection) {
  if (!std::exchange(connection.is_ready, true)) {
    ready_peers_.push_back(peer);
  }
}

void PostQueue::submit_writes(Picoseconds now, WallTime wall_time) {
  for (const NicId peer : ready_peers_) {
    Connection& connection = connections_[peer];
    connection.is_ready = false;
    while (connection.submitted_count != connection.writes.get_size() &&
           submit_next_write(connection, now, wall_time)) {
    }
    // The transport knows a connection's priority only from the writes that it has.
    if (connection.priority_count > connection.submitted_count) {
      endpoint_.raise_priority(peer);
    }
  }
  ready_peers_.clear();
  new_size_ = 0;
}

// The context of a transport write is the number of the application's writes in it.
bool PostQueue::submit_next_write(Connection& connection, Picoseconds now, WallTime wall_time) {
  const std::uint32_t first_index = connection.submitted_count;
  const spray_write& first = connection.writes[first_index];
  Pack pack{connection.first_number + first_index, 0, {}};
  std::uint64_t size = 0;
  std::uint32_t flags = 0;
  for (std::uint32_t index = first_index;
       index >= connection.unpacked_count && index != connection.writes.get_size(); ++index) {
    const spray_write& write = connection.writes[index];
    const std::uint64_t entry_size = sizeof(PackEntry) + write.size;
    if (write.key != first.key || entry_size > max_entry_size_ || size + entry_size > mtu_) {
      break;
    }
    size += entry_size;
    flags |= write.flags;
    pack.extent.add_write(write);
    ++pack.write_count;
  }

  spray_write write = first;
  if (pack.write_count > 1) {
    if (connection.packed_count >= kMaxPackedCount) {
      return false;
    }
    // Segmentation offload needs packets of one size.
    write.size = mtu_ - size < mtu_ / 8 ? mtu_ : size;
    write.remote_offset = kPackOffsetBit | connection.pack_offset;
    write.flags = flags | SPRAY_WRITE_WITH_IMMEDIATE;
    write.context = write.immediate = pack.write_count;
    connection.pack_offset += write.size;
    connection.packed_count += pack.write_count;
    connection.packed_extent = {std::min(connection.packed_extent.begin, pack.extent.begin),
                                std::max(connection.packed_extent.end, pack.extent.end)};
    connection.packs.append() = pack;
  } else if (overlaps_pack(connection, first)) {
    return false;
  } else {
    write.context = 1;
  }
  transport::WriteRequest request = backend::convert_write(write);
  if (pack.write_count > 1) {
    request.source_address = pack.first_number;
  }
  endpoint_.post_write(request, now);
  limiter_.record_post(write.peer, write.size, wall_time);
  connection.submitted_count += static_cast<std::uint32_t>(write.context);
  ++connection.transport_write_count;
  return true;
}

void PostQueue::visit_writes(const Connection& connection, const Pack& pack, auto handle_write) {
  for (std::uint32_t number = pack.first_number; number != pack.first_number + pack.write_count;
       ++number) {
    handle_write(connection.writes[number - connection.first_number], number);
  }
}

// The receiver orders a pack behind every earlier write, and the transport orders the other writes
// among themselves. That leaves a write behind a pack.
bool PostQueue::overlaps_pack(Connection& connection, const spray_write& write) {
  if (!connection.packed_extent.overlaps_write(write)) {
    return false;
  }
  // An entry of the index costs as much as many comparisons, so packs are indexed only once their
  // scans have cost that much.
  if (connection.scan_count > kScansPerIndexEntry * connection.packed_count) {
    for (connection.scan_count = 0; connection.indexed_pack_count != connection.packs.get_size();) {
      visit_writes(connection, connection.packs[connection.indexed_pack_count++],
                   std::bind_front(&PackedRanges::add_write, &connection.packed_ranges));
    }
  }
  bool has_overlap = connection.packed_ranges.overlaps_write(write);
  for (std::uint32_t index = connection.indexed_pack_count; index != connection.packs.get_size();
       ++index) {
    ++connection.scan_count;
    if (const Pack& pack = connection.packs[index]; pack.extent.overlaps_write(write)) {
      connection.scan_count += pack.write_count;
      visit_writes(connection, pack, [&](const spray_write& packed, std::uint32_t /*number*/) {
        has_overlap |=
            packed.key == write.key &&
            Extent{packed.remote_offset, packed.remote_offset + packed.size}.overlaps_write(write);
      });
    }
  }
  return has_overlap;
}

void PostQueue::encode_pack(const transport::Stripe& stripe, std::span<std::byte> payload) const {
  const Connection& connection = connections_[stripe.header.destination];
  const std::uint32_t first_index =
      static_cast<std::uint32_t>(stripe.source_address) - connection.first_number;
  std::byte* position = payload.data();
  for (std::uint32_t index = 0; index < stripe.header.data.immediate; ++index) {
    const spray_write& write = connection.writes[first_index + index];
    const PackEntry entry{write.remote_offset, static_cast<std::uint16_t>(write.size),
                          (write.flags & SPRAY_WRITE_WITH_IMMEDIATE) != 0, write.immediate};
    std::memcpy(position, &entry, sizeof(entry));
    position = std::copy_n(static_cast<const std::byte*>(write.source), write.size,
                           position + sizeof(entry));
  }
  std::fill(position, payload.data() + payload.size(), std::byte{0});
}

// A failure ends all writes of the connection in the transport, so their completions follow at
// once.
void PostQueue::handle_completion(const transport::Completion& completion, WallTime wall_time) {
  Connection& connection = connections_[completion.peer];
  limiter_.record_completion(completion.peer, wall_time);
  --connection.transport_write_count;
  if (connection.submitted_count == 0) {
    return;  // The first failure has dealt with it.
  }
  const auto count = static_cast<std::uint32_t>(completion.context);
  const auto status = static_cast<spray_write_status>(completion.status);
  if (status == SPRAY_WRITE_OK) {
    if (count > 1 && connection.indexed_pack_count != 0) {
      --connection.indexed_pack_count;
      visit_writes(connection, connection.packs[0],
                   std::bind_front(&PackedRanges::remove_write, &connection.packed_ranges));
    }
    complete_writes(connection, count, status);
    connection.submitted_count -= count;
    connection.unpacked_count -= std::min(connection.unpacked_count, count);
    if (count > 1) {
      connection.packs.pop_front();
      connection.packed_count -= count;
    }
  } else {
    connection.packs = {};
    connection.packed_ranges = {};
    connection.indexed_pack_count = 0;
    connection.submitted_count = connection.packed_count = connection.unpacked_count = 0;
    if (status == SPRAY_WRITE_OUT_OF_BOUNDS && count > 1) {
      // A rejection is final, so the writes can be posted again. Alone, each gets its own status.
      connection.unpacked_count = count;
    } else {
      complete_writes(connection, 1, status);
      complete_writes(connection, connection.writes.get_size(),
                      status == SPRAY_WRITE_TIMEOUT ? status : SPRAY_WRITE_FLUSHED);
      connection.is_in_error_state = true;
    }
  }
  if (connection.writes.is_empty() && connection.writes.get_memory_size() > kMaxIdleQueueSize) {
    connection.writes = {};
    connection.packs = {};
  }
  if (connection.packs.is_empty()) {
    connection.packed_extent = {};
    connection.scan_count = 0;
  }
  if (connection.submitted_count != connection.writes.get_size()) {
    schedule_peer(completion.peer, connection);
  }
}

void PostQueue::complete_writes(Connection& connection, std::uint32_t count,
                                spray_write_status status) {
  connection.first_number += count;
  connection.priority_count -= std::min(connection.priority_count, count);
  for (; count != 0; --count) {
    const spray_write& write = connection.writes[0];
    completions_.append() = {SPRAY_COMPLETION_SEND, status,    write.peer, 0,
                             write.context,         write.size};
    connection.writes.pop_front();
  }
}

}  // namespace spray::udp
