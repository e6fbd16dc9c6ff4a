#include "host/nccl/context.hpp"

#include "host/backend/options.hpp"
#include "host/nccl/interface_selection.hpp"
#include "host/nccl/log.hpp"

namespace spray::nccl {

Context::~Context() {
  if (const EndpointPointer endpoint = endpoint_.lock()) {
    endpoint->fail_group("the communicator was destroyed");
  }
}

EndpointPointer Context::open_endpoint() {
  if (EndpointPointer endpoint = endpoint_.lock(); endpoint && !endpoint->has_failed()) {
    return endpoint;
  }
  std::string addresses = backend::resolve_text(nullptr, "SPRAY_ADDRESSES");
  if (addresses.empty()) {
    addresses =
        select_interface(list_interfaces(), backend::resolve_text(nullptr, "NCCL_SOCKET_IFNAME"));
  }
  auto settings = messaging::EndpointSettings::read_environment(nullptr, messaging::kTcpTimeoutMs);
  settings.options.addresses = addresses.c_str();
  settings.log_error = log_error;
  auto endpoint = std::make_shared<messaging::GroupEndpoint>(settings);
  endpoint_ = endpoint;
  const std::string cluster = backend::resolve_text(nullptr, "SPRAY_CLUSTER");
  log_information(cluster.empty() ? "UDP on " + addresses : "the simulated cluster at " + cluster);
  return endpoint;
}

std::unique_ptr<ConnectionSetup> Context::open_listener() {
  const std::lock_guard lock(mutex_);
  return std::make_unique<ConnectionSetup>(open_endpoint());
}

std::unique_ptr<Connection> Context::connect_sender(const Handle& handle) {
  const std::lock_guard lock(mutex_);
  auto setup = pending_senders_.find(handle);
  if (setup == pending_senders_.end()) {
    setup = pending_senders_.try_emplace(handle, open_endpoint(), handle).first;
  }
  std::unique_ptr<Connection> connection = setup->second.poll_connection();
  if (connection) {
    pending_senders_.erase(setup);
  }
  return connection;
}

}  // namespace spray::nccl
