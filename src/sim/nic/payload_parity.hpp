#pragma once

#include <cstring>
#include <functional>

#include "sim/workload/address.hpp"
#include "sim/workload/simulated_memory.hpp"
#include "sim/workload/source_memory.hpp"
#include "transport/parity/parity_decoder.hpp"
#include "transport/work.hpp"

namespace spray::nic {

// The workload's rows to the NICs below this id encode the bytes of real payloads, and the others
// their source addresses. The rows and accumulators of all NICs could take most of a run's memory.
constexpr NicId count_byte_parity_nics(std::uint32_t mtu) {
  constexpr std::uint32_t kMaxParitySize = 64 << 20;
  return kMaxParitySize / (2 * transport::kParityAccumulatorCount * mtu);
}

// Endpoint::decode_parity, with `place_payload(header, placement, payload)` for each repair. Parity
// restores the bytes of a real payload if `encodes_bytes`, and otherwise the source address.
template <typename Endpoint, typename Function>
void decode_payload_parity(Endpoint& endpoint, const transport::PacketHeader& header,
                           transport::Member member, const workload::Payload& payload,
                           bool encodes_bytes, std::uint32_t mtu, Picoseconds now,
                           Function place_payload) {
  const bool is_real = (payload.source_address & workload::kRealPayloadBit) != 0;
  const bool decodes_bytes = is_real && encodes_bytes;
  const std::uint64_t stripe_address = payload.source_address - std::uint64_t{member.index} * mtu;
  std::uint64_t content = transport::is_parity(header) ? 0 : payload.source_address;
  if (transport::is_parity(header) && !decodes_bytes) {
    transport::visit_parity_row(
        header, member.index, mtu,
        [&](std::uint64_t offset, std::uint32_t /*size*/) { content ^= stripe_address + offset; });
  }
  const auto place_repair = [&](const transport::PacketHeader& repaired,
                                transport::Placement placement, std::span<const std::byte> bytes) {
    std::uint64_t address = stripe_address + transport::get_write_offset(repaired, 0, mtu) -
                            transport::get_write_offset(header, 0, mtu);
    if (!decodes_bytes) {
      std::memcpy(&address, bytes.data(), sizeof(address));
      bytes = is_real ? workload::read_source_memory(address, placement.size) : bytes;
    }
    place_payload(repaired, placement,
                  workload::Payload{address, bytes.first(is_real ? placement.size : 0),
                                    /*is_corrupt=*/false});
  };
  endpoint.decode_parity(
      header, member,
      decodes_bytes
          ? transport::BlockPayload{payload.bytes, mtu}
          : transport::BlockPayload{std::as_bytes(std::span(&content, 1)), sizeof(content)},
      now, std::ref(place_repair));
}

}  // namespace spray::nic
