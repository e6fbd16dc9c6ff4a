#pragma once

#include <sys/types.h>

#include <asio/ip/tcp.hpp>
#include <optional>

namespace spray::cluster {

// Returns the user who owns the other end of a connection within this machine, or nothing if no
// process holds that end any more. Throws std::system_error if the kernel does not tell.
std::optional<uid_t> find_peer_user(asio::ip::tcp::socket& connection);

}  // namespace spray::cluster
