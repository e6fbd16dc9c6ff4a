#pragma once

#include <memory>
#include <string>

#include "host/messaging/name.hpp"
#include "net/socket/tcp_stream.hpp"

namespace spray::cluster {
class Network;
}  // namespace spray::cluster

namespace spray::provider {

using messaging::Name;

// The src_addr of an fi_info. A name is random, so an application cannot choose one; it can choose
// the local IP address, and a TCP port on which the endpoint serves its name.
struct SourceAddress {
  std::array<char, 4> marker = {'\0', 's', 'r', 'c'};  // Distinguishes it from a Name.
  std::array<char, 6> service{};                       // A port number.
  std::array<char, 46> node{};                         // An IP address or an interface.

  // Throws InputError if `node_text` or `service_text` cannot be resolved. Either may be null.
  static SourceAddress make_address(const char* node_text, const char* service_text);

  // Returns the default if `bytes` are something else, such as a name.
  static SourceAddress import_address(const void* bytes);
};
static_assert(sizeof(SourceAddress) == messaging::kShortNameSize);

// Serves a name on a TCP port, for peers that pass a node and a service to fi_getinfo. A name
// gives access to its endpoint, so it goes only to processes with the same SPRAY_TOKEN or, without
// one, to this user's on loopback.
class NameServer {
 public:
  // Listens on loopback if `source.node` is empty.
  NameServer(const SourceAddress& source, const Name& name);
  NameServer(const NameServer&) = delete;
  NameServer& operator=(const NameServer&) = delete;
  ~NameServer();

 private:
  std::unique_ptr<cluster::Network> network_;
};

struct NameLookup {
  Name name;
  std::string local_host;  // The local address that reaches the server.
};

// Asks the NameServer at `node` and `service`.
NameLookup look_up_name(const char* node, const char* service);

}  // namespace spray::provider
