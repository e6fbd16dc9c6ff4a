#pragma once

#include <optional>
#include <vector>

#include "cluster/coordinator/record_survey.hpp"
#include "cluster/sweep/sweep.hpp"

namespace spray::sweep {

// A sweep's fencing epoch, which its workers store. A sweep has nothing that cannot be recomputed,
// so a takeover needs no quorum. It does no I/O.
class SweepFence {
 public:
  SweepFence(const Sweep& sweep, const std::filesystem::path& directory, bool resumes);

  // These throw FencedError if another coordinator has taken the sweep over.
  void add_worker(const cluster::JoinRequest& request);
  void handle_notice(const cluster::FencingNotice& notice) const;

  // Chooses an epoch above those of the workers so far. Returns false if it has done so before.
  bool choose_epoch();

  // What each worker must store; null before choose_epoch.
  [[nodiscard]] const cluster::ReplicatedRecord* find_record() const {
    return record_ ? &*record_ : nullptr;
  }

 private:
  cluster::RecordSurvey survey_;
  std::optional<cluster::ReplicatedRecord> record_;
};

}  // namespace spray::sweep
