#pragma once

#include <ATen/core/LegacyTypeDispatch.h>

#include <torch/csrc/distributed/c10d/Types.hpp>

#include "host/collectives/algorithms.hpp"

namespace spray::torch_backend {

// Parameters and inference tensors would otherwise refuse a change in place.
using RawAccessGuard = at::AutoDispatchBelowADInplaceOrView;

// Throws if `operation` does not apply to `type`.
collectives::Reduction make_reduction(const c10d::ReduceOp& operation, at::ScalarType type,
                                      int rank_count);

}  // namespace spray::torch_backend
