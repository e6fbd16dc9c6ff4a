#pragma once

#include <optional>

#include "transport/path/link_directory.hpp"
#include "transport/scheduling/round_schedule.hpp"
#include "transport/scheduling/slot_packet.hpp"

namespace spray::transport {

// The sender's side of a pairwise exchange (journal/pairwise-exchange.md). It sends the rounds one
// at a time, each in the slot that the SlotArbiter of its receiver assigns. It only ever delays
// packets, and after stop_ordering() the Scheduler shares the ports among the writes.
class RoundQueue {
 public:
  // Takes a write with an exchange_round, which is posted on connection `connection_index`. Returns
  // false if that is not the next round. `rtt` is the measured round trip.
  [[nodiscard]] bool add_round(NicContext& nic, PlaneMask planes, const WriteRequest& request,
                               std::uint32_t connection_index, Picoseconds rtt, Picoseconds now);
  // The first round has been sent.
  void finish_round(Picoseconds now);
  // An ordered write has completed, so the application's window is known.
  void record_completion() { has_completion_ = true; }
  // Whether `reply` answers the request of an unsent round.
  [[nodiscard]] bool is_requested(const PacketHeader& reply) const;
  // `links` are those that `reply` advertises.
  void handle_slot(NicContext& nic, PlaneMask planes, const PacketHeader& reply, PeerLinks links,
                   Picoseconds now);
  void handle_announcement(NicContext& nic, PlaneMask planes, const ScheduleFields& fields,
                           Picoseconds now);
  // Calls `release` with the connection index of each unsent round.
  template <typename Release>
  void stop_ordering(Release release) {
    for (; !rounds_.is_empty(); rounds_.pop_front()) {
      if (rounds_[0].connection_index != kNoIndex) {
        release(rounds_[0].connection_index);
      }
    }
    next_round_ = 0;
  }

  // The connection of the first round, or kNoIndex if every posted round is sent.
  [[nodiscard]] std::uint32_t get_first() const {
    return rounds_.is_empty() ? kNoIndex : rounds_[0].connection_index;
  }
  // The planes on which the peer of the first round does not receive. Requires such a round.
  [[nodiscard]] PlaneMask get_retired_planes() const { return rounds_[0].retired_planes; }
  // The retired links of that peer's leaf.
  [[nodiscard]] PeerLinks get_retired_links() const { return rounds_[0].links; }
  // The time until which the ordered write on connection `connection_index` waits, unless a slot
  // arrives or another round finishes. Repeats an overdue request. The write has `unsent_count`
  // packets left.
  [[nodiscard, gnu::noinline]] Picoseconds poll_send_time(NicContext& nic, PlaneMask planes,
                                                          std::uint32_t connection_index,
                                                          std::uint32_t unsent_count,
                                                          Picoseconds now);
  // After this time the first round no longer delays the others: its peer is too late or too slow.
  [[nodiscard]] Picoseconds get_deadline() const;
  // Whether the writes are long enough to need slots. The receiver's buffer absorbs shorter ones.
  [[nodiscard]] bool uses_slots() const { return uses_slots_; }
  // Nothing unless the NIC is in an exchange with slots.
  [[nodiscard]] std::optional<Lookahead> get_lookahead() const {
    return uses_slots_ && next_round_ != 0 ? std::optional(lookahead_) : std::nullopt;
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return rounds_.get_memory_size() + schedule_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(rounds_, first_round_, next_round_, end_round_, unanswered_peer_, lookahead_,
            has_completion_, uses_slots_, rtt_, duration_, first_round_time_, request_time_,
            has_schedule_, schedule_);
  }

 private:
  struct Round {
    Picoseconds slot_time = kNever;
    NicId peer = kNoIndex;                      // That has its request; perhaps a prediction.
    std::uint32_t connection_index = kNoIndex;  // Until it is posted.
    PlaneMask retired_planes = 0;               // From the reply, like `links`.
    PeerLinks links{};
    std::uint32_t padding = 0;
  };

  [[nodiscard]] Picoseconds poll_schedule(NicContext& nic, PlaneMask planes,
                                          std::uint32_t unsent_count, Picoseconds now);
  // Requires `round` >= `first_round_`.
  Round& open_round(std::uint32_t round);
  void request_slot(NicContext& nic, PlaneMask planes, std::uint32_t round, NicId peer,
                    Picoseconds now);
  void send_request(NicContext& nic, PlaneMask planes, std::uint32_t round, NicId peer,
                    float duration, Picoseconds now) const;

  RingQueue<Round> rounds_;  // From `first_round_` on.
  std::uint32_t first_round_ = 0;
  std::uint32_t next_round_ = 0;      // To be posted; 0 outside an exchange.
  std::uint32_t end_round_ = 0;       // The group's size, once a reply has shown it.
  NicId unanswered_peer_ = kNoIndex;  // That of round 1, until it has replied.
  Lookahead lookahead_{};
  bool has_completion_ = false;
  bool uses_slots_ = false;
  bool has_schedule_ = false;        // It uses slots, and its writes so far have one size.
  float rtt_ = 0;                    // In picoseconds.
  float duration_ = 0;               // Of the latest write at the line rate, in picoseconds.
  Picoseconds first_round_time_{0};  // Since when the first round is posted and first.
  Picoseconds request_time_{0};      // That, or the latest repeat of its request.
  RoundSchedule schedule_;
};

}  // namespace spray::transport
