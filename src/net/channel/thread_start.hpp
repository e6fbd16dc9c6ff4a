#pragma once

#include <string>
#include <system_error>
#include <thread>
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

// The result is not joinable if the system refuses the thread.
template <typename Function>
std::jthread start_optional_thread(Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace spray::cluster
