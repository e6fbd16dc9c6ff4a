#pragma once

#include "transport/packet.hpp"

// ArrivalOffsets in a source-routed ACK: their square roots, 4 bits each.
namespace spray::transport {

[[nodiscard]] std::uint32_t encode_compact_offsets(const ArrivalOffsets& offsets);
[[nodiscard]] ArrivalOffsets decode_compact_offsets(std::uint32_t codes);

}  // namespace spray::transport
