#include "net/channel/socket_owner.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <asio/generic/datagram_protocol.hpp>
#include <cstring>
#include <system_error>

namespace spray::cluster {
namespace {

void copy_address(const asio::ip::address& address, void* destination) {
  if (address.is_v4()) {
    std::memcpy(destination, address.to_v4().to_bytes().data(), sizeof(in_addr));
  } else {
    std::memcpy(destination, address.to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

}  // namespace

std::optional<uid_t> find_peer_user(asio::ip::tcp::socket& connection) {
  std::error_code error;
  const asio::ip::tcp::endpoint remote = connection.remote_endpoint(error);
  if (error) {
    return std::nullopt;
  }
  const asio::ip::tcp::endpoint local = connection.local_endpoint();
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.query.sdiag_family = static_cast<std::uint8_t>(remote.protocol().family());
  request.query.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.query.id;
  id.idiag_sport = htons(remote.port());
  id.idiag_dport = htons(local.port());
  copy_address(remote.address(), id.idiag_src);
  copy_address(local.address(), id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr failure;
    };
  } reply{};
  asio::generic::datagram_protocol::socket kernel(connection.get_executor(),
                                                  {AF_NETLINK, NETLINK_SOCK_DIAG});
  kernel.send(asio::buffer(&request, sizeof(request)));
  kernel.receive(asio::buffer(&reply, sizeof(reply)));  // Queued before send returns.
  if (reply.header.nlmsg_type == NLMSG_ERROR) {
    if (reply.failure.error == -ENOENT) {
      return std::nullopt;
    }
    throw std::system_error(-reply.failure.error, std::generic_category(), "sock_diag");
  }
  // A closed socket has no inode and reads as root's. Without the connection, the lookup returns a
  // listener on the same port.
  if (reply.socket.idiag_inode == 0 || reply.socket.idiag_state == TCP_LISTEN) {
    return std::nullopt;
  }
  return reply.socket.idiag_uid;
}

}  // namespace spray::cluster
