#pragma once

#include <map>

#include "host/nccl/connection.hpp"

namespace spray::nccl {

// The endpoint of a communicator. It is open while a listener or a connection uses it, and a new
// one replaces it after a failure. Thread-safe.
class Context {
 public:
  Context() = default;
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  // Also closes the endpoint under the listeners that an aborted communicator has not closed.
  ~Context();

  [[nodiscard]] std::unique_ptr<ConnectionSetup> open_listener();

  // Returns null until the listener has the sender's name.
  [[nodiscard]] std::unique_ptr<Connection> connect_sender(const Handle& handle);

 private:
  EndpointPointer open_endpoint();

  std::mutex mutex_;
  std::weak_ptr<messaging::GroupEndpoint> endpoint_;
  std::map<Handle, ConnectionSetup> pending_senders_;
};

}  // namespace spray::nccl
