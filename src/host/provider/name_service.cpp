#include "host/provider/name_service.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <future>
#include <thread>

#include "base/error.hpp"
#include "host/backend/library_thread.hpp"
#include "net/channel/request.hpp"

namespace spray::provider {
namespace {

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr std::chrono::seconds kLookupTimeout{5};
constexpr std::chrono::milliseconds kLookupRetryDelay{50};

using NameBytes = std::array<std::uint8_t, sizeof(Name)>;

void copy_text(std::string_view view, std::span<char> output) {
  if (view.size() >= output.size()) {
    throw InputError(fmt::format("'{}' is longer than {} characters", view, output.size() - 1));
  }
  view.copy(output.data(), view.size());
}

std::unique_ptr<cluster::Network> start_network() {
  // The network's thread inherits the signal mask of the one that starts it.
  std::packaged_task start([] {
    return std::make_unique<cluster::Network>(
        cluster::make_library_credentials(cluster::load_secret({})));
  });
  backend::start_library_thread("spray-names", std::ref(start)).join();
  return start.get_future().get();
}

cluster::Address make_server_address(const char* node, const char* service) {
  const NumericAddress address =
      resolve_numeric_address(node == nullptr || *node == '\0' ? kLoopbackHost : node, service);
  return {address.host, static_cast<std::uint16_t>(std::stoul(address.port))};
}

}  // namespace

SourceAddress SourceAddress::make_address(const char* node_text, const char* service_text) {
  SourceAddress result;
  if (node_text != nullptr && *node_text != '\0') {
    const bool is_interface = if_nametoindex(node_text) != 0;
    copy_text(is_interface ? node_text : resolve_numeric_address(node_text, "0").host, result.node);
  }
  if (service_text != nullptr && *service_text != '\0') {
    copy_text(resolve_numeric_address(kLoopbackHost, service_text).port, result.service);
  }
  return result;
}

SourceAddress SourceAddress::import_address(const void* bytes) {
  SourceAddress source;
  if (std::memcmp(bytes, source.marker.data(), source.marker.size()) == 0) {
    std::memcpy(&source, bytes, sizeof(source));
    source.node.back() = source.service.back() = '\0';
  }
  return source;
}

// The reply is the name, and then the client's IP address.
NameServer::NameServer(const SourceAddress& source, const Name& name) : network_(start_network()) {
  network_->listen_at(
      make_server_address(source.node.data(), source.service.data()),
      [name](const cluster::ChannelPointer& channel, const cluster::Bytes& /*request*/) {
        channel->set_handlers({[](const cluster::Bytes&) {}, [](auto&&...) {}});
        channel->send_message(
            cluster::serialize_values(std::bit_cast<NameBytes>(name), channel->get_remote_host()));
      });
}

NameServer::~NameServer() = default;

NameLookup look_up_name(const char* node, const char* service) {
  const cluster::Address address = make_server_address(node, service);
  const auto network = start_network();
  const auto deadline = cluster::Clock::now() + kLookupTimeout;
  cluster::Bytes reply;
  while (reply.empty()) {
    try {
      reply = cluster::send_request(*network, address, {},
                                    cluster::serialize_values(messaging::kProtocolVersion),
                                    cluster::Clock::now() + kLookupTimeout, {});
    } catch (const RunError& error) {
      if (cluster::Clock::now() >= deadline) {
        throw InputError(fmt::format(
            "{}. Between machines or users, both ends need the same SPRAY_TOKEN", error.what()));
      }
      std::this_thread::sleep_for(kLookupRetryDelay);  // The server may be starting.
    }
  }
  NameBytes name{};
  NameLookup result;
  cluster::deserialize_values(reply, name, result.local_host);
  result.name = Name::import_name(name.data());
  if (!result.name.is_valid()) {
    throw InputError(fmt::format("{} is not a spray endpoint of protocol version {}",
                                 cluster::format_address(address), messaging::kProtocolVersion));
  }
  return result;
}

}  // namespace spray::provider
