#include "cluster/coordinator/directive_sequencer.hpp"

#include <utility>

namespace spray::cluster {

void DirectiveSequencer::start_epoch() {
  pending_directive_.clear();
  max_round_ = 0;
  closing_links_.clear();
}

bool DirectiveSequencer::poll_readiness() {
  if (std::ranges::count(plan_.replicas, 0U, &Replica::rank) != 1) {
    return false;
  }
  if (!pending_directive_.empty() && recipient_id_ != plan_.get_owner(0).id) {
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

void DirectiveSequencer::handle_report(const Replica& issuer, IssuedDirective report) {
  SPRAY_CHECK(issuer.rank == 0);
  const std::vector<Replica> replicas = replicas_.list_replicas(0);
  if (std::ranges::any_of(replicas, [&](const Replica& other) {
        return other.id != issuer.id && replicas_.has_caught_up(other);
      })) {
    SPRAY_CHECK(replicas_.remove_replica(issuer));
    return;
  }
  const bool is_accepted =
      replicas.size() == 1 && closing_links_.empty() && report.round >= max_round_;
  if (plan_.recovers_locally) {
    replicas_.get_worker(issuer.member)
        .channel->send_message(encode_message<Order>(DirectiveVerdict{is_accepted ? 1U : 0U}));
    if (!is_accepted) {
      recipient_id_.reset();
      return;
    }
  }
  pending_directive_.clear();
  plan_.directives.push_back(std::move(report));
}

void DirectiveSequencer::handle_removal(const Replica& replica) {
  std::erase_if(closing_links_, [&](const auto& link) { return link.first == replica.id; });
  if (replica.rank != 0) {
    return;
  }
  const std::vector<std::uint32_t> neighbors = plan_.routing.list_neighbors(0);
  for (const Replica& other : plan_.replicas) {
    if (std::ranges::binary_search(neighbors, other.rank)) {
      closing_links_.emplace(other.id, replica.id);
    }
  }
}

void DirectiveSequencer::handle_closed_link(const Replica& reporter, const LinkClosed& report) {
  if (closing_links_.erase({reporter.id, report.peer}) != 0) {
    handle_progress(report.end_round);
  }
}

}  // namespace spray::cluster
