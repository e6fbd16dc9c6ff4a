#include "host/udp/neighbor_table.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstddef>

#include "net/socket/file_descriptor.hpp"

namespace spray::udp {
namespace {

struct NeighborRequest {
  nlmsghdr header;
  ndmsg neighbor;
  rtattr attribute;
  IpAddress address;
};

// The start of a reply. recv discards the attributes.
struct NeighborReply {
  nlmsghdr header;
  ndmsg neighbor;
};

}  // namespace

bool is_neighbor_unresolved(std::uint32_t interface_index, const IpAddress& address) try {
  const std::size_t address_size = is_ipv4(address) ? sizeof(in_addr) : sizeof(in6_addr);
  NeighborRequest request{};
  request.header.nlmsg_len =
      static_cast<std::uint32_t>(offsetof(NeighborRequest, address) + address_size);
  request.header.nlmsg_type = RTM_GETNEIGH;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.neighbor.ndm_family = is_ipv4(address) ? AF_INET : AF_INET6;
  request.neighbor.ndm_ifindex = static_cast<int>(interface_index);
  request.attribute = {static_cast<std::uint16_t>(sizeof(rtattr) + address_size), NDA_DST};
  std::copy(address.end() - address_size, address.end(), request.address.begin());

  // The kernel replies within the send call.
  const FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE), "socket");
  NeighborReply reply{};
  return send(descriptor.get_value(), &request, request.header.nlmsg_len, 0) >= 0 &&
         recv(descriptor.get_value(), &reply, sizeof(reply), 0) == sizeof(reply) &&
         reply.header.nlmsg_type == RTM_NEWNEIGH && reply.neighbor.ndm_state == NUD_INCOMPLETE;
} catch (const std::system_error&) {
  return false;
}

}  // namespace spray::udp
