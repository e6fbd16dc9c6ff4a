#include "host/torch/tensor_job.hpp"

#include <ATen/ATen.h>

namespace spray::torch_backend {
namespace {

using collectives::Bytes;
using collectives::Schedule;

// Parameters and inference tensors would otherwise refuse a change in place.
using RawAccessGuard = at::AutoDispatchBelowADInplaceOrView;

at::Tensor make_plain_tensor(const at::Tensor& tensor) {
  return tensor.resolve_conj().resolve_neg().contiguous();
}

Bytes get_bytes(const void* data, const at::Tensor& tensor) {
  return {static_cast<std::byte*>(const_cast<void*>(data)), tensor.nbytes()};
}

using Combiner = at::Tensor& (*)(at::Tensor& output, const at::Tensor&, const at::Tensor&);

Combiner select_combiner(c10d::ReduceOp::RedOpType operation, at::ScalarType type) {
  const bool is_integral = at::isIntegralType(type, /*includeBool=*/true);
  const auto select_bitwise = [&](Combiner combiner) {
    TORCH_CHECK(is_integral, "spray: a bitwise reduction needs integers, not ", type);
    return combiner;
  };
  switch (operation) {
    case c10d::ReduceOp::AVG:
      TORCH_CHECK(type != at::kBool, "spray: ReduceOp.AVG does not apply to ", type);
      [[fallthrough]];
    case c10d::ReduceOp::SUM:
      return
          [](at::Tensor& output, const at::Tensor& left, const at::Tensor& right) -> at::Tensor& {
            return at::add_out(output, left, right);
          };
    case c10d::ReduceOp::PRODUCT:
      return at::mul_out;
    case c10d::ReduceOp::MIN:
      return at::minimum_out;
    case c10d::ReduceOp::MAX:
      return at::maximum_out;
    case c10d::ReduceOp::BAND:
      return select_bitwise(at::bitwise_and_out);
    case c10d::ReduceOp::BOR:
      return select_bitwise(at::bitwise_or_out);
    case c10d::ReduceOp::BXOR:
      return select_bitwise(at::bitwise_xor_out);
    default:
      TORCH_CHECK(false, "spray: ReduceOp.PREMUL_SUM is not supported; multiply, and then use SUM");
  }
}

}  // namespace

Bytes TensorViews::view_input(const at::Tensor& tensor) {
  const at::Tensor& plain = inputs_.emplace_back(make_plain_tensor(tensor));
  return get_bytes(plain.const_data_ptr(), plain);
}

Bytes TensorViews::view_output(const at::Tensor& tensor) {
  const at::Tensor& plain = outputs_.emplace_back(tensor, make_plain_tensor(tensor)).second;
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
      original.copy_(plain);
    }
  }
  inputs_.clear();
  outputs_.clear();
}

std::vector<std::function<Schedule()>> bind_phases(std::vector<Phase> phases) {
  phases.emplace_back([](TensorViews&) { return Schedule{}; });
  const auto views = std::make_shared<TensorViews>();
  return c10::fmap(phases, [&](const Phase& phase) -> std::function<Schedule()> {
    return [views, phase] {
      const RawAccessGuard guard;
      views->release_views();
      return phase(*views);
    };
  });
}

collectives::Reduction make_reduction(const c10d::ReduceOp& operation, at::ScalarType type,
                                      int rank_count) {
  const Combiner combiner = select_combiner(operation, type);
  const int divisor = operation.op_ == c10d::ReduceOp::AVG ? rank_count : 1;
  const std::size_t element_size = at::elementSize(type);
  const auto combine = [=](Bytes output, Bytes partial, Bytes local, bool is_last) {
    const RawAccessGuard guard;
    const auto wrap_bytes = [&](Bytes bytes) {
      return at::from_blob(bytes.data(), {static_cast<std::int64_t>(bytes.size() / element_size)},
                           type);
    };
    at::Tensor result = wrap_bytes(output);
    combiner(result, wrap_bytes(partial), wrap_bytes(local));
    if (is_last && divisor != 1) {
      result.div_(divisor, result.is_floating_point() || result.is_complex()
                               ? std::nullopt
                               : std::optional<std::string_view>("trunc"));
    }
  };
  // A type without that arithmetic throws here, to the caller, and leaves the group usable.
  alignas(16) std::array<std::byte, 16> element{};
  const Bytes bytes = std::span(element).first(element_size);
  combine(bytes, bytes, bytes, /*is_last=*/true);
  return {element_size, combine};
}

std::vector<Phase> make_sparse_sum(collectives::Membership member, const at::Tensor& tensor) {
  struct State {
    at::Tensor local;
    at::Tensor counts;
    Tensors indices;
    Tensors values;
  };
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
    at::Tensor sum = at::zeros_like(tensor);
    for (int rank = 0; rank < member.rank_count; ++rank) {
      sum += at::sparse_coo_tensor(state->indices[rank], state->values[rank], tensor.sizes(),
                                   tensor.options());
    }
    tensor.copy_(sum.coalesce());
    return Schedule{};
  };
  return {gather_counts, gather_indices, gather_values, add_parts};
}

}  // namespace spray::torch_backend
