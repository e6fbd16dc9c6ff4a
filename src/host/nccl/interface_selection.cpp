#include "host/nccl/interface_selection.hpp"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <system_error>

#include "base/error.hpp"

namespace spray::nccl {
namespace {

bool remove_marker(std::string_view& text, char marker) {
  const bool has_marker = text.starts_with(marker);
  text.remove_prefix(has_marker ? 1 : 0);
  return has_marker;
}

bool passes_filter(std::string_view name, std::string_view filter) {
  const bool is_negated = remove_marker(filter, '^');
  const bool is_exact = remove_marker(filter, '=');
  const auto is_match = [&](const auto& part) {
    const std::string_view pattern(part.begin(), part.end());
    return !pattern.empty() && (is_exact ? name == pattern : name.starts_with(pattern));
  };
  return std::ranges::any_of(std::views::split(filter, ','), is_match) != is_negated;
}

bool is_usable_address(const sockaddr* address, std::string_view family_name) {
  const int family = address == nullptr ? AF_UNSPEC : address->sa_family;
  if (family == AF_INET6) {
    return family_name != "AF_INET" &&
           !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr);
  }
  return family == AF_INET && family_name != "AF_INET6";
}

}  // namespace

std::vector<std::string> list_interfaces(std::string_view family_name) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) {
    throw std::system_error(errno, std::generic_category(), "getifaddrs");
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::vector<std::string> names;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (is_usable_address(entry->ifa_addr, family_name) && (entry->ifa_flags & IFF_RUNNING) != 0) {
      names.emplace_back(entry->ifa_name);
    }
  }
  return names;
}

std::string select_interface(std::span<const std::string> interfaces, std::string_view filter) {
  const std::vector<std::string_view> default_filters = {"ib", "^docker,lo,virbr", "docker", "lo"};
  for (const std::string_view candidate : filter.empty() ? default_filters : std::vector{filter}) {
    for (const std::string& name : interfaces) {
      if (passes_filter(name, candidate)) {
        return name;
      }
    }
  }
  throw InputError(fmt::format(
      "no running interface matches NCCL_SOCKET_IFNAME='{}'; correct it, or set SPRAY_ADDRESSES",
      filter));
}

}  // namespace spray::nccl
