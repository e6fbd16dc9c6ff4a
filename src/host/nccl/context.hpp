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

  // Closes the endpoint once it has no established connection, also under the listeners that an
  // aborted communicator has not closed.
  void finalize_communicator();

  [[nodiscard]] std::unique_ptr<Connection> open_listener();

  // Returns null until the listener has the sender's name. An error concerns only this connection.
  [[nodiscard]] std::unique_ptr<Connection> connect_sender(const Handle& handle);

 private:
  EndpointPointer open_endpoint();

  std::mutex mutex_;
  std::weak_ptr<Endpoint> endpoint_;
  std::map<Handle, std::unique_ptr<Connection>> pending_senders_;
};

}  // namespace spray::nccl
