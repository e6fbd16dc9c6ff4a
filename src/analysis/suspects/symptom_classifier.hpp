#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "analysis/suspects/arrival_skew.hpp"
#include "analysis/suspects/delivery_checks.hpp"
#include "analysis/suspects/event_totals.hpp"
#include "analysis/suspects/loss_balance.hpp"
#include "analysis/suspects/suspects.hpp"

namespace spray::report {

// Above this share of its nominal traffic, a component has taken over the load of dead ones.
inline constexpr double kMinFailoverTrafficShare = 1.1;

// Tells a faulty component from a congested one, and names its symptom. A `number` is that of the
// ComponentIndex. `routes` are those of one source, in time order, and `index` has all of their
// kind.
class SymptomClassifier {
 public:
  // The arguments must outlive the classifier.
  SymptomClassifier(const Scenario& scenario, const ComponentIndex& components,
                    const StripeSample& stripes, const ArrivalSkews& skews,
                    const RouteIndex& duplicates, const LossBalance& balance,
                    const DeliveryChecks& checks);

  // Whether congestion does not explain `routes`.
  [[nodiscard]] bool is_faulty(std::uint32_t number, std::span<const SampledRoute> routes,
                               const RouteIndex& index) const;
  [[nodiscard]] Picoseconds find_onset_time(std::uint32_t number,
                                            std::span<const SampledRoute> routes,
                                            const RouteIndex& index) const;
  // If `number` is a switch or a link across all planes: the planes in which an outage caused the
  // lost `routes`. None unless there are several.
  [[nodiscard]] PlaneMask find_dead_planes(std::uint32_t number,
                                           std::span<const SampledRoute> routes) const;
  // The component's data packets, over its nominal traffic.
  [[nodiscard]] double compute_traffic_share(std::uint32_t number) const;
  // kDown, kFlapping or kLossy.
  [[nodiscard]] Symptom classify_losses(const Component& component) const;
  [[nodiscard]] Symptom classify_events(std::uint32_t number, std::span<const SampledRoute> routes,
                                        const EventTotals& events) const;

 private:
  // As is_faulty, for losses in one plane. The median other plane has `usual_count` of them.
  [[nodiscard]] bool has_excess_losses(std::uint32_t number, std::span<const SampledRoute> routes,
                                       double usual_count, double traffic_share) const;
  [[nodiscard]] double compute_mark_share(std::uint32_t number) const;
  // Whether it has far more ECN marks than the same component across all planes.
  [[nodiscard]] bool has_excess_marks(std::uint32_t number) const;
  // From `margin` before each burst of `routes` until `margin` after it.
  [[nodiscard]] std::vector<TimeSpan> list_burst_spans(std::span<const SampledRoute> routes,
                                                       Picoseconds margin) const;
  // The median count of the same component in the other planes; 0 if there is none.
  [[nodiscard]] double compute_usual_count(std::uint32_t number, std::span<const TimeSpan> spans,
                                           const RouteIndex& index) const;
  // Whether the logged packets show that queues caused the events of `routes`. `traffic_share`
  // compares the component's traffic with the nominal.
  [[nodiscard]] bool is_refuted(std::uint32_t number, std::span<const SampledRoute> routes,
                                double traffic_share) const;
  // For a component without a counterpart in another plane.
  [[nodiscard]] bool has_losses_without_congestion(std::uint32_t number,
                                                   std::span<const SampledRoute> routes,
                                                   const RouteIndex& index) const;
  [[nodiscard]] bool has_lossy_sender(std::uint32_t number, std::span<const SampledRoute> routes,
                                      const RouteIndex& index) const;
  // Whether the packets of the lost `routes` arrived on time, and their ACKs did not.
  // `traffic_share` compares the component's traffic with the nominal.
  [[nodiscard]] bool is_caused_by_late_acks(std::span<const SampledRoute> routes,
                                            double traffic_share) const;
  // Whether the queue before one receiver explains the lost `routes`.
  [[nodiscard]] bool is_receiver_overflow(const Component& component,
                                          std::span<const SampledRoute> routes,
                                          bool is_avoided) const;
  // Whether the `count` events of `routes` are a small part of those of one NIC, as in an incast.
  [[nodiscard]] bool has_common_receiver(std::span<const SampledRoute> routes, double count,
                                         const RouteIndex& index) const;
  // Whether its port in `plane` has the ECN marks of an overflow, or far more than its other ports.
  [[nodiscard]] bool has_full_queue(NicId receiver, std::uint32_t plane) const;
  // Whether next to nothing arrived from or at a NIC or a host while it lost the packets of
  // `routes`.
  [[nodiscard]] bool is_silent(std::uint32_t number, std::span<const SampledRoute> routes) const;
  [[nodiscard]] bool is_uncongested(NicId receiver) const;
  // The share of ECN marks on the sampled packets that took the component at the times of `routes`,
  // in their direction. Nothing if too few did.
  [[nodiscard]] std::optional<double> find_concurrent_mark_share(
      std::uint32_t number, std::span<const SampledRoute> routes) const;
  // `plane_ratio` compares the skewed `routes` with those of the other planes, and `traffic_share`
  // the component's traffic with the nominal.
  [[nodiscard]] bool has_delay_step(std::uint32_t number, std::span<const SampledRoute> routes,
                                    double plane_ratio, double traffic_share) const;
  [[nodiscard]] bool is_delaying(const Component& component, std::span<const SampledRoute> routes,
                                 double usual_count, bool is_avoided) const;

  const ComponentIndex* components_;
  const Topology* topology_;
  const StripeSample* stripes_;
  const ArrivalSkews* skews_;
  const RouteIndex* duplicates_;
  const LossBalance* balance_;
  const DeliveryChecks* checks_;
  std::chrono::duration<double, std::nano> max_skew_;  // Between healthy routes without queues.
  // Of a packet behind a full port buffer and a packet in transmission, with its own.
  Picoseconds full_queue_delay_;
};

}  // namespace spray::report
