#include "host/torch/tensor_job.hpp"

#include <ATen/ATen.h>

#include <numeric>

#include "base/hash.hpp"

namespace spray::torch_backend {
namespace {

using collectives::Bytes;
using collectives::Schedule;

// A view of a tensor's distinct elements, in the order of its memory unless that has gaps.
struct MemoryOrder {
  explicit MemoryOrder(const at::Tensor& tensor) : view(collapse_repeated_dimensions(tensor)) {
    if (!view.is_contiguous() && view.is_non_overlapping_and_dense()) {
      layout = hash_dimensions(view);
      std::vector<std::int64_t> dimensions(view.dim());
      std::iota(dimensions.begin(), dimensions.end(), 0);
      std::ranges::sort(dimensions, std::greater{},
                        [&](std::int64_t dimension) { return view.stride(dimension); });
      view = view.permute(dimensions);
    }
    if (view.numel() != tensor.numel()) {
      layout = hash_values(layout, hash_dimensions(tensor));
    }
  }

  static std::uint64_t hash_dimensions(const at::Tensor& tensor) {
    std::uint64_t hash = 0;
    for (std::int64_t dimension = 0; dimension < tensor.dim(); ++dimension) {
      if (tensor.size(dimension) != 1) {
        hash = hash_values(hash, tensor.size(dimension), tensor.stride(dimension));
      }
    }
    return hash;
  }

  at::Tensor view;
  std::uint64_t layout = 0;  // 0 is the order of the indices.
};

// PyTorch cannot add sparse tensors of float16 or bool.
at::Tensor add_sparse_parts(const Tensors& indices, const Tensors& values, at::IntArrayRef sizes) {
  const at::ScalarType type = values.front().scalar_type();
  const at::ScalarType sum_type = type == at::kHalf || type == at::kBool ? at::kFloat : type;
  const auto options = at::TensorOptions(at::kSparse).dtype(sum_type);
  at::Tensor sum = at::sparse_coo_tensor(
      indices.front().slice(1, 0, 0), values.front().slice(0, 0, 0).to(sum_type), sizes, options);
  for (std::size_t index = 0; index < indices.size(); ++index) {
    sum += at::sparse_coo_tensor(indices[index], values[index].to(sum_type), sizes, options);
  }
  return sum.coalesce().to(type);
}

}  // namespace

std::vector<std::function<Schedule()>> bind_phases(std::vector<Phase> phases, Tensors outputs,
                                                   Tensors inputs) {
  phases.emplace(phases.begin(),
                 [outputs = std::move(outputs), inputs = std::move(inputs)](TensorViews& views) {
                   views.separate_tensors(outputs, inputs);
                   return Schedule{};
                 });
  phases.emplace_back([](TensorViews& views) {
    views.release_views();
    return Schedule{};
  });
  const auto views = std::make_shared<TensorViews>();
  return c10::fmap(phases, [&](const Phase& phase) -> std::function<Schedule()> {
    return [views, phase] {
      const RawAccessGuard guard;
      return phase(*views);
    };
  });
}

// A rank cannot know the others' layouts beforehand, so the first attempt compares them.
std::vector<Phase> make_dense_all_reduce(collectives::Membership member, const at::Tensor& tensor,
                                         const collectives::Reduction& reduction) {
  const auto has_mismatch = std::make_shared<std::atomic<bool>>();
  const auto reduce_by_address = [=](TensorViews& views) {
    const MemoryOrder order(tensor);
    return make_tentative_all_reduce(member, views.view_output(order.view), reduction, order.layout,
                                     has_mismatch);
  };
  const auto reduce_by_index = [=](TensorViews& views) {
    if (!*has_mismatch) {
      return Schedule{};
    }
    views.discard_output();
    return make_all_reduce(member, views.view_output(tensor), reduction);
  };
  return {reduce_by_address, reduce_by_index};
}

std::vector<Phase> make_sparse_sum(collectives::Membership member, const at::Tensor& tensor) {
  struct State {
    at::Tensor local;
    at::Tensor counts;
    Tensors indices;
    Tensors values;
  };
  const at::Tensor index = at::zeros({1, 1}, at::kLong);
  const at::Tensor value = at::zeros({1}, tensor.scalar_type());
  add_sparse_parts({index, index}, {value, value}, {1});
  const auto state = std::make_shared<State>();
  const auto gather_counts = [=](TensorViews& views) {
    state->local = tensor.coalesce();
    state->counts = at::full({member.rank_count}, state->local._nnz(), at::kLong);
    const std::vector<Bytes> parts = views.view_outputs(state->counts.unbind());
    return make_all_gather(member, parts, parts[member.rank]);
  };
  const auto gather_indices = [=](TensorViews& views) {
    std::vector<std::int64_t> value_shape = state->local._values().sizes().vec();
    for (const at::Tensor& count : state->counts.unbind()) {
      value_shape.front() = count.item<std::int64_t>();
      state->indices.push_back(at::empty({tensor.sparse_dim(), value_shape.front()}, at::kLong));
      state->values.push_back(at::empty(value_shape, tensor.scalar_type()));
    }
    return make_all_gather(member, views.view_outputs(state->indices),
                           views.view_input(state->local._indices()));
  };
  const auto gather_values = [=](TensorViews& views) {
    return make_all_gather(member, views.view_outputs(state->values),
                           views.view_input(state->local._values()));
  };
  const auto add_parts = [=](TensorViews&) {
    tensor.copy_(add_sparse_parts(state->indices, state->values, tensor.sizes()));
    return Schedule{};
  };
  return {gather_counts, gather_indices, gather_values, add_parts};
}

}  // namespace spray::torch_backend
