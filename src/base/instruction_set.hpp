#pragma once

#include <cstdint>

// The program is built for a baseline processor. A function with one of these attributes may use
// the instructions of that InstructionSet, and may run only if the processor has them.
#if defined(__x86_64__)
#define SPRAY_TARGET_AVX2 gnu::target("avx2,bmi,bmi2")
#define SPRAY_TARGET_AVX512 gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi,bmi2")
#endif

namespace spray {

// Each includes the ones before it. kAvx512 is that of Ice Lake and Zen 4.
enum class InstructionSet : std::uint8_t { kBaseline, kAvx2, kAvx512 };

inline InstructionSet detect_instruction_set() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    // No processor has VBMI without the other parts of AVX-512.
    return __builtin_cpu_supports("avx512vbmi") ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
  }
#endif
  return InstructionSet::kBaseline;
}

}  // namespace spray
