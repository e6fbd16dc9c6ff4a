#include "base/error.hpp"

#include <fmt/format.h>

namespace spray {

void throw_invariant_error(const char* condition, const char* file, int line) {
  throw RunError(
      fmt::format("internal error: invariant `{}` failed at {}:{}", condition, file, line));
}

}  // namespace spray
