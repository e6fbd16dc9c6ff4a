#pragma once

#include "host/collectives/group.hpp"
#include "host/torch/reduction.hpp"
#include "host/torch/tensor_views.hpp"

namespace spray::torch_backend {

using Phase = std::function<collectives::Schedule(TensorViews& views)>;

// Adds phases that separate the job's tensors, and that release their views.
std::vector<std::function<collectives::Schedule()>> bind_phases(std::vector<Phase> phases,
                                                                Tensors outputs, Tensors inputs);

// Ranks whose tensors have one layout add in the order of their memory, like Gloo.
std::vector<Phase> make_dense_all_reduce(collectives::Membership member, const at::Tensor& tensor,
                                         const collectives::Reduction& reduction);

// The phases of an all-reduce that sums sparse tensors, whose sizes differ between the ranks.
// Throws if the type has no such sum.
std::vector<Phase> make_sparse_sum(collectives::Membership member, const at::Tensor& tensor);

}  // namespace spray::torch_backend
