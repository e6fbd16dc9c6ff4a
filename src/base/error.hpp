#pragma once

#include <stdexcept>

namespace spray {

// The user's input is invalid (exit status 2). The message names the file, line and value.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The run cannot finish, or a self-check failed (exit status 3).
class RunError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Whether the system has refused memory, or a thread, whose stack counts against memory limits.
bool is_resource_error(const std::exception& error);

[[noreturn]] void throw_invariant_error(const char* condition, const char* file, int line);

}  // namespace spray

// Checks an invariant in every build type; throws RunError if `condition` is false.
#define SPRAY_CHECK(condition)                       \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::spray::throw_invariant_error(#condition, __FILE__, __LINE__))
