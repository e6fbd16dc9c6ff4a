#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Keeps the members of a pairwise exchange of equal writes in step with the latest one
// (journal/pairwise-schedule.md). A receiver takes its rounds in order, so it would otherwise idle
// for the whole lag of one sender behind the previous one.
//
// A position is the time that a member's sent bytes take at the line rate. Its origin is the time
// less that position. The members flood the latest origin, and none sends ahead of it.
class RoundSchedule {
 public:
  void restart();
  // The NIC writes to `peer` in `round`. Rounds must not decrease.
  void add_peer(std::uint32_t round, NicId peer);

  // The part of the line rate that the slowest member lacks.
  [[nodiscard]] float get_lag_rate(Picoseconds now) const {
    return now.count() < announcement_.end_time_ps ? announcement_.lag_rate : 0;
  }
  // The earliest time at which the NIC may send the packet at `position`.
  [[nodiscard]] Picoseconds find_send_time(const Profile& profile, Picoseconds position,
                                           Picoseconds now) const;
  // The NIC sends the packet at `position` of `round` on `planes`. Announces that if it is late.
  void record_position(NicContext& nic, PlaneMask planes, std::uint32_t round, Picoseconds position,
                       Picoseconds now);
  // Adopts and forwards an announcement that delays the schedule.
  void handle_announcement(NicContext& nic, PlaneMask planes, const ScheduleFields& fields,
                           Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const { return peers_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(peers_, latest_peer_, min_origin_, announcement_, sent_origin_, sent_position_);
  }

 private:
  [[nodiscard]] Picoseconds compute_origin(Picoseconds now) const;
  void adopt_announcement(NicContext& nic, PlaneMask planes, const ScheduleFields& fields,
                          Picoseconds now);

  FlatArray<NicId> peers_;  // Of the rounds that are powers of two.
  NicId latest_peer_ = kNoIndex;
  Picoseconds min_origin_{0};  // By the announcements before `announcement_`.
  ScheduleFields announcement_{};
  Picoseconds sent_origin_{0};  // Of the NIC's latest stripe, like `sent_position_`.
  Picoseconds sent_position_{0};
};

}  // namespace spray::transport
