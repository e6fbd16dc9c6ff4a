#include "sim/workload/source_memory.hpp"

#include <algorithm>
#include <cstring>

#include "sim/fabric/source_bytes.hpp"
#include "sim/workload/address.hpp"

namespace spray::workload {

std::span<const std::byte> read_source_memory(std::uint64_t source_address, std::uint32_t size) {
  return fabric::get_source_bytes().subspan(
      (source_address & ~kRealPayloadBit) % fabric::kSourcePeriod, size);
}

bool matches_source_memory(std::uint64_t source_address, std::span<const std::byte> bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += transport::kMaxMtu) {
    const auto size = static_cast<std::uint32_t>(
        std::min<std::size_t>(bytes.size() - offset, transport::kMaxMtu));
    if (std::memcmp(&bytes[offset], read_source_memory(source_address + offset, size).data(),
                    size) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace spray::workload
