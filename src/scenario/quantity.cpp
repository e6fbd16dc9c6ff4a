#include "scenario/quantity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <span>

#include "base/error.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t scale;
};

constexpr std::uint64_t kKilo = 1000;
constexpr std::uint64_t kMega = kKilo * kKilo;
constexpr std::uint64_t kGiga = kKilo * kMega;
constexpr std::uint64_t kTera = kKilo * kGiga;

// Formatting takes the first unit that divides the value.
constexpr auto kSizeUnits = std::to_array<Unit>({{"TiB", std::uint64_t{1} << 40},
                                                 {"TB", kTera},
                                                 {"GiB", 1 << 30},
                                                 {"GB", kGiga},
                                                 {"MiB", 1 << 20},
                                                 {"MB", kMega},
                                                 {"KiB", 1 << 10},
                                                 {"kB", kKilo},
                                                 {"B", 1},
                                                 {"", 1}});
constexpr auto kRateUnits = std::to_array<Unit>({{"Tbps", kTera},
                                                 {"Gbps", kGiga},
                                                 {"Mbps", kMega},
                                                 {"kbps", kKilo},
                                                 {"bps", 1},
                                                 {"Tbit/s", kTera},
                                                 {"Gbit/s", kGiga},
                                                 {"Mbit/s", kMega},
                                                 {"Tb/s", kTera},
                                                 {"Gb/s", kGiga},
                                                 {"Mb/s", kMega},
                                                 {"T", kTera},
                                                 {"G", kGiga}});
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"h", 3600 * kTera},
     {"min", 60 * kTera},
     {"s", kTera},
     {"ms", kGiga},
     {"us", kMega},
     {"ns", kKilo},
     {"ps", 1},
     {"\u00b5s", kMega},
     {"\u03bcs", kMega},
     // Last, so that it is never written: the text of a scenario identifies a stored run.
     {"d", 86400 * kTera}});

// Mixed case must match exactly, so that "Mb" (bits) is never read as "MB", nor "GBps" as "Gbps".
bool matches_unit(std::string_view text, const Unit& unit) {
  const auto is_upper = [](unsigned char character) { return std::isupper(character) != 0; };
  const auto is_lower = [](unsigned char character) { return std::islower(character) != 0; };
  const bool is_mixed_case = std::any_of(text.begin(), text.end(), is_upper) &&
                             std::any_of(text.begin(), text.end(), is_lower);
  return is_mixed_case ? text == unit.name
                       : convert_to_lowercase(text) == convert_to_lowercase(unit.name);
}

std::uint64_t parse_quantity(std::string_view text, std::span<const Unit> units,
                             std::string_view description) {
  text = trim_whitespace(text);
  const std::size_t number_length = text.find_last_of("0123456789.") + 1;
  const std::string_view number = text.substr(0, number_length);
  const std::string_view unit_name = trim_whitespace(text.substr(number_length));
  const auto unit = std::find_if(units.begin(), units.end(), [&](const Unit& candidate) {
    return matches_unit(unit_name, candidate);
  });
  if (unit_name.empty() && parse_decimal(number) == 0) {
    return 0;
  }
  const auto value = unit == units.end() ? std::nullopt : parse_decimal(number, unit->scale);
  if (!value) {
    throw InputError(fmt::format("expected {}", description));
  }
  return *value;
}

std::string format_quantity(std::uint64_t value, std::span<const Unit> units) {
  const auto unit = std::find_if(units.begin(), units.end(), [&](const Unit& candidate) {
    return value % candidate.scale == 0;
  });
  return fmt::format("{}{}", value / unit->scale, unit->name);
}

// Removes a trailing "e12" or "E+06" from `text` and returns its value.
std::optional<int> pop_exponent(std::string_view& text) {
  const std::size_t position = text.find_first_of("eE");
  if (position == std::string_view::npos) {
    return 0;
  }
  std::string_view digits = text.substr(position + 1);
  text = text.substr(0, position);
  if (digits.starts_with('+')) {
    digits.remove_prefix(1);
  }
  std::int8_t exponent = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), exponent);
  return error == std::errc{} && end == digits.end() ? std::optional<int>{exponent} : std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> parse_decimal(std::string_view text, std::uint64_t scale,
                                           Rounding rounding) {
  std::uint64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error == std::errc{} && end == text.end() &&
      !__builtin_mul_overflow(integer, scale, &integer)) {
    return integer;  // Nearly every field of a list file.
  }
  if (text.starts_with('+')) {
    text.remove_prefix(1);
  }
  std::optional<int> exponent = pop_exponent(text);
  if (!exponent || text.empty() || text == ".") {
    return std::nullopt;
  }
  __uint128_t value = 0;
  bool has_point = false;
  for (const char character : text) {
    if (character == '.' && !has_point) {
      has_point = true;
    } else if (character >= '0' && character <= '9' && value >> 120 == 0) {
      value = value * 10 + (character - '0');
      *exponent -= has_point ? 1 : 0;
    } else {
      return std::nullopt;
    }
  }
  if (__builtin_mul_overflow(value, scale, &value)) {
    return std::nullopt;
  }
  for (; *exponent < 0 && (rounding == Rounding::kNearest || value % 10 == 0); ++*exponent) {
    value = value / 10 + (*exponent == -1 && value % 10 >= 5 ? 1 : 0);
  }
  for (; *exponent > 0 && value <= UINT64_MAX; --*exponent) {
    value *= 10;
  }
  if (*exponent != 0 || value > UINT64_MAX) {
    return std::nullopt;
  }
  return static_cast<std::uint64_t>(value);
}

std::optional<IntegerRange> parse_integer_range(std::string_view text) {
  const std::size_t separator = text.find('-');
  const auto first = parse_decimal(trim_whitespace(text.substr(0, separator)));
  const auto last = separator == std::string_view::npos
                        ? first
                        : parse_decimal(trim_whitespace(text.substr(separator + 1)));
  if (!first || !last || *first > *last) {
    return std::nullopt;
  }
  return IntegerRange{*first, *last};
}

std::uint64_t parse_size(std::string_view text) {
  return parse_quantity(
      text, kSizeUnits,
      R"(a whole number of bytes such as "1MiB" (units: B, kB, MB, GB, KiB, MiB, GiB))");
}

std::uint64_t parse_rate(std::string_view text) {
  return parse_quantity(text, kRateUnits, R"(a rate such as "100Gbps" (units: Mbps, Gbps, Tbps))");
}

Picoseconds parse_duration(std::string_view text) {
  const std::uint64_t count = parse_quantity(
      text, kDurationUnits,
      R"(a time such as "1.5us", in whole picoseconds (units: ps, ns, us, ms, s, min, h, d))");
  if (count > INT64_MAX) {
    throw InputError("expected a time below 106 days");
  }
  return Picoseconds{static_cast<std::int64_t>(count)};
}

bool is_ambiguous_integer(std::string_view text) {
  return text.ends_with(".000") && !text.starts_with('0') &&
         parse_decimal(text).value_or(1000) < 1000;
}

std::string format_size(std::uint64_t size) {
  return size == 0 ? "0B" : format_quantity(size, kSizeUnits);
}

std::string format_rate(std::uint64_t bits_per_second) {
  return format_quantity(bits_per_second, kRateUnits);
}

std::string format_duration(Picoseconds duration) {
  return duration.count() == 0 ? "0us" : format_quantity(duration.count(), kDurationUnits);
}

}  // namespace spray
