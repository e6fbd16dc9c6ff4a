#include "host/udp/batch_receiver.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace spray::udp {

BatchReceiver::BatchReceiver(const PlaneSockets& sockets)
    : sockets_(sockets),
      calls_{std::make_unique<ReceiveCall>()},
      predictor_(sockets.get_address().plane_count) {
  for (std::uint32_t plane = 0; plane < sockets.get_address().plane_count; ++plane) {
    poll_descriptors_.push_back({sockets.get_socket(plane, 0), POLLIN, 0});
  }
}

BatchReceiver::ReceiveCall::ReceiveCall() {
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    MessageBuffer& buffer = buffers[index];
    MessageControl& control = controls[index];
    control.vector = {buffer.data.data(), buffer.data.size()};
    msghdr& header = headers[index].msg_hdr;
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
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < poll_descriptors_.size(); ++plane) {
    planes |= descriptors[plane].revents != 0 ? PlaneMask{1} << plane : 0;
    planes_[plane].round_size = planes_[plane].round_message_count = 0;
    planes_[plane].is_drained = descriptors[plane].revents == 0;
  }
  return planes;
}

std::span<ReceivedDatagram> BatchReceiver::receive_batch(std::uint32_t plane,
                                                         std::uint32_t thread_index) {
  std::unique_ptr<ReceiveCall>& call = calls_[thread_index];
  if (!call) {
    call = std::make_unique<ReceiveCall>();
  }
  Plane& state = planes_[plane];
  // Without offload a message is one datagram, and a call takes many. As many offloaded messages
  // would leave the cache before they are placed.
  const std::size_t max_count =
      std::clamp<std::size_t>(state.small_message_count / 2, 4, kMessageCount);
  const std::size_t count = read_messages(*call, plane, max_count);
  state.round_message_count += count;
  state.is_drained = count < max_count;
  return call->datagrams;
}

std::size_t BatchReceiver::finish_round() {
  std::size_t size = 0;
  std::size_t message_count = 0;
  std::uint32_t last_plane = 0;
  for (std::uint32_t plane = 0; plane < poll_descriptors_.size(); ++plane) {
    size += planes_[plane].round_size;
    message_count += planes_[plane].round_message_count;
    last_plane = planes_[plane].round_message_count != 0 ? plane : last_plane;
  }
  predictor_.record_round(last_plane, message_count);
  return size;
}

std::span<const ReceivedDatagram> BatchReceiver::receive_predicted_message() {
  const std::uint32_t plane = predictor_.predict_plane();
  if (read_messages(*calls_[0], plane, 1) != 0) {
    predictor_.record_round(plane, 1);
  }
  return calls_[0]->datagrams;
}

std::size_t BatchReceiver::read_messages(ReceiveCall& call, std::uint32_t plane,
                                         std::size_t max_count) {
  Plane& state = planes_[plane];
  // An error on a datagram socket is transient, and equivalent to an empty queue.
  const int count = recvmmsg(sockets_.get_socket(plane, 0), call.headers.data(),
                             static_cast<unsigned>(max_count), 0, nullptr);
  call.datagrams.clear();
  for (mmsghdr& header : std::span(call.headers).first(std::max(count, 0))) {
    state.small_message_count =
        header.msg_len <= kSmallMessageSize ? state.small_message_count + 1 : 0;
    state.round_size += std::max<std::size_t>(header.msg_len, kSmallMessageSize);
    add_message(call, header, plane);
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

void BatchReceiver::add_message(ReceiveCall& call, mmsghdr& header, std::uint32_t plane) {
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
    call.datagrams.push_back({bytes.first(size), planes_[plane].arrival_time,
                              static_cast<const SocketAddress*>(header.msg_hdr.msg_name), plane,
                              has_congestion_mark});
    bytes = bytes.subspan(size);
  } while (!bytes.empty());
}

}  // namespace spray::udp
