#include "udp/batch_sender.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "transport/wire_format.hpp"
#include "udp/fragments.hpp"

namespace spray::udp {

BatchSender::BatchSender(const PlaneSockets& sockets, PathMtuDiscovery& path_mtu,
                         std::uint32_t thread_count)
    : sockets_(sockets),
      path_mtu_(path_mtu),
      mtu_(sockets.get_address().mtu),
      local_address_(encode_address(sockets.get_address())),
      threads_(thread_count) {
  for (Plane& plane : planes_) {
    plane.appended_headers.reserve(kMaxPeerCount * kMaxDatagramSize / kDatagramHeaderSize);
  }
}

void BatchSender::add_stripe(const transport::Stripe& stripe, Peer& peer) {
  SPRAY_CHECK(!is_full_);
  transport::PacketHeader header = stripe.header;
  header.source = header.destination = 0;  // See DatagramKind.
  if (transport::is_data_class(header) && data_peers_.size() < kMaxPeerCount &&
      std::ranges::find(data_peers_, &peer) == data_peers_.end()) {
    data_peers_.push_back(&peer);
  }
  const std::size_t peer_count = std::max<std::size_t>(data_peers_.size(), 1);
  std::uint32_t member_index = 0;
  for (PlaneMask mask = stripe.header.plane_mask; mask != 0; mask &= mask - 1, ++member_index) {
    Plane& plane = planes_.at(std::countr_zero(mask));
    const std::span payload(reinterpret_cast<const std::byte*>(stripe.source_address +
                                                               std::uint64_t{member_index} * mtu_),
                            transport::get_payload_size(stripe.header, member_index, mtu_));
    HeaderBytes& bytes = add_packet(plane, stripe.header, peer, payload);
    if (payload.empty()) {
      transport::encode_header(header, member_index, payload, bytes);
    } else {
      std::memcpy(bytes.data(), &header, sizeof(header));
      plane.datagrams.back().unencoded_member_index = member_index;
    }
    const std::size_t size = kDatagramHeaderSize + payload.size();
    plane.size += size;
    is_full_ |= plane.size + peer_count * size > peer_count * kMaxDatagramSize ||
                plane.datagrams.size() >= peer_count * kMaxSegmentCount;
  }
}

BatchSender::HeaderBytes& BatchSender::add_packet(Plane& plane,
                                                  const transport::PacketHeader& header, Peer& peer,
                                                  std::span<const std::byte> payload) {
  const std::uint32_t port_index = header.label % sockets_.get_ports_per_plane();
  const bool is_control = !transport::is_data_class(header);
  if (std::exchange(plane.ends_with_control, is_control) && is_control) {
    Datagram& last = plane.datagrams.back();
    const std::size_t size = last.payload.size() + kHeaderSize;
    if (last.peer == &peer && last.port_index == port_index &&
        size <= std::min(mtu_, kMaxAppendedSize)) {
      HeaderBytes& bytes = plane.appended_headers.emplace_back();
      last.payload = std::as_bytes(std::span(plane.appended_headers)).last(size);
      return bytes;
    }
  }
  const Envelope envelope{.destination = peer.identity, .source = sockets_.get_address().identity};
  return plane.datagrams.emplace_back(Datagram{&peer, port_index, payload, envelope, {}}).header;
}

void BatchSender::Datagram::encode_header() {
  if (const auto member_index = std::exchange(unencoded_member_index, std::nullopt)) {
    transport::PacketHeader fields{};
    std::memcpy(&fields, header.data(), sizeof(fields));
    transport::encode_header(fields, *member_index, payload, header);
  }
}

PlaneMask BatchSender::send_batch(Picoseconds now) {
  now_ = now;
  // The second call sends what the kernel has refused, in another form.
  send_planes();
  send_planes();
  for (Plane& plane : planes_) {
    error_count_ += plane.datagrams.size();
    plane.datagrams.clear();
    plane.appended_headers.clear();
    plane.ends_with_control = false;
  }
  is_full_ = false;
  data_peers_.clear();
  return std::exchange(blocked_planes_, 0);
}

void BatchSender::send_planes() {
  const std::uint32_t plane_count = sockets_.get_address().plane_count;
  std::size_t size = 0;
  for (std::uint32_t plane = 0; plane < plane_count; ++plane) {
    fragment_datagrams(plane);
    size += std::exchange(planes_[plane].size, 0);
  }
  if (size >= kMinParallelSize) {
    threads_.run_tasks(plane_count, [this](std::uint32_t plane) { send_plane(plane); });
  }
  for (std::uint32_t plane = 0; plane < plane_count; ++plane) {
    if (size < kMinParallelSize) {
      send_plane(plane);
    }
    for (const SendError& error : std::exchange(planes_[plane].errors, {})) {
      handle_send_error(plane, error.datagrams, error.number);
    }
    planes_[plane].datagrams = refused_datagrams_;
    refused_datagrams_.clear();
  }
}

void BatchSender::fragment_datagrams(std::uint32_t plane) {
  std::vector<Datagram>& datagrams = planes_[plane].datagrams;
  std::vector<Datagram> fragments;
  const Peer* previous_peer = nullptr;
  std::uint32_t max_size = 0;
  std::erase_if(datagrams, [&](const Datagram& datagram) {
    if (std::exchange(previous_peer, datagram.peer) != datagram.peer) {
      max_size = path_mtu_.find_max_payload_size(*datagram.peer, plane, now_);
    }
    const auto size = static_cast<std::uint32_t>(datagram.payload.size());
    if (size <= max_size) {
      return false;
    }
    Datagram encoded = datagram;
    encoded.encode_header();
    // The path has narrowed again. The transport repeats the packet.
    if (static_cast<DatagramKind>(encoded.header[0]) == DatagramKind::kFragment) {
      ++error_count_;
      return true;
    }
    const auto count = static_cast<std::uint16_t>((size - 1) / max_size + 1);
    for (std::uint32_t index = 0; index < count; ++index) {
      const FragmentFields fields{DatagramKind::kFragment, static_cast<std::uint8_t>(index), count,
                                  size};
      Datagram& fragment = fragments.emplace_back(encoded);
      fragment.payload = datagram.payload.subspan(fields.get_offset(), fields.get_size());
      std::memcpy(fragment.header.data(), &fields, sizeof(fields));
    }
    return true;
  });
  datagrams.insert(datagrams.end(), fragments.begin(), fragments.end());
}

void BatchSender::send_plane(std::uint32_t plane) {
  std::vector<Datagram>& datagrams = planes_[plane].datagrams;
  std::ranges::for_each(datagrams, &Datagram::encode_header);
  // Offload needs runs of one size to one peer, and the last packet of each write is short.
  const auto get_sort_key = [](const Datagram& datagram) {
    return std::tuple{datagram.port_index, datagram.envelope.destination, ~datagram.payload.size()};
  };
  if (!std::ranges::is_sorted(datagrams, {}, get_sort_key)) {
    std::ranges::stable_sort(datagrams, {}, get_sort_key);
  }
  for (auto first = datagrams.begin(); first != datagrams.end();) {
    const auto last = std::ranges::upper_bound(first, datagrams.end(), first->port_index, {},
                                               &Datagram::port_index);
    send_datagrams(plane, {first, last});
    first = last;
  }
}

void BatchSender::send_datagrams(std::uint32_t plane, std::span<Datagram> datagrams) {
  SendCall& call = planes_[plane].call;
  // Each datagram needs at most two messages and three vectors, with an introduction.
  const auto reset_array = [&](auto& array, std::size_t count_per_datagram) {
    array.clear();
    array.reserve(count_per_datagram * datagrams.size());
  };
  reset_array(call.messages, 2);
  reset_array(call.message_datagrams, 2);
  reset_array(call.vectors, 3);
  reset_array(call.controls, 1);
  reset_array(call.introductions, 1);
  const int socket = sockets_.get_socket(plane, datagrams.front().port_index);
  for (const Peer* previous_peer = nullptr; !datagrams.empty();) {
    const Peer& peer = *datagrams.front().peer;
    if (&peer != std::exchange(previous_peer, &peer) && peer.needs_introduction) {
      call.introductions.push_back({{.destination = peer.identity, .source = 0}, local_address_});
      call.vectors.push_back({&call.introductions.back(), sizeof(Introduction)});
      call.add_message(peer.plane_addresses[plane], 1);
      call.message_datagrams.emplace_back();
    }
    const std::size_t count = add_segmented_message(plane, datagrams);
    call.message_datagrams.emplace_back(datagrams.first(count));
    datagrams = datagrams.subspan(count);
  }

  for (std::size_t index = 0; index < call.messages.size();) {
    const int sent_count = sendmmsg(socket, &call.messages[index],
                                    static_cast<unsigned>(call.messages.size() - index), 0);
    if (sent_count < 0) {
      planes_[plane].errors.push_back({call.message_datagrams[index], errno});
    }
    index += std::max(sent_count, 1);
  }
}

void BatchSender::handle_send_error(std::uint32_t plane, std::span<const Datagram> datagrams,
                                    int error) {
  // Older kernels return EINVAL for segments that exceed the MTU.
  bool exceeds_mtu = !datagrams.empty() && (error == EMSGSIZE || error == EINVAL);
  if (exceeds_mtu) {
    Peer& peer = *datagrams.front().peer;
    path_mtu_.read_route_mtu(peer, plane, now_);
    exceeds_mtu = error == EMSGSIZE ||
                  datagrams.front().payload.size() > peer.path_mtus[plane].route_payload_size;
  }
  // The device has no checksum offload, or the route encrypts.
  const bool lacks_offload =
      !exceeds_mtu && datagrams.size() > 1 && (error == EIO || error == EINVAL);
  if (lacks_offload) {
    planes_[plane].offload_retry_time = now_ + std::chrono::milliseconds{100};
  }
  if (exceeds_mtu || lacks_offload) {
    refused_datagrams_.insert(refused_datagrams_.end(), datagrams.begin(), datagrams.end());
    return;
  }
  error_count_ += datagrams.size();
  blocked_planes_ |= error == EAGAIN || error == ENOBUFS ? PlaneMask{1} << plane : 0;
}

std::size_t BatchSender::add_segmented_message(std::uint32_t plane, std::span<Datagram> datagrams) {
  SendCall& call = planes_[plane].call;
  const Datagram& first = datagrams.front();
  const std::size_t segment_size = kDatagramHeaderSize + first.payload.size();
  const std::size_t max_count =
      now_ >= planes_[plane].offload_retry_time
          ? std::min({datagrams.size(), kMaxDatagramSize / segment_size, kMaxSegmentCount})
          : 1;
  std::size_t count = 0;
  for (Datagram& datagram : datagrams.first(max_count)) {
    if (datagram.peer != first.peer || datagram.payload.size() > first.payload.size()) {
      break;
    }
    static_assert(offsetof(Datagram, header) == offsetof(Datagram, envelope) + sizeof(Envelope));
    call.vectors.push_back({&datagram.envelope, kDatagramHeaderSize});
    call.vectors.push_back(
        {const_cast<std::byte*>(datagram.payload.data()), datagram.payload.size()});
    ++count;
    if (datagram.payload.size() < first.payload.size()) {
      break;  // Only the last segment may be short.
    }
  }
  msghdr& message = call.add_message(first.peer->plane_addresses[plane], 2 * count);
  if (count > 1) {
    message.msg_control = &call.controls.emplace_back();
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

msghdr& BatchSender::SendCall::add_message(const SocketAddress& destination,
                                           std::size_t vector_count) {
  msghdr& message = messages.emplace_back().msg_hdr;
  message.msg_name = const_cast<sockaddr*>(destination.get_data());
  message.msg_namelen = destination.get_size();
  message.msg_iov = &vectors[vectors.size() - vector_count];
  message.msg_iovlen = vector_count;
  return message;
}

}  // namespace spray::udp
