#pragma once

#include <bit>
#include <cstdint>
#include <numbers>

// Elementary functions built from IEEE basic operations alone. Unlike the C library's, which picks
// an implementation for the processor at run time, they give the same bits everywhere. The relative
// error is below 1e-13.
namespace spray {

// The natural logarithm. Requires a finite `value` > 0.
double compute_log(double value);

// As compute_log, for inner loops: the relative error is below 1e-10, and `value` must be normal.
inline double approximate_log(double value) {
  constexpr int kMantissaBitCount = 52;
  const auto bits = std::bit_cast<std::int64_t>(value);
  const std::int64_t exponent =
      (bits - std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2)) >> kMantissaBitCount;
  const auto mantissa = std::bit_cast<double>(bits - (exponent << kMantissaBitCount));
  const double ratio = (mantissa - 1) / (mantissa + 1);
  const double square = ratio * ratio;
  const double fourth = square * square;
  const double series = (2.0 + square * (2.0 / 3)) + fourth * (2.0 / 5 + square * (2.0 / 7)) +
                        fourth * fourth * (2.0 / 9 + square * (2.0 / 11));
  return static_cast<double>(exponent) * std::numbers::ln2 + ratio * series;
}

// Requires |`exponent`| < 700.
double compute_exp(double exponent);

}  // namespace spray
