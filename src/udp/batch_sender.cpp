#include "udp/batch_sender.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {

BatchSender::BatchSender(const PlaneSockets& sockets)
    : sockets_(sockets),
      mtu_(sockets.get_address().mtu),
      local_address_(encode_address(sockets.get_address())) {
  // Each datagram needs at most two messages and three vectors, with an introduction.
  messages_.reserve(2 * kMaxSegmentCount);
  vectors_.reserve(3 * kMaxSegmentCount);
  controls_.reserve(kMaxSegmentCount);
  introductions_.reserve(kMaxSegmentCount);
  for (Plane& plane : planes_) {
    plane.appended_headers.reserve(kMaxSegmentCount);
  }
}

void BatchSender::add_stripe(const transport::Stripe& stripe, const Peer& peer) {
  SPRAY_CHECK(!is_full_);
  std::uint32_t member_index = 0;
  for (PlaneMask mask = stripe.header.plane_mask; mask != 0; mask &= mask - 1, ++member_index) {
    Plane& plane = planes_.at(std::countr_zero(mask));
    const std::span payload(reinterpret_cast<const std::byte*>(stripe.source_address +
                                                               std::uint64_t{member_index} * mtu_),
                            transport::get_payload_size(stripe.header, member_index, mtu_));
    transport::encode_header(stripe.header, member_index, payload,
                             add_packet(plane, stripe.header, peer, payload));
    const std::size_t size = kDatagramHeaderSize + payload.size();
    plane.size += size;
    is_full_ |= plane.size + size > kMaxDatagramSize ||
                plane.datagrams.size() + plane.appended_headers.size() == kMaxSegmentCount;
  }
}

BatchSender::HeaderBytes& BatchSender::add_packet(Plane& plane,
                                                  const transport::PacketHeader& header,
                                                  const Peer& peer,
                                                  std::span<const std::byte> payload) {
  const std::uint32_t port_index = header.label % sockets_.get_ports_per_plane();
  const bool is_control = !transport::is_data_class(header);
  if (std::exchange(plane.ends_with_control, is_control) && is_control) {
    Datagram& last = plane.datagrams.back();
    const std::size_t size = last.payload.size() + kHeaderSize;
    if (last.peer == &peer && last.port_index == port_index && size <= mtu_) {
      HeaderBytes& bytes = plane.appended_headers.emplace_back();
      last.payload = std::as_bytes(std::span(plane.appended_headers)).last(size);
      return bytes;
    }
  }
  const Envelope envelope{.destination = peer.identity, .source = sockets_.get_address().identity};
  return plane.datagrams.emplace_back(Datagram{&peer, port_index, payload, envelope, {}}).header;
}

PlaneMask BatchSender::send_batch() {
  PlaneMask blocked_planes = 0;
  for (std::uint32_t plane = 0; plane < planes_.size(); ++plane) {
    std::vector<Datagram>& datagrams = planes_[plane].datagrams;
    // Offload needs runs of one size to one peer, and the last packet of each write is short.
    const auto get_sort_key = [](const Datagram& datagram) {
      return std::tuple{datagram.port_index, datagram.envelope.destination,
                        ~datagram.payload.size()};
    };
    if (!std::ranges::is_sorted(datagrams, {}, get_sort_key)) {
      std::ranges::stable_sort(datagrams, {}, get_sort_key);
    }
    for (auto first = datagrams.begin(); first != datagrams.end();) {
      const auto last = std::ranges::upper_bound(first, datagrams.end(), first->port_index, {},
                                                 &Datagram::port_index);
      if (!send_datagrams(plane, {first, last})) {
        blocked_planes |= PlaneMask{1} << plane;
      }
      first = last;
    }
    datagrams.clear();
    planes_[plane].appended_headers.clear();
    planes_[plane].ends_with_control = false;
    planes_[plane].size = 0;
  }
  is_full_ = false;
  return blocked_planes;
}

bool BatchSender::send_datagrams(std::uint32_t plane, std::span<Datagram> datagrams) {
  messages_.clear();
  vectors_.clear();
  controls_.clear();
  introductions_.clear();
  const int socket = sockets_.get_socket(plane, datagrams.front().port_index);
  for (const Peer* previous_peer = nullptr; !datagrams.empty();) {
    const Peer& peer = *datagrams.front().peer;
    if (&peer != std::exchange(previous_peer, &peer) && peer.needs_introduction) {
      introductions_.push_back({{.destination = peer.identity, .source = 0}, local_address_});
      vectors_.push_back({&introductions_.back(), sizeof(Introduction)});
      add_message(peer.plane_addresses[plane], 1);
    }
    datagrams = datagrams.subspan(add_segmented_message(plane, datagrams));
  }

  bool has_space = true;
  for (std::span remainder(messages_); !remainder.empty();) {
    int sent_count = sendmmsg(socket, remainder.data(), static_cast<unsigned>(remainder.size()), 0);
    if (sent_count < 0) {
      const msghdr& message = remainder.front().msg_hdr;
      has_space &= errno != EAGAIN && errno != ENOBUFS;
      // The device has no checksum offload, or the route's MTU is below the interface's.
      if (message.msg_control != nullptr &&
          (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
        planes_[plane].has_segmentation_offload = false;
      }
      error_count_ += message.msg_iovlen / 2;
      sent_count = 1;
    }
    remainder = remainder.subspan(sent_count);
  }
  return has_space;
}

std::size_t BatchSender::add_segmented_message(std::uint32_t plane, std::span<Datagram> datagrams) {
  const Datagram& first = datagrams.front();
  const std::size_t segment_size = kDatagramHeaderSize + first.payload.size();
  const std::size_t max_count = planes_[plane].has_segmentation_offload
                                    ? std::min(datagrams.size(), kMaxDatagramSize / segment_size)
                                    : 1;
  std::size_t count = 0;
  for (Datagram& datagram : datagrams.first(max_count)) {
    if (datagram.peer != first.peer || datagram.payload.size() > first.payload.size()) {
      break;
    }
    static_assert(offsetof(Datagram, header) == offsetof(Datagram, envelope) + sizeof(Envelope));
    vectors_.push_back({&datagram.envelope, kDatagramHeaderSize});
    vectors_.push_back({const_cast<std::byte*>(datagram.payload.data()), datagram.payload.size()});
    ++count;
    if (datagram.payload.size() < first.payload.size()) {
      break;  // Only the last segment may be short.
    }
  }
  msghdr& message = add_message(first.peer->plane_addresses[plane], 2 * count);
  if (count > 1) {
    message.msg_control = &controls_.emplace_back();
    message.msg_controllen = sizeof(ControlBuffer);
    cmsghdr* control = CMSG_FIRSTHDR(&message);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    const auto value = static_cast<std::uint16_t>(segment_size);
    control->cmsg_len = CMSG_LEN(sizeof(value));
    std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  }
  return count;
}

msghdr& BatchSender::add_message(const SocketAddress& destination, std::size_t vector_count) {
  msghdr& message = messages_.emplace_back().msg_hdr;
  message.msg_name = const_cast<sockaddr*>(destination.get_data());
  message.msg_namelen = destination.get_size();
  message.msg_iov = &vectors_[vectors_.size() - vector_count];
  message.msg_iovlen = vector_count;
  return message;
}

}  // namespace spray::udp
