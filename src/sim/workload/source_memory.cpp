#include "sim/workload/source_memory.hpp"

#include <algorithm>
#include <cstring>
#include <functional>
#include <vector>

#include "base/hash.hpp"
#include "sim/workload/address.hpp"

namespace spray::workload {
namespace {

// A prime, so that no shift by a whole number of packets below the period preserves the content.
constexpr std::uint32_t kPeriod = 262'139;

// One period, then its start again so that any packet is contiguous.
std::vector<std::byte> generate_source_bytes() {
  std::vector<std::byte> bytes(kPeriod + transport::kMaxMtu);
  for (std::uint32_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<std::byte>(mix_bits(index % kPeriod + 1));
  }
  return bytes;
}

std::span<const std::byte> get_source_bytes() {
  static const std::vector<std::byte> kSourceBytes = generate_source_bytes();
  return kSourceBytes;
}

}  // namespace

bool is_in_source_memory(const std::byte* pointer) {
  const std::span<const std::byte> bytes = get_source_bytes();
  return !std::less{}(pointer, bytes.data()) && std::less{}(pointer, bytes.data() + bytes.size());
}

std::span<const std::byte> read_source_memory(std::uint64_t source_address, std::uint32_t size) {
  return get_source_bytes().subspan((source_address & ~kRealPayloadBit) % kPeriod, size);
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
