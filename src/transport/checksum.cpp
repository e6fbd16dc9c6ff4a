#include "transport/checksum.hpp"

#include <xxhash.h>

namespace spray::transport {

std::uint32_t compute_checksum(const void* bytes, std::size_t size) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return compute_checksum_avx2(bytes, size);
  }
#endif
  return static_cast<std::uint32_t>(XXH3_64bits(bytes, size));
}

}  // namespace spray::transport
