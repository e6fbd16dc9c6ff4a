#pragma once

#include <atomic>
#include <exception>
#include <string>

#include "host/nccl/abi.hpp"

namespace spray::nccl {

// NCCL passes the same one to every `initialize`.
inline std::atomic<Logger> nccl_logger = nullptr;

// NCCL keeps a warning for ncclGetLastError, whatever NCCL_DEBUG is.
inline void log_error(const std::exception& error) {
  nccl_logger.load()(LogLevel::kWarning, ~0UL, "libnccl-net-spray", 0, "NET/spray: %s",
                     error.what());
}

inline void log_information(const std::string& text) {
  nccl_logger.load()(LogLevel::kInformation, kInitializationAndNetworkLog, "libnccl-net-spray", 0,
                     "NET/spray: %s", text.c_str());
}

}  // namespace spray::nccl
