#include "analysis/suspects/event_totals.hpp"

#include <algorithm>

namespace spray::report {

using metrics::EvidenceKind;

void EventTotals::add_route(const SampledRoute& route) {
  const auto kind = static_cast<std::size_t>(route.kind);
  counts.at(kind) += route.estimate_count();
  excess_delays_ns.at(kind) += route.scale * static_cast<double>(route.excess_delay_ns);
  if (route.kind == EvidenceKind::kPortDown &&
      (!down_ports.emplace(route.observer, route.plane).second || route.count > 1)) {
    has_repeated_port_outage = true;
  }
  if (route.kind == EvidenceKind::kLate) {
    first_late_time = std::min(first_late_time, route.first_time);
  }
  if (route.kind != EvidenceKind::kDuplicate) {
    observers.insert(route.kind == EvidenceKind::kSkewed ? route.peer : route.observer);
  }
}

double EventTotals::get_loss_count() const {
  return std::max(get_count(EvidenceKind::kLost) + get_count(EvidenceKind::kStripeLost) -
                      get_count(EvidenceKind::kDuplicate),
                  0.0) +
         get_count(EvidenceKind::kCorrupt);
}

EvidenceKind EventTotals::get_late_kind() const {
  return get_count(EvidenceKind::kLate) >= get_count(EvidenceKind::kSkewed) ? EvidenceKind::kLate
                                                                            : EvidenceKind::kSkewed;
}

double EventTotals::get_mean_excess_delay_ns() const {
  return excess_delays_ns.at(static_cast<std::size_t>(get_late_kind())) /
         std::max(get_count(get_late_kind()), 1.0);
}

}  // namespace spray::report
