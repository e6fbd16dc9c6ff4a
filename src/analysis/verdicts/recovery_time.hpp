#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "analysis/metrics/ideal_time.hpp"
#include "analysis/verdicts/failure_period.hpp"
#include "analysis/verdicts/placement_series.hpp"
#include "analysis/verdicts/surviving_capacity.hpp"

namespace spray::metrics {

// Measures the recovery times of one step on the receivers of one leaf, as verdicts/README.md
// defines them. The result of a FailurePeriod goes to the first of its faults.
class RecoveryMeter {
 public:
  RecoveryMeter(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes,
                const StepInterval& interval);

  // `record` has the payload bytes of all writes together. Adds its undecided windows.
  void measure_receiver(ReceiverRecord& record, Totals& totals);

 private:
  class Receiver;

  // A FailurePeriod that starts within the step and holds a window.
  struct Period {
    std::uint32_t fault_index;
    FaultIndex faults;
    Picoseconds start;
    std::int64_t last_slot;  // At which a window starts.
    bool is_replayed;        // By replay_step, from get_max_recovery_time on.
  };

  LeafContext context_;
  StepInterval interval_;
  std::vector<Period> periods_;
  // These two are set if there is a period.
  std::optional<SurvivingCapacity> capacity_;
  std::shared_ptr<const OutgoingSizes> outgoing_sizes_;
};

}  // namespace spray::metrics
