// A library for LD_PRELOAD that drops UDP datagrams, for machines without root or nftables.

#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <atomic>
#include <cstdint>
#include <cstring>
#include <random>
#include <span>
#include <vector>

#define EXPORT extern "C" __attribute__((visibility("default")))

namespace {

std::atomic<double> loss_probability = 0;
std::atomic<in_addr_t> dead_address = INADDR_NONE;
std::atomic<std::uint64_t> lost_count = 0;
std::atomic<std::uint64_t> blocked_count = 0;

// The size of the datagrams into which the kernel cuts `message`.
std::size_t find_segment_size(msghdr message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_SEGMENT) {
      std::uint16_t size = 0;
      std::memcpy(&size, CMSG_DATA(control), sizeof(size));
      return size;
    }
  }
  return SIZE_MAX;
}

// Returns the vectors of the datagrams that are not lost.
std::vector<iovec> drop_datagrams(const msghdr& message) {
  thread_local std::minstd_rand generator(std::random_device{}());
  std::bernoulli_distribution loss(loss_probability);
  const std::size_t segment_size = find_segment_size(message);
  std::vector<iovec> vectors;
  std::size_t offset = 0;  // In the current datagram.
  bool is_lost = false;
  for (iovec rest : std::span(message.msg_iov, message.msg_iovlen)) {
    while (rest.iov_len != 0) {
      if (offset == 0) {
        is_lost = loss(generator);
        lost_count += is_lost ? 1 : 0;
      }
      const std::size_t size = std::min(rest.iov_len, segment_size - offset);
      if (!is_lost) {
        vectors.push_back({rest.iov_base, size});
      }
      rest = {static_cast<char*>(rest.iov_base) + size, rest.iov_len - size};
      offset = (offset + size) % segment_size;
    }
  }
  return vectors;
}

}  // namespace

// `address` is an IPv4 address in network order that receives nothing, or INADDR_NONE.
EXPORT void set_faults(double probability, in_addr_t address) {
  loss_probability = probability;
  dead_address = address;
}

EXPORT std::uint64_t get_lost_count() { return lost_count; }
EXPORT std::uint64_t get_blocked_count() { return blocked_count; }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

// TCP passes no address.
EXPORT ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static const auto send_message =
      reinterpret_cast<decltype(&sendmsg)>(dlsym(RTLD_NEXT, "sendmsg"));
  const auto* destination = static_cast<const sockaddr_in*>(message->msg_name);
  if (destination == nullptr || destination->sin_family != AF_INET ||
      (loss_probability == 0 && dead_address == INADDR_NONE)) {
    return send_message(socket, message, flags);
  }
  if (destination->sin_addr.s_addr == dead_address) {
    ++blocked_count;
  } else if (std::vector<iovec> vectors = drop_datagrams(*message); !vectors.empty()) {
    msghdr remainder = *message;
    remainder.msg_iov = vectors.data();
    remainder.msg_iovlen = vectors.size();
    if (send_message(socket, &remainder, flags) < 0) {
      return -1;
    }
  }
  ssize_t size = 0;
  for (const iovec& vector : std::span(message->msg_iov, message->msg_iovlen)) {
    size += static_cast<ssize_t>(vector.iov_len);
  }
  return size;
}

EXPORT int sendmmsg(int socket, mmsghdr* messages, unsigned int count, int flags) {
  for (unsigned int index = 0; index < count; ++index) {
    const ssize_t size = sendmsg(socket, &messages[index].msg_hdr, flags);
    if (size < 0) {
      return index == 0 ? -1 : static_cast<int>(index);
    }
    messages[index].msg_len = static_cast<unsigned int>(size);
  }
  return static_cast<int>(count);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
