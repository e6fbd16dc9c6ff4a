#pragma once

#include <spray/spray.h>

#include <cstdint>
#include <span>
#include <vector>

// The short form of a spray_address, for interfaces that limit the size of a name.
namespace spray::api {

// All throw InputError if their argument is damaged or of another version.
std::vector<std::uint8_t> compress_address(const spray_address& address);
spray_address expand_address(std::span<const std::uint8_t> bytes);
// Omits the last planes until the short form has at most SPRAY_SHORT_COMPACT_ADDRESS_SIZE bytes.
spray_address shorten_address(const spray_address& address);

}  // namespace spray::api
