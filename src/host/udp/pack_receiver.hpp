#pragma once

#include <spray/spray.h>

#include <deque>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/flat_array.hpp"
#include "transport/work.hpp"

namespace spray::udp {

// Places the writes of packs, and gives their receive completions. The transport sees a pack as an
// empty write with immediate at the end of its furthest write, and so checks the key and the
// bounds.
//
// A pack is placed on arrival, and kept until its completion. If an earlier packet follows it, it
// is placed again, so that overlapping writes end with the last one posted.
class PackReceiver {
 public:
  struct Sender {
    NicId id;
    std::size_t kept_size;  // Bytes.
  };

  // Turns the header of a pack into that of its empty write. Returns false if `payload` is
  // malformed. With `is_intact` false the payload is not read, since nothing will be placed.
  [[nodiscard]] static bool convert_header(transport::PacketHeader& header,
                                           std::span<const std::byte> payload, bool is_intact);

  // One of these two precedes each placement, or performs it. `header` is the converted one.
  void place_pack(const transport::PacketHeader& header, std::uint64_t address,
                  std::span<const std::byte> payload);
  void record_packet(const transport::PacketHeader& header, std::uint32_t member_index) {
    if (kept_count_ != 0 || header.data.write_size == 0) {
      record_other_packet(header, member_index);
    }
  }
  // Follows a round of placements, before any ACK or completion.
  void restore_order();

  void handle_revocation(transport::MemoryKey key);

  [[nodiscard]] bool has_packs() const { return kept_count_ != 0; }
  // Those that have a kept pack.
  [[nodiscard]] std::vector<Sender> list_senders() const;
  // Not within a round. No further data of the sender's current incarnation may be placed.
  void release_sender(NicId id);

  // Takes a receive completion of size 0 from the transport.
  void deliver_pack(const transport::Completion& completion,
                    RingQueue<spray_completion>& completions);

 private:
  struct KeptPack {
    std::uint32_t incarnation;
    std::uint32_t sequence;
    transport::MemoryKey key;
    std::uint32_t write_count;
    std::optional<std::uint64_t> base_address;  // Of the region, until it is revoked.
    std::vector<std::byte> payload;
  };

  struct Connection {
    std::deque<KeptPack> packs;  // By incarnation and sequence.
    // Of this round: the lowest sequence that has arrived behind a kept pack.
    std::optional<std::uint32_t> late_sequence;
    std::uint32_t late_incarnation = 0;
  };

  void record_other_packet(const transport::PacketHeader& header, std::uint32_t member_index);
  void record_arrival(Connection& connection, const transport::PacketHeader& header,
                      std::uint32_t sequence);
  const KeptPack& keep_pack(const transport::PacketHeader& header, std::uint32_t write_count,
                            std::optional<std::uint64_t> base_address,
                            std::span<const std::byte> payload);
  void release_first_pack(Connection& connection);
  static void copy_writes(const KeptPack& pack);

  std::unordered_map<NicId, Connection> connections_;
  std::vector<Connection*> disordered_connections_;
  std::vector<std::vector<std::byte>> free_payloads_;
  std::size_t kept_count_ = 0;
};

}  // namespace spray::udp
