#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "analysis/suspects/delivery_log.hpp"

namespace spray::report {

// Tests the events that senders declared against what became of the logged packets. `number` and
// `routes` are as for SymptomClassifier. Each test is false if too few packets were logged.
class DeliveryChecks {
 public:
  // The last two arguments must outlive the checks.
  DeliveryChecks(const Scenario& scenario, const ComponentIndex& components,
                 const DeliveryLog& log);

  // The component's packets that never arrived, around the lost `routes`.
  [[nodiscard]] double estimate_loss_count(std::uint32_t number,
                                           std::span<const SampledRoute> routes) const {
    return count_packets(number, routes).lost * log_->get_period();
  }
  // Whether the log would have too few of the lost `routes` to show their outage.
  [[nodiscard]] bool is_too_sparse(std::span<const SampledRoute> routes) const;
  // Whether the packets of the lost `routes` arrived after all, or met a queue that overflowed.
  [[nodiscard]] bool has_only_congestion_losses(std::uint32_t number,
                                                std::span<const SampledRoute> routes) const;
  // Whether the receivers of the lost `routes` lost about as many packets on some component of the
  // same kind in most other planes. A full queue drops the packets of the route with the longest
  // cables, which has other coordinates in each plane.
  [[nodiscard]] bool has_similar_losses_in_other_planes(std::uint32_t number,
                                                        std::span<const SampledRoute> routes) const;
  // Whether unequal cables explain the lost `routes`: they reorder more packets than a buffer
  // holds, so those of the longest route find the receiver's queue full.
  [[nodiscard]] bool is_cable_skew_overflow(std::uint32_t number,
                                            std::span<const SampledRoute> routes) const;
  // Whether a NIC or a host lost many logged packets around `routes`, but none in half of its
  // planes.
  [[nodiscard]] bool has_lossless_planes(std::uint32_t number,
                                         std::span<const SampledRoute> routes) const;
  // Whether the unexplained losses `routes` are more than the stray ones of congestion, and for a
  // NIC or a host in most of its planes.
  [[nodiscard]] bool is_lossy(std::uint32_t number, std::span<const SampledRoute> routes) const;
  // Whether the component lost several logged packets, and delivered none between them.
  [[nodiscard]] bool has_consecutive_losses(std::uint32_t number) const;
  // If the lost `routes` of a NIC, its link or a host are between two NICs: the other NIC, or for
  // a link that NIC's link in the same plane, unless that NIC mostly had other connections in each
  // direction of `routes`.
  [[nodiscard]] std::optional<std::uint32_t> find_other_end(
      std::uint32_t number, std::span<const SampledRoute> routes) const;
  // Whether the component has less than its nominal packets, `traffic_share` of them, only because
  // they are larger than those of the other planes.
  [[nodiscard]] bool has_larger_packets(std::uint32_t number, double traffic_share) const;
  // Whether the late `routes` are no later than the long queues of several planes differ.
  [[nodiscard]] bool is_within_queue_skew(std::uint32_t number,
                                          std::span<const SampledRoute> routes) const;

 private:
  // Whether the component lost all its packets of the stripes `indexes` for longer than senders
  // take to react to a full queue.
  [[nodiscard]] bool has_long_outage(std::uint32_t number,
                                     std::span<const std::uint32_t> indexes) const;
  // Whether the receivers of most unexplained losses `routes` lost most of their concurrent packets
  // that did not take the component.
  [[nodiscard]] bool has_lossy_receivers(std::uint32_t number,
                                         std::span<const SampledRoute> routes) const;
  // The mean wire size of the component's packets, over that in all planes. The short last packet
  // of a write takes the highest plane of its stripe, so the lowest planes carry more bytes.
  [[nodiscard]] double compute_size_ratio(std::uint32_t number) const;
  // The median time for which the stripes of the late `routes` queued in their fastest plane.
  [[nodiscard]] Picoseconds compute_common_queueing_delay(
      std::uint32_t number, std::span<const SampledRoute> routes) const;
  // The indexes of the component's stripes on the connections of `routes`, in their bursts.
  [[nodiscard]] std::vector<std::uint32_t> list_stripes(std::uint32_t number,
                                                        std::span<const SampledRoute> routes) const;
  [[nodiscard]] DeliveryCounts count_packets(std::uint32_t number,
                                             std::span<const SampledRoute> routes) const;

  const ComponentIndex* components_;
  const DeliveryLog* log_;
  double min_unexplained_share_;
  double wire_size_;         // Of a full packet.
  Picoseconds max_skew_;     // Between the cable delays of two routes.
  Picoseconds max_latency_;  // One way, without queues.
};

}  // namespace spray::report
