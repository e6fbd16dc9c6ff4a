#include "udp/batch_sender.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>

#include "base/error.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {
namespace {

// The limit of segments in one message, on every kernel that has UDP_SEGMENT.
constexpr std::size_t kMaxSegmentCount = 64;

}  // namespace

BatchSender::BatchSender(const PlaneSockets& sockets)
    : sockets_(sockets),
      mtu_(sockets.get_address().mtu),
      local_address_(encode_address(sockets.get_address())) {
  // Each packet needs at most two messages and three vectors, with an introduction.
  messages_.reserve(2 * kMaxSegmentCount);
  vectors_.reserve(3 * kMaxSegmentCount);
  controls_.reserve(kMaxSegmentCount);
  introductions_.reserve(kMaxSegmentCount);
}

void BatchSender::add_stripe(const transport::Stripe& stripe, const Peer& peer) {
  SPRAY_CHECK(!is_full_);
  std::uint32_t member_index = 0;
  for (PlaneMask mask = stripe.header.plane_mask; mask != 0; mask &= mask - 1, ++member_index) {
    Plane& plane = planes_.at(std::countr_zero(mask));
    Packet& packet = plane.packets.emplace_back();
    packet.peer = &peer;
    packet.port_index = stripe.header.label % sockets_.get_ports_per_plane();
    packet.payload = {reinterpret_cast<const std::byte*>(stripe.source_address +
                                                         std::uint64_t{member_index} * mtu_),
                      transport::get_payload_size(stripe.header, member_index, mtu_)};
    packet.envelope = {.destination = peer.identity, .source = sockets_.get_address().identity};
    transport::encode_header(stripe.header, member_index, packet.payload, packet.header);
    const std::size_t size = kDatagramHeaderSize + packet.payload.size();
    plane.size += size;
    is_full_ |= plane.size + size > kMaxDatagramSize || plane.packets.size() == kMaxSegmentCount;
  }
}

PlaneMask BatchSender::send_batch() {
  PlaneMask blocked_planes = 0;
  for (std::uint32_t plane = 0; plane < planes_.size(); ++plane) {
    std::vector<Packet>& packets = planes_[plane].packets;
    // Offload needs runs of one size to one peer, and the last packet of each write is short.
    const auto get_sort_key = [](const Packet& packet) {
      return std::tuple{packet.port_index, packet.envelope.destination, ~packet.payload.size()};
    };
    if (!std::ranges::is_sorted(packets, {}, get_sort_key)) {
      std::ranges::stable_sort(packets, {}, get_sort_key);
    }
    for (auto first = packets.begin(); first != packets.end();) {
      const auto last = std::ranges::upper_bound(first, packets.end(), first->port_index, {},
                                                 &Packet::port_index);
      if (!send_packets(plane, {first, last})) {
        blocked_planes |= PlaneMask{1} << plane;
      }
      first = last;
    }
    packets.clear();
    planes_[plane].size = 0;
  }
  is_full_ = false;
  return blocked_planes;
}

bool BatchSender::send_packets(std::uint32_t plane, std::span<Packet> packets) {
  messages_.clear();
  vectors_.clear();
  controls_.clear();
  introductions_.clear();
  const int socket = sockets_.get_socket(plane, packets.front().port_index);
  for (const Peer* previous_peer = nullptr; !packets.empty();) {
    const Peer& peer = *packets.front().peer;
    if (&peer != std::exchange(previous_peer, &peer) && peer.needs_introduction) {
      introductions_.push_back({{.destination = peer.identity, .source = 0}, local_address_});
      vectors_.push_back({&introductions_.back(), sizeof(Introduction)});
      add_message(peer.plane_addresses[plane], 1);
    }
    packets = packets.subspan(add_packet_message(plane, packets));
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

std::size_t BatchSender::add_packet_message(std::uint32_t plane, std::span<Packet> packets) {
  const Packet& first = packets.front();
  const std::size_t segment_size = kDatagramHeaderSize + first.payload.size();
  const std::size_t max_count = planes_[plane].has_segmentation_offload
                                    ? std::min(packets.size(), kMaxDatagramSize / segment_size)
                                    : 1;
  std::size_t count = 0;
  for (Packet& packet : packets.first(max_count)) {
    if (packet.peer != first.peer || packet.payload.size() > first.payload.size()) {
      break;
    }
    static_assert(offsetof(Packet, header) == offsetof(Packet, envelope) + sizeof(Envelope));
    vectors_.push_back({&packet.envelope, kDatagramHeaderSize});
    vectors_.push_back({const_cast<std::byte*>(packet.payload.data()), packet.payload.size()});
    ++count;
    if (packet.payload.size() < first.payload.size()) {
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
