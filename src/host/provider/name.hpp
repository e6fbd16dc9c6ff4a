#pragma once

#include <spray/spray.h>

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>

#include "host/provider/limits.hpp"
#include "net/socket/tcp_stream.hpp"

namespace spray::cluster {
class Network;
}  // namespace spray::cluster

namespace spray::provider {

// The smallest limit among libfabric's clients, that of the NCCL plugin.
inline constexpr std::size_t kShortNameSize = 56;

// What fi_getname returns and fi_av_insert takes: the first get_size() bytes. The rest is zero.
struct Name {
  std::uint8_t version = kProtocolVersion;
  std::uint8_t address_size = 0;
  std::array<std::uint8_t, sizeof(spray_key)> contact_key{};  // An empty region, for notifications.
  std::array<std::uint8_t, SPRAY_MAX_COMPACT_ADDRESS_SIZE> address{};

  static Name make_name(const spray_address& full_address, spray_key key);

  // Reads no byte beyond the name's size. The result is invalid if `bytes` are not a name.
  static Name import_name(const void* bytes);

  // Throws Error if the address is damaged.
  [[nodiscard]] spray_address expand_address() const;
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] spray_key get_contact_key() const { return std::bit_cast<spray_key>(contact_key); }

  // kShortNameSize unless the address does not fit, as with three unrelated IPv6 addresses.
  [[nodiscard]] std::size_t get_size() const;

  // A name of kShortNameSize for the same endpoint. It may omit planes.
  [[nodiscard]] Name make_short_name() const;

  bool operator==(const Name& other) const = default;
};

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
static_assert(sizeof(SourceAddress) == kShortNameSize);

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
