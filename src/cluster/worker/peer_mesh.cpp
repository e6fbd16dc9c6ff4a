#include "cluster/worker/peer_mesh.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace spray::cluster {
namespace {

constexpr Milliseconds kMinRetryDelay{5};

// A peer is silent after 0.6 to 0.75 s by default. Hypervisors withhold a core for up to 0.2 s.
constexpr int kTicksPerKeepalive = 10;
constexpr int kSilenceInTicks = 5;

// Shorter than any message of the exchange.
constexpr std::size_t kHeartbeatSize = 1;

// A replica can be one round ahead of its neighbors, and have submitted that round.
constexpr std::uint64_t kMaxRoundLead = 2;

// Its rounds count the pipelined windows of the epoch.
constexpr std::uint32_t kFirstHalfStream = 1;

}  // namespace

PeerMesh::PeerMesh(Network& network, std::shared_ptr<const Plan> plan, const Replica& replica,
                   MeshHandlers handlers)
    : network_(network),
      plan_(std::move(plan)),
      replica_(replica),
      liveness_(plan_->members[replica.member].liveness),
      neighbors_(plan_->routing.list_neighbors(replica.rank)),
      handlers_(std::move(handlers)),
      exchange_(plan_->routing, replica.rank,
                {std::bind_front(&PeerMesh::send_hop, this), handlers_.merge_summaries,
                 handlers_.deliver_result},
                plan_->replay_point.round, replica.id),
      router_(exchange_, {std::bind_front(&PeerMesh::send_to_rank, this),
                          std::bind_front(&PeerMesh::schedule_task, this), Clock::now}),
      first_half_exchange_(plan_->routing, replica.rank,
                           {std::bind_front(&DetourRouter::send_messages, &first_half_router_),
                            handlers_.merge_first_half_summaries, handlers_.deliver_first_halves},
                           /*first_round=*/0, replica.id, kFirstHalfStream),
      first_half_router_(first_half_exchange_,
                         {std::bind_front(&PeerMesh::send_to_rank, this),
                          std::bind_front(&PeerMesh::schedule_task, this), Clock::now}),
      log_(plan_->replay_point.round),
      is_relay_replaying_(plan_->revision != 0 && !plan_->routing.is_owner(replica.rank)) {
  if (!plan_->recovers_locally) {
    exchange_.enable_early_results();
  }
  for (const Replica& peer : plan_->replicas) {
    if (std::ranges::binary_search(neighbors_, peer.rank)) {
      links_[peer.id].rank = peer.rank;
    }
  }
}

void PeerMesh::connect_links() {
  start_time_ = Clock::now();
  for (const auto& [peer, link] : links_) {
    if (plan_->revision != 0 ? peer < replica_.id : peer > replica_.id) {
      connect_link(peer);
    }
  }
  if (plan_->reports_silence()) {
    handle_tick();
  }
}

LinkPosition PeerMesh::get_position() const {
  return {exchange_.get_round(), log_.get_first_round()};
}

void PeerMesh::connect_link(std::uint32_t peer) {
  if (!links_.contains(peer)) {
    return;
  }
  const PlanMember& member = plan_->members[plan_->find_replica(peer)->member];
  const Liveness liveness = compute_link_liveness(liveness_, member.liveness);
  // The peer closes the connection while its own copy of the plan is still on its way.
  const auto retry_connection = [self = shared_from_this(), peer, liveness](
                                    CloseReason, const std::string& description) {
    const auto elapsed = std::chrono::duration_cast<Milliseconds>(Clock::now() - self->start_time_);
    if (elapsed >= liveness.timeout) {
      self->handlers_.send_report(LinkFailed{peer, description});
      return;
    }
    self->schedule_task(kMinRetryDelay + elapsed / 4, [self, peer] { self->connect_link(peer); });
  };
  const auto handle_acceptance = [self = shared_from_this(), peer](const Bytes& reply) {
    LinkPosition position;
    deserialize_values(reply, position);
    self->establish_link(peer, position);
  };
  Link& link = links_.at(peer);
  link.channel =
      network_.connect_to(member.address, liveness, {handle_acceptance, retry_connection});
  link.channel->send_message(encode_message<PeerRequest>(
      OpenLink{plan_->epoch, peer, replica_, liveness_, get_position()}));
}

void PeerMesh::accept_link(const ChannelPointer& channel, const OpenLink& request) {
  const std::uint32_t peer = request.source.id;
  if (is_closed_ || request.epoch != plan_->epoch || request.target_replica != replica_.id ||
      !std::ranges::binary_search(neighbors_, request.source.rank) ||
      removed_peers_.contains(peer) || links_[peer].channel) {
    throw RunError("the link is not part of the current epoch");
  }
  links_[peer] = {request.source.rank, channel};
  channel->set_liveness(compute_link_liveness(liveness_, request.liveness));
  channel->send_message(serialize_values(get_position()));
  establish_link(peer, request.position);
}

void PeerMesh::establish_link(std::uint32_t peer, const LinkPosition& peer_position) {
  Link& link = links_.at(peer);
  link.is_established = true;
  link.peer_round = peer_position.round;
  link.channel->set_handlers(
      {.handle_message = std::bind_front(&PeerMesh::handle_link_message, shared_from_this(), peer),
       .handle_close =
           [self = shared_from_this(), peer](CloseReason, const std::string& description) {
             self->handlers_.send_report(LinkFailed{peer, description});
           },
       .is_bulk = true});
  if (plan_->revision != 0 && peer < replica_.id) {
    advance_leading_round(peer_position.round + kMaxRoundLead);
  }
  if (peer_position.first_logged_round > exchange_.get_round()) {
    report_replay_failure(
        fmt::format("rank {} no longer holds round {}", link.rank, exchange_.get_round()));
  }
  for (auto& message : log_.list_messages(link.rank, peer_position.round)) {
    link.channel->send_shared_message(std::move(message));
  }
}

void PeerMesh::handle_link_message(std::uint32_t peer, Bytes message) {
  Link& link = links_.at(peer);
  if (std::exchange(link.silent_tick_count, 0) >= kSilenceInTicks) {
    handlers_.send_report(PeerSilence{peer, 0});
  }
  if (message.size() == kHeartbeatSize || has_replay_failed_) {
    return;
  }
  const HopHeader header = read_hop_header(message);
  if (header.stream == kFirstHalfStream) {
    SPRAY_CHECK(plan_->can_pipeline_windows());
    first_half_router_.handle_message(link.rank, std::move(message));
    return;
  }
  // Only the last part shows that its source has submitted the round.
  if (message.size() == sizeof(header) || read_part_header(message).is_last != 0) {
    if (header.source == link.rank) {
      link.peer_round = std::max(link.peer_round, header.round);
    }
    advance_leading_round(header.round);
  }
  router_.handle_message(link.rank, std::move(message));
  if (is_relay_replaying_ && exchange_.get_round() >= leading_round_) {
    is_relay_replaying_ = false;
    handlers_.send_report(
        ReplayFinished{{.round_count = exchange_.get_round() - plan_->replay_point.round}});
  }
  if (header.round > exchange_.get_round() + kMaxRoundLead &&
      exchange_.get_backlog_size() > replica_.buffer_size) {
    report_replay_failure(fmt::format("it lacks the memory for a backlog of {} rounds",
                                      header.round - exchange_.get_round()));
  }
}

void PeerMesh::advance_leading_round(std::uint64_t round) {
  if (round > leading_round_) {
    leading_round_ = round;
    handlers_.publish_leading_round(round);
  }
}

void PeerMesh::report_replay_failure(const std::string& description) {
  if (!std::exchange(has_replay_failed_, true)) {
    handlers_.send_report(ReplayFailed{description});
  }
}

void PeerMesh::send_hop(std::vector<HopMessage> messages) {
  for (const HopMessage& message : messages) {
    log_.add_message(message);
  }
  // The log is also the queue of the links that are still opening.
  if (std::ranges::all_of(links_, [](const auto& entry) { return entry.second.is_established; })) {
    log_.drop_rounds_before(first_needed_round_);
    log_.limit_size(plan_->recovers_locally ? replica_.buffer_size : 0);
  }
  router_.send_messages(std::move(messages));
}

void PeerMesh::send_to_rank(std::uint32_t rank, const std::shared_ptr<const Bytes>& message) {
  const HopHeader header = read_hop_header(*message);
  for (auto& [peer, link] : links_) {
    if (link.rank == rank && link.is_established &&
        (header.target != rank || header.stream == kFirstHalfStream ||
         header.round >= link.peer_round)) {
      link.has_sent_since_tick = true;
      link.channel->send_shared_message(message);
    }
  }
}

void PeerMesh::schedule_task(Milliseconds delay, std::function<void()> task) {
  network_.schedule_task(delay, [self = shared_from_this(), task = std::move(task)] {
    if (!self->is_closed_) {
      task();
    }
  });
}

void PeerMesh::handle_tick() {
  for (auto& [peer, link] : links_) {
    if (!link.is_established) {
      continue;
    }
    if (!std::exchange(link.has_sent_since_tick, false)) {
      link.channel->send_message(Bytes(kHeartbeatSize));
    }
    if (++link.silent_tick_count == kSilenceInTicks) {
      handlers_.send_report(PeerSilence{peer, 1});
    }
  }
  schedule_task(liveness_.keepalive_interval / kTicksPerKeepalive, [this] { handle_tick(); });
}

void PeerMesh::remove_peer(std::uint32_t peer) {
  if (std::ranges::binary_search(neighbors_, 0U)) {
    const auto link = links_.find(peer);
    handlers_.send_report(LinkClosed{peer, link == links_.end() ? 0 : link->second.peer_round + 1});
  }
  close_link(peer);
}

void PeerMesh::close_link(std::uint32_t peer) {
  removed_peers_.insert(peer);
  if (const auto entry = links_.extract(peer); entry && entry.mapped().channel) {
    entry.mapped().channel->close();
  }
}

void PeerMesh::close_links() {
  is_closed_ = true;
  while (!links_.empty()) {
    close_link(links_.begin()->first);
  }
}

}  // namespace spray::cluster
