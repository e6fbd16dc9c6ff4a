// Compiled with -mavx512f. It must include no inline function that another file also uses.

#include <xxhash.h>

#include "transport/checksum.hpp"

namespace spray::transport {

std::uint32_t compute_checksum_avx512(const void* bytes, std::size_t size) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes, size));
}

}  // namespace spray::transport
