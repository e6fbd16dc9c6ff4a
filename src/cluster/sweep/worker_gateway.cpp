#include "cluster/sweep/worker_gateway.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/coordinator/client.hpp"
#include "cluster/coordinator/coordinator.hpp"
#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/protocol/memory_shares.hpp"
#include "cluster/system/machine.hpp"
#include "net/channel/log.hpp"

namespace spray::sweep {

using cluster::ChannelPointer;
using cluster::CloseReason;

WorkerGateway::WorkerGateway(const cluster::Address& address, const std::string& secret,
                             cluster::Milliseconds worker_timeout, cluster::TaskQueue& tasks,
                             GatewayHandlers handlers)
    : liveness_(cluster::Membership(worker_timeout).get_liveness({})),
      tasks_(tasks),
      handlers_(std::move(handlers)),
      listen_address_(address),
      network_(cluster::make_credentials(secret)),
      address_(network_.listen_at(address, std::bind_front(&WorkerGateway::accept_channel, this))) {
}

WorkerGateway::~WorkerGateway() {
  network_.stop_thread();
  tasks_.take_values();  // They hold channels, which must not outlive the network.
}

// On the network thread.
void WorkerGateway::accept_channel(const ChannelPointer& connection,
                                   const cluster::Bytes& message) {
  auto request = cluster::decode_message<cluster::CoordinatorRequest>(message);
  auto* const join = std::get_if<cluster::JoinRequest>(&request);
  if (join == nullptr) {
    connection->set_handlers(cluster::make_refusing_handlers());
    if (cluster::refuse_misdirected_request(connection, request)) {
      return;
    }
    if (std::holds_alternative<cluster::StatusRequest>(request)) {
      tasks_.push_value([this, connection] {
        send_client_reply(connection, cluster::ReplyKind::kSuccess, handlers_.format_status());
      });
    } else if (const auto* notice = std::get_if<cluster::FencingNotice>(&request)) {
      send_client_reply(connection, cluster::ReplyKind::kSuccess, "");
      tasks_.push_value(std::bind_front(handlers_.handle_notice, *notice));
    } else {
      send_client_reply(connection, cluster::ReplyKind::kInputError, cluster::kSweepInjectionError);
    }
    return;
  }
  SPRAY_CHECK(join->worker.thread_count >= 1 && std::isfinite(join->worker.thread_speed) &&
              join->worker.steal_share >= 0.0);
  if (cluster::redirect_loopback_worker(connection, *join, listen_address_)) {
    return;
  }
  const auto queue_close = [this, id = join->worker.id, connection](CloseReason reason,
                                                                    const std::string& text) {
    tasks_.push_value([=, this] { handle_close(id, connection, reason, text); });
  };
  const auto leased_channel = std::make_shared<LeasedChannel>(connection, [queue_close] {
    queue_close(CloseReason::kDisconnected, "its run closed the connection");
  });
  connection->set_handlers(
      {std::bind_front(&LeasedChannel::deliver_message, leased_channel), queue_close});
  tasks_.push_value(
      [this, worker = ConnectedWorker{std::move(*join), connection, leased_channel}]() mutable {
        add_worker(std::move(worker));
      });
}

void WorkerGateway::add_worker(ConnectedWorker worker) {
  // The runs' coordinators need memory that was still free when the worker measured it.
  constexpr std::uint64_t kCoordinatorMemorySize = std::uint64_t{1} << 30;
  static const std::uint64_t machine_id = cluster::get_machine_id();
  cluster::WorkerDescription& description = worker.request.worker;
  for (const auto& [other_id, other] : workers_) {
    cluster::inherit_memory_sizes(description, other.full_description);
  }
  worker.full_description = description;
  if (description.machine_id == machine_id) {
    description.memory_size -= std::min(kCoordinatorMemorySize, description.memory_size / 2);
    const std::vector<MemoryGroup> own_groups = list_memory_groups();
    for (MemoryGroup& group : description.memory_groups) {
      if (std::ranges::count(own_groups, group.id, &MemoryGroup::id) != 0) {
        group.available_size -= std::min(kCoordinatorMemorySize, group.available_size / 2);
      }
    }
  }
  const WorkerId id = description.id;
  if (recall_timeouts_.erase(id) != 0) {
    workers_.at(id).connection->close();
  } else if (workers_.contains(id)) {
    remove_worker(id, CloseReason::kTimeout, "it has connected again");
  }
  const ConnectedWorker& added_worker = workers_[id] = std::move(worker);
  added_worker.connection->set_liveness(cluster::compute_coordinator_liveness(liveness_));
  send_order(id, cluster::AwaitRun{{liveness_.keepalive_interval, 2 * liveness_.timeout},
                                   added_worker.full_description});
  handlers_.handle_join(added_worker.request);
  if (dismissal_) {
    send_order(id, *dismissal_);
  }
}

void WorkerGateway::handle_close(WorkerId id, const ChannelPointer& connection, CloseReason reason,
                                 const std::string& description) {
  const auto worker = workers_.find(id);
  const bool is_expected = recall_timeouts_.contains(id) && reason != CloseReason::kTimeout;
  if (worker != workers_.end() && worker->second.connection == connection && !is_expected) {
    remove_worker(id, reason, description);
  }
}

void WorkerGateway::remove_worker(WorkerId id, CloseReason reason, const std::string& description) {
  const ConnectedWorker worker = std::move(workers_.extract(id).mapped());
  recall_timeouts_.erase(id);
  worker.connection->close();
  if (worker.run != nullptr) {
    worker.run->remove_worker(worker.leased_channel, reason, description);
  } else if (!dismissal_) {
    cluster::log_event(fmt::format("an idle worker ({}, pid {}) is lost: {}",
                                   cluster::format_address({worker.connection->get_remote_host(),
                                                            worker.request.worker.address.port}),
                                   worker.request.worker.process_id, description));
  }
  handlers_.handle_loss(id, reason);
}

bool WorkerGateway::lend_worker(WorkerId id, ActiveRun& run) {
  if (recall_timeouts_.contains(id)) {
    return false;
  }
  ConnectedWorker& worker = workers_.at(id);
  SPRAY_CHECK(worker.run == nullptr);
  worker.run = &run;
  run.add_worker(worker.leased_channel, worker.request);
  return true;
}

void WorkerGateway::recall_worker(WorkerId id) {
  if (std::exchange(workers_.at(id).run, nullptr) != nullptr) {
    send_order(id, cluster::LeaveRun{});
    // It first frees its leaves, and may have to finish a round.
    recall_timeouts_[id] = 2 * liveness_.timeout;
  }
}

void WorkerGateway::send_order(WorkerId id, const cluster::Order& order) const {
  if (!recall_timeouts_.contains(id)) {
    workers_.at(id).connection->send_message(cluster::encode_message(order));
  }
}

void WorkerGateway::dismiss_workers(const std::string& error) {
  dismissal_ = cluster::EndRun{error};
  for (const auto& [id, worker] : workers_) {
    send_order(id, *dismissal_);
  }
}

void WorkerGateway::advance_time(cluster::Milliseconds tick) {
  for (auto entry = recall_timeouts_.begin(); entry != recall_timeouts_.end();) {
    auto& [id, timeout] = *entry++;
    timeout -= tick;
    if (timeout <= cluster::Milliseconds{0}) {
      remove_worker(id, CloseReason::kTimeout, "it has not joined again after its last run");
    }
  }
}

}  // namespace spray::sweep
