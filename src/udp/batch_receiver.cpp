#include "udp/batch_receiver.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace spray::udp {

BatchReceiver::BatchReceiver(const PlaneSockets& sockets)
    : sockets_(sockets),
      buffers_(std::make_unique_for_overwrite<std::array<MessageBuffer, kMessageCount>>()) {
  for (std::uint32_t plane = 0; plane < sockets.get_address().plane_count; ++plane) {
    poll_descriptors_.push_back({sockets.get_socket(plane, 0), POLLIN, 0});
  }
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    MessageBuffer& buffer = (*buffers_)[index];
    buffer.vector = {buffer.data.data(), buffer.data.size()};
    msghdr& header = messages_[index].msg_hdr;
    header.msg_iov = &buffer.vector;
    header.msg_iovlen = 1;
    header.msg_control = buffer.control.data();
    header.msg_controllen = buffer.control.size();
  }
}

PlaneMask BatchReceiver::poll_planes() const {
  std::array<pollfd, backend::kMaxUdpPlaneCount> descriptors{};
  std::ranges::copy(poll_descriptors_, descriptors.begin());
  poll(descriptors.data(), poll_descriptors_.size(), 0);
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < poll_descriptors_.size(); ++plane) {
    planes |= descriptors[plane].revents != 0 ? PlaneMask{1} << plane : 0;
  }
  return planes;
}

std::span<const ReceivedDatagram> BatchReceiver::receive_batch(std::uint32_t plane) {
  datagrams_.clear();
  // An error on a datagram socket is transient, and equivalent to an empty queue.
  const int message_count = recvmmsg(sockets_.get_socket(plane, 0), messages_.data(),
                                     static_cast<unsigned>(message_limit_), 0, nullptr);
  std::size_t largest_size = 1;
  for (int index = 0; index < message_count; ++index) {
    largest_size = std::max<std::size_t>(largest_size, messages_[index].msg_len);
    split_message(messages_[index]);
    messages_[index].msg_hdr.msg_controllen = sizeof(MessageBuffer::control);
  }
  // About one offloaded message from each plane in turn keeps the bytes in the cache until they are
  // placed, and brings the members of a stripe together.
  message_limit_ = std::clamp<std::size_t>(kMaxDatagramSize / largest_size, 1, kMessageCount);
  return datagrams_;
}

void BatchReceiver::split_message(mmsghdr& message) {
  msghdr& header = message.msg_hdr;
  std::size_t segment_size = message.msg_len;
  bool has_congestion_mark = false;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP) {
      int value = 0;
      std::memcpy(&value, CMSG_DATA(control), sizeof(value));
      segment_size = value;
    } else {
      // IP_TOS is one byte and IPV6_TCLASS is a little-endian int.
      has_congestion_mark = IPTOS_ECN(*CMSG_DATA(control)) == IPTOS_ECN_CE;
    }
  }
  std::span remainder(static_cast<const std::byte*>(header.msg_iov->iov_base), message.msg_len);
  do {
    const std::size_t size = std::min(segment_size, remainder.size());
    datagrams_.push_back({remainder.first(size), has_congestion_mark});
    remainder = remainder.subspan(size);
  } while (!remainder.empty());
}

}  // namespace spray::udp
