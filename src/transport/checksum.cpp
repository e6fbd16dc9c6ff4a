#include "transport/checksum.hpp"

#include <xxhash.h>

#include "base/instruction_set.hpp"

namespace spray::transport {

std::uint32_t compute_checksum(const void* bytes, std::size_t size) {
#ifdef __x86_64__
  const InstructionSet instruction_set = detect_instruction_set();
  if (instruction_set == InstructionSet::kAvx512) {
    return compute_checksum_avx512(bytes, size);
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return compute_checksum_avx2(bytes, size);
  }
#endif
  return static_cast<std::uint32_t>(XXH3_64bits(bytes, size));
}

}  // namespace spray::transport
