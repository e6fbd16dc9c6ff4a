#pragma once

#include <optional>

#include "base/flat_array.hpp"
#include "transport/bits.hpp"
#include "transport/delayed_planes.hpp"
#include "transport/nic_context.hpp"
#include "transport/prefetch_level.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// A stripe with a member that is neither acknowledged nor retransmitted. Its index is the stripe
// id.
struct alignas(64) SentStripe {
  Picoseconds send_time{0};
  Picoseconds due_time = kNever;  // Of its own timer; kNever while it is not late.
  std::uint32_t connection_index = 0;
  std::uint32_t write_index = 0;
  std::uint32_t sequence = 0;
  PlaneMask planes = 0;
  std::uint32_t next_repair = kNoIndex;  // In the connection's list.
  float first_round_trip = 0;            // Of the members that arrived first; 0 until then.
  std::uint16_t label = 0;
  std::uint16_t generation = 0;
  MemberMask outstanding = 0;
  MemberMask lost = 0;       // Waiting for retransmission.
  MemberMask suspected = 0;  // Retransmitted before their deadline; they may still arrive.
  std::uint8_t query_count = 0;
  std::uint8_t deadline_jitter = 0;  // Packet times by which its loss is declared later.
  bool is_in_repair_list : 1 = false;
  bool has_sibling : 1 = false;     // A member is placed, so the others' delay is predictable.
  bool has_congestion : 1 = false;  // A full queue explains a missing member.

  bool has_lost_member : 1 = false;
  bool is_blame_deferred : 1 = false;  // No path has been blamed for `suspected` yet.

  [[nodiscard]] MemberMask get_unresolved_members() const { return outstanding | lost | suspected; }
};

// Decides when an outstanding packet is lost. Never from a sequence gap: only from the arrival of
// its siblings, which met the same queues, or from the bound on the queueing delay.
class LossDetector {
 public:
  // An overdue stripe is queried twice, and then reassessed once a round trip until its deadline.
  // kWait: its missing members are on delayed planes, and its timer has been restarted.
  enum class Action : std::uint8_t { kQuery, kReassess, kDeclareLoss, kConfirmLoss, kWait };
  struct Expiry {
    std::uint32_t stripe_id;
    Action action;
  };

  explicit LossDetector(const Profile& profile);

  // For a retransmission. A slightly overloaded queue drops packets periodically, and at a fixed
  // interval every retransmission of one packet could meet such a drop.
  [[nodiscard]] static std::uint8_t draw_deadline_jitter(NicContext& nic);

  // Stripe ids have 16 bits. Half of them are left for retransmissions, which split stripes.
  [[nodiscard]] bool can_add_stripe(bool is_retransmission) const {
    return stripes_.get_live_count() < (is_retransmission ? 0x10000 : 0x8000);
  }
  // Records `stripe`, starts its timer and returns its id.
  std::uint32_t add_stripe(const SentStripe& stripe);
  // Requires that the stripe has no outstanding or lost member.
  void release_stripe(std::uint32_t stripe_id);

  SentStripe& get_stripe(std::uint32_t stripe_id) { return stripes_[stripe_id]; }
  [[nodiscard]] const SentStripe& get_stripe(std::uint32_t stripe_id) const {
    return stripes_[stripe_id];
  }
  // Every id is below this; released stripes have no outstanding or lost member.
  [[nodiscard]] std::uint32_t get_id_bound() const { return stripes_.get_slot_count(); }

  // Members of `stripe` arrived, with this mean round trip; the last of them `skew` after the mean.
  // `is_draining`: the NIC has sent all its data, and knows of a fault on its fabric.
  void record_round_trip(const Profile& profile, SentStripe& stripe, float round_trip, float skew,
                         bool is_draining);
  // Raises the loss deadline above `round_trip`, which was not measured on a stripe.
  void record_slow_route(const Profile& profile, Picoseconds round_trip);
  // An ACK came after its stripe was declared lost. Acts once in a loss deadline.
  void extend_deadline(const Profile& profile, Picoseconds now);
  // Restarts the timer of a stripe that has both placed and outstanding members.
  void await_remaining_members(const Profile& profile, std::uint32_t stripe_id,
                               Picoseconds sibling_time);
  // Starts the timer after which the suspected members of a stripe are certainly lost.
  void await_suspected_members(const Profile& profile, std::uint32_t stripe_id, Picoseconds now) {
    set_timer(stripe_id, now + 2 * profile.round_trip);
  }
  // The outstanding members are repeated early. Suspects them until their loss deadline.
  void defer_blame(const Profile& profile, std::uint32_t stripe_id);
  // Restarts the timer of a stripe about which the peer has just been asked again.
  void await_query_reply(const Profile& profile, std::uint32_t stripe_id, Picoseconds now);

  // Returns the next stripe whose timer has expired.
  std::optional<Expiry> poll_expiry(const Profile& profile, Picoseconds now);
  [[nodiscard]] Picoseconds get_next_deadline() const { return next_deadline_; }
  [[nodiscard]] Picoseconds get_loss_deadline(const Profile& profile) const;
  // The age at which a packet is lost if a queue on its route is known to have overflowed.
  [[nodiscard]] Picoseconds get_overflow_deadline(const Profile& profile) const {
    return std::max(get_overdue_age(), profile.round_trip + profile.drain_time + overdue_margin_);
  }

  DelayedPlanes& get_delayed_planes() { return delayed_planes_; }

  void prefetch_state(PrefetchLevel level, std::uint32_t turn_count) const;

  [[nodiscard]] std::size_t get_memory_size() const {
    return stripes_.get_memory_size() + send_order_.get_memory_size() + timers_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_deadline_, peak_round_trip_, peak_skew_, overdue_margin_, next_extension_time_,
            delayed_planes_, stripes_, send_order_, timers_);
  }

 private:
  struct StripeReference {
    std::uint16_t stripe_id;
    std::uint16_t generation;
  };

  // The age at which a stripe is late.
  [[nodiscard]] Picoseconds get_overdue_age() const {
    return Picoseconds{static_cast<std::int64_t>(peak_round_trip_)} + overdue_margin_;
  }
  void set_timer(std::uint32_t stripe_id, Picoseconds due_time);
  // Drops the references and timers that no longer apply.
  void update_deadline();

  Picoseconds next_deadline_ = kNever;
  Picoseconds overdue_margin_;
  Picoseconds next_extension_time_{0};
  float peak_round_trip_;  // Decaying maxima over all connections, in picoseconds.
  float peak_skew_;
  DelayedPlanes delayed_planes_;
  Pool<SentStripe> stripes_;
  RingQueue<StripeReference>
      send_order_;  // The timers of stripes that are not late expire in order.
  IndexHeap<Picoseconds> timers_;
};

}  // namespace spray::transport
