#pragma once

#include <functional>
#include <thread>

namespace spray::backend {

// Starts a thread that has every signal blocked, so that it never takes one that the application
// expects. `name` has at most 15 characters.
std::thread start_library_thread(const char* name, std::function<void()> function);

}  // namespace spray::backend
