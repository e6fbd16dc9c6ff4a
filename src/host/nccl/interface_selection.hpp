#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spray::nccl {

// The interfaces that are up and have an IP address, with a duplicate for each further address.
std::vector<std::string> list_interfaces();

// Chooses as NCCL does for its own sockets. `filter` is the value of NCCL_SOCKET_IFNAME: empty, or
// prefixes with commas between them, after "^" to exclude them and "=" for whole names. Throws
// InputError if no interface passes.
std::string select_interface(std::span<const std::string> interfaces, std::string_view filter);

}  // namespace spray::nccl
