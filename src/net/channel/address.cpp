#include "net/channel/address.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/error.hpp"

namespace spray::cluster {

Address parse_address(std::string_view text, std::string_view option) {
  const std::size_t colon = text.rfind(':');
  const std::string_view port = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  Address address;
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (error != std::errc{} || end != port.end()) {
    throw InputError(
        fmt::format("{}: \"{}\" is not HOST:PORT with a port from 0 to 65535", option, text));
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  address.host = host.empty() ? "127.0.0.1" : host;
  return address;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_host(std::string_view host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.") ||
         host.starts_with("::ffff:127.");
}

bool is_wildcard_host(std::string_view host) { return host == "0.0.0.0" || host == "::"; }

}  // namespace spray::cluster
