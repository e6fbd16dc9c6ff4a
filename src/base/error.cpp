#include "base/error.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <new>
#include <system_error>

namespace spray {

bool is_resource_error(const std::exception& error) {
  if (const auto* system_error = dynamic_cast<const std::system_error*>(&error)) {
    return system_error->code().value() == EAGAIN || system_error->code().value() == ENOMEM;
  }
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
}

void throw_invariant_error(const char* condition, const char* file, int line) {
  throw RunError(
      fmt::format("internal error: invariant `{}` failed at {}:{}", condition, file, line));
}

}  // namespace spray
