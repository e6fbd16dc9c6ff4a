#pragma once

#include <memory>
#include <vector>

#include "net/channel/tcp_channel.hpp"

namespace spray::cluster {

// Bounds the descriptors that a listener's unauthenticated connections hold, so that the process
// can still open files and accept peers that have the secret. For the network thread.
class HandshakeLimiter {
 public:
  // Beyond the limit, closes the oldest handshake of the host that has the most.
  void add_channel(const std::shared_ptr<TcpChannel>& channel);

 private:
  std::vector<std::weak_ptr<TcpChannel>> channels_;  // In the order of their arrival.
};

}  // namespace spray::cluster
