#pragma once

#include <string>
#include <system_error>
#include <utility>

namespace spray::cluster {

// The system has refused a thread. It may grant one after other threads have ended.
class ThreadStartError : public std::system_error {
 public:
  using std::system_error::system_error;
};

// Throws ThreadStartError, whose message has `name`.
template <typename Thread, typename Function>
Thread start_thread(const std::string& name, Function function) {
  try {
    return Thread(std::move(function));
  } catch (const std::system_error& error) {
    throw ThreadStartError(error.code(), "cannot start " + name);
  }
}

}  // namespace spray::cluster
