#include "udp/fragments.hpp"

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

std::span<const std::byte> Reassembler::add_fragment(std::span<const std::byte> datagram) {
  const FragmentFields fields = read_fragment_fields(datagram);
  std::array<std::byte, kDatagramHeaderSize> header{};
  std::ranges::copy(datagram.first(header.size()), header.begin());
  header[sizeof(Envelope) + offsetof(FragmentFields, index)] = std::byte{0};
  auto packet = std::ranges::find_if(packets_, [&](const PartialPacket& candidate) {
    return std::memcmp(candidate.datagram.data(), header.data(), header.size()) == 0;
  });
  if (packet == packets_.end()) {
    if (packets_.size() == kMaxPacketCount) {
      packets_.pop_back();
    }
    packets_.push_front({std::exchange(completed_datagram_, {}), {}});
    packet = packets_.begin();
    packet->datagram.resize(kDatagramHeaderSize + fields.payload_size);
    std::ranges::copy(header, packet->datagram.begin());
  }
  std::memcpy(&packet->datagram[kDatagramHeaderSize + fields.get_offset()],
              &datagram[kDatagramHeaderSize], fields.get_size());
  if (packet->received.set(fields.index).count() != fields.count) {
    return {};
  }
  completed_datagram_ = std::move(packet->datagram);
  packets_.erase(packet);
  std::memset(&completed_datagram_[sizeof(Envelope)], 0, sizeof(FragmentFields));
  return completed_datagram_;
}

}  // namespace spray::udp
