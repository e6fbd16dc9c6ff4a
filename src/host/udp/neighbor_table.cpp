#include "host/udp/neighbor_table.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>

#include "net/socket/file_descriptor.hpp"

namespace spray::udp {
namespace {

// The 4 or 16 bytes of `address` that netlink takes.
template <typename Address>
auto get_address_bytes(Address& address) {
  return std::span(address).last(is_ipv4(address) ? sizeof(in_addr) : sizeof(in6_addr));
}

// A request of rtnetlink, which its reply then replaces. The kernel replies within the send call.
template <typename Body>
struct NetlinkMessage {
  nlmsghdr header{.nlmsg_len = NLMSG_LENGTH(sizeof(Body)),
                  .nlmsg_type = 0,
                  .nlmsg_flags = NLM_F_REQUEST,
                  .nlmsg_seq = 0,
                  .nlmsg_pid = 0};
  Body body{};
  std::array<std::uint8_t, 512> attributes{};

  [[nodiscard]] std::size_t get_attributes_size() const {
    return std::min(header.nlmsg_len - NLMSG_LENGTH(sizeof(Body)), attributes.size());
  }

  void add_address(std::uint16_t type, const IpAddress& address) {
    const std::span bytes = get_address_bytes(address);
    const rtattr attribute{static_cast<std::uint16_t>(RTA_LENGTH(bytes.size())), type};
    std::uint8_t* output = &attributes[get_attributes_size()];
    std::memcpy(output, &attribute, sizeof(attribute));
    std::ranges::copy(bytes, output + sizeof(attribute));
    header.nlmsg_len += attribute.rta_len;
  }

  // Returns false if the reply is an error.
  bool send_request(const FileDescriptor& socket, std::uint16_t type) {
    header.nlmsg_type = type;
    return send(socket.get_value(), this, header.nlmsg_len, 0) >= 0 &&
           recv(socket.get_value(), this, sizeof(*this), 0) > 0 && header.nlmsg_type != NLMSG_ERROR;
  }

  // Leaves `output` unchanged without an attribute of `type` and of its size.
  void read_attribute(std::uint16_t type, std::span<std::byte> output) const {
    rtattr attribute{};
    for (std::size_t offset = 0; offset + RTA_LENGTH(output.size()) <= get_attributes_size();
         offset += RTA_ALIGN(std::max<std::size_t>(attribute.rta_len, sizeof(attribute)))) {
      std::memcpy(&attribute, &attributes[offset], sizeof(attribute));
      if (attribute.rta_type == type && attribute.rta_len == RTA_LENGTH(output.size())) {
        std::memcpy(output.data(), &attributes[offset + sizeof(attribute)], output.size());
      }
    }
  }
};

}  // namespace

NeighborState read_neighbor_state(const IpAddress& source, const IpAddress& destination) try {
  const FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE), "socket");
  const std::uint8_t family = is_ipv4(destination) ? AF_INET : AF_INET6;
  NetlinkMessage<rtmsg> route;
  route.body.rtm_family = family;
  route.add_address(RTA_SRC, source);
  route.add_address(RTA_DST, destination);
  if (!route.send_request(descriptor, RTM_GETROUTE) || route.body.rtm_type != RTN_UNICAST) {
    return NeighborState::kUsable;
  }
  IpAddress next_hop = destination;
  route.read_attribute(RTA_GATEWAY, std::as_writable_bytes(get_address_bytes(next_hop)));

  NetlinkMessage<ndmsg> neighbor;
  neighbor.body.ndm_family = family;
  route.read_attribute(RTA_OIF, std::as_writable_bytes(std::span(&neighbor.body.ndm_ifindex, 1)));
  neighbor.add_address(NDA_DST, next_hop);
  if (!neighbor.send_request(descriptor, RTM_GETNEIGH) || neighbor.body.ndm_state == NUD_FAILED ||
      neighbor.body.ndm_state == NUD_NONE) {
    return NeighborState::kAbsent;
  }
  return neighbor.body.ndm_state == NUD_INCOMPLETE ? NeighborState::kResolving
                                                   : NeighborState::kUsable;
} catch (const std::system_error&) {
  return NeighborState::kUsable;
}

}  // namespace spray::udp
