#pragma once

#include "base/instruction_set.hpp"

#if defined(SPRAY_TARGET_AVX512)
// GCC 12 warns of the deliberately undefined operands in its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wuninitialized"
#include <immintrin.h>
#pragma GCC diagnostic pop

#include <cstddef>

#include "sim/fabric/packet.hpp"

// An AVX-512 register holds 4 packets, with their keys in the even quadwords.
namespace spray::fabric {

static_assert(offsetof(Packet, key) == 0);

[[SPRAY_TARGET_AVX512]] inline __m512i load_packets(const Packet* packets) {
  return _mm512_loadu_si512(packets);
}

// The keys of the 8 packets from `packets` on.
[[SPRAY_TARGET_AVX512]] inline __m512i load_keys(const Packet* packets) {
  return _mm512_permutex2var_epi64(load_packets(packets),
                                   _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14),
                                   load_packets(packets + 4));
}

// 0 to 15.
[[SPRAY_TARGET_AVX512]] inline __m512i make_indices() {
  return _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}

// The upper doubleword of each quadword of `first`, then of `second`.
[[SPRAY_TARGET_AVX512]] inline __m512i pack_upper_halves(__m512i first, __m512i second) {
  return _mm512_permutex2var_epi32(
      first, _mm512_setr_epi32(1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31), second);
}

}  // namespace spray::fabric
#endif
