#pragma once

#include <spray/spray.h>

#include <array>
#include <cstring>
#include <string>
#include <thread>

#include "provider/limits.hpp"
#include "socket/tcp_stream.hpp"

namespace spray::provider {

// What fi_getname returns and fi_av_insert takes.
struct Name {
  std::uint32_t version = kProtocolVersion;
  spray_key contact_key = 0;  // An empty region, to which a peer sends its greeting.
  spray_address address{};

  bool operator==(const Name& other) const { return std::memcmp(this, &other, sizeof(Name)) == 0; }
};

// The src_addr of an fi_info. A name is random, so an application cannot choose one; it can choose
// the local IP address, and a TCP port on which the endpoint gives its name to whoever connects.
struct SourceAddress {
  std::uint32_t version = 0;  // Distinguishes it from a Name.
  std::array<char, 32> service{};
  std::array<char, 164> node{};

  // Throws InputError if `node_text` or `service_text` is too long. Either may be null.
  static SourceAddress make_address(const char* node_text, const char* service_text);
};
static_assert(sizeof(SourceAddress) == sizeof(Name));

// Serves a name on a TCP port, for peers that pass a node and a service to fi_getinfo.
class NameServer {
 public:
  // Listens on loopback if `source.node` is empty.
  NameServer(const SourceAddress& source, const Name& name);
  NameServer(const NameServer&) = delete;
  NameServer& operator=(const NameServer&) = delete;
  ~NameServer();

 private:
  TcpListener listener_;
  std::thread thread_;
};

struct NameLookup {
  Name name;
  std::string local_host;  // The local address that reaches the server.
};

// Asks the NameServer at `node` and `service`.
NameLookup look_up_name(const char* node, const char* service);

}  // namespace spray::provider
