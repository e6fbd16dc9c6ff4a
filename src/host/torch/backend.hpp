#pragma once

#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "host/torch/tensor_job.hpp"
#include "host/torch/work.hpp"

namespace spray::torch_backend {

// Checks the arguments of c10d's calls, and submits each as a job. Invalid arguments throw at once,
// and leave the group usable.
class Backend final : public c10d::Backend {
 public:
  using WorkPointer = c10::intrusive_ptr<c10d::Work>;

  Backend(std::shared_ptr<collectives::Group> group, std::chrono::milliseconds timeout);

  const std::string getBackendName() const override { return "spray"; }
  c10::intrusive_ptr<Options> getBackendOptions() override { return options_; }
  void setTimeout(std::chrono::milliseconds timeout) override { options_->timeout = timeout; }
  void setSequenceNumberForGroup() override {}
  std::uint64_t getSequenceNumberForGroup() override { return collective_count_; }
  void shutdown() override;
  void abort() override;

  WorkPointer broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) override;
  WorkPointer allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPointer allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPointer allreduce_coalesced(Tensors& tensors,
                                  const c10d::AllreduceCoalescedOptions& options) override;
  WorkPointer reduce(Tensors& tensors, const c10d::ReduceOptions& options) override;
  WorkPointer allgather(std::vector<Tensors>& outputs, Tensors& inputs,
                        const c10d::AllgatherOptions& options) override;
  WorkPointer allgather_coalesced(std::vector<Tensors>& outputs, Tensors& inputs,
                                  const c10d::AllgatherOptions& options) override;
  WorkPointer _allgather_base(at::Tensor& output, at::Tensor& input,
                              const c10d::AllgatherOptions& options) override;
  WorkPointer allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                              const c10d::AllgatherOptions& options) override;
  WorkPointer reduce_scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                             const c10d::ReduceScatterOptions& options) override;
  WorkPointer _reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                                   const c10d::ReduceScatterOptions& options) override;
  WorkPointer reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                              const c10d::ReduceScatterOptions& options) override;
  WorkPointer gather(std::vector<Tensors>& outputs, Tensors& inputs,
                     const c10d::GatherOptions& options) override;
  WorkPointer scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                      const c10d::ScatterOptions& options) override;
  WorkPointer alltoall_base(at::Tensor& output, at::Tensor& input,
                            std::vector<std::int64_t>& output_splits,
                            std::vector<std::int64_t>& input_splits,
                            const c10d::AllToAllOptions& options) override;
  WorkPointer alltoall(Tensors& outputs, Tensors& inputs,
                       const c10d::AllToAllOptions& options) override;
  WorkPointer barrier(const c10d::BarrierOptions& options) override;
  void monitoredBarrier(const c10d::BarrierOptions& options, bool waits_for_all) override;
  WorkPointer send(Tensors& tensors, int destination, int tag) override;
  WorkPointer recv(Tensors& tensors, int source, int tag) override;
  WorkPointer recvAnysource(Tensors& tensors, int tag) override;

 private:
  [[nodiscard]] int check_rank(std::int64_t rank) const;
  // Requires a part for each rank, all of the type of `local`, and this rank's of its size too.
  void check_parts(const Tensors& parts, const at::Tensor& local) const;
  // Requires `whole` to be of the type of `part`, and to have its size for each rank.
  void check_whole(const at::Tensor& whole, const at::Tensor& part) const;

  // `detail` has the arguments, besides the sizes and the root, on which the ranks must agree.
  WorkPointer submit_collective(c10d::OpType type, const std::string& detail, Tensors outputs,
                                Tensors inputs, std::chrono::milliseconds timeout,
                                std::vector<Phase> phases);
  WorkPointer submit_transfer(c10d::OpType type, Tensors& tensors, int peer_rank, int tag);

  std::shared_ptr<collectives::Group> group_;
  collectives::Membership member_;
  c10::intrusive_ptr<Options> options_;
  std::atomic<std::uint64_t> collective_count_ = 0;
};

}  // namespace spray::torch_backend
