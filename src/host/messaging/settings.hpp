#pragma once

#include <spray/spray.h>

#include <chrono>
#include <cstddef>
#include <exception>
#include <string_view>

namespace spray::messaging {

// Linux gives up a TCP connection after 924 s (tcp_retries2 = 15).
inline constexpr std::uint32_t kTcpTimeoutMs = 900'000;

// A short timeout of libspray says nothing of how long a live peer computes between two polls.
inline constexpr std::chrono::milliseconds kMinLingerTimeout{5000};

// What an endpoint takes from the environment and from its owner.
struct EndpointSettings {
  spray_options options{};
  // How long a close waits for a peer that answers, but takes no message and is not closing.
  std::chrono::milliseconds linger_timeout{0};
  // Bytes of unmatched messages, beyond kMaxBufferedSize for each peer.
  std::size_t buffer_limit = 0;
  // A receive without a source then depends on every peer, and fails if one has. Otherwise it is a
  // buffer that never fails.
  bool has_directed_receive = false;
  bool has_high_priority = false;
  // The ACK of an unreported message may wait for a reply, which halves the latency
  // (journal/udp-small-messages.md). A process that exits without a close could then fail a message
  // that it has received, so this is only for programs that must close.
  bool defers_acknowledgements = false;
  // Precedes the report of a failure that loses a message. It may end the process.
  void (*handle_failure)(std::string_view cause) = [](std::string_view) {};
  // Takes an exception that no caller gets. The completions report its effect.
  void (*log_error)(const std::exception& error) = [](const std::exception&) {};

  // `addresses` may be null, and must outlive the result. A `default_timeout_ms` of 0 is
  // libspray's. Throws InputError for an invalid variable.
  static EndpointSettings read_environment(const char* addresses, std::uint32_t default_timeout_ms);
};

}  // namespace spray::messaging
