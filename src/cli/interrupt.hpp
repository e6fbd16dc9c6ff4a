#pragma once

#include <atomic>

namespace spray::cli {

// Makes SIGINT and SIGTERM set the returned flag. Another signal, a second or more after the
// first, ends the process at once.
const std::atomic<bool>& install_interrupt_handler();

// Whether the signal that set that flag was SIGTERM, which supervisors send before a restart.
bool is_interrupted_by_sigterm();

}  // namespace spray::cli
