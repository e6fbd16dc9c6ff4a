#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/protocol/control_messages.hpp"
#include "cluster/sweep/active_run.hpp"
#include "cluster/sweep/worker_pool.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"

namespace spray::sweep {

// All run on the thread that serves the gateway's task queue.
struct GatewayHandlers {
  std::function<void(const cluster::JoinRequest&)> handle_join;
  std::function<void(WorkerId, cluster::CloseReason)> handle_loss;
  std::function<std::string()> format_status;
  std::function<void(const cluster::FencingNotice&)> handle_notice;
};

// A sweep's listening socket and the connection of each worker. A connection serves at most one
// run: the worker then connects again, so that no message of one run can reach the next.
class WorkerGateway {
 public:
  // Throws InputError if `address` cannot be bound.
  WorkerGateway(const cluster::Address& address, const std::string& secret,
                cluster::Milliseconds worker_timeout, cluster::TaskQueue& tasks,
                GatewayHandlers handlers);
  WorkerGateway(const WorkerGateway&) = delete;
  WorkerGateway& operator=(const WorkerGateway&) = delete;
  ~WorkerGateway();

  [[nodiscard]] const cluster::Address& get_address() const { return address_; }

  // Returns false if the worker has yet to connect again after its last run.
  bool lend_worker(WorkerId id, ActiveRun& run);

  // Call for each worker of a run before that is destroyed.
  void recall_worker(WorkerId id);

  // Dropped if the worker is between two connections.
  void send_order(WorkerId id, const cluster::Order& order) const;

  // Makes every worker exit, also those that join later. `error` is empty after a success.
  void dismiss_workers(const std::string& error);

  // Loses the recalled workers that have not connected again in time.
  void advance_time(cluster::Milliseconds tick);

 private:
  struct ConnectedWorker {
    cluster::JoinRequest request;
    cluster::ChannelPointer connection;
    std::shared_ptr<LeasedChannel> leased_channel;
    ActiveRun* run = nullptr;
    cluster::WorkerDescription full_description{};  // Without the reserve for the coordinators.
  };

  void accept_channel(const cluster::ChannelPointer& connection, const cluster::Bytes& message);
  void add_worker(ConnectedWorker worker);
  void handle_close(WorkerId id, const cluster::ChannelPointer& connection,
                    cluster::CloseReason reason, const std::string& description);
  void remove_worker(WorkerId id, cluster::CloseReason reason, const std::string& description);

  cluster::Liveness liveness_;
  cluster::TaskQueue& tasks_;
  GatewayHandlers handlers_;
  cluster::Address listen_address_;  // As requested, so it is set before the first connection.
  cluster::Network network_;
  cluster::Address address_;
  std::map<WorkerId, ConnectedWorker> workers_;
  std::map<WorkerId, cluster::Milliseconds> recall_timeouts_;  // What remains of each.
  std::optional<cluster::EndRun> dismissal_;
};

}  // namespace spray::sweep
