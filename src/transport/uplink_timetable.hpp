#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"
#include "transport/write_queue.hpp"

namespace spray::transport {

// Time-division schedule of an all-to-all of equal writes that saturates an oversubscribed leaf.
// Each peer has one slot in each plane and round, just below the NIC's share of the uplinks. The
// clock determines the slot's time and spine, so a receiver's senders stay evenly spaced and the
// queues stay short. Any control by delay would move the senders' phases.
class UplinkTimetable {
 public:
  struct Peer {
    std::uint32_t connection_index;
    SpineSequence spines;  // From the round at time 0.
    bool is_remote;        // On another leaf.
  };
  struct Demand {
    PlaneMask planes;     // That reach the peer.
    float backlog;        // In wire bytes.
    bool has_port_fault;  // NeighborMonitor::has_port_fault.
  };

  // Peers are added in the order of their slots.
  void add_peer(const Peer& peer);
  // The connection has no unsent packets left.
  void remove_peer(std::uint32_t connection_index);
  // Requires has_peers().
  void start_rounds(const NicContext& nic, Picoseconds now);
  void stop_rounds() { is_running_ = false; }

  [[nodiscard]] bool has_peers() const { return unfinished_count_ != 0; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] bool controls_connection(std::uint32_t connection_index) const {
    return is_running_ && has_connection(connection_index);
  }
  // The part of the NIC's share of the uplinks that the unfinished peers need.
  [[nodiscard]] float get_load() const {
    return static_cast<float>(unfinished_count_) / static_cast<float>(std::max(remote_count_, 1U));
  }

  // The rest require controls_connection(connection_index).

  // Returns the planes that get a new slot at `now`. Unused slots expire with their round.
  [[nodiscard]] PlaneMask open_slots(const Profile& profile, std::uint32_t connection_index,
                                     const Demand& demand, Picoseconds now);
  [[nodiscard]] PlaneMask get_due_planes(std::uint32_t connection_index) const {
    return entries_[entry_indices_[connection_index]].due_planes;
  }
  // When a slot next opens, or one of `ports` can take an open slot.
  [[nodiscard]] Picoseconds find_send_time(std::uint32_t connection_index,
                                           const PortPacer& ports) const;
  [[nodiscard]] std::uint32_t get_spine(std::uint32_t connection_index) const {
    return entries_[entry_indices_[connection_index]].spine;
  }
  void use_slots(std::uint32_t connection_index, PlaneMask planes) {
    entries_[entry_indices_[connection_index]].due_planes &= ~planes;
  }
  // Takes the peer's count of active senders, from an ACK.
  void record_sender_count(std::uint32_t connection_index, std::uint32_t sender_count);

  [[nodiscard]] std::size_t get_memory_size() const {
    return entry_indices_.get_memory_size() + entries_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(is_running_, remote_count_, unfinished_count_, min_backlog_, round_time_,
            entry_indices_, entries_);
  }

 private:
  struct Entry {
    Picoseconds next_round_time{0};
    Picoseconds next_slot_time{0};
    Peer peer;
    PlaneMask due_planes = 0;
    std::uint32_t spine = 0;
    std::uint32_t plane_count = 0;
    std::uint32_t sender_count = kNoIndex;  // In the peer's latest ACK.
    std::uint32_t ack_count = 0;
    float slot_credit = 0;
  };

  [[nodiscard]] bool has_connection(std::uint32_t connection_index) const {
    return connection_index < entry_indices_.size() && entry_indices_[connection_index] != kNoIndex;
  }
  [[nodiscard]] float compute_slots_per_round(const Profile& profile, const Entry& entry,
                                              const Demand& demand) const;

  bool is_running_ = false;
  // These three cover the remote peers.
  std::uint32_t remote_count_ = 0;
  std::uint32_t unfinished_count_ = 0;
  float min_backlog_ = std::numeric_limits<float>::max();
  Picoseconds round_time_{0};
  FlatArray<std::uint32_t> entry_indices_;  // By connection.
  FlatArray<Entry> entries_;
};

}  // namespace spray::transport
