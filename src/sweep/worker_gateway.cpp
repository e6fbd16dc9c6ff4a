#include "sweep/worker_gateway.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/channel/log.hpp"
#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/system/machine.hpp"

namespace spray::sweep {

using cluster::ChannelPointer;
using cluster::CloseReason;

WorkerGateway::WorkerGateway(const cluster::Address& address, const std::string& secret,
                             cluster::Milliseconds worker_timeout, cluster::TaskQueue& tasks,
                             GatewayHandlers handlers)
    : liveness_(cluster::Membership(worker_timeout).get_liveness({})),
      tasks_(tasks),
      handlers_(std::move(handlers)),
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
    connection->set_handlers({[](const auto&) { throw RunError("unexpected message"); }, {}});
    if (std::holds_alternative<cluster::StatusRequest>(request)) {
      tasks_.push_value([this, connection] {
        send_client_reply(connection, cluster::ReplyKind::kSuccess, handlers_.format_status());
      });
    } else {
      send_client_reply(connection, cluster::ReplyKind::kInputError, cluster::kSweepInjectionError);
    }
    return;
  }
  SPRAY_CHECK(join->worker.thread_count >= 1 && std::isfinite(join->worker.thread_speed) &&
              join->worker.steal_share >= 0.0);
  const auto queue_close = [this, id = join->worker.id, connection](CloseReason reason,
                                                                    const std::string& text) {
    tasks_.push_value([=, this] { handle_close(id, connection, reason, text); });
  };
  const auto leased_channel = std::make_shared<LeasedChannel>(connection, [queue_close] {
    queue_close(CloseReason::kDisconnected, "its run closed the connection");
  });
  connection->set_handlers(
      {std::bind_front(&LeasedChannel::deliver_message, leased_channel), queue_close});
  tasks_.push_value([this, slot = Slot{std::move(*join), connection, leased_channel}]() mutable {
    add_slot(std::move(slot));
  });
}

void WorkerGateway::add_slot(Slot slot) {
  // The runs' coordinators need memory that was still free when the worker measured it.
  constexpr std::uint64_t kCoordinatorMemorySize = std::uint64_t{1} << 30;
  static const std::uint64_t machine_id = cluster::get_machine_id();
  cluster::WorkerDescription& worker = slot.request.worker;
  if (worker.machine_id == machine_id) {
    worker.memory_size -= std::min(kCoordinatorMemorySize, worker.memory_size / 2);
  }
  const SlotId id = worker.id;
  if (recall_timeouts_.erase(id) != 0) {
    slots_.at(id).connection->close();
  } else if (slots_.contains(id)) {
    remove_slot(id, CloseReason::kTimeout, "it has connected again");
  }
  const Slot& added_slot = slots_[id] = std::move(slot);
  added_slot.connection->set_liveness(liveness_);
  const std::uint32_t slot_count = handlers_.handle_join(added_slot.request);
  if (dismissal_) {
    send_order(id, *dismissal_);
  } else {
    send_order(
        id, cluster::AwaitRun{{liveness_.keepalive_interval, 2 * liveness_.timeout}, slot_count});
  }
}

void WorkerGateway::handle_close(SlotId id, const ChannelPointer& connection, CloseReason reason,
                                 const std::string& description) {
  const auto slot = slots_.find(id);
  const bool is_expected = recall_timeouts_.contains(id) && reason != CloseReason::kTimeout;
  if (slot != slots_.end() && slot->second.connection == connection && !is_expected) {
    remove_slot(id, reason, description);
  }
}

void WorkerGateway::remove_slot(SlotId id, CloseReason reason, const std::string& description) {
  const Slot slot = std::move(slots_.extract(id).mapped());
  recall_timeouts_.erase(id);
  slot.connection->close();
  if (slot.run != nullptr) {
    slot.run->remove_worker(slot.leased_channel, reason, description);
  } else if (!dismissal_) {
    cluster::log_event(fmt::format("an idle worker ({}, pid {}) is lost: {}",
                                   cluster::format_address({slot.connection->get_remote_host(),
                                                            slot.request.worker.address.port}),
                                   slot.request.worker.process_id, description));
  }
  handlers_.handle_loss(id);
}

bool WorkerGateway::lend_slot(SlotId id, ActiveRun& run, std::uint32_t share_count) {
  if (recall_timeouts_.contains(id)) {
    return false;
  }
  Slot& slot = slots_.at(id);
  SPRAY_CHECK(slot.run == nullptr);
  slot.run = &run;
  slot.request.worker.memory_size /= share_count;
  run.add_worker(slot.leased_channel, slot.request);
  return true;
}

void WorkerGateway::recall_slot(SlotId id) {
  if (std::exchange(slots_.at(id).run, nullptr) != nullptr) {
    send_order(id, cluster::LeaveRun{});
    // It first frees its leaves, and may have to finish a round.
    recall_timeouts_[id] = 2 * liveness_.timeout;
  }
}

void WorkerGateway::send_order(SlotId id, const cluster::Order& order) const {
  if (!recall_timeouts_.contains(id)) {
    slots_.at(id).connection->send_message(cluster::encode_message(order));
  }
}

void WorkerGateway::dismiss_workers(const std::string& error) {
  dismissal_ = cluster::EndRun{error};
  for (const auto& [id, slot] : slots_) {
    send_order(id, *dismissal_);
  }
}

void WorkerGateway::advance_time(cluster::Milliseconds tick) {
  for (auto entry = recall_timeouts_.begin(); entry != recall_timeouts_.end();) {
    auto& [id, timeout] = *entry++;
    timeout -= tick;
    if (timeout <= cluster::Milliseconds{0}) {
      remove_slot(id, CloseReason::kTimeout, "it has not joined again after its last run");
    }
  }
}

}  // namespace spray::sweep
