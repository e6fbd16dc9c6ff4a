#include "host/udp/fragments.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace spray::udp {
namespace {

FragmentFields read_fragment_fields(std::span<const std::byte> datagram) {
  FragmentFields fields{};
  std::memcpy(&fields, &datagram[sizeof(Envelope)], sizeof(fields));
  return fields;
}

}  // namespace

bool Reassembler::is_valid_fragment(std::span<const std::byte> datagram) {
  const FragmentFields fields = read_fragment_fields(datagram);
  return fields.index < fields.count && fields.count <= kMaxFragmentCount &&
         fields.payload_size != 0 && fields.payload_size <= kMaxDatagramSize &&
         datagram.size() == kDatagramHeaderSize + fields.get_size();
}

std::span<const std::byte> Reassembler::add_fragment(std::span<const std::byte> datagram,
                                                     WallTime now) {
  if (now >= next_expiry_time_) {
    discard_expired_packets(now);
  }
  Envelope envelope{};
  std::memcpy(&envelope, datagram.data(), sizeof(envelope));
  PacketQueue& packets = packets_by_source_[envelope.source];
  const FragmentFields fields = read_fragment_fields(datagram);
  std::array<std::byte, kDatagramHeaderSize> header{};
  std::ranges::copy(datagram.first(header.size()), header.begin());
  header[sizeof(Envelope) + offsetof(FragmentFields, index)] = std::byte{0};
  auto packet = std::ranges::find_if(packets, [&](const PartialPacket& candidate) {
    return std::memcmp(candidate.datagram.data(), header.data(), header.size()) == 0;
  });
  if (packet == packets.end()) {
    if (packets.size() == kMaxPacketCount) {
      take_packet(packets, packets.end() - 1);
    } else if (size_ >= max_size_ && packets.size() > 1) {
      take_packet(packets, packets.begin());
    }
    packets.push_front({std::exchange(completed_datagram_, {}), {}, now});
    packet = packets.begin();
    packet->datagram.resize(kDatagramHeaderSize + fields.payload_size);
    size_ += packet->datagram.capacity();
    std::ranges::copy(header, packet->datagram.begin());
  }
  std::memcpy(&packet->datagram[kDatagramHeaderSize + fields.get_offset()],
              &datagram[kDatagramHeaderSize], fields.get_size());
  if (packet->received.set(fields.index).count() != fields.count) {
    return {};
  }
  completed_datagram_ = take_packet(packets, packet);
  std::memset(&completed_datagram_[sizeof(Envelope)], 0, sizeof(FragmentFields));
  return completed_datagram_;
}

std::vector<std::byte> Reassembler::take_packet(PacketQueue& packets,
                                                const PacketQueue::iterator& packet) {
  std::vector<std::byte> datagram = std::move(packet->datagram);
  size_ -= datagram.capacity();
  packets.erase(packet);
  return datagram;
}

void Reassembler::discard_expired_packets(WallTime now) {
  for (auto& [source, packets] : packets_by_source_) {
    while (!packets.empty() && packets.back().start_time + timeout_ <= now) {
      take_packet(packets, packets.end() - 1);
    }
  }
  std::erase_if(packets_by_source_, [](const auto& entry) { return entry.second.empty(); });
  next_expiry_time_ = now + timeout_ / 4;
}

}  // namespace spray::udp
