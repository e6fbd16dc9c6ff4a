#include "scenario/quantity.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

TEST(QuantityTest, ParsesDecimalsExactly) {
  EXPECT_EQ(parse_decimal("18446744073709551615"), UINT64_MAX);
  EXPECT_EQ(parse_decimal("1.048576E+06"), 1'048'576);
  EXPECT_EQ(parse_decimal("0.1", 1'000'000), 100'000);
  EXPECT_EQ(parse_decimal("007.000"), 7);
  EXPECT_EQ(parse_decimal("0.30000000000000004", 1000, Rounding::kNearest), 300);
  EXPECT_EQ(parse_decimal("2.9996", 1000, Rounding::kNearest), 3000);
  for (const char* text : {"", ".", "-1", "1.5", "1e", "e3", "1.2.3", "0x10", "1e20", "1e999",
                           "18446744073709551616", "1000000000000000000000000000000000000000"}) {
    EXPECT_EQ(parse_decimal(text), std::nullopt) << text;
  }
}

TEST(QuantityTest, ParsesUnitsAsPeopleTypeThem) {
  EXPECT_EQ(parse_size("1MiB"), 1 << 20);
  EXPECT_EQ(parse_size(" 1 MB "), 1'000'000);
  EXPECT_EQ(parse_size("1.5KB"), 1500);
  EXPECT_EQ(parse_size("64gib"), std::uint64_t{64} << 30);
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_rate("53.125 Gb/s"), 53'125'000'000);
  EXPECT_EQ(parse_rate("400G"), 400'000'000'000);
  EXPECT_EQ(parse_duration("1.5us"), 1500ns);
  EXPECT_EQ(parse_duration("2 \u00b5s"), 2us);
  EXPECT_EQ(parse_duration("0"), 0us);
}

TEST(QuantityTest, RefusesAmbiguousOrInexactQuantities) {
  EXPECT_THROW(parse_size("1Mb"), InputError);
  EXPECT_THROW(parse_size("1M"), InputError);
  EXPECT_THROW(parse_size("0.5B"), InputError);
  EXPECT_THROW(parse_size("MiB"), InputError);
  EXPECT_THROW(parse_rate("100GBps"), InputError);
  EXPECT_THROW(parse_rate("100"), InputError);
  EXPECT_THROW(parse_duration("5"), InputError);
  EXPECT_THROW(parse_duration("-1us"), InputError);
  EXPECT_THROW(parse_duration("0.5ps"), InputError);
  EXPECT_THROW(parse_duration("3000h"), InputError);
}

TEST(QuantityTest, FormattedValuesParseBack) {
  for (std::uint64_t index = 0; index < 2000; ++index) {
    std::uint64_t value = hash_values(index, 0) >> (41 + index % 23);
    for (std::uint64_t power = index % 5; power > 0; --power) {
      value *= index % 2 == 0 ? 1000 : 1024;
    }
    const Picoseconds duration{value};
    EXPECT_EQ(parse_size(format_size(value)), value);
    EXPECT_EQ(parse_rate(format_rate(value)), value);
    EXPECT_EQ(parse_duration(format_duration(duration)), duration);
  }
}

}  // namespace
}  // namespace spray
