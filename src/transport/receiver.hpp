#pragma once

#include <optional>

#include "base/flat_map.hpp"
#include "transport/ack_coalescer.hpp"
#include "transport/nic_context.hpp"
#include "transport/path_health.hpp"
#include "transport/sequence_tracker.hpp"

namespace spray::transport {

// The receiving half of an endpoint: validates and places packets, completes writes in order, and
// acknowledges.
class Receiver {
 public:
  explicit Receiver(const Profile& profile) : tracker_(profile.sequence_range) {}

  [[nodiscard]] bool register_region(MemoryKey key, std::uint64_t base_address, std::uint64_t size);
  bool revoke_region(MemoryKey key) { return regions_.erase(key); }
  void reserve_connections(std::uint32_t count) { connections_.reserve(count); }

  [[nodiscard]] std::optional<Placement> handle_data(NicContext& nic, const PathHealth& health,
                                                     const PacketHeader& header, Member member,
                                                     Picoseconds now);
  void handle_query(NicContext& nic, const PathHealth& health, const PacketHeader& header,
                    Member member, Picoseconds now);

  // Acknowledges the stripes whose remaining members have not arrived within the ACK delay.
  void send_expired_acks(NicContext& nic, const PathHealth& health, Picoseconds now);
  [[nodiscard]] Picoseconds get_next_deadline(const Profile& profile) const {
    return acks_.is_empty() ? kNever : acks_.get_oldest().open_time + profile.ack_delay;
  }

  void prefetch_queues() const;
  void prefetch_connection(NicId source) const { connections_.prefetch(source); }
  [[nodiscard]] bool is_placed(const PacketHeader& header, std::uint32_t member_index) const;
  [[nodiscard]] std::size_t get_memory_size() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(connections_, regions_, acks_, tracker_, deliveries_, sender_count_, trim_share_,
            mark_share_, next_ack_plane_);
  }

 private:
  struct Region {
    std::uint64_t base_address;
    std::uint64_t size;
  };

  // Kept for as long as the endpoint lives: it is what rejects a late duplicate.
  struct Connection {
    SequenceSet placed;
    std::uint32_t incarnation = 0;
    std::uint32_t end_sequence = 0;          // Follows the last packet of the latest write seen.
    std::uint32_t last_delivery = kNoIndex;  // Tail of a circular list, in sequence order.
    bool is_active = false;                  // Counted in `sender_count_`.
  };

  // A completion that waits for the packets before `end_sequence`.
  struct Delivery {
    std::uint64_t size;
    std::uint32_t end_sequence;
    std::uint32_t immediate;
    std::uint32_t next;
  };

  // Returns null for a packet of an earlier incarnation or beyond the sequence range.
  Connection* open_connection(NicContext& nic, const PacketHeader& header,
                              std::uint32_t unacknowledged_count, std::uint32_t end_sequence);
  PendingAck* open_ack(NicContext& nic, const PathHealth& health, const PacketHeader& header,
                       Picoseconds now);
  std::optional<Placement> place_packet(NicContext& nic, Connection& connection, PendingAck& ack,
                                        const PacketHeader& header, std::uint32_t member_index);
  void queue_delivery(Connection& connection, const Delivery& delivery);
  std::uint32_t pop_delivery(Connection& connection);
  void deliver_writes(NicContext& nic, NicId source, Connection& connection);
  void update_sender_count(Connection& connection);
  void record_congestion(const Profile& profile, std::uint32_t packet_count,
                         std::uint32_t trimmed_count, std::uint32_t marked_count);
  void send_ack(NicContext& nic, const PathHealth& health, const PendingAck& ack,
                std::uint32_t member_count, Picoseconds now);
  void close_ack(NicContext& nic, const PathHealth& health, PendingAck& ack, Picoseconds now);

  FlatMap<Connection> connections_;
  FlatMap<Region> regions_;
  AckCoalescer acks_;
  std::uint32_t sender_count_ = 0;
  std::uint32_t next_ack_plane_ = 0;
  float trim_share_ = 0;  // Moving averages over the packets of all senders.
  float mark_share_ = 0;
  Pool<Delivery> deliveries_;
  SequenceTracker tracker_;
};

}  // namespace spray::transport
