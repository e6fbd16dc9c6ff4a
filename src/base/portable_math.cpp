#include "base/portable_math.hpp"

#include <cmath>
#include <numbers>

namespace spray {

double compute_log(double value) {
  constexpr int kLastPower = 23;
  int exponent = 0;
  double mantissa = std::frexp(value, &exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --exponent;
  }
  // ln(m) = 2 atanh((m - 1) / (m + 1)).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double series = 0.0;
  for (int power = kLastPower; power >= 1; power -= 2) {
    series = series * ratio * ratio + 1.0 / power;
  }
  return exponent * std::numbers::ln2 + 2 * ratio * series;
}

double compute_exp(double exponent) {
  constexpr int kLastPower = 13;
  const double binary_exponent = std::round(exponent * std::numbers::log2e);
  const double remainder = exponent - binary_exponent * std::numbers::ln2;
  double series = 1.0;
  for (int power = kLastPower; power >= 1; --power) {
    series = 1.0 + series * remainder * (1.0 / power);
  }
  return std::ldexp(series, static_cast<int>(binary_exponent));
}

}  // namespace spray
