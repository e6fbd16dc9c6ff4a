#pragma once

#include <spray/spray.h>

#include <array>
#include <bit>
#include <cstring>

#include "host/messaging/limits.hpp"

namespace spray::messaging {

// The smallest limit among libfabric's clients, that of the NCCL plugin.
inline constexpr std::size_t kShortNameSize = 56;

// What a peer needs to send to an endpoint: the first get_size() bytes. The rest is zero.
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

}  // namespace spray::messaging
