#pragma once

#include <cstdint>
#include <memory>

#include "net/channel/channel.hpp"

namespace spray::serve {

// Bounds one client's orders in the channel to its owner. They can outlive the client.
class InputWindow : public std::enable_shared_from_this<InputWindow> {
 public:
  explicit InputWindow(const cluster::ChannelPointer& client_channel) : channel_(client_channel) {}

  // The message counts until its channel has released it, which returns `credit_size`.
  [[nodiscard]] std::shared_ptr<const cluster::Bytes> make_counted_message(
      cluster::Bytes message, std::uint64_t credit_size);
  void return_credit(std::uint64_t size) noexcept;

  // Whether the gateway must read nothing from the client.
  [[nodiscard]] bool is_congested() const;

 private:
  std::weak_ptr<cluster::Channel> channel_;
  std::size_t queued_size_ = 0;
  std::uint64_t unsent_credit_size_ = 0;
};

}  // namespace spray::serve
