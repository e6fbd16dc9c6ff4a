#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/replica_set.hpp"

namespace spray::cluster {

// Passes directives to rank 0 one at a time, and records the round of each in the plan. That round
// is the only input of an epoch that a replay cannot compute.
class DirectiveSequencer {
 public:
  DirectiveSequencer(Plan& plan, ReplicaSet& replicas) : plan_(plan), replicas_(replicas) {}

  void start_epoch();

  // Returns whether send_directive may be called. If the last directive was refused, or its
  // recipient was removed before it issued it, this sends it again.
  bool poll_readiness();
  void send_directive(const Directive& directive);

  // Notes a report from a replica of rank 0 that has finished every round before `round`.
  void handle_progress(std::uint64_t round) { max_round_ = std::max(max_round_, round); }

  // Accepts the round only if no other replica of rank 0, present or removed, can have run it.
  // Removes an issuer that its replacement has overtaken.
  void handle_report(const Replica& issuer, IssuedDirective report);

  void handle_removal(const Replica& replica);
  void handle_closed_link(const Replica& reporter, const LinkClosed& report);

 private:
  void send_pending_directive();

  Plan& plan_;
  ReplicaSet& replicas_;
  Bytes pending_directive_;                    // Empty if there is none.
  std::optional<std::uint32_t> recipient_id_;  // Unset after a refusal.
  std::uint64_t max_round_ = 0;
  // A neighbor, and a removed replica of rank 0 whose messages it may still accept.
  std::set<std::pair<std::uint64_t, std::uint64_t>> closing_links_;
};

}  // namespace spray::cluster
