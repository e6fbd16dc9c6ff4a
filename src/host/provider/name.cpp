#include "host/provider/name.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <future>
#include <spray/spray.hpp>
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

Name Name::make_name(const spray_address& full_address, spray_key key) {
  Name name{.contact_key = std::bit_cast<decltype(contact_key)>(key)};
  std::size_t size = 0;
  SPRAY_CHECK(spray_compress_address(&full_address, name.address.data(), &size) == SPRAY_SUCCESS);
  name.address_size = static_cast<std::uint8_t>(size);
  return name;
}

Name Name::import_name(const void* bytes) {
  Name name;
  std::memcpy(static_cast<void*>(&name), bytes, offsetof(Name, contact_key));
  std::memcpy(static_cast<void*>(&name), bytes, name.get_size());
  return name;
}

spray_address Name::expand_address() const {
  spray_address result{};
  if (spray_expand_address(address.data(), address_size, &result) != SPRAY_SUCCESS) {
    throw Error(SPRAY_ERROR_INVALID_ARGUMENT);
  }
  return result;
}

bool Name::is_valid() const {
  spray_address result{};
  return version == kProtocolVersion &&
         spray_expand_address(address.data(), address_size, &result) == SPRAY_SUCCESS;
}

Name Name::make_short_name() const {
  static_assert(offsetof(Name, address) + SPRAY_SHORT_COMPACT_ADDRESS_SIZE == kShortNameSize);
  spray_address short_address = expand_address();
  SPRAY_CHECK(spray_shorten_address(&short_address) == SPRAY_SUCCESS);
  return make_name(short_address, get_contact_key());
}

std::size_t Name::get_size() const {
  const bool is_long =
      version == kProtocolVersion && offsetof(Name, address) + address_size > kShortNameSize;
  return is_long ? sizeof(Name) : kShortNameSize;
}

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
      reply =
          cluster::send_request(*network, address, {}, cluster::serialize_values(kProtocolVersion),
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
                                 cluster::format_address(address), kProtocolVersion));
  }
  return result;
}

}  // namespace spray::provider
