#include "provider/name.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <spray/spray.hpp>

#include "backend/library_thread.hpp"
#include "base/error.hpp"

namespace spray::provider {
namespace {

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr std::chrono::seconds kLookupTimeout{5};

void copy_text(std::string_view view, std::span<char> output) {
  if (view.size() >= output.size()) {
    throw InputError(fmt::format("'{}' is longer than {} characters", view, output.size() - 1));
  }
  view.copy(output.data(), view.size());
}

void serve_name(TcpListener& listener, const Name& name) {
  while (true) {
    try {
      listener.accept_stream().send_value(name);
    } catch (const std::system_error& error) {
      // stop_listening causes EINVAL. Any other error concerns one client, or is temporary.
      if (error.code() == std::errc::invalid_argument) {
        return;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
  }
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

NameServer::NameServer(const SourceAddress& source, const Name& name)
    : listener_(source.node[0] == '\0' ? kLoopbackHost : source.node.data(), source.service.data()),
      thread_(backend::start_library_thread("spray-names",
                                            [this, name] { serve_name(listener_, name); })) {}

NameServer::~NameServer() {
  listener_.stop_listening();
  thread_.join();
}

NameLookup look_up_name(const char* node, const char* service) {
  const std::string host = node == nullptr ? kLoopbackHost : node;
  TcpStream stream = TcpStream::connect_to(host, service, kLookupTimeout);
  stream.set_receive_timeout(kLookupTimeout);
  NameLookup result{stream.receive_value<Name>(), stream.get_local_host()};
  if (!result.name.is_valid()) {
    throw InputError(fmt::format("port {} of {} is not a spray endpoint of protocol version {}",
                                 service, host, kProtocolVersion));
  }
  return result;
}

}  // namespace spray::provider
