#pragma once

#include <functional>
#include <thread>

namespace spray::backend {

// Starts a thread that has every signal blocked, so that it never takes one that the application
// expects. `name` has at most 15 characters.
std::thread start_library_thread(const char* name, std::function<void()> function);

// If an earlier dlopen has loaded the C++ runtime, glibc allocates a thread's exception state at
// its first use, and ends the process if it cannot. This is that use, so that it precedes any
// std::bad_alloc.
void allocate_exception_state();

}  // namespace spray::backend
