#include "host/udp/batch_receiver.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace spray::udp {

BatchReceiver::BatchReceiver(const PlaneSockets& sockets)
    : sockets_(sockets),
      buffers_(std::make_unique_for_overwrite<std::array<MessageBuffer, kMessageCount>>()),
      predictor_(sockets.get_address().plane_count) {
  for (std::uint32_t plane = 0; plane < sockets.get_address().plane_count; ++plane) {
    poll_descriptors_.push_back({sockets.get_socket(plane, 0), POLLIN, 0});
  }
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    MessageBuffer& buffer = (*buffers_)[index];
    MessageControl& control = controls_[index];
    control.vector = {buffer.data.data(), buffer.data.size()};
    msghdr& header = headers_[index].msg_hdr;
    header.msg_name = &control.source;
    header.msg_namelen = sizeof(control.source);
    header.msg_iov = &control.vector;
    header.msg_iovlen = 1;
    header.msg_control = control.bytes.data();
    header.msg_controllen = control.bytes.size();
  }
}

PlaneMask BatchReceiver::poll_planes() {
  std::array<pollfd, backend::kMaxUdpPlaneCount> descriptors{};
  std::ranges::copy(poll_descriptors_, descriptors.begin());
  poll(descriptors.data(), poll_descriptors_.size(), 0);
  round_message_count_ = 0;
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < poll_descriptors_.size(); ++plane) {
    planes |= descriptors[plane].revents != 0 ? PlaneMask{1} << plane : 0;
    planes_[plane].round_size = 0;
    planes_[plane].is_drained = descriptors[plane].revents == 0;
  }
  return planes;
}

std::span<const ReceivedDatagram> BatchReceiver::receive_batch(PlaneMask& planes) {
  const auto plane = static_cast<std::uint32_t>(std::countr_zero(planes));
  Plane& state = planes_[plane];
  // Without offload a message is one datagram, and a call takes many. As many offloaded messages
  // would leave the cache before they are placed.
  const std::size_t max_count =
      std::clamp<std::size_t>(state.small_message_count / 2, 4, kMessageCount);
  const std::size_t count = read_messages(plane, max_count);
  round_message_count_ += count;
  state.is_drained = count < max_count;
  if (state.is_drained || state.round_size >= kRoundSize) {
    planes &= planes - 1;
  }
  if (planes == 0) {
    predictor_.record_round(plane, round_message_count_);
  }
  return datagrams_;
}

std::span<const ReceivedDatagram> BatchReceiver::receive_predicted_message() {
  const std::uint32_t plane = predictor_.predict_plane();
  if (read_messages(plane, 1) != 0) {
    predictor_.record_round(plane, 1);
  }
  return datagrams_;
}

std::size_t BatchReceiver::read_messages(std::uint32_t plane, std::size_t max_count) {
  Plane& state = planes_[plane];
  // An error on a datagram socket is transient, and equivalent to an empty queue.
  const int count = recvmmsg(sockets_.get_socket(plane, 0), headers_.data(),
                             static_cast<unsigned>(max_count), 0, nullptr);
  datagrams_.clear();
  for (mmsghdr& header : std::span(headers_).first(std::max(count, 0))) {
    state.small_message_count =
        header.msg_len <= kSmallMessageSize ? state.small_message_count + 1 : 0;
    state.round_size += std::max<std::size_t>(header.msg_len, kSmallMessageSize);
    add_message(header, plane);
    header.msg_hdr.msg_namelen = sizeof(SocketAddress);
    header.msg_hdr.msg_controllen = sizeof(MessageControl::bytes);
  }
  return std::max(count, 0);
}

PlaneMask BatchReceiver::find_lagging_planes(std::chrono::nanoseconds arrival_time) const {
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < planes_.size(); ++plane) {
    const Plane& state = planes_[plane];
    planes |= !state.is_drained && state.arrival_time < arrival_time ? PlaneMask{1} << plane : 0;
  }
  return planes;
}

void BatchReceiver::add_message(mmsghdr& header, std::uint32_t plane) {
  std::span bytes(static_cast<const std::byte*>(header.msg_hdr.msg_iov->iov_base), header.msg_len);
  std::size_t segment_size = bytes.size();
  bool has_congestion_mark = false;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&header.msg_hdr, control)) {
    if (control->cmsg_level == SOL_UDP) {
      int value = 0;
      std::memcpy(&value, CMSG_DATA(control), sizeof(value));
      segment_size = value;
    } else if (control->cmsg_level == SOL_SOCKET) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof(time));
      planes_[plane].arrival_time =
          std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
    } else {
      // IP_TOS is one byte and IPV6_TCLASS is a little-endian int.
      has_congestion_mark = IPTOS_ECN(*CMSG_DATA(control)) == IPTOS_ECN_CE;
    }
  }
  do {
    const std::size_t size = std::min(segment_size, bytes.size());
    datagrams_.push_back({bytes.first(size), planes_[plane].arrival_time,
                          static_cast<const SocketAddress*>(header.msg_hdr.msg_name), plane,
                          has_congestion_mark});
    bytes = bytes.subspan(size);
  } while (!bytes.empty());
}

}  // namespace spray::udp
