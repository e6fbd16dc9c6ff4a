#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace spray::cluster {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 literal.
  std::uint16_t port = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(host, port);
  }
};

// Parses HOST:PORT, [IPV6]:PORT or :PORT (loopback). Throws InputError, which names `option`.
Address parse_address(std::string_view text, std::string_view option);

std::string format_address(const Address& address);

// Judges by the spelling alone.
bool is_loopback_host(std::string_view host);
bool is_wildcard_host(std::string_view host);

}  // namespace spray::cluster
