#include "scenario/aicb/pipeline_rows.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <tuple>

#include "scenario/names.hpp"
#include "scenario/text.hpp"

namespace spray::aicb {
namespace {

using Rows = std::span<const Layer>;

// What AICB's generator writes once in an iteration. A name may end with a number.
constexpr auto kLeadingNames =
    make_names("norm", "grad_norm", "grad_gather", "grad_param_comm", "grad_param_compute",
               "layernorm", "embedding_grads", "moe_grad_norm");
constexpr auto kTrailingNames = make_names("cross_entropy", "optimizer");

bool has_name(const Layer& row, std::span<const std::string_view> names) {
  const std::string name =
      convert_to_lowercase(row.name.substr(0, row.name.find_last_not_of("0123456789") + 1));
  return std::ranges::count(names, name) != 0;
}

// AICB writes 0 or 1 ns for a computation that does not exist, or that it has not measured.
bool has_computation(const Phase& phase) {
  return phase.compute_time > std::chrono::nanoseconds{1};
}

bool is_empty(const Phase& phase) {
  return phase.operation == Operation::kNone && !has_computation(phase);
}

bool lacks_forward_pass(const Layer& row) { return is_empty(row.forward); }

bool lacks_backward_pass(const Layer& row) {
  return is_empty(row.input_gradient) && is_empty(row.weight_gradient);
}

bool has_gradient_collective(const Layer& row) {
  return row.weight_gradient.operation != Operation::kNone;
}

template <typename Predicate>
Rows drop_leading_rows(Rows rows, Predicate is_dropped) {
  return rows.subspan(std::ranges::find_if_not(rows, is_dropped) - rows.begin());
}

template <typename Predicate>
Rows drop_trailing_rows(Rows rows, Predicate is_dropped) {
  return rows.first(rows.rend() - std::find_if_not(rows.rbegin(), rows.rend(), is_dropped));
}

// Equal for the rows that one layer has in each microbatch.
using Shape = std::tuple<std::string_view, bool, bool, bool>;

Shape get_shape(const Layer& row) {
  return {row.name, lacks_forward_pass(row), lacks_backward_pass(row),
          has_gradient_collective(row)};
}

// For a file with other names. A row is outside if its phases allow that, and no row inside has its
// shape.
Rows find_rows_by_phases(Rows rows, std::size_t min_count) {
  std::map<Shape, std::size_t> shape_counts;
  for (const Layer& row : rows) {
    ++shape_counts[get_shape(row)];
  }
  const auto is_unique = [&](const Layer& row) { return shape_counts.at(get_shape(row)) == 1; };
  // If only the first rows reduce gradients, they do so for the whole model. Their forward phase
  // gathers the parameters.
  Rows body = rows.subspan(drop_trailing_rows(rows, std::not_fn(has_gradient_collective)).size());
  if (body.size() < min_count ||
      !std::ranges::all_of(rows.first(rows.size() - body.size()), [&](const Layer& row) {
        return !has_computation(row.forward) || (is_unique(row) && has_gradient_collective(row));
      })) {
    body = rows;
  }
  const Rows later_rows = drop_leading_rows(body, lacks_forward_pass);
  const Rows core = drop_trailing_rows(later_rows, lacks_backward_pass);
  // Most rows can lack a phase too, as without compute times. Then repetition shows the layers.
  const bool is_core_small = core.size() < min_count || 2 * core.size() < later_rows.size();
  std::set<Shape> layer_shapes;
  for (const Layer& row : core) {
    layer_shapes.insert(get_shape(row));
  }
  const auto is_outside = [&](const Layer& row) {
    return !layer_shapes.contains(get_shape(row)) && (!is_core_small || is_unique(row));
  };
  const Rows result = drop_trailing_rows(drop_leading_rows(body, is_outside), is_outside);
  return result.size() < min_count ? body : result;
}

}  // namespace

Rows find_pipeline_rows(Rows layers, std::size_t min_count) {
  const Rows rows = drop_trailing_rows(
      drop_leading_rows(layers, [](const Layer& row) { return has_name(row, kLeadingNames); }),
      [](const Layer& row) { return has_name(row, kTrailingNames); });
  const bool has_generated_names =
      rows.size() >= min_count && rows.begin() != layers.begin() && rows.end() != layers.end() &&
      std::ranges::any_of(layers.first(rows.begin() - layers.begin()), has_gradient_collective);
  return has_generated_names ? rows : find_rows_by_phases(layers, min_count);
}

}  // namespace spray::aicb
