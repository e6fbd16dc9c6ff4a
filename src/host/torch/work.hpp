#pragma once

#include <torch/csrc/distributed/c10d/Work.hpp>

#include "host/collectives/group.hpp"
#include "host/torch/callback_order.hpp"

namespace spray::torch_backend {

// The handle of one job.
class Work final : public c10d::Work {
 public:
  // A send or a receive has no timeout of its own, so `timeout` applies to a wait for it.
  Work(int rank, c10d::OpType type, std::vector<at::Tensor> outputs,
       std::chrono::milliseconds timeout, const std::shared_ptr<collectives::Group>& group)
      : c10d::Work(rank, type),
        outputs_(std::move(outputs)),
        timeout_(timeout),
        group_(group),
        group_id_(group.get()) {}

  // Waits for the callbacks that precede this collective, or else aborts the group.
  void wait_for_order(collectives::Job& job) const;
  // It is null for a send or a receive.
  [[nodiscard]] GroupId get_collective_group() const {
    return c10d::isP2POp(opType_) ? nullptr : group_id_;
  }
  void set_sequence_number(std::uint64_t number) { sequence_number_ = number; }
  void set_source_rank(int rank) { source_rank_ = rank; }
  // It is Job::finish.
  void finish_work(const std::exception_ptr& error);

  // From now on, a failed wait returns only to the calling thread and to callbacks. Any other
  // thread is a daemon, and would abort the process if it returned to the interpreter as that
  // finalizes.
  static void begin_exit();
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
  void abort_group(std::string cause) const;
  void complete_future(const std::exception_ptr& error) noexcept;
  void finish_with_callbacks(const std::exception_ptr& error) noexcept;

  std::uint64_t sequence_number_ = 0;
  std::vector<at::Tensor> outputs_;
  std::atomic<int> source_rank_ = -1;
  std::chrono::milliseconds timeout_;
  std::weak_ptr<collectives::Group> group_;
  GroupId group_id_;
  std::mutex future_mutex_;  // Orders the creation of `future_` and the end of the job.
  c10::intrusive_ptr<c10::ivalue::Future> future_;
  std::shared_ptr<PendingFuture> pending_future_;
};

}  // namespace spray::torch_backend
