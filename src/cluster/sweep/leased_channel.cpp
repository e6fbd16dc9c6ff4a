#include "cluster/sweep/leased_channel.hpp"

#include <utility>

namespace spray::sweep {

LeasedChannel::LeasedChannel(cluster::ChannelPointer connection, std::function<void()> handle_close)
    : connection_(std::move(connection)), handle_close_(std::move(handle_close)) {}

void LeasedChannel::deliver_message(cluster::Bytes message) {
  const std::lock_guard lock(mutex_);
  if (handlers_.handle_message) {
    handlers_.handle_message(std::move(message));
  }
}

void LeasedChannel::deliver_close(cluster::CloseReason reason, const std::string& description) {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  if (const cluster::ChannelHandlers handlers = std::exchange(handlers_, {});
      handlers.handle_close) {
    handlers.handle_close(reason, description);
  }
}

void LeasedChannel::end_lease() {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  handlers_ = {};
}

void LeasedChannel::send_shared_message(std::shared_ptr<const cluster::Bytes> message) {
  const std::lock_guard lock(mutex_);
  if (!has_ended_) {
    connection_->send_shared_message(std::move(message));
  }
}

void LeasedChannel::set_liveness(const cluster::Liveness& liveness) {
  const std::lock_guard lock(mutex_);
  if (!has_ended_) {
    connection_->set_liveness(liveness);
  }
}

void LeasedChannel::set_handlers(cluster::ChannelHandlers handlers) {
  const std::lock_guard lock(mutex_);
  if (!has_ended_) {
    handlers_ = std::move(handlers);
  }
}

void LeasedChannel::close() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_ended_, true)) {
    handlers_ = {};
    handle_close_();
  }
}

}  // namespace spray::sweep
