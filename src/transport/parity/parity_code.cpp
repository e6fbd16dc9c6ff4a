#include "transport/parity/parity_code.hpp"

#include "base/instruction_set.hpp"

namespace spray::transport {
namespace {

[[gnu::always_inline]] inline void xor_bytes(std::byte* __restrict output,
                                             const std::byte* __restrict input, std::size_t size) {
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < size; ++offset) {
    output[offset] ^= input[offset];
  }
}

#if defined(SPRAY_TARGET_AVX2)
[[SPRAY_TARGET_AVX2]] void xor_bytes_avx2(std::byte* output, std::span<const std::byte> input) {
  xor_bytes(output, input.data(), input.size());
}
#endif

}  // namespace

void add_payload(std::span<std::byte> output, std::span<const std::byte> input) {
#if defined(SPRAY_TARGET_AVX2)
  if (detect_instruction_set() >= InstructionSet::kAvx2) {
    xor_bytes_avx2(output.data(), input);
    return;
  }
#endif
  xor_bytes(output.data(), input.data(), input.size());
}

}  // namespace spray::transport
