#include "transport/parity/parity_code.hpp"

#include "base/instruction_set.hpp"

namespace spray::transport {
namespace {

// Explicit vectors, because GCC does not vectorize a loop that the training run has not reached.
template <std::size_t kVectorSize>
[[gnu::always_inline]] inline void xor_bytes(std::byte* output, std::span<const std::byte> input) {
  using Vector [[gnu::vector_size(kVectorSize), gnu::aligned(1), gnu::may_alias]] = std::uint64_t;
  std::size_t offset = 0;
  for (; offset + kVectorSize <= input.size(); offset += kVectorSize) {
    *reinterpret_cast<Vector*>(output + offset) ^= *reinterpret_cast<const Vector*>(&input[offset]);
  }
  for (; offset < input.size(); ++offset) {
    output[offset] ^= input[offset];
  }
}

#if defined(SPRAY_TARGET_AVX2)
[[SPRAY_TARGET_AVX2]] void xor_bytes_avx2(std::byte* output, std::span<const std::byte> input) {
  xor_bytes<32>(output, input);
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
  xor_bytes<16>(output.data(), input);
}

}  // namespace spray::transport
