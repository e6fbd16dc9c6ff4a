#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/coordinator/replica_set.hpp"

namespace spray::cluster {

// Passes directives to rank 0 one at a time, and records the round of each in the plan. That round
// is the only input of an epoch that a replay cannot compute.
class DirectiveSequencer {
 public:
  DirectiveSequencer(Plan& plan, ReplicaSet& replicas) : plan_(plan), replicas_(replicas) {}

  void start_epoch();

  // Returns whether send_directive may be called. If the recipient of the last directive was
  // removed before it issued it, this sends it again.
  bool poll_readiness();
  void send_directive(const Directive& directive);

  // Notes a report from a replica of rank 0 that has finished every round before `round`.
  void handle_progress(std::uint64_t round) { max_round_ = std::max(max_round_, round); }

  // Removes the replicas of rank 0 that would disagree about the directive. Returns false if the
  // epoch must end.
  [[nodiscard]] bool handle_report(const Replica& issuer, IssuedDirective report);

 private:
  void send_pending_directive();

  Plan& plan_;
  ReplicaSet& replicas_;
  Bytes pending_directive_;  // Empty if there is none.
  std::uint32_t recipient_id_ = 0;
  std::uint64_t max_round_ = 0;
};

}  // namespace spray::cluster
