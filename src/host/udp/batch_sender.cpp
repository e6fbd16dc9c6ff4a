#include "host/udp/batch_sender.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "host/udp/fragments.hpp"
#include "host/udp/prefetch.hpp"
#include "transport/bits.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {
namespace {

constexpr std::size_t kBurstSize = transport::HostNetwork::kBurstSize;

// A shorter data packet costs the kernel about as much, and counts as this size.
constexpr std::size_t kMinCountedSize = 1000;

}  // namespace

BatchSender::BatchSender(const PlaneSockets& sockets, PathMtuDiscovery& path_mtu,
                         std::uint32_t thread_count)
    : sockets_(sockets),
      path_mtu_(path_mtu),
      mtu_(sockets.get_address().mtu),
      local_address_(encode_address(sockets.get_address())),
      threads_(thread_count) {}

BatchSender::Burst* BatchSender::find_open_burst(const Peer& peer, auto is_match) {
  for (std::size_t index = bursts_.size(); index-- != 0;) {
    Burst& burst = bursts_[index];
    if (burst.peer == &peer && is_match(burst)) {
      return burst.size < kBurstSize ? &burst : nullptr;
    }
  }
  return nullptr;
}

std::uint32_t BatchSender::add_data_stripe(const transport::Stripe& stripe, Peer& peer,
                                           std::uint32_t burst_packet_count) {
  SPRAY_CHECK(!is_full_);
  const transport::PacketHeader header = clear_nic_ids(stripe.header);
  Burst* burst = find_open_burst(peer, std::mem_fn(&Burst::has_data));
  if (burst == nullptr || burst->datagrams.size() >= burst_packet_count) {
    const PlaneMask working_planes = peer.working_routes.get_planes();
    const std::uint32_t plane = peer.plane_rotation.select_plane(
        transport::select_nonempty(header.plane_mask & working_planes,
                                   transport::select_nonempty(working_planes, header.plane_mask)));
    burst = &open_burst(peer, peer.working_routes.select_port({plane, select_port_index(header)}),
                        header);
  }
  const std::size_t earlier_size = burst->size;
  for (std::uint32_t index = 0; index < transport::count_bits(header.plane_mask); ++index) {
    Datagram& datagram = add_datagram(
        *burst,
        {reinterpret_cast<const std::byte*>(stripe.source_address + std::uint64_t{index} * mtu_),
         transport::get_payload_size(header, index, mtu_)});
    std::memcpy(datagram.header.data(), &header, sizeof(header));
    datagram.unencoded_member_index = index;
    record_packet(*burst, std::max(kHeaderSize + datagram.payload.size(), kMinCountedSize));
  }
  peer.plane_rotation.record_send(burst->plane, burst->size - earlier_size);
  return burst->plane;
}

std::span<std::byte> BatchSender::allocate_payload(std::size_t size) {
  if (!payloads_) {
    payloads_ = std::make_unique_for_overwrite<std::byte[]>(2 * kBatchSize + mtu_);
  }
  SPRAY_CHECK(payloads_size_ <= batch_size_ && !is_full_ && size <= mtu_);
  return {&payloads_[std::exchange(payloads_size_, payloads_size_ + size)], size};
}

bool BatchSender::has_only_acks() const {
  return std::ranges::all_of(bursts_, &Burst::has_only_acks);
}

void BatchSender::add_control_stripe(const transport::PacketHeader& header, Peer& peer) {
  SPRAY_CHECK(!is_full_);
  const std::uint32_t port_index = select_port_index(header);
  bool needs_copy = peer.working_routes.get_planes() != 0;
  std::uint32_t member_index = 0;
  // The transport's own routes are still tried, since the result of a search can be out of date.
  visit_planes(header.plane_mask, [&](std::uint32_t plane) {
    add_control_packet(header, member_index++, peer, {plane, port_index});
    needs_copy = needs_copy && !peer.working_routes.contains_route({plane, port_index});
  });
  if (needs_copy) {
    const std::uint32_t plane = transport::find_lowest_bit(header.plane_mask);
    const Route route = peer.working_routes.select_route({plane, port_index});
    transport::PacketHeader copy = header;
    copy.plane_mask = PlaneMask{1} << route.plane;
    if (copy.kind == transport::PacketKind::kProbeReply && copy.probe.request_plane_code == 0) {
      copy.probe.request_plane_code = static_cast<std::uint8_t>(plane + 1);
    }
    add_control_packet(copy, 0, peer, route);
  }
}

void BatchSender::add_control_packet(const transport::PacketHeader& header,
                                     std::uint32_t member_index, Peer& peer, Route route) {
  Burst* burst = find_open_burst(peer, [&](const Burst& candidate) {
    return !candidate.has_data && Route{candidate.plane, candidate.port_index} == route;
  });
  if (burst == nullptr) {
    burst = &open_burst(peer, route, header);
  }
  burst->has_only_acks &= header.kind == transport::PacketKind::kAck && header.ack.arrived != 0;
  // Queries and their replies must pass an MTU black hole, since only the losses that they report
  // start MTU probes. So must the ACKs of a stalled connection, whose ends have working routes.
  const std::uint32_t max_appended_size =
      !burst->has_only_acks || peer.working_routes.get_planes() != 0
          ? transport::kMinMtu
          : std::min(mtu_, kMaxAppendedSize);
  HeaderBytes* bytes = nullptr;
  if (burst->datagrams.empty() ||
      burst->datagrams.back().payload.size() + kHeaderSize > max_appended_size) {
    bytes = &add_datagram(*burst, {}).header;
  } else {
    std::span<const std::byte>& payload = burst->datagrams.back().payload;
    auto& headers =
        payload.empty() ? burst->appended_headers.emplace_back() : burst->appended_headers.back();
    bytes = &headers[payload.size() / kHeaderSize];
    payload = std::as_bytes(std::span(headers)).first(payload.size() + kHeaderSize);
  }
  transport::encode_header(clear_nic_ids(header), member_index, {}, *bytes);
  record_packet(*burst, kHeaderSize);
}

// A reply has its request's label, but switches hash the two directions independently. The replies
// to probes and queries therefore change their port with each batch, which tries every pair of
// routes.
std::uint32_t BatchSender::select_port_index(const transport::PacketHeader& header) const {
  const bool is_reply = header.kind == transport::PacketKind::kProbeReply ||
                        (header.kind == transport::PacketKind::kAck && header.ack.arrived == 0);
  const std::uint32_t port_count = sockets_.get_ports_per_plane();
  return is_reply ? reduce_to_range(mix_bits(batch_count_), port_count) : header.label % port_count;
}

BatchSender::Burst& BatchSender::open_burst(Peer& peer, Route route,
                                            const transport::PacketHeader& header) {
  SPRAY_CHECK(route.plane < sockets_.get_address().plane_count);
  if (bursts_.size() == burst_pool_.size()) {
    burst_pool_.emplace_back();
  }
  Burst& burst = bursts_.emplace_back(burst_pool_[bursts_.size()]);
  burst.peer = &peer;
  burst.plane = route.plane;
  burst.port_index = route.port_index;
  burst.has_data = transport::is_data_class(header);
  burst.has_only_acks = !burst.has_data;
  burst.needs_introduction = peer.needs_introduction;
  burst.size = 0;
  burst.datagrams.clear();
  burst.appended_headers.clear();
  return burst;
}

BatchSender::Datagram& BatchSender::add_datagram(Burst& burst,
                                                 std::span<const std::byte> payload) const {
  const Envelope envelope{.destination = burst.peer->identity,
                          .source = sockets_.get_address().identity};
  return burst.datagrams.emplace_back(Datagram{payload, envelope, {}});
}

// A batch ends with a complete burst if it can.
void BatchSender::record_packet(Burst& burst, std::size_t size) {
  burst.size += size;
  batch_size_ += size;
  is_full_ |= batch_size_ >= (burst.size >= kBurstSize ? 1 : 2) * kBatchSize ||
              bursts_.size() >= kMaxBurstCount;
}

void BatchSender::Datagram::encode_header() {
  if (const auto member_index = std::exchange(unencoded_member_index, std::nullopt)) {
    transport::PacketHeader fields{};
    std::memcpy(&fields, header.data(), sizeof(fields));
    prefetch_later_payload<false>(reinterpret_cast<std::uintptr_t>(payload.data()), payload.size());
    transport::encode_header(fields, *member_index, payload, header);
  }
}

// Two datagrams of any sizes form one offloaded message, which costs the host little more than one.
// A small packet follows the ACKs in their datagram, if that needs no fragments on any path.
void BatchSender::piggyback_acks() {
  for (Burst& ack_burst : bursts_) {
    if (!ack_burst.has_only_acks || ack_burst.datagrams.size() != 1) {
      continue;
    }
    Burst* data_burst = find_open_burst(*ack_burst.peer, std::mem_fn(&Burst::has_data));
    if (data_burst == nullptr || data_burst->datagrams.size() != 1) {
      continue;
    }
    Datagram& data = data_burst->datagrams.front();
    const Datagram& acks = ack_burst.datagrams.front();
    if (const std::size_t size = acks.payload.size() + kHeaderSize + data.payload.size();
        size <= transport::kMinMtu && data.unencoded_member_index) {
      data.encode_header();
      const std::span bytes =
          std::as_writable_bytes(std::span(data_burst->appended_headers.emplace_back()));
      auto position = std::ranges::copy(acks.payload, bytes.begin()).out;
      position = std::ranges::copy(data.header, position).out;
      std::ranges::copy(data.payload, position);
      data.header = acks.header;
      data.payload = bytes.first(size);
    } else {
      data_burst->datagrams.push_back(acks);
    }
    ack_burst.datagrams.clear();
  }
}

PlaneMask BatchSender::send_batch(Picoseconds now, const HelperThreads::SideTask& side_task) {
  ++batch_count_;
  now_ = now;
  piggyback_acks();
  for (Burst& burst : bursts_) {
    if (!sockets_.admit_burst(*burst.peer, {burst.plane, burst.port_index}, burst.size)) {
      burst.datagrams.clear();
      burst.needs_introduction = false;
    }
    fragment_datagrams(burst);
  }
  if (batch_size_ >= kMinParallelSize) {
    threads_.run_tasks(
        static_cast<std::uint32_t>(bursts_.size()),
        [this](std::uint32_t index) { send_burst(bursts_[index]); }, side_task,
        is_full_ ? SIZE_MAX : std::max<std::size_t>(batch_size_ / kSizePerHelper, 1));
  } else {
    for (Burst& burst : bursts_) {
      send_burst(burst);
    }
  }
  for (Burst& burst : bursts_) {
    if (!burst.errors.empty()) {
      handle_send_errors(burst);
      fragment_datagrams(burst);
      send_burst(burst);
      handle_send_errors(burst);
      error_count_ += burst.datagrams.size();
    }
    sockets_.finish_burst({burst.plane, burst.port_index});
  }
  bursts_.clear();
  batch_size_ = payloads_size_ = 0;
  is_full_ = false;
  return std::exchange(blocked_planes_, 0);
}

void BatchSender::fragment_datagrams(Burst& burst) {
  const std::uint32_t max_size = path_mtu_.find_max_payload_size(*burst.peer, burst.plane, now_);
  if (max_size >= mtu_) {
    return;
  }
  std::vector<Datagram>& datagrams = burst.datagrams;
  std::vector<Datagram> fragments;
  std::erase_if(datagrams, [&](const Datagram& datagram) {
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

void BatchSender::send_burst(Burst& burst) const {
  std::span<Datagram> datagrams = burst.datagrams;
  std::ranges::for_each(datagrams, &Datagram::encode_header);
  // Offload needs runs of one size, and the last packet of each write is short.
  const auto get_size = [](const Datagram& datagram) { return datagram.payload.size(); };
  if (!std::ranges::is_sorted(datagrams, std::greater{}, get_size)) {
    std::ranges::stable_sort(datagrams, std::greater{}, get_size);
  }

  SendCall& call = burst.call;
  call.messages.clear();
  call.message_datagrams.clear();
  call.vectors.clear();
  call.vectors.reserve(2 * datagrams.size() + 1);
  call.controls.clear();
  call.controls.reserve(datagrams.size());
  if (burst.needs_introduction) {
    call.introduction = {{.destination = burst.peer->identity, .source = 0}, local_address_};
    call.vectors.push_back({&call.introduction, sizeof(Introduction)});
    call.add_message(burst.peer->plane_addresses[burst.plane], 1);
    call.message_datagrams.emplace_back();
  }
  while (!datagrams.empty()) {
    const std::size_t count = add_segmented_message(burst, datagrams);
    call.message_datagrams.emplace_back(datagrams.first(count));
    datagrams = datagrams.subspan(count);
  }

  const int socket = sockets_.get_socket(burst.plane, burst.port_index);
  for (std::size_t index = 0; index < call.messages.size();) {
    const int sent_count = sendmmsg(socket, &call.messages[index],
                                    static_cast<unsigned>(call.messages.size() - index), 0);
    if (sent_count < 0) {
      burst.errors.push_back({call.message_datagrams[index], errno});
    }
    index += std::max(sent_count, 1);
  }
}

void BatchSender::handle_send_errors(Burst& burst) {
  std::vector<Datagram> refused_datagrams;
  for (const SendError& error : std::exchange(burst.errors, {})) {
    if (handle_send_error(burst, error)) {
      refused_datagrams.insert(refused_datagrams.end(), error.datagrams.begin(),
                               error.datagrams.end());
    }
  }
  burst.datagrams = refused_datagrams;
}

bool BatchSender::handle_send_error(const Burst& burst, const SendError& error) {
  const auto [datagrams, number] = error;
  // Older kernels return EINVAL for segments that exceed the MTU.
  if (!datagrams.empty() && (number == EMSGSIZE || number == EINVAL)) {
    path_mtu_.read_route_mtu(*burst.peer, burst.plane, now_);
    if (number == EMSGSIZE ||
        datagrams.front().payload.size() > burst.peer->path_mtus[burst.plane].route_payload_size) {
      return true;
    }
  }
  // The device has no checksum offload, or the route encrypts.
  if (datagrams.size() > 1 && (number == EIO || number == EINVAL)) {
    offload_retry_times_[burst.plane] = now_ + std::chrono::milliseconds{100};
    return true;
  }
  error_count_ += datagrams.size();
  blocked_planes_ |= number == EAGAIN || number == ENOBUFS ? PlaneMask{1} << burst.plane : 0;
  return false;
}

std::size_t BatchSender::add_segmented_message(Burst& burst, std::span<Datagram> datagrams) const {
  SendCall& call = burst.call;
  const Datagram& first = datagrams.front();
  const std::size_t segment_size = kDatagramHeaderSize + first.payload.size();
  const std::size_t max_count =
      now_ >= offload_retry_times_[burst.plane]
          ? std::min({datagrams.size(), kMaxDatagramSize / segment_size, kMaxSegmentCount})
          : 1;
  std::size_t count = 0;
  for (Datagram& datagram : datagrams.first(max_count)) {
    if (datagram.payload.size() > first.payload.size()) {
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
  msghdr& message = call.add_message(burst.peer->plane_addresses[burst.plane], 2 * count);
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
