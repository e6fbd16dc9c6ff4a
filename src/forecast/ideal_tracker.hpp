#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <queue>
#include <set>
#include <unordered_map>
#include <vector>

#include "forecast/incident_stream.hpp"
#include "forecast/job.hpp"

namespace spray::forecast {

// What a step meets, from the mildest to the worst.
enum class StepEvent : std::uint8_t {
  kHealthy,
  kRemembered,  // No fault is in effect, but the NICs still remember the losses of one.
  kAftermath,   // No fault is in effect, but one was in a recent step, or flaps.
  kSteady,      // The NICs have had the chance to learn of every fault.
  kUnnoticed,   // A fault has started since the previous step. A signal reaches only some NICs.
  kOnset,       // A fault starts inside the step.
  kStall,       // Faults take most of the step's ideal time.
  kFailure
};

// What the faults do to the bound of one step.
struct StepState {
  Picoseconds overrun{0};  // Beyond the fault-free ideal time; a failure adds a timeout or a pause.
  StepEvent event = StepEvent::kHealthy;
  std::uint32_t leading_class = 0;  // Of the incident that decides `event`.
  // A later step with the same loads that ends by this time has the same overrun. It has the same
  // event too, unless that is kUnnoticed.
  Picoseconds next_change{0};
};

struct ClassShare {
  std::uint32_t incident_count = 0;   // In effect.
  std::int64_t solitary_overrun = 0;  // The sum of what each of those adds alone, in nanoseconds.
};

struct IncidentCost {
  ClassifiedIncident incident;
  double lost_time = 0.0;  // Picoseconds.
  std::uint64_t restart_count = 0;
};

// Keeps the `limit` costliest of `costs`, in descending order.
void select_worst_incidents(std::vector<IncidentCost>& costs, std::size_t limit);

// Follows the ideal time of a job's steps through its faults. A change of fault state costs only
// the evaluation of the resources that the fault covers.
class IdealTracker {
 public:
  // `job` must outlive the tracker.
  explicit IdealTracker(const Job& job) : job_(&job), stream_(job.get_classes()) {}

  // For a step with `loads` from `start`, which must not decrease. The previous step with a write
  // ended at `previous_end`. If `tail` is set, the step lasts that much longer than its bound, and
  // a fault that starts before its last ACK delays it.
  StepState evaluate_step(const StepLoads& loads, Picoseconds start, Picoseconds previous_end,
                          std::optional<Picoseconds> tail = std::nullopt);

  // These refer to the last evaluated step. The first is by class, for those with an incident in
  // effect.
  [[nodiscard]] const std::map<std::uint32_t, ClassShare>& get_shares() const { return shares_; }
  // Divides `lost_time` among the incidents, in proportion to what each adds alone.
  void charge_overrun(double lost_time);
  // The incident that decides the step's event. Requires one from kSteady on.
  [[nodiscard]] const ClassifiedIncident& get_leader() const { return leader_->cost.incident; }

  // Call once, after the last step.
  std::vector<IncidentCost> take_worst_incidents();

  // Of a resource under a set of faults.
  [[nodiscard]] std::uint64_t get_evaluation_count() const { return evaluation_count_; }

 private:
  struct Overrun {
    bool fails = false;
    Picoseconds time{0};

    auto operator<=>(const Overrun&) const = default;
  };

  struct ActiveIncident {
    IncidentCost cost;
    std::vector<Fault> faults;
    std::vector<ResourceKey> resources;
    Overrun solitary_overrun{};
    double charged_rate = 0.0;  // The value of `charge_rate_` that `cost` includes.
    bool is_ranked = false;     // In `ranking_` and `shares_`.
    bool is_changed = false;

    [[nodiscard]] const Fault& get_fault() const { return faults.front(); }
  };

  struct CoveredResource {
    std::vector<ActiveIncident*> incidents;
    Overrun overrun;
    bool is_changed = false;
    PlaneMask lost_planes = 0;  // Of a NIC's ports: those that have lost most of their capacity.
    std::optional<std::vector<metrics::ResourceLoad>> connections;  // From a NIC; on demand.
  };

  // The incident that likely costs most goes first.
  struct CompareRanks {
    bool operator()(const ActiveIncident* left, const ActiveIncident* right) const;
  };

  using Change = std::pair<Picoseconds, std::uint64_t>;  // A time, and an incident's id.

  void admit_incidents(Picoseconds window_end, std::optional<Picoseconds> tail);
  void apply_changes(Picoseconds window_end);
  // Removes `incident` if it has ended, and else queues its next change.
  void schedule_incident(ActiveIncident& incident);
  void remove_incident(ActiveIncident& incident);
  void mark_incident(ActiveIncident& incident);
  void mark_resources(const ActiveIncident& incident);
  void update_overruns();
  void set_lost_planes(ResourceKey key, CoveredResource& resource);
  // Two NICs that have lost different planes have less in common than either has.
  void update_connections();
  void evaluate_connections(NicId source, const std::set<NicId>& destinations);
  void unrank_incident(ActiveIncident& incident);
  void rank_incident(ActiveIncident& incident);
  [[nodiscard]] Overrun compute_overrun(const metrics::ResourceLoad* load,
                                        std::span<ActiveIncident* const> incidents);
  // The fault-free time from the end of the first busy period that fails to that of the step.
  // Nothing if none fails.
  [[nodiscard]] std::optional<Picoseconds> find_fatal_outage(const metrics::ResourceLoad& load,
                                                             const metrics::StepFaults& faults,
                                                             Picoseconds delay) const;
  [[nodiscard]] bool is_fast_flap(const Fault& fault) const;
  [[nodiscard]] ActiveIncident* find_leader(Overrun overrun) const;
  [[nodiscard]] StepState classify_step(Picoseconds previous_end);
  [[nodiscard]] Overrun get_max_overrun() const {
    return std::max(connection_overrun_, overruns_.empty() ? Overrun{} : *overruns_.rbegin());
  }

  const Job* job_;
  IncidentStream stream_;
  const StepLoads* loads_ = nullptr;
  std::uint64_t loads_step_ = UINT64_MAX;
  Picoseconds start_{0};
  Picoseconds window_end_{0};

  std::map<std::uint64_t, ActiveIncident> incidents_;  // By id.
  std::unordered_map<ResourceKey, CoveredResource> resources_;
  std::multiset<Overrun> overruns_;  // The positive ones of `resources_`.
  // The NICs by their `lost_planes`, other than none.
  std::map<PlaneMask, std::set<NicId>> impaired_sources_;
  std::map<PlaneMask, std::set<NicId>> impaired_destinations_;
  Overrun connection_overrun_;  // The largest, and the latest incident on that connection.
  ActiveIncident* connection_incident_ = nullptr;
  bool has_changed_ports_ = false;
  ActiveIncident* leader_ = nullptr;  // Of the step.
  std::set<ActiveIncident*, CompareRanks> ranking_;
  std::map<std::uint32_t, ClassShare> shares_;
  // Each incident is in one of these two. A transient one changes inside the step.
  std::priority_queue<Change, std::vector<Change>, std::greater<>> changes_;
  std::vector<ActiveIncident*> transient_incidents_;
  std::vector<std::uint64_t> changed_incidents_;  // Ids, for the next update_overruns.
  std::vector<ResourceKey> changed_resources_;
  std::vector<std::uint64_t> step_incidents_;  // The ids of all that changed for this step.

  double charge_rate_ = 0.0;  // All charges so far, for each nanosecond of solitary overrun.
  std::vector<IncidentCost> worst_incidents_;
  std::uint64_t evaluation_count_ = 0;
};

}  // namespace spray::forecast
