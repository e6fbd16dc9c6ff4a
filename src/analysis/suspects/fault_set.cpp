#include "analysis/suspects/fault_set.hpp"

#include <algorithm>
#include <utility>

namespace spray::report {

void FaultHypothesis::add_candidate(std::uint32_t number) {
  if (std::ranges::count(candidates, number) == 0) {
    candidates.push_back(number);
  }
}

void FaultHypothesis::add_event_times(std::span<const SampledRoute> new_routes) {
  std::ranges::transform(new_routes, std::back_inserter(event_times), &SampledRoute::first_time);
  std::inplace_merge(event_times.begin(), event_times.end() - std::ssize(new_routes),
                     event_times.end());
}

metrics::EvidenceKind FaultHypothesis::get_evidence_class() const {
  using metrics::EvidenceKind;
  switch (get_kind()) {
    case EvidenceKind::kStripeLost:
    case EvidenceKind::kOutage:
      return EvidenceKind::kLost;
    case EvidenceKind::kSkewed:
      return EvidenceKind::kLate;
    default:
      return get_kind();
  }
}

FaultHypothesis& FaultSet::add_fault(FaultHypothesis fault) {
  const std::uint32_t number = fault.get_number();
  is_suspect_[number] = true;
  return faults_.emplace(number, std::move(fault)).first->second;
}

void FaultSet::remove_fault(std::uint32_t number) {
  faults_.erase(number);
  is_suspect_[number] = false;
}

bool FaultSet::is_active(const FaultHypothesis& fault, Picoseconds time,
                         std::uint32_t ignored_number) const {
  const auto next_time = std::ranges::upper_bound(fault.event_times, time + fault.epoch_duration);
  if (next_time == fault.event_times.begin()) {
    return false;
  }
  const TimeSpan quiet_span{next_time[-1] + fault.epoch_duration, time - fault.epoch_duration};
  return quiet_span.start > quiet_span.end ||
         !stripes_->is_delivering(fault.get_number(), quiet_span, ignored_number);
}

}  // namespace spray::report
