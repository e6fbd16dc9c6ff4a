#include "system/udp/relay.hpp"

#include <poll.h>

#include <cstring>

namespace spray::udp {
namespace {

bool has_destination(std::span<const std::byte> bytes, Identity identity) {
  Envelope envelope{};
  if (bytes.size() < sizeof(envelope)) {
    return false;
  }
  std::memcpy(&envelope, bytes.data(), sizeof(envelope));
  return envelope.destination == identity;
}

}  // namespace

std::string make_process_loopback_address(pid_t process_id) {
  return "127." + std::to_string(128 + (process_id >> 16)) + "." +
         std::to_string((process_id >> 8) & 255) + "." + std::to_string(process_id & 255);
}

LoopbackSocket::LoopbackSocket() : socket_(socket(AF_INET, SOCK_DGRAM, 0), "socket") {
  const SocketAddress address(kLoopback, 0);
  check_system_call(bind(get_descriptor(), address.get_data(), address.get_size()), "bind");
  const int buffer_size = 4 << 20;
  setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(buffer_size));
}

void LoopbackSocket::send_datagram(std::span<const std::byte> bytes, std::uint16_t port,
                                   const IpAddress& ip_address) const {
  const SocketAddress address(ip_address, port);
  check_system_call(sendto(get_descriptor(), bytes.data(), bytes.size(), 0, address.get_data(),
                           address.get_size()),
                    "sendto");
}

Relay::Relay(const spray_address& target)
    : target_(decode_address(target).value()),
      sockets_(target_.plane_count),
      thread_([this](const std::stop_token& stop_token) { forward_datagrams(stop_token); }) {}

spray_address Relay::get_address() const {
  EndpointAddress address = target_;
  for (std::uint32_t plane = 0; plane < address.plane_count; ++plane) {
    address.ports[plane] =
        SocketAddress::get_bound_address(sockets_[plane].get_descriptor()).get_port();
  }
  return encode_address(address);
}

void Relay::set_filter(Filter filter) {
  const std::lock_guard lock(filter_mutex_);
  filter_ = std::move(filter);
}

void Relay::forward_datagrams(const std::stop_token& stop_token) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(sockets_.size());
  for (const LoopbackSocket& socket : sockets_) {
    descriptors.push_back({socket.get_descriptor(), POLLIN, 0});
  }
  while (!stop_token.stop_requested()) {
    poll(descriptors.data(), descriptors.size(), 1);
    for (std::uint32_t plane = 0; plane < descriptors.size(); ++plane) {
      if (descriptors[plane].revents != 0) {
        receive_datagrams(plane);
      }
    }
    while (!queue_.empty() && queue_.begin()->first <= std::chrono::steady_clock::now()) {
      const Datagram datagram = std::move(queue_.extract(queue_.begin()).mapped());
      sockets_[datagram.plane].send_datagram(datagram.bytes, target_.ports[datagram.plane]);
    }
  }
}

void Relay::receive_datagrams(std::uint32_t plane) {
  std::array<std::byte, kMaxDatagramSize> buffer;
  for (int count = 0; count < 16; ++count) {
    sockaddr_in source{};
    socklen_t source_size = sizeof(source);
    const ssize_t size = recvfrom(sockets_[plane].get_descriptor(), buffer.data(), buffer.size(),
                                  MSG_DONTWAIT, reinterpret_cast<sockaddr*>(&source), &source_size);
    if (size < 0) {
      return;
    }
    Datagram datagram{{buffer.begin(), buffer.begin() + size}, plane, ntohs(source.sin_port)};
    // Another test may still send to a closed endpoint that had this port.
    if (!has_destination(datagram.bytes, target_.identity)) {
      continue;
    }
    const std::lock_guard lock(filter_mutex_);
    filter_(datagram);
    for (std::uint32_t copy = 1; copy <= datagram.copy_count; ++copy) {
      queue_.emplace(std::chrono::steady_clock::now() + copy * datagram.delay, datagram);
    }
  }
}

}  // namespace spray::udp
