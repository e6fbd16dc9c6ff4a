#pragma once

#include <ATen/core/Tensor.h>

#include <unordered_map>
#include <unordered_set>

#include "host/collectives/schedule.hpp"

namespace spray::torch_backend {

using Tensors = std::vector<at::Tensor>;

// Gives a job the bytes of its tensors. It is used on the group's thread, after the earlier
// collectives have ended.
//
// A tensor that is not one plain range of memory gets a copy. So does one of any two that overlap,
// unless both are inputs. The job therefore acts as if it read every input, and then wrote the
// outputs in their order.
class TensorViews {
 public:
  // Precedes the job's first view. A tensor that the job changes in place is only an output.
  void separate_tensors(const Tensors& outputs, const Tensors& inputs);

  collectives::Bytes view_input(const at::Tensor& tensor);
  collectives::Bytes view_output(const at::Tensor& tensor);
  std::vector<collectives::Bytes> view_inputs(const Tensors& tensors);
  std::vector<collectives::Bytes> view_outputs(const Tensors& tensors);

  // The latest view_output has no effect.
  void discard_output() { outputs_.pop_back(); }

  // Fills the outputs from their copies.
  void release_views();

 private:
  using TensorId = const c10::TensorImpl*;

  std::unordered_map<TensorId, at::Tensor> input_copies_;
  std::unordered_set<TensorId> overlapping_outputs_;
  Tensors inputs_;
  std::vector<std::pair<at::Tensor, at::Tensor>> outputs_;  // The original and the copy.
};

// The distinct elements of `tensor`: each dimension with a stride of 0 has the size 1.
at::Tensor collapse_repeated_dimensions(const at::Tensor& tensor);

// Throws if `destination` has a stride of 0 where the values of `source` differ.
void copy_result(const at::Tensor& destination, const at::Tensor& source);

}  // namespace spray::torch_backend
