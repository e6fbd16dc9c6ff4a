#pragma once

#include "base/error.hpp"
#include "base/key_index.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

// A sender's connections, by index and by peer. Most of a NIC's many connections wait for their
// turn, with nothing in flight and no symptom of a fault. Those are packed into 48 bytes.
class ConnectionTable {
 public:
  // What every connection keeps.
  struct Entry {
    Picoseconds answer_time;  // Also that of its last progress.
    std::uint32_t index;      // Of its only write if `is_packed`, otherwise in the pool.
    std::uint32_t sequence;
    std::uint32_t incarnation;
    NicId peer;
    std::uint32_t leaf;
    PlaneMask advertised_planes;
    PeerLinks links;
    PeerRtt rtt;
    CompactNumber slack;
    std::uint8_t next_plane;
    std::int8_t turn_slot_count;
    std::uint8_t leaf_plane_count;
    bool is_packed : 1;
    bool is_uplink_paced : 1;
    bool is_starting : 1;
    bool awaits_first_ack : 1;
    bool has_unhinted_write : 1;
    bool has_many_senders : 1;

    [[nodiscard]] NicId get_key() const { return peer; }
  };
  static_assert(sizeof(Entry) == 48);

  void reserve_connections(std::uint32_t count) {
    entries_.reserve(count);
    indices_.reserve(entries_, count);
  }
  // Returns its index. It is unpacked.
  std::uint32_t add_connection(const SendConnection& connection);
  [[nodiscard]] const std::uint32_t* find_index(NicId peer) const {
    return indices_.find(entries_, peer);
  }
  [[nodiscard]] NicId get_peer(std::uint32_t index) const { return entries_[index].peer; }

  // Invalidates references to the other connections.
  SendConnection& unpack(std::uint32_t index) {
    Entry& entry = entries_[index];
    if (entry.is_packed) {
      const std::uint32_t pool_index = pool_.allocate();
      pool_[pool_index] = expand_entry(entry);
      entry.is_packed = false;
      entry.index = pool_index;
    }
    return pool_[entry.index];
  }
  // Packs the unpacked connection if that loses nothing.
  void try_pack(std::uint32_t index);

  // These two require an unpacked connection.
  SendConnection& operator[](std::uint32_t index) { return pool_[get_pool_index(index)]; }
  const SendConnection& operator[](std::uint32_t index) const {
    return pool_[get_pool_index(index)];
  }
  // Of any connection.
  [[nodiscard]] SendConnection get_copy(std::uint32_t index) const;

  void prefetch_entry(std::uint32_t index) const { prefetch_object(entries_[index]); }
  // Reads the entry. Loads the unpacked connection, or else its write.
  void prefetch_connection(std::uint32_t index, const WritePool& writes) const {
    if (const Entry& entry = entries_[index]; !entry.is_packed) {
      prefetch_object(pool_[entry.index]);
    } else if (entry.index != kNoIndex) {
      prefetch_object(writes[entry.index]);
    }
  }
  void prefetch_free_list() const { pool_.prefetch_free_list(); }
  void prefetch_free_connections(std::uint32_t count) const { pool_.prefetch_free_values(count); }

  [[nodiscard]] std::size_t get_memory_size() const {
    return entries_.get_memory_size() + pool_.get_memory_size() + indices_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_, pool_, indices_);
  }

 private:
  [[nodiscard]] std::uint32_t get_pool_index(std::uint32_t index) const {
    SPRAY_CHECK(!entries_[index].is_packed);
    return entries_[index].index;
  }
  [[nodiscard]] static SendConnection expand_entry(const Entry& entry);

  FlatArray<Entry> entries_;
  Pool<SendConnection> pool_;
  KeyIndex<Entry> indices_;
};

}  // namespace spray::transport
