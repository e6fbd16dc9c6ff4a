#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace spray::workload {

// The bytes at `source_address`. Every write reads one shared buffer of random bytes cyclically,
// from an origin that depends on its tag, so senders need no memory of their own. Requires `size`
// <= kMaxMtu. The result stays valid for the life of the process.
std::span<const std::byte> read_source_memory(std::uint64_t source_address, std::uint32_t size);

// Whether `bytes` equal the source memory from `source_address` on.
bool matches_source_memory(std::uint64_t source_address, std::span<const std::byte> bytes);

}  // namespace spray::workload
