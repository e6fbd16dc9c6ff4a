#pragma once

#include <cstring>
#include <functional>
#include <vector>

#include "sim/workload/address.hpp"
#include "sim/workload/simulated_memory.hpp"
#include "transport/parity/parity_code.hpp"
#include "transport/work.hpp"

namespace spray::nic {

// The bytes of a member of the parity stripe `header`, from `read_source(offset, size)` for each of
// its packets. Valid until the thread's next call.
template <typename Function>
std::span<const std::byte> compute_parity_row(const transport::PacketHeader& header,
                                              std::uint32_t member_index, std::uint32_t mtu,
                                              Function read_source) {
  thread_local std::vector<std::byte> row;
  row.assign(transport::get_payload_size(header, member_index, mtu), std::byte{0});
  transport::visit_parity_row(header, member_index, mtu,
                              [&](std::uint64_t offset, std::uint32_t size) {
                                transport::add_payload(row, read_source(offset, size));
                              });
  return row;
}

// Endpoint::decode_parity, with `place_payload(header, placement, payload)` for each repair. The
// content of a synthetic payload is its source address, so that is what parity must restore.
template <typename Endpoint, typename Function>
void decode_payload_parity(Endpoint& endpoint, const transport::PacketHeader& header,
                           transport::Member member, const workload::Payload& payload,
                           std::uint32_t mtu, Picoseconds now, Function place_payload) {
  const bool is_real = (payload.source_address & workload::kRealPayloadBit) != 0;
  const std::uint64_t stripe_address = payload.source_address - std::uint64_t{member.index} * mtu;
  std::uint64_t content = transport::is_parity(header) ? 0 : payload.source_address;
  if (transport::is_parity(header) && !is_real) {
    transport::visit_parity_row(
        header, member.index, mtu,
        [&](std::uint64_t offset, std::uint32_t /*size*/) { content ^= stripe_address + offset; });
  }
  const auto place_repair = [&](const transport::PacketHeader& repaired,
                                transport::Placement placement, std::span<const std::byte> bytes) {
    std::uint64_t address = stripe_address + transport::get_write_offset(repaired, 0, mtu) -
                            transport::get_write_offset(header, 0, mtu);
    if (!is_real) {
      std::memcpy(&address, bytes.data(), sizeof(address));
    }
    place_payload(repaired, placement,
                  workload::Payload{address, bytes.first(is_real ? placement.size : 0),
                                    /*is_corrupt=*/false});
  };
  endpoint.decode_parity(
      header, member,
      is_real ? transport::BlockPayload{payload.bytes, mtu}
              : transport::BlockPayload{std::as_bytes(std::span(&content, 1)), sizeof(content)},
      now, std::ref(place_repair));
}

}  // namespace spray::nic
