#include "provider/name.hpp"

#include <fmt/core.h>

#include "backend/library_thread.hpp"
#include "base/error.hpp"

namespace spray::provider {
namespace {

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr std::chrono::seconds kLookupTimeout{5};

void copy_text(const char* text, std::span<char> output) {
  const std::string_view view = text == nullptr ? "" : text;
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

SourceAddress SourceAddress::make_address(const char* node_text, const char* service_text) {
  SourceAddress result;
  copy_text(node_text, result.node);
  copy_text(service_text, result.service);
  return result;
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
  if (result.name.version != kProtocolVersion) {
    throw InputError(fmt::format("port {} of {} is not a spray endpoint of protocol version {}",
                                 service, host, kProtocolVersion));
  }
  return result;
}

}  // namespace spray::provider
