#include "host/torch/tensor_views.hpp"

#include <ATen/ATen.h>
#include <ATen/EmptyTensor.h>
#include <ATen/MemoryOverlap.h>

namespace spray::torch_backend {
namespace {

using collectives::Bytes;

at::Tensor make_plain_tensor(const at::Tensor& tensor) {
  return tensor.resolve_conj().resolve_neg().contiguous();
}

at::Tensor make_plain_copy(const at::Tensor& tensor) {
  return make_plain_tensor(tensor.clone(at::MemoryFormat::Contiguous));
}

Bytes get_bytes(const void* data, const at::Tensor& tensor) {
  return {static_cast<std::byte*>(const_cast<void*>(data)), tensor.nbytes()};
}

// The addresses from a tensor's first element to its last.
struct Extent {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  const at::Tensor* tensor = nullptr;
  bool is_output = false;
};

void append_extents(std::vector<Extent>& extents, const Tensors& tensors, bool is_output) {
  for (const at::Tensor& tensor : tensors) {
    if (tensor.layout() == at::kStrided && tensor.numel() != 0) {
      const auto begin = reinterpret_cast<std::uintptr_t>(tensor.const_data_ptr());
      const std::size_t size =
          at::detail::computeStorageNbytes(tensor.sizes(), tensor.strides(), tensor.itemsize());
      extents.push_back({begin, begin + size, &tensor, is_output});
    }
  }
}

}  // namespace

// Of an input and an output the smaller gets the copy, so that an all-gather or a reduce-scatter in
// place copies one rank's part.
void TensorViews::separate_tensors(const Tensors& outputs, const Tensors& inputs) {
  std::vector<Extent> extents;
  append_extents(extents, outputs, /*is_output=*/true);
  append_extents(extents, inputs, /*is_output=*/false);
  std::ranges::sort(extents, {}, &Extent::begin);
  for (auto first = extents.begin(); first != extents.end(); ++first) {
    for (auto second = first + 1; second != extents.end() && second->begin < first->end; ++second) {
      const at::Tensor& output = *(first->is_output ? first : second)->tensor;
      const at::Tensor& other = *(first->is_output ? second : first)->tensor;
      if (first->is_output && second->is_output) {
        overlapping_outputs_.insert({output.unsafeGetTensorImpl(), other.unsafeGetTensorImpl()});
      } else if (!first->is_output && !second->is_output) {
        continue;
      } else if (output.nbytes() < other.nbytes()) {
        overlapping_outputs_.insert(output.unsafeGetTensorImpl());
      } else if (!input_copies_.contains(other.unsafeGetTensorImpl())) {
        input_copies_.emplace(other.unsafeGetTensorImpl(), make_plain_copy(other));
      }
    }
  }
}

Bytes TensorViews::view_input(const at::Tensor& tensor) {
  const auto copy = input_copies_.find(tensor.unsafeGetTensorImpl());
  const at::Tensor& plain =
      inputs_.emplace_back(copy == input_copies_.end() ? make_plain_tensor(tensor) : copy->second);
  return get_bytes(plain.const_data_ptr(), plain);
}

Bytes TensorViews::view_output(const at::Tensor& tensor) {
  const bool is_overlapping = overlapping_outputs_.contains(tensor.unsafeGetTensorImpl());
  const at::Tensor& plain = outputs_
                                .emplace_back(tensor, is_overlapping ? make_plain_copy(tensor)
                                                                     : make_plain_tensor(tensor))
                                .second;
  return get_bytes(plain.mutable_data_ptr(), plain);
}

std::vector<Bytes> TensorViews::view_inputs(const Tensors& tensors) {
  return c10::fmap(tensors, [this](const at::Tensor& tensor) { return view_input(tensor); });
}

std::vector<Bytes> TensorViews::view_outputs(const Tensors& tensors) {
  return c10::fmap(tensors, [this](const at::Tensor& tensor) { return view_output(tensor); });
}

void TensorViews::release_views() {
  for (const auto& [original, plain] : outputs_) {
    if (!original.is_same(plain)) {
      copy_result(original, plain);
    }
  }
  *this = {};
}

at::Tensor collapse_repeated_dimensions(const at::Tensor& tensor) {
  at::Tensor result = tensor;
  for (std::int64_t dimension = 0; dimension < tensor.dim(); ++dimension) {
    if (tensor.stride(dimension) == 0 && tensor.size(dimension) > 1) {
      result = result.narrow(dimension, 0, 1);
    }
  }
  return result;
}

void copy_result(const at::Tensor& destination, const at::Tensor& source) {
  if (source.scalar_type() == at::kBool) {  // A strided copy would reduce a sum's bytes to 1.
    copy_result(destination.view(at::kByte), source.view(at::kByte));
    return;
  }
  if (at::has_internal_overlap(destination) == at::MemOverlap::No) {
    destination.copy_(source);
    return;
  }
  const at::Tensor elements = collapse_repeated_dimensions(destination);
  at::Tensor values = source;
  for (std::int64_t dimension = 0; dimension < source.dim(); ++dimension) {
    values = values.narrow(dimension, 0, elements.size(dimension));
  }
  elements.copy_(values);
  const at::Tensor actual = make_plain_tensor(destination);
  const at::Tensor expected = make_plain_tensor(source);
  TORCH_CHECK(std::ranges::equal(get_bytes(actual.const_data_ptr(), actual),
                                 get_bytes(expected.const_data_ptr(), expected)),
              "an output with the strides ", destination.strides(),
              " has elements at one address, but their results differ");
}

}  // namespace spray::torch_backend
