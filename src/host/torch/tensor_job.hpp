#pragma once

#include <torch/csrc/distributed/c10d/Types.hpp>

#include "host/collectives/group.hpp"

namespace spray::torch_backend {

using Tensors = std::vector<at::Tensor>;

// Gives one phase of a job the bytes of its tensors. A tensor that is not one plain range of memory
// gets a copy. It is used on the group's thread, after the earlier collectives have ended.
class TensorViews {
 public:
  collectives::Bytes view_input(const at::Tensor& tensor);
  collectives::Bytes view_output(const at::Tensor& tensor);
  std::vector<collectives::Bytes> view_inputs(const Tensors& tensors);
  std::vector<collectives::Bytes> view_outputs(const Tensors& tensors);

  // Fills the outputs from their copies.
  void release_views();

 private:
  Tensors inputs_;
  std::vector<std::pair<at::Tensor, at::Tensor>> outputs_;  // The original and the copy.
};

using Phase = std::function<collectives::Schedule(TensorViews& views)>;

// Appends a phase that releases the last views.
std::vector<std::function<collectives::Schedule()>> bind_phases(std::vector<Phase> phases);

// Throws if `operation` does not apply to `type`.
collectives::Reduction make_reduction(const c10d::ReduceOp& operation, at::ScalarType type,
                                      int rank_count);

// The phases of an all-reduce that sums sparse tensors, whose sizes differ between the ranks.
std::vector<Phase> make_sparse_sum(collectives::Membership member, const at::Tensor& tensor);

}  // namespace spray::torch_backend
