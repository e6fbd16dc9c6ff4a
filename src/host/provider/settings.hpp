#pragma once

#include <spray/spray.h>

#include <chrono>
#include <cstddef>
#include <string_view>

namespace spray::provider {

// What an endpoint takes from the environment and from its fi_info.
struct EndpointSettings {
  spray_options options{};
  // False for SPRAY_ON_PEER_FAILURE=report. A caller that discards an error, as several calls of
  // Open MPI do, continues with wrong data, so it gets errors only on request.
  bool exits_on_failure = false;
  // How long a close waits for a peer that answers, but takes no message.
  std::chrono::milliseconds linger_timeout{0};
  // Bytes of unmatched messages, beyond kMaxBufferedSize for each peer.
  std::size_t buffer_limit = 0;
  // A receive without a source then depends on every peer, and fails if one has. Otherwise it is a
  // buffer that never fails.
  bool has_directed_receive = false;
  bool has_high_priority = false;

  // `addresses` may be null, and must outlive the result. Throws InputError for an invalid
  // variable.
  static EndpointSettings read_environment(const char* addresses);

  // With `exits_on_failure`, prints `cause` and ends the process. Otherwise it returns, and the
  // caller reports the error.
  void handle_failure(std::string_view cause) const;
};

}  // namespace spray::provider
