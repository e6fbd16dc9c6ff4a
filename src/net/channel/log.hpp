#pragma once

#include <string>
#include <string_view>

namespace spray::cluster {

// Writes one line to standard error, after the seconds since the process started.
void log_event(std::string_view description);

// Starts each later description of the calling thread with `prefix`.
void set_thread_log_prefix(std::string prefix);

}  // namespace spray::cluster
