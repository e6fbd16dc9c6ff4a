#pragma once

// The program is built for a baseline processor. A function marked SPRAY_TARGET_AVX512 may use
// AVX-512 as of Ice Lake and Zen 4, and may run only if has_avx512().
#if defined(__x86_64__)
#define SPRAY_TARGET_AVX512 \
  gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi,bmi2,lzcnt")
#endif

namespace spray {

inline bool has_avx512() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("avx512vbmi");  // No processor has it without the others.
#else
  return false;
#endif
}

}  // namespace spray
