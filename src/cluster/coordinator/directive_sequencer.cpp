#include "cluster/coordinator/directive_sequencer.hpp"

#include <utility>

namespace spray::cluster {

void DirectiveSequencer::start_epoch() {
  pending_directive_.clear();
  max_round_ = 0;
}

bool DirectiveSequencer::poll_readiness() {
  if (std::ranges::count(plan_.replicas, 0U, &Replica::rank) != 1) {
    return false;
  }
  if (!pending_directive_.empty() && plan_.find_replica(recipient_id_) == nullptr) {
    send_pending_directive();
  }
  return pending_directive_.empty();
}

void DirectiveSequencer::send_directive(const Directive& directive) {
  pending_directive_ = encode_message(directive);
  send_pending_directive();
}

void DirectiveSequencer::send_pending_directive() {
  const Replica& owner = plan_.get_owner(0);
  recipient_id_ = owner.id;
  replicas_.get_worker(owner.member)
      .channel->send_message(encode_message<Order>(ApplyDirective{pending_directive_}));
}

bool DirectiveSequencer::handle_report(const Replica& issuer, IssuedDirective report) {
  SPRAY_CHECK(issuer.rank == 0);
  const std::vector<Replica> replicas = replicas_.list_replicas(0);
  const bool is_overtaken =
      report.round < max_round_ || std::ranges::any_of(replicas, [&](const Replica& other) {
        return other.id != issuer.id && replicas_.has_caught_up(other);
      });
  if (is_overtaken) {
    return replicas_.remove_replica(issuer);
  }
  pending_directive_.clear();
  plan_.directives.push_back(std::move(report));
  return std::ranges::all_of(replicas, [&](const Replica& other) {
    return other.id == issuer.id || replicas_.remove_replica(other);
  });
}

}  // namespace spray::cluster
