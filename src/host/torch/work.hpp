#pragma once

#include <torch/csrc/distributed/c10d/Work.hpp>

namespace spray::torch_backend {

// The handle of one job.
class Work final : public c10d::Work {
 public:
  Work(int rank, c10d::OpType type, std::uint64_t sequence_number, std::vector<at::Tensor> outputs)
      : c10d::Work(rank, type), sequence_number_(sequence_number), outputs_(std::move(outputs)) {}

  // For a job without a timeout of its own. `abort_job` is called when a wait has lasted `timeout`.
  void set_wait_timeout(std::chrono::milliseconds timeout, std::function<void()> abort_job);
  void set_source_rank(int rank) { source_rank_ = rank; }
  void finish_work(const std::exception_ptr& error);

  // Returns when no callback of a future runs any more.
  static void wait_for_callbacks();
  // For a forked child, which has none of their threads.
  static void forget_callbacks();

  bool wait(std::chrono::milliseconds timeout) override;
  int sourceRank() const override { return source_rank_; }
  std::vector<at::Tensor> result() override { return outputs_; }
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override;
  std::uint64_t getSequencenumber() const override { return sequence_number_; }

 private:
  void complete_future(const std::exception_ptr& error);

  std::uint64_t sequence_number_;
  std::vector<at::Tensor> outputs_;
  std::atomic<int> source_rank_ = -1;
  std::chrono::milliseconds wait_timeout_{0};
  std::function<void()> abort_job_;
  std::mutex future_mutex_;  // Orders the creation of `future_` and the end of the job.
  c10::intrusive_ptr<c10::ivalue::Future> future_;
};

}  // namespace spray::torch_backend
