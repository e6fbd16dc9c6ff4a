#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <unordered_set>
#include <utility>

#include "analysis/suspects/route_index.hpp"

namespace spray::report {

// The events of all kinds on some routes.
struct EventTotals {
  std::array<double, metrics::kEvidenceKindCount> counts{};
  std::array<double, metrics::kEvidenceKindCount> excess_delays_ns{};
  std::set<std::pair<NicId, std::uint8_t>> down_ports;
  bool has_repeated_port_outage = false;
  Picoseconds first_late_time = kNever;
  std::unordered_set<NicId> observers;

  void add_route(const SampledRoute& route);
  [[nodiscard]] double get_count(metrics::EvidenceKind kind) const {
    return counts.at(static_cast<std::size_t>(kind));
  }
  // Without the packets that arrived after all.
  [[nodiscard]] double get_loss_count() const;
  // Both ends can find one packet late. Returns the kind of the end that found more.
  [[nodiscard]] metrics::EvidenceKind get_late_kind() const;
  [[nodiscard]] double get_mean_excess_delay_ns() const;
};

}  // namespace spray::report
