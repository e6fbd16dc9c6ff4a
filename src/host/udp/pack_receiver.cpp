#include "host/udp/pack_receiver.hpp"

#include <algorithm>
#include <cstring>

#include "host/udp/pack.hpp"
#include "transport/bits.hpp"

namespace spray::udp {
namespace {

using transport::compute_distance;

// About a round of receive calls.
constexpr std::size_t kMaxFreePayloadCount = 1024;

// Calls `handle_entry(entry, bytes)` for each entry. Returns false if they exceed `payload`.
bool visit_entries(std::span<const std::byte> payload, std::uint32_t count, auto handle_entry) {
  for (; count != 0; --count) {
    PackEntry entry{};
    if (payload.size() < sizeof(entry)) {
      return false;
    }
    std::memcpy(&entry, payload.data(), sizeof(entry));
    if (payload.size() < sizeof(entry) + entry.size || entry.remote_offset >= kPackOffsetBit) {
      return false;
    }
    handle_entry(entry, &payload.front() + sizeof(entry));
    payload = payload.subspan(sizeof(entry) + entry.size);
  }
  return true;
}

}  // namespace

bool PackReceiver::convert_header(transport::PacketHeader& header,
                                  std::span<const std::byte> payload, bool is_intact) {
  transport::DataFields& data = header.data;
  std::uint64_t end_offset = 0;
  const auto add_entry = [&](const PackEntry& entry, const std::byte* /*bytes*/) {
    end_offset = std::max(end_offset, entry.remote_offset + entry.size);
  };
  if (data.packet_index != 0 || !std::has_single_bit(header.plane_mask) ||
      (header.flags & transport::HeaderFlags::kHasImmediate) == 0 ||
      (is_intact &&
       (payload.size() != data.write_size || !visit_entries(payload, data.immediate, add_entry)))) {
    return false;
  }
  data.remote_offset = end_offset;
  data.write_size = 0;
  return true;
}

void PackReceiver::place_pack(const transport::PacketHeader& header, std::uint64_t address,
                              std::span<const std::byte> payload) {
  copy_writes(
      keep_pack(header, header.data.immediate, address - header.data.remote_offset, payload));
}

// The completion of an empty write looks like that of a pack, so it is kept as one.
void PackReceiver::record_other_packet(const transport::PacketHeader& header,
                                       std::uint32_t member_index) {
  if (header.data.write_size != 0) {
    if (const auto entry = connections_.find(header.source); entry != connections_.end()) {
      record_arrival(entry->second, header, header.sequence + member_index);
    }
  } else if ((header.flags & transport::HeaderFlags::kHasImmediate) != 0) {
    const PackEntry entry{0, 0, 1, header.data.immediate};
    keep_pack(header, 1, std::nullopt, std::as_bytes(std::span(&entry, 1)));
  }
}

void PackReceiver::record_arrival(Connection& connection, const transport::PacketHeader& header,
                                  std::uint32_t sequence) {
  if (connection.late_sequence && connection.late_incarnation != header.incarnation) {
    restore_order();
  }
  if (connection.packs.empty() || connection.packs.back().incarnation != header.incarnation ||
      compute_distance(sequence, connection.packs.back().sequence) <= 0) {
    return;
  }
  if (!connection.late_sequence) {
    disordered_connections_.push_back(&connection);
  }
  if (!connection.late_sequence || compute_distance(sequence, *connection.late_sequence) > 0) {
    connection.late_sequence = sequence;
    connection.late_incarnation = header.incarnation;
  }
}

const PackReceiver::KeptPack& PackReceiver::keep_pack(const transport::PacketHeader& header,
                                                      std::uint32_t write_count,
                                                      std::optional<std::uint64_t> base_address,
                                                      std::span<const std::byte> payload) {
  Connection& connection = connections_[header.source];
  record_arrival(connection, header, header.sequence);
  KeptPack pack{header.incarnation, header.sequence, header.data.key,
                write_count,        base_address,    {}};
  if (!free_payloads_.empty()) {
    pack.payload = std::move(free_payloads_.back());
    free_payloads_.pop_back();
  }
  pack.payload.assign(payload.begin(), payload.end());
  const auto position = std::ranges::partition_point(connection.packs, [&](const KeptPack& other) {
    return other.incarnation != pack.incarnation ||
           compute_distance(other.sequence, pack.sequence) > 0;
  });
  ++kept_count_;
  return *connection.packs.insert(position, std::move(pack));
}

void PackReceiver::copy_writes(const KeptPack& pack) {
  if (pack.base_address) {
    visit_entries(
        pack.payload, pack.write_count, [&](const PackEntry& entry, const std::byte* bytes) {
          std::copy_n(bytes, entry.size,
                      reinterpret_cast<std::byte*>(*pack.base_address + entry.remote_offset));
        });
  }
}

void PackReceiver::restore_order() {
  for (Connection* connection : disordered_connections_) {
    const std::uint32_t late_sequence = *std::exchange(connection->late_sequence, std::nullopt);
    for (const KeptPack& pack : connection->packs) {
      if (pack.incarnation == connection->late_incarnation &&
          compute_distance(late_sequence, pack.sequence) > 0) {
        copy_writes(pack);
      }
    }
  }
  disordered_connections_.clear();
}

void PackReceiver::handle_revocation(transport::MemoryKey key) {
  if (kept_count_ == 0) {
    return;
  }
  for (auto& [source, connection] : connections_) {
    for (KeptPack& pack : connection.packs) {
      if (pack.key == key) {
        pack.base_address.reset();
      }
    }
  }
}

std::vector<PackReceiver::Sender> PackReceiver::list_senders() const {
  std::vector<Sender> senders;
  for (const auto& [id, connection] : connections_) {
    std::size_t size = 0;
    for (const KeptPack& pack : connection.packs) {
      size += sizeof(pack) + pack.payload.capacity();
    }
    if (size != 0) {
      senders.push_back({id, size});
    }
  }
  return senders;
}

void PackReceiver::release_sender(NicId id) {
  kept_count_ -= connections_.extract(id).mapped().packs.size();
}

void PackReceiver::deliver_pack(const transport::Completion& completion,
                                RingQueue<spray_completion>& completions) {
  Connection& connection = connections_.at(completion.peer);
  // Those of an earlier incarnation were flushed.
  while (connection.packs.front().incarnation != completion.incarnation) {
    release_first_pack(connection);
  }
  const KeptPack& pack = connection.packs.front();
  visit_entries(pack.payload, pack.write_count,
                [&](const PackEntry& entry, const std::byte* /*bytes*/) {
                  if (entry.has_immediate != 0) {
                    completions.append() = {SPRAY_COMPLETION_RECEIVE,
                                            SPRAY_WRITE_OK,
                                            completion.peer,
                                            entry.immediate,
                                            0,
                                            entry.size};
                  }
                });
  release_first_pack(connection);
}

void PackReceiver::release_first_pack(Connection& connection) {
  if (free_payloads_.size() < kMaxFreePayloadCount) {
    free_payloads_.push_back(std::move(connection.packs.front().payload));
  }
  connection.packs.pop_front();
  --kept_count_;
}

}  // namespace spray::udp
