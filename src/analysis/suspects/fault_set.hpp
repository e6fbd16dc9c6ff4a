#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "analysis/suspects/symptom_classifier.hpp"

namespace spray::report {

struct FaultHypothesis {
  std::vector<std::uint32_t> candidates;
  std::vector<SampledRoute> routes;  // Those that revealed it, of one class and in time order.
  double revealing_count;            // Their events.
  Picoseconds first_time;
  Picoseconds epoch_duration;
  bool has_outage;
  bool has_multi_plane_outage = false;  // Then it explains lost stripes, as a NIC or a host does.
  bool has_logged_losses = false;       // Then `routes` are packets that certainly never arrived.
  bool has_spurious_losses = false;     // Then the packets of `routes` arrived or met a full queue.
  bool has_uniform_losses = false;      // Then they are spread evenly over its traffic.
  std::vector<Picoseconds> event_times{};  // Of its sources of any kind, ascending.
  // On all routes through the first candidate.
  std::array<double, metrics::kEvidenceKindCount> event_counts{};
  EventTotals totals{};  // Of the routes that it explains.
  // Their declared losses that no endpoint counted as traffic of the first candidate.
  double uncounted_loss_count = 0.0;

  // Does nothing if `number` is a candidate already.
  void add_candidate(std::uint32_t number);
  // `new_routes` must be in time order.
  void add_event_times(std::span<const SampledRoute> new_routes);
  [[nodiscard]] std::uint32_t get_number() const { return candidates.front(); }
  [[nodiscard]] metrics::EvidenceKind get_kind() const { return routes.front().kind; }
  // As get_kind, but kLost for all losses and kLate for all delays.
  [[nodiscard]] metrics::EvidenceKind get_evidence_class() const;
  [[nodiscard]] bool is_delay() const {
    return get_evidence_class() == metrics::EvidenceKind::kLate;
  }
};

// The faults found so far, by the number of their first candidate.
class FaultSet {
 public:
  // `stripes` must outlive the set.
  FaultSet(const ComponentIndex& components, const StripeSample& stripes)
      : stripes_(&stripes), is_suspect_(components.get_count()) {}

  [[nodiscard]] bool empty() const { return faults_.empty(); }
  [[nodiscard]] std::size_t size() const { return faults_.size(); }
  [[nodiscard]] auto begin() { return faults_.begin(); }
  [[nodiscard]] auto end() { return faults_.end(); }
  [[nodiscard]] auto begin() const { return faults_.begin(); }
  [[nodiscard]] auto end() const { return faults_.end(); }
  [[nodiscard]] bool contains(std::uint32_t number) const { return is_suspect_[number]; }
  [[nodiscard]] FaultHypothesis& get_fault(std::uint32_t number) { return faults_.at(number); }
  [[nodiscard]] const FaultHypothesis& get_fault(std::uint32_t number) const {
    return faults_.at(number);
  }

  // Returns the fault of that component, which is not replaced if it has one.
  FaultHypothesis& add_fault(FaultHypothesis fault);
  void remove_fault(std::uint32_t number);

  // A fault lasts from its first event until its component is seen to deliver again, on routes
  // without `ignored_number`, unless that is 0.
  [[nodiscard]] bool is_active(const FaultHypothesis& fault, Picoseconds time,
                               std::uint32_t ignored_number) const;

 private:
  const StripeSample* stripes_;
  std::map<std::uint32_t, FaultHypothesis> faults_;
  std::vector<bool> is_suspect_;  // By component: the keys of faults_.
};

}  // namespace spray::report
