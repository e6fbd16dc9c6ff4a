#pragma once

#include <string_view>

namespace spray::cluster {

// Writes one line to standard error, after the seconds since the process started.
void log_event(std::string_view description);

}  // namespace spray::cluster
