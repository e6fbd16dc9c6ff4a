// Compiles the kernels for each instruction set. A template cannot select a target attribute, so
// each kernel is a file that is included in the namespace of a set's word_vector.hpp.
#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "sim/fabric/matrix_sort.hpp"
#include "sim/fabric/port_matrix.hpp"
#include "sim/fabric/word_vector.hpp"

#if defined(SPRAY_TARGET_AVX512)
#define SPRAY_KERNEL_INLINE [[SPRAY_KERNEL_TARGET, gnu::always_inline]] inline

namespace spray::fabric::avx2 {
namespace {
#define SPRAY_KERNEL_TARGET SPRAY_TARGET_AVX2
#include "sim/fabric/kernels/all.hpp"
#undef SPRAY_KERNEL_TARGET
}  // namespace
}  // namespace spray::fabric::avx2

namespace spray::fabric::avx512 {
namespace {
#define SPRAY_KERNEL_TARGET SPRAY_TARGET_AVX512
#include "sim/fabric/kernels/all.hpp"
#undef SPRAY_KERNEL_TARGET
}  // namespace
}  // namespace spray::fabric::avx512
#endif

namespace spray::fabric {

bool PortMatrix::is_supported(const Network& network, Hop hop, const StripeTable& stripes) {
  return network.instruction_set >= InstructionSet::kAvx2 &&
         stripes.get_capacity() <= packet_word::kStripeMask + 1 &&
         network.get_timing(hop).full_packet_duration.count() <
             packet_word::kEndTime - packet_word::kHorizonTime;
}

Picoseconds PortMatrix::run_ports([[maybe_unused]] const Run& run) {
#if defined(SPRAY_TARGET_AVX512)
  return run.network->instruction_set == InstructionSet::kAvx512 ? avx512::run_ports(*this, run)
                                                                 : avx2::run_ports(*this, run);
#else
  SPRAY_CHECK(false);
#endif
}

bool try_sort_in_matrix([[maybe_unused]] InstructionSet instruction_set,
                        [[maybe_unused]] const MatrixSort& sort) {
#if defined(SPRAY_TARGET_AVX512)
  return instruction_set == InstructionSet::kAvx512 ? avx512::try_sort_in_matrix(sort)
                                                    : avx2::try_sort_in_matrix(sort);
#else
  return false;
#endif
}

}  // namespace spray::fabric
