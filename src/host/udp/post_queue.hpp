#pragma once

#include <spray/spray.h>

#include <span>
#include <vector>

#include "base/flat_array.hpp"
#include "host/udp/packed_ranges.hpp"
#include "host/udp/window_limiter.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// The application's writes, from their post to their completion. Consecutive small ones become a
// pack, which costs the transport and the kernel as much as one write.
class PostQueue {
 public:
  using CompletionQueue = RingQueue<spray_completion>;

  // The references must outlive the queue. It appends the send completions to `completions`.
  PostQueue(transport::Endpoint& endpoint, WindowLimiter& limiter, CompletionQueue& completions,
            std::uint32_t mtu);

  void add_write(const spray_write& write);
  // Passes the added writes to the transport, except those that must wait for a completion. Every
  // completion of the transport must have been handled, or a write could follow a failed one.
  void submit_writes(Picoseconds now, WallTime wall_time);
  // Takes a send completion of the transport.
  void handle_completion(const transport::Completion& completion, WallTime wall_time);

  // Fills `payload`, which has the size of the pack `stripe`.
  void encode_pack(const transport::Stripe& stripe, std::span<std::byte> payload) const;

  void clear_error_state(NicId peer);

  // Whether submit_writes has work, and the bytes that were added since its last call.
  [[nodiscard]] bool has_new_writes() const { return !ready_peers_.empty(); }
  [[nodiscard]] std::uint64_t get_new_size() const { return new_size_; }
  // The transport's outstanding writes to `peer`.
  [[nodiscard]] std::uint32_t count_transport_writes(NicId peer) const {
    return peer < connections_.size() ? connections_[peer].transport_write_count : 0;
  }

 private:
  // The least range that holds several writes.
  struct Extent {
    std::uint64_t begin = UINT64_MAX;
    std::uint64_t end = 0;

    void add_write(const spray_write& write);
    [[nodiscard]] bool overlaps_write(const spray_write& write) const;
  };

  struct Pack {
    std::uint32_t first_number;
    std::uint32_t write_count;
    Extent extent;
  };

  struct Connection {
    RingQueue<spray_write> writes;
    RingQueue<Pack> packs;       // Outstanding.
    Extent packed_extent;        // Of the packs since there last was none.
    PackedRanges packed_ranges;  // Of the first `indexed_pack_count` packs.
    std::uint32_t indexed_pack_count = 0;
    std::uint32_t scan_count = 0;  // Comparisons with the other packs, since the index last grew.
    std::uint32_t priority_count = 0;  // The writes up to the newest one with high priority.
    std::uint64_t pack_offset = 0;     // The bytes of all packs so far.
    std::uint32_t first_number = 0;    // Of the first of `writes`. It wraps.
    std::uint32_t submitted_count = 0;
    std::uint32_t packed_count = 0;
    std::uint32_t transport_write_count = 0;
    std::uint32_t unpacked_count = 0;  // The first writes, which are those of a rejected pack.
    bool is_ready = false;             // It is in `ready_peers_`.
    bool is_in_error_state = false;
  };

  Connection& get_connection(NicId peer);
  void schedule_peer(NicId peer, Connection& connection);
  // Returns false if the next write must wait.
  bool submit_next_write(Connection& connection, Picoseconds now, WallTime wall_time);
  [[nodiscard]] static bool overlaps_pack(Connection& connection, const spray_write& write);
  // Calls `handle_write(write, number)` for each write of `pack`.
  static void visit_writes(const Connection& connection, const Pack& pack, auto handle_write);
  void complete_writes(Connection& connection, std::uint32_t count, spray_write_status status);

  transport::Endpoint& endpoint_;
  WindowLimiter& limiter_;
  CompletionQueue& completions_;
  std::uint32_t mtu_;
  std::uint32_t max_entry_size_;
  std::vector<Connection> connections_;  // By peer.
  std::vector<NicId> ready_peers_;
  std::uint64_t new_size_ = 0;
};

}  // namespace spray::udp
