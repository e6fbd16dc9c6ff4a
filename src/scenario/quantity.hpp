#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.hpp"

// Numbers with units, converted exactly: no value passes through floating point.
namespace spray {

enum class Rounding : std::uint8_t { kExact, kNearest };

// Returns `text` * `scale` for a decimal such as "12", "1.5" or "2e6", or nothing if `text` is
// malformed or the product is negative, above 2^64 - 1, or fractional under Rounding::kExact.
std::optional<std::uint64_t> parse_decimal(std::string_view text, std::uint64_t scale = 1,
                                           Rounding rounding = Rounding::kExact);

// Whether `text` is an integer such as "512.000", whose period may also separate thousands.
bool is_ambiguous_integer(std::string_view text);

struct IntegerRange {
  std::uint64_t first;
  std::uint64_t last;  // Inclusive, and not below `first`.
};

// Reads "3-7", or "3" for a range of one.
std::optional<IntegerRange> parse_integer_range(std::string_view text);

// These throw InputError with the reason alone; the caller adds the location and the value.
std::uint64_t parse_size(std::string_view text);    // "1MiB", "1 MB", "4096"; in bytes.
std::uint64_t parse_rate(std::string_view text);    // "100Gbps"; in bits per second.
Picoseconds parse_duration(std::string_view text);  // "1.5us".

// Exact spellings, which the functions above read back.
std::string format_size(std::uint64_t size);
std::string format_rate(std::uint64_t bits_per_second);
std::string format_duration(Picoseconds duration);

}  // namespace spray
