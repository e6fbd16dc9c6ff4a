#include "host/nccl/context.hpp"

#include "host/backend/options.hpp"
#include "host/nccl/interface_selection.hpp"
#include "host/nccl/log.hpp"

namespace spray::nccl {

void Context::finalize_communicator() {
  const std::lock_guard lock(mutex_);
  if (const EndpointPointer endpoint = endpoint_.lock()) {
    endpoint->close_after_connections();
  }
  std::erase_if(pending_senders_, [](const auto& entry) { return entry.second->has_failed(); });
}

EndpointPointer Context::open_endpoint() {
  if (EndpointPointer endpoint = endpoint_.lock();
      endpoint && !endpoint->get_group().has_failed()) {
    return endpoint;
  }
  std::string addresses = backend::resolve_text(nullptr, "SPRAY_ADDRESSES");
  if (addresses.empty()) {
    addresses =
        select_interface(list_interfaces(backend::resolve_text(nullptr, "NCCL_SOCKET_FAMILY")),
                         backend::resolve_text(nullptr, "NCCL_SOCKET_IFNAME"));
  }
  auto settings = messaging::EndpointSettings::read_environment(nullptr, messaging::kTcpTimeoutMs);
  settings.options.addresses = addresses.c_str();
  settings.log_error = log_error;
  // This variable, unless it is 1, may keep NCCL from marking the receives whose payload it polls.
  const bool has_marked_receives =
      backend::resolve_text(nullptr, "NCCL_NET_OPTIONAL_RECV_COMPLETION", "1") == "1";
  auto endpoint = std::make_shared<Endpoint>(settings, has_marked_receives);
  endpoint_ = endpoint;
  const std::string cluster = backend::resolve_text(nullptr, "SPRAY_CLUSTER");
  log_information(cluster.empty() ? "UDP on " + addresses : "the simulated cluster at " + cluster);
  return endpoint;
}

std::unique_ptr<Connection> Context::open_listener() {
  const std::lock_guard lock(mutex_);
  return std::make_unique<Connection>(open_endpoint());
}

std::unique_ptr<Connection> Context::connect_sender(const Handle& handle) {
  const std::lock_guard lock(mutex_);
  auto node = pending_senders_.extract(handle);
  if (node.empty()) {
    node = pending_senders_.extract(
        pending_senders_.emplace(handle, std::make_unique<Connection>(open_endpoint(), handle))
            .first);
  }
  if (node.mapped()->poll_setup()) {
    return std::move(node.mapped());
  }
  pending_senders_.insert(std::move(node));
  return nullptr;
}

}  // namespace spray::nccl
