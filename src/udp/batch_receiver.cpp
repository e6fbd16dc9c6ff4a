#include "udp/batch_receiver.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "transport/packet.hpp"

namespace spray::udp {

BatchReceiver::BatchReceiver(const PlaneSockets& sockets)
    : sockets_(sockets),
      buffers_(std::make_unique_for_overwrite<std::array<MessageBuffer, kMessageCount>>()) {
  for (std::uint32_t plane = 0; plane < sockets.get_address().plane_count; ++plane) {
    poll_descriptors_.push_back({sockets.get_socket(plane, 0), POLLIN, 0});
  }
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    MessageBuffer& buffer = (*buffers_)[index];
    MessageControl& control = controls_[index];
    control.vector = {buffer.data.data(), buffer.data.size()};
    msghdr& header = headers_[index].msg_hdr;
    header.msg_iov = &control.vector;
    header.msg_iovlen = 1;
    header.msg_control = control.bytes.data();
    header.msg_controllen = control.bytes.size();
  }
}

PlaneMask BatchReceiver::poll_planes() {
  round_end_time_.reset();
  std::array<pollfd, backend::kMaxUdpPlaneCount> descriptors{};
  std::ranges::copy(poll_descriptors_, descriptors.begin());
  poll(descriptors.data(), poll_descriptors_.size(), 0);
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < poll_descriptors_.size(); ++plane) {
    planes |= descriptors[plane].revents != 0 ? PlaneMask{1} << plane : 0;
    planes_[plane].round_size = 0;
  }
  return planes;
}

std::span<const ReceivedDatagram> BatchReceiver::receive_batch(PlaneMask& planes,
                                                               std::size_t sender_count) {
  messages_.clear();
  // With one sender, a batch from one plane keeps the bytes in the cache until they are placed.
  do {
    if (receive_plane(std::countr_zero(planes), sender_count)) {
      planes &= planes - 1;
    }
  } while (planes != 0 && sender_count > 1 && messages_.size() < kMessageCount);
  // One ACK serves a stripe only if its members are handled together.
  std::ranges::sort(messages_, {}, &Message::sort_key);
  datagrams_.clear();
  for (const Message& message : messages_) {
    std::span remainder = message.content.bytes;
    do {
      const std::size_t size = std::min(message.segment_size, remainder.size());
      datagrams_.emplace_back(message.content).bytes = remainder.first(size);
      remainder = remainder.subspan(size);
    } while (!remainder.empty());
  }
  return datagrams_;
}

// The first plane of a round gives about one send of each sender, and the others are read up to the
// same arrival time. By message counts they would drift apart, which splits ACKs and looks like
// loss.
bool BatchReceiver::receive_plane(std::uint32_t plane, std::size_t sender_count) {
  Plane& state = planes_[plane];
  const auto is_ahead = [&] { return round_end_time_ && state.arrival_time >= *round_end_time_; };
  if (is_ahead()) {
    state.arrival_time = {};  // The real-time clock can step back, so no plane is skipped twice.
    return true;
  }
  const std::size_t send_count = std::clamp<std::size_t>(sender_count, 1, kMaxSendCount);
  const std::size_t max_size = send_count * kSendSize * (round_end_time_ ? kCatchUpFactor : 1);
  while (state.round_size < max_size && !is_ahead()) {
    if (messages_.size() == kMessageCount) {
      return false;
    }
    if (!receive_messages(plane)) {
      break;
    }
  }
  if (!round_end_time_ && state.arrival_time.count() != 0) {
    round_end_time_ = state.arrival_time;
  }
  return true;
}

bool BatchReceiver::receive_messages(std::uint32_t plane) {
  // Without offload a message is one datagram, and a call takes many. After only a few small
  // messages, that could take megabytes and put this plane far ahead.
  Plane& state = planes_[plane];
  const std::size_t max_count =
      std::min(std::clamp<std::size_t>(state.small_message_count / 4, 1, kMessageCount / 2),
               kMessageCount - messages_.size());
  const std::span headers = std::span(headers_).subspan(messages_.size());
  // An error on a datagram socket is transient, and equivalent to an empty queue.
  const int count = recvmmsg(sockets_.get_socket(plane, 0), headers.data(),
                             static_cast<unsigned>(max_count), 0, nullptr);
  for (mmsghdr& header : headers.first(std::max(count, 0))) {
    state.small_message_count =
        header.msg_len <= kSmallMessageSize ? state.small_message_count + 1 : 0;
    state.round_size += std::max<std::size_t>(header.msg_len, kSmallMessageSize);
    add_message(header, plane);
    header.msg_hdr.msg_controllen = sizeof(MessageControl::bytes);
  }
  return std::cmp_equal(count, max_count);
}

void BatchReceiver::add_message(mmsghdr& header, std::uint32_t plane) {
  const std::span bytes(static_cast<const std::byte*>(header.msg_hdr.msg_iov->iov_base),
                        header.msg_len);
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
  // These fields are not verified yet, and decide only the order. An introduction or a notice comes
  // first, and a query does not overtake the offloaded data of its source.
  Identity source = 0;
  std::uint32_t sequence = UINT32_MAX;
  if (bytes.size() >= kDatagramHeaderSize) {
    std::memcpy(&source, &bytes[offsetof(Envelope, source)], sizeof(source));
    if (bytes.size() >= kDatagramHeaderSize + sockets_.get_address().mtu) {
      std::memcpy(&sequence, &bytes[sizeof(Envelope) + offsetof(transport::PacketHeader, sequence)],
                  sizeof(sequence));
    }
  }
  messages_.push_back({{bytes, planes_[plane].arrival_time, plane, has_congestion_mark},
                       segment_size,
                       {source, sequence, messages_.size()}});
}

}  // namespace spray::udp
