#include "host/messaging/name.hpp"

#include <spray/spray.hpp>

#include "base/error.hpp"

namespace spray::messaging {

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

}  // namespace spray::messaging
