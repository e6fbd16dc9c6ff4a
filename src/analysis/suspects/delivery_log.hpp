#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/suspects/route_index.hpp"

namespace spray::report {

// What became of one logged stripe. Each mask has the planes of some of its members.
struct StripeDelivery {
  PlaneMask sent = 0;
  PlaneMask lost = 0;  // Not even their headers arrived.
  PlaneMask trimmed = 0;
  PlaneMask marked = 0;       // With an ECN mark, or trimmed.
  PlaneMask unexplained = 0;  // Lost, although no queue on the route showed signs of an overflow.
  std::uint16_t missing_size = 0;  // As in metrics::StripeDeparture.
  Picoseconds arrival_time = kNever;
};

// Logged packets, by what became of them.
struct DeliveryCounts {
  double sent = 0.0;
  double lost = 0.0;
  double unexplained = 0.0;
  double trimmed = 0.0;
  double marked = 0.0;

  // Takes the members of `stripe` in `planes`.
  void add_stripe(const StripeDelivery& stripe, PlaneMask planes) {
    sent += std::popcount(stripe.sent & planes);
    lost += std::popcount(stripe.lost & planes);
    unexplained += std::popcount(stripe.unexplained & planes);
    trimmed += std::popcount(stripe.trimmed & planes);
    marked += std::popcount(stripe.marked & planes);
  }
  // Whole or trimmed.
  [[nodiscard]] double get_arrived_count() const { return sent - lost; }
};

// Joins the stripes that senders logged with those that receivers logged. Unlike a loss that a
// sender declares, a lost packet of this log cannot be a late one or a lost ACK, and has the time
// at which it was sent.
class DeliveryLog {
 public:
  // `components` must outlive the log.
  DeliveryLog(const Scenario& scenario, const ComponentIndex& components,
              const metrics::PathEvidence& evidence);

  // The sent stripes for each logged one.
  [[nodiscard]] double get_period() const { return period_; }
  // The unloaded round trip or, on short links, the longest delay that the hardware adds to it.
  [[nodiscard]] Picoseconds get_reaction_time() const { return reaction_time_; }
  // In the order of their send times.
  [[nodiscard]] std::span<const StripeDelivery> get_stripes() const { return stripes_; }
  // The route of a stripe in plane 0, with its sender as the observer and with its send time.
  [[nodiscard]] const SampledRoute& get_route(std::uint32_t index) const {
    return index_.get_routes()[index];
  }
  // The indexes of the stripes that were sent in `span`, and whose route in any plane has the
  // component.
  [[nodiscard]] std::span<const std::uint32_t> find_stripes(std::uint32_t number,
                                                            TimeSpan span = {}) const {
    return index_.find_routes(components_->get_all_planes(number), span);
  }
  // Whether a queue on `route` can have overflowed without a mark in the log: it has had marks, and
  // too few of a full queue's packets are logged. Headers are dropped only in far longer overloads.
  [[nodiscard]] bool may_hide_overflow(const SampledRoute& route) const;
  // The unexplained losses that hide no overflow, as EvidenceKind::kLost events in time order.
  [[nodiscard]] std::vector<SampledRoute> list_unexplained_losses() const;
  // Of the packets through the component that were sent in `span`.
  [[nodiscard]] DeliveryCounts count_packets(std::uint32_t number, TimeSpan span = {}) const;
  // Whether background loss explains that `stripe_count` consecutive stripes through the component
  // were lost in `span`, at the rate that its stripes around `span` show.
  [[nodiscard]] bool is_random_loss(std::uint32_t number, TimeSpan span, int stripe_count) const;
  // Whether the component lost its packets one by one, and not in outages.
  [[nodiscard]] bool has_independent_losses(std::uint32_t number) const;

 private:
  // Whether the routes without the component lose many packets from `start_time` on, with no sign
  // of an overflow. Never for a plane or a leaf.
  [[nodiscard]] bool has_background_loss(std::uint32_t number, Picoseconds start_time) const;
  // Whether the packets that took link `number` around stripe `index`, in its direction, show an
  // overflow.
  [[nodiscard]] bool shows_overflow(std::uint32_t index, std::uint32_t number) const;

  const ComponentIndex* components_;
  double period_ = 1.0;
  double buffer_packet_count_;
  Picoseconds reaction_time_;
  std::vector<StripeDelivery> stripes_;
  RouteIndex index_;
};

}  // namespace spray::report
