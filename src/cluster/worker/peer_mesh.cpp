#include "cluster/worker/peer_mesh.hpp"

#include <utility>

namespace spray::cluster {
namespace {

constexpr Milliseconds kMinRetryDelay{5};

// Several round trips of a data center's network, with both ends' cores busy.
constexpr Milliseconds kStallTimeout{12};

}  // namespace

PeerMesh::PeerMesh(Network& network, std::shared_ptr<const Plan> plan, std::uint32_t rank,
                   MeshHandlers handlers)
    : network_(network),
      plan_(std::move(plan)),
      rank_(rank),
      handlers_(std::move(handlers)),
      router_(plan_->routing, rank,
              {std::bind_front(&PeerMesh::send_on_link, this),
               std::bind_front(&PeerMesh::is_link_stalled, this),
               std::bind_front(&PeerMesh::schedule_check, this)}),
      exchange_(plan_->routing, rank,
                {std::bind_front(&DetourRouter::send_messages, &router_), handlers_.merge_summaries,
                 handlers_.deliver_result}) {
  for (const std::uint32_t peer : plan_->routing.list_neighbors(rank)) {
    links_.try_emplace(peer);
  }
}

void PeerMesh::connect_links() {
  start_time_ = Clock::now();
  for (auto link = links_.upper_bound(rank_); link != links_.end(); ++link) {
    connect_link(link->first);
  }
}

void PeerMesh::connect_link(std::uint32_t peer) {
  if (is_closed_) {
    return;
  }
  const Liveness liveness = plan_->get_link_liveness(rank_, peer);
  // The peer closes the connection while its own copy of the plan is still on its way.
  const auto retry_connection = [self = shared_from_this(), peer, liveness](
                                    CloseReason, const std::string& description) {
    const auto elapsed = std::chrono::duration_cast<Milliseconds>(Clock::now() - self->start_time_);
    if (elapsed >= liveness.timeout) {
      self->handlers_.report_link_failure(peer, description);
      return;
    }
    self->network_.schedule_task(kMinRetryDelay + elapsed / 4,
                                 [self, peer] { self->connect_link(peer); });
  };
  const auto handle_acceptance = [self = shared_from_this(), peer](const Bytes&) {
    self->establish_link(peer);
  };
  Link& link = links_.at(peer);
  link.channel = network_.connect_to(plan_->members[peer].address, liveness,
                                     {handle_acceptance, retry_connection});
  link.channel->send_message(encode_message<PeerRequest>(OpenLink{plan_->epoch, rank_}));
}

void PeerMesh::accept_link(const ChannelPointer& channel, const OpenLink& request) {
  const auto [epoch, peer] = request;
  const auto link = links_.find(peer);
  if (is_closed_ || epoch != plan_->epoch || peer > rank_ || link == links_.end() ||
      link->second.channel) {
    throw RunError("the link is not part of the current epoch");
  }
  link->second.channel = channel;
  channel->set_liveness(plan_->get_link_liveness(rank_, peer));
  channel->send_message(serialize_values(epoch));
  establish_link(peer);
}

void PeerMesh::establish_link(std::uint32_t peer) {
  Link& link = links_.at(peer);
  link.is_established = true;
  link.channel->track_acknowledgements();
  link.channel->set_handlers(
      {[self = shared_from_this(), peer](Bytes message) {
         if (const auto own_message =
                 self->router_.route_inbound_message(peer, std::move(message))) {
           self->exchange_.handle_message(*own_message);
         }
       },
       [self = shared_from_this(), peer](CloseReason, const std::string& description) {
         self->handlers_.report_link_failure(peer, description);
       }});
  for (auto& message : std::exchange(link.queued_messages, {})) {
    link.channel->send_shared_message(std::move(message));
  }
}

void PeerMesh::send_on_link(std::uint32_t peer, std::shared_ptr<const Bytes> message) {
  Link& link = links_.at(peer);
  if (link.is_established) {
    link.channel->send_shared_message(std::move(message));
  } else {
    link.queued_messages.push_back(std::move(message));
  }
}

bool PeerMesh::is_link_stalled(std::uint32_t peer) {
  const Link& link = links_.at(peer);
  return !link.is_established || link.channel->get_unacknowledged_age() >= kStallTimeout;
}

void PeerMesh::schedule_check(std::function<void()> check) {
  network_.schedule_task(kStallTimeout, [self = shared_from_this(), check = std::move(check)] {
    if (!self->is_closed_) {
      check();
    }
  });
}

void PeerMesh::close_links() {
  is_closed_ = true;
  for (const auto& [peer, link] : links_) {
    if (link.channel) {
      link.channel->close();
    }
  }
}

}  // namespace spray::cluster
