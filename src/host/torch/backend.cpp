#include "host/torch/backend.hpp"

#include "base/hash.hpp"

namespace spray::torch_backend {
namespace {

using c10d::OpType;
using collectives::Bytes;
using collectives::Reduction;
using collectives::Schedule;
using WorkPointer = Backend::WorkPointer;

void check_tensor(const at::Tensor& tensor) {
  TORCH_CHECK(tensor.is_cpu() && tensor.layout() == at::kStrided,
              "spray: expected a dense tensor on the CPU, not ", tensor.toString());
}

// c10d's lists have an entry for each device of a rank.
template <typename Value>
const Value& get_only_entry(const std::vector<Value>& values) {
  TORCH_CHECK(values.size() == 1, "spray: expected one tensor or list, not ", values.size());
  return values.front();
}

const at::Tensor& get_only_tensor(const Tensors& tensors) {
  check_tensor(get_only_entry(tensors));
  return tensors.front();
}

void check_type(const at::Tensor& tensor, const at::Tensor& other) {
  check_tensor(tensor);
  check_tensor(other);
  TORCH_CHECK(tensor.scalar_type() == other.scalar_type(), "spray: the tensors have the types ",
              tensor.scalar_type(), " and ", other.scalar_type());
}

std::string describe_types(const Tensors& tensors) {
  return tensors.empty() ? "" : c10::str(" of ", tensors.front().scalar_type());
}

std::string describe_reduction(const Tensors& tensors, const c10d::ReduceOp& operation) {
  constexpr std::array kNames = {"SUM", "AVG", "PRODUCT", "MIN", "MAX", "BAND", "BOR", "BXOR"};
  return c10::str(describe_types(tensors), " with ", kNames.at(operation.op_));
}

// The size in bytes of each rank's rows. Without `row_counts` the shares are equal.
std::vector<std::size_t> compute_part_sizes(const at::Tensor& tensor, int rank_count,
                                            const std::vector<std::int64_t>& row_counts = {}) {
  if (row_counts.empty()) {
    return std::vector(rank_count, tensor.nbytes() / rank_count);
  }
  const std::size_t row_size = tensor.nbytes() / std::max<std::int64_t>(tensor.size(0), 1);
  return c10::fmap(row_counts, [&](std::int64_t row_count) {
    TORCH_CHECK(row_count >= 0, "spray: a split size is ", row_count);
    return row_count * row_size;
  });
}

std::vector<Bytes> split_bytes(Bytes bytes, const std::vector<std::size_t>& sizes) {
  return c10::fmap(sizes, [&](std::size_t size) {
    return std::exchange(bytes, bytes.subspan(size)).first(size);
  });
}

}  // namespace

Backend::Backend(std::shared_ptr<collectives::Group> group, std::chrono::milliseconds timeout)
    : c10d::Backend(group->get_membership().rank, group->get_membership().rank_count),
      group_(std::move(group)),
      member_(group_->get_membership()),
      options_(c10::make_intrusive<Options>("spray", timeout)) {
  init();
}

void Backend::shutdown() {
  std::ignore = wait_for_group_callbacks(group_.get(), options_->timeout);
  group_->wait_for_collectives();
  group_->close_group("the process group was destroyed");
}

void Backend::abort() { group_->abort_group("the process group was aborted"); }

int Backend::check_rank(std::int64_t rank) const {
  TORCH_CHECK(rank >= 0 && rank < size_, "spray: rank ", rank, " is not in a group of ", size_);
  return static_cast<int>(rank);
}

void Backend::check_parts(const Tensors& parts, const at::Tensor& local) const {
  TORCH_CHECK(std::ssize(parts) == size_, "spray: expected a tensor for each of ", size_,
              " ranks, not ", parts.size());
  for (const at::Tensor& part : parts) {
    check_type(part, local);
  }
  TORCH_CHECK(parts[rank_].numel() == local.numel(), "spray: entry ", rank_, " of the list has ",
              parts[rank_].numel(), " elements; expected ", local.numel());
}

void Backend::check_whole(const at::Tensor& whole, const at::Tensor& part) const {
  check_type(whole, part);
  TORCH_CHECK(whole.numel() == part.numel() * size_, "spray: the tensor of all ranks has ",
              whole.numel(), " elements; expected ", size_, " times ", part.numel());
}

WorkPointer Backend::submit_collective(OpType type, const std::string& detail, Tensors outputs,
                                       Tensors inputs, std::chrono::milliseconds timeout,
                                       std::vector<Phase> phases) {
  timeout = timeout == c10d::kUnsetTimeout ? options_->timeout : timeout;
  const auto work = c10::make_intrusive<Work>(rank_, type, outputs, timeout, group_);
  const bool has_message = !phases.empty();
  collectives::Job job{
      .name = c10d::opTypeToString(type) + detail,
      .phases = bind_phases(std::move(phases), std::move(outputs), std::move(inputs)),
      .finish = [work](const std::exception_ptr& error) { work->finish_work(error); },
      .timeout = timeout};
  if (has_message) {
    work->wait_for_order(job);
  }
  work->set_sequence_number(++collective_count_);
  group_->submit_job(std::move(job));
  return work;
}

WorkPointer Backend::broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) {
  const auto phase = [member = member_, tensor = get_only_tensor(tensors),
                      root = check_rank(options.rootRank)](TensorViews& views) {
    return make_broadcast(
        member, member.rank == root ? views.view_input(tensor) : views.view_output(tensor), root);
  };
  return submit_collective(OpType::BROADCAST, describe_types(tensors), tensors, {}, options.timeout,
                           {phase});
}

WorkPointer Backend::allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) {
  if (get_only_entry(tensors).is_sparse()) {
    return allreduce_sparse(tensors, options);
  }
  const at::Tensor& tensor = get_only_tensor(tensors);
  const Reduction reduction = make_reduction(options.reduceOp, tensor.scalar_type(), size_);
  return submit_collective(OpType::ALLREDUCE, describe_reduction(tensors, options.reduceOp),
                           tensors, {}, options.timeout,
                           make_dense_all_reduce(member_, tensor, reduction));
}

WorkPointer Backend::allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) {
  const at::Tensor& tensor = get_only_entry(tensors);
  TORCH_CHECK(tensor.is_sparse() && tensor.is_cpu() && options.reduceOp.op_ == c10d::ReduceOp::SUM,
              "spray: a sparse all-reduce needs ReduceOp.SUM, and a COO tensor on the CPU");
  return submit_collective(OpType::_ALLREDUCE_SPARSE,
                           c10::str(describe_types(tensors), " ", tensor.sizes(), " with ",
                                    tensor.sparse_dim(), " sparse dimensions"),
                           tensors, {}, options.timeout, make_sparse_sum(member_, tensor));
}

WorkPointer Backend::allreduce_coalesced(Tensors& tensors,
                                         const c10d::AllreduceCoalescedOptions& options) {
  TORCH_CHECK(!tensors.empty(), "spray: the list of tensors is empty");
  for (const at::Tensor& tensor : tensors) {
    check_type(tensor, tensors.front());
  }
  const Reduction reduction = make_reduction(options.reduceOp, tensors[0].scalar_type(), size_);
  const auto joined = std::make_shared<at::Tensor>();
  const auto reduce_joined = [=, member = member_](TensorViews& views) {
    *joined =
        at::cat(c10::fmap(tensors, [](const at::Tensor& tensor) { return tensor.reshape(-1); }));
    Schedule schedule = make_all_reduce(member, views.view_output(*joined), reduction);
    for (const at::Tensor& tensor : tensors) {
      schedule.signature = hash_values(schedule.signature, tensor.numel());
    }
    return schedule;
  };
  const auto copy_results = [=](TensorViews&) {
    std::int64_t offset = 0;
    for (const at::Tensor& tensor : tensors) {
      copy_result(tensor, joined->narrow(0, offset, tensor.numel()).view(tensor.sizes()));
      offset += tensor.numel();
    }
    return Schedule{};
  };
  return submit_collective(OpType::ALLREDUCE_COALESCED,
                           describe_reduction(tensors, options.reduceOp), tensors, {},
                           options.timeout, {reduce_joined, copy_results});
}

WorkPointer Backend::reduce(Tensors& tensors, const c10d::ReduceOptions& options) {
  const at::Tensor& tensor = get_only_tensor(tensors);
  const Reduction reduction = make_reduction(options.reduceOp, tensor.scalar_type(), size_);
  const auto phase = [=, member = member_,
                      root = check_rank(options.rootRank)](TensorViews& views) {
    return make_reduce(member,
                       member.rank == root ? views.view_output(tensor) : views.view_input(tensor),
                       root, reduction);
  };
  return submit_collective(OpType::REDUCE, describe_reduction(tensors, options.reduceOp), tensors,
                           {}, options.timeout, {phase});
}

WorkPointer Backend::allgather(std::vector<Tensors>& outputs, Tensors& inputs,
                               const c10d::AllgatherOptions& options) {
  std::vector<Tensors> lists =
      c10::fmap(get_only_entry(outputs), [](const at::Tensor& part) { return Tensors{part}; });
  return allgather_coalesced(lists, inputs, options);
}

// `outputs` has a list for each rank.
WorkPointer Backend::allgather_coalesced(std::vector<Tensors>& outputs, Tensors& inputs,
                                         const c10d::AllgatherOptions& options) {
  Tensors results;
  for (const Tensors& list : outputs) {
    TORCH_CHECK(list.size() == inputs.size(), "spray: a rank has ", list.size(),
                " outputs; expected ", inputs.size());
    results.insert(results.end(), list.begin(), list.end());
  }
  // Overlapping outputs are written in the order of their views.
  const auto buffers = std::make_shared<std::vector<Bytes>>();
  std::vector<Phase> phases;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    check_parts(c10::fmap(outputs, [&](const Tensors& list) { return list[index]; }),
                inputs[index]);
    phases.emplace_back([=, member = member_, input = inputs[index], stride = inputs.size(),
                         viewed_outputs = index == 0 ? results : Tensors{}](TensorViews& views) {
      if (index == 0) {
        *buffers = views.view_outputs(viewed_outputs);
      }
      std::vector<Bytes> parts;
      for (std::size_t position = index; position < buffers->size(); position += stride) {
        parts.push_back((*buffers)[position]);
      }
      return make_all_gather(member, std::move(parts), views.view_input(input));
    });
  }
  return submit_collective(OpType::ALLGATHER, describe_types(inputs), results, inputs,
                           options.timeout, phases);
}

WorkPointer Backend::_allgather_base(at::Tensor& output, at::Tensor& input,
                                     const c10d::AllgatherOptions& options) {
  Tensors outputs = {output};
  Tensors inputs = {input};
  return allgather_into_tensor_coalesced(outputs, inputs, options);
}

WorkPointer Backend::allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                     const c10d::AllgatherOptions& options) {
  TORCH_CHECK(outputs.size() == inputs.size(), "spray: expected an output for each input");
  std::vector<Phase> phases;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    check_whole(outputs[index], inputs[index]);
    phases.emplace_back(
        [member = member_, output = outputs[index], input = inputs[index]](TensorViews& views) {
          const auto sizes = compute_part_sizes(output, member.rank_count);
          return make_all_gather(member, split_bytes(views.view_output(output), sizes),
                                 views.view_input(input));
        });
  }
  return submit_collective(OpType::ALLGATHER, describe_types(inputs), outputs, inputs,
                           options.timeout, phases);
}

WorkPointer Backend::reduce_scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                                    const c10d::ReduceScatterOptions& options) {
  const at::Tensor& output = get_only_tensor(outputs);
  const Tensors& parts = get_only_entry(inputs);
  check_parts(parts, output);
  const Reduction reduction = make_reduction(options.reduceOp, output.scalar_type(), size_);
  const auto phase = [=, member = member_](TensorViews& views) {
    return make_reduce_scatter(member, views.view_output(output), views.view_inputs(parts),
                               reduction);
  };
  return submit_collective(OpType::REDUCE_SCATTER, describe_reduction(outputs, options.reduceOp),
                           outputs, parts, options.timeout, {phase});
}

WorkPointer Backend::_reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                                          const c10d::ReduceScatterOptions& options) {
  Tensors outputs = {output};
  Tensors inputs = {input};
  return reduce_scatter_tensor_coalesced(outputs, inputs, options);
}

WorkPointer Backend::reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                     const c10d::ReduceScatterOptions& options) {
  TORCH_CHECK(outputs.size() == inputs.size(), "spray: expected an output for each input");
  std::vector<Phase> phases;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const at::Tensor& output = outputs[index];
    const at::Tensor& input = inputs[index];
    check_whole(input, output);
    const Reduction reduction = make_reduction(options.reduceOp, input.scalar_type(), size_);
    phases.emplace_back([=, member = member_](TensorViews& views) {
      const auto sizes = compute_part_sizes(input, member.rank_count);
      return make_reduce_scatter(member, views.view_output(output),
                                 split_bytes(views.view_input(input), sizes), reduction);
    });
  }
  return submit_collective(OpType::REDUCE_SCATTER, describe_reduction(outputs, options.reduceOp),
                           outputs, inputs, options.timeout, phases);
}

WorkPointer Backend::gather(std::vector<Tensors>& outputs, Tensors& inputs,
                            const c10d::GatherOptions& options) {
  const at::Tensor& input = get_only_tensor(inputs);
  const int root = check_rank(options.rootRank);
  Tensors parts;
  if (rank_ == root) {
    parts = get_only_entry(outputs);
    check_parts(parts, input);
  }
  const auto phase = [=, member = member_](TensorViews& views) {
    return make_gather(member, views.view_outputs(parts), views.view_input(input), root);
  };
  return submit_collective(OpType::GATHER, describe_types(inputs), parts, inputs, options.timeout,
                           {phase});
}

WorkPointer Backend::scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                             const c10d::ScatterOptions& options) {
  const at::Tensor& output = get_only_tensor(outputs);
  const int root = check_rank(options.rootRank);
  Tensors parts;
  if (rank_ == root) {
    parts = get_only_entry(inputs);
    check_parts(parts, output);
  }
  const auto phase = [=, member = member_](TensorViews& views) {
    return make_scatter(member, views.view_output(output), views.view_inputs(parts), root);
  };
  return submit_collective(OpType::SCATTER, describe_types(outputs), outputs, parts,
                           options.timeout, {phase});
}

WorkPointer Backend::alltoall_base(at::Tensor& output, at::Tensor& input,
                                   std::vector<std::int64_t>& output_splits,
                                   std::vector<std::int64_t>& input_splits,
                                   const c10d::AllToAllOptions& options) {
  check_type(output, input);
  c10d::checkSplitSizes(output_splits, output, size_);
  c10d::checkSplitSizes(input_splits, input, size_);
  const auto output_sizes = compute_part_sizes(output, size_, output_splits);
  const auto input_sizes = compute_part_sizes(input, size_, input_splits);
  TORCH_CHECK(output_sizes[rank_] == input_sizes[rank_], "spray: rank ", rank_, " sends itself ",
              input_sizes[rank_], " bytes, but expects ", output_sizes[rank_]);
  const auto phase = [=, member = member_](TensorViews& views) {
    return make_all_to_all(member, split_bytes(views.view_output(output), output_sizes),
                           split_bytes(views.view_input(input), input_sizes));
  };
  return submit_collective(OpType::ALLTOALL, describe_types({input}), {output}, {input},
                           options.timeout, {phase});
}

WorkPointer Backend::alltoall(Tensors& outputs, Tensors& inputs,
                              const c10d::AllToAllOptions& options) {
  TORCH_CHECK(std::ssize(inputs) == size_, "spray: expected an input for each rank");
  check_parts(inputs, inputs[rank_]);
  check_parts(outputs, inputs[rank_]);
  const auto phase = [=, member = member_](TensorViews& views) {
    return make_all_to_all(member, views.view_outputs(outputs), views.view_inputs(inputs));
  };
  return submit_collective(OpType::ALLTOALL, describe_types(inputs), outputs, inputs,
                           options.timeout, {phase});
}

WorkPointer Backend::barrier(const c10d::BarrierOptions& options) {
  const auto phase = [member = member_](TensorViews&) { return make_barrier(member); };
  return submit_collective(OpType::BARRIER, "", {}, {}, options.timeout, {phase});
}

// In an exchange of all pairs, a timeout names a rank that has not arrived.
void Backend::monitoredBarrier(const c10d::BarrierOptions& options, bool /*waits_for_all*/) {
  const auto phase = [member = member_](TensorViews&) {
    const std::vector<Bytes> parts(member.rank_count);
    return make_all_to_all(member, parts, parts);
  };
  submit_collective(OpType::BARRIER, " of all pairs", {}, {}, options.timeout, {phase})->wait();
}

// A receive may be posted long before its message, so only a wait for it has a timeout.
WorkPointer Backend::submit_transfer(OpType type, Tensors& tensors, int peer_rank, int tag) {
  const auto work = c10::make_intrusive<Work>(rank_, type, tensors, options_->timeout, group_);
  work->set_sequence_number(collective_count_);
  const auto phase = [=, tensor = get_only_tensor(tensors)](TensorViews& views) {
    using collectives::Message;
    const auto signature = static_cast<std::uint64_t>(tensor.scalar_type());
    return collectives::make_single_step(
        type == OpType::SEND
            ? collectives::Step{.send = Message{peer_rank, views.view_input(tensor), signature}}
            : collectives::Step{.receive = Message{peer_rank, views.view_output(tensor), signature},
                                .finish = [work](int rank) { work->set_source_rank(rank); }});
  };
  group_->submit_job(
      {.name = c10d::opTypeToString(type),
       .phases = bind_phases({phase}, {}, {}),
       .finish = [work](const std::exception_ptr& error) { work->finish_work(error); },
       .tag = static_cast<std::uint32_t>(tag)});
  return work;
}

WorkPointer Backend::send(Tensors& tensors, int destination, int tag) {
  return submit_transfer(OpType::SEND, tensors, check_rank(destination), tag);
}

WorkPointer Backend::recv(Tensors& tensors, int source, int tag) {
  return submit_transfer(OpType::RECV, tensors, check_rank(source), tag);
}

WorkPointer Backend::recvAnysource(Tensors& tensors, int tag) {
  return submit_transfer(OpType::RECVANYSOURCE, tensors, collectives::kAnyRank, tag);
}

}  // namespace spray::torch_backend
