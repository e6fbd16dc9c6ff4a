#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "net/channel/channel.hpp"

namespace spray::sweep {

// A run's view of a worker's connection, which the sweep owns. Once the lease has ended, the run
// neither reaches the worker nor hears from it. Thread-safe.
class LeasedChannel final : public cluster::Channel {
 public:
  // `handle_close` is called if the run closes the connection.
  LeasedChannel(cluster::ChannelPointer connection, std::function<void()> handle_close);

  // From the sweep to the run's handlers, which must not call this channel.
  void deliver_message(cluster::Bytes message);
  void deliver_close(cluster::CloseReason reason, const std::string& description);

  // Returns when no handler runs any more.
  void end_lease();

  void send_shared_message(std::shared_ptr<const cluster::Bytes> message) override;
  void set_liveness(const cluster::Liveness& liveness) override;
  void set_handlers(cluster::ChannelHandlers handlers) override;
  void close() override;
  [[nodiscard]] std::string get_remote_host() const override {
    return connection_->get_remote_host();
  }

 private:
  cluster::ChannelPointer connection_;
  std::function<void()> handle_close_;
  std::mutex mutex_;
  cluster::ChannelHandlers handlers_;
  bool has_ended_ = false;
};

}  // namespace spray::sweep
