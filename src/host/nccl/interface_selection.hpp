#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spray::nccl {

// The interfaces that are up and have an IP address, with a duplicate for each further address.
// Link-local IPv6 addresses do not count, since libspray cannot use them. `family_name` is the
// value of NCCL_SOCKET_FAMILY: "AF_INET" and "AF_INET6" exclude the other family.
std::vector<std::string> list_interfaces(std::string_view family_name);

// Chooses as NCCL does for its own sockets. `filter` is the value of NCCL_SOCKET_IFNAME: empty, or
// prefixes with commas between them, after "^" to exclude them and "=" for whole names. Throws
// InputError if no interface passes.
std::string select_interface(std::span<const std::string> interfaces, std::string_view filter);

}  // namespace spray::nccl
