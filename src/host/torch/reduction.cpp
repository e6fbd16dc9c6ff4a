#include "host/torch/reduction.hpp"

#include <ATen/ATen.h>
#include <ATen/Dispatch.h>

namespace spray::torch_backend {
namespace {

using collectives::Bytes;
using collectives::Reduction;
using Operator = c10d::ReduceOp::RedOpType;

// `output` may be either operand.
void combine_tensors(Operator operation, at::Tensor& output, const at::Tensor& partial,
                     const at::Tensor& local) {
  switch (operation) {
    case Operator::PRODUCT:
      at::mul_out(output, partial, local);
      break;
    case Operator::MIN:
      at::minimum_out(output, partial, local);
      break;
    case Operator::MAX:
      at::maximum_out(output, partial, local);
      break;
    case Operator::BAND:
      at::bitwise_and_out(output, local, partial);
      break;
    case Operator::BOR:
      at::bitwise_or_out(output, local, partial);
      break;
    case Operator::BXOR:
      at::bitwise_xor_out(output, local, partial);
      break;
    default:
      at::add_out(output, partial, local);
  }
}

Reduction make_tensor_reduction(Operator operation, at::ScalarType type, int divisor) {
  const std::size_t element_size = at::elementSize(type);
  const auto combine = [=](Bytes output, Bytes partial, Bytes local, bool is_last) {
    const RawAccessGuard guard;
    const auto wrap_bytes = [&](Bytes bytes) {
      return at::from_blob(bytes.data(), {static_cast<std::int64_t>(bytes.size() / element_size)},
                           type);
    };
    at::Tensor result = wrap_bytes(output);
    combine_tensors(operation, result, wrap_bytes(partial), wrap_bytes(local));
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

std::uint64_t combine_integers(Operator operation, std::uint64_t left, std::uint64_t right) {
  switch (operation) {
    case Operator::PRODUCT:
      return left * right;
    case Operator::MIN:
      return std::min(left, right);
    case Operator::MAX:
      return std::max(left, right);
    case Operator::BAND:
      return left & right;
    case Operator::BOR:
      return left | right;
    case Operator::BXOR:
      return left ^ right;
    default:
      return left + right;
  }
}

template <typename Value, typename Function>
Reduction make_element_reduction(Function combine_values) {
  const auto combine = [=](Bytes output, Bytes partial, Bytes local, bool is_last) {
    const auto* partials = reinterpret_cast<const Value*>(partial.data());
    std::transform(partials, partials + partial.size() / sizeof(Value),
                   reinterpret_cast<const Value*>(local.data()),
                   reinterpret_cast<Value*>(output.data()),
                   [&](Value left, Value right) { return combine_values(left, right, is_last); });
  };
  return {sizeof(Value), combine};
}

// PyTorch has no arithmetic for the unsigned types above 8 bits.
template <typename Value>
Reduction make_unsigned_reduction(Operator operation, unsigned divisor) {
  return make_element_reduction<Value>([=](Value left, Value right, bool is_last) {
    const auto result = static_cast<Value>(combine_integers(operation, left, right));
    return is_last && divisor != 1 ? static_cast<Value>(result / divisor) : result;
  });
}

// Like Gloo, it keeps the local value unless the comparison holds. That decides the result for NaN,
// and for zeros of both signs.
template <typename Value>
Reduction make_float_extremum(Operator operation) {
  if (operation == Operator::MIN) {
    return make_element_reduction<Value>(
        [](Value partial, Value local, bool) { return partial < local ? partial : local; });
  }
  return make_element_reduction<Value>(
      [](Value partial, Value local, bool) { return local < partial ? partial : local; });
}

// Gloo adds the bytes, and PyTorch reads any but 0 as true. Unlike Gloo's, this sum does not wrap
// to false.
Reduction make_boolean_sum() {
  return make_element_reduction<std::uint8_t>([](int left, int right, bool /*is_last*/) {
    return static_cast<std::uint8_t>(std::min(left + right, UINT8_MAX));
  });
}

}  // namespace

Reduction make_reduction(const c10d::ReduceOp& operation, at::ScalarType type, int rank_count) {
  const Operator kind = operation.op_;
  TORCH_CHECK(kind <= Operator::BXOR,
              "spray: ReduceOp.PREMUL_SUM is not supported; multiply, and then use SUM");
  TORCH_CHECK(kind < Operator::BAND || at::isIntegralType(type, /*includeBool=*/true),
              "spray: a bitwise reduction needs integers, not ", type);
  TORCH_CHECK(kind != Operator::AVG || type != at::kBool, "spray: ReduceOp.AVG does not apply to ",
              type);
  const int divisor = kind == Operator::AVG ? rank_count : 1;
  if (type == at::kBool && kind == Operator::SUM) {
    return make_boolean_sum();
  }
  if (at::isFloatingType(type) && (kind == Operator::MIN || kind == Operator::MAX)) {
    return AT_DISPATCH_FLOATING_TYPES_AND2(at::kHalf, at::kBFloat16, type, "MIN or MAX",
                                           [&] { return make_float_extremum<scalar_t>(kind); });
  }
  switch (type) {
    case at::kUInt16:
      return make_unsigned_reduction<std::uint16_t>(kind, divisor);
    case at::kUInt32:
      return make_unsigned_reduction<std::uint32_t>(kind, divisor);
    case at::kUInt64:
      return make_unsigned_reduction<std::uint64_t>(kind, divisor);
    default:
      return make_tensor_reduction(kind, type, divisor);
  }
}

}  // namespace spray::torch_backend
