#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace spray {

// Returns `result`, or throws std::system_error for errno if it is negative.
template <typename Result>
Result check_system_call(Result result, const char* operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}

// Owns a file descriptor.
class FileDescriptor {
 public:
  // Takes the `result` of `operation`, and throws std::system_error if that failed.
  FileDescriptor(int result, const char* operation)
      : value_(check_system_call(result, operation)) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) {
      close(value_);
    }
  }

  [[nodiscard]] int get_value() const { return value_; }

 private:
  int value_;
};

}  // namespace spray
