#include "host/torch/work.hpp"

#include "host/backend/library_thread.hpp"

namespace spray::torch_backend {
namespace {

std::atomic<std::size_t> callback_thread_count = 0;

}  // namespace

void Work::set_wait_timeout(std::chrono::milliseconds timeout, std::function<void()> abort_job) {
  wait_timeout_ = timeout;
  abort_job_ = std::move(abort_job);
}

// A future's callback may wait for another collective, as those of PowerSGD do, so it gets a
// thread.
void Work::finish_work(const std::exception_ptr& error) {
  const std::lock_guard lock(future_mutex_);
  if (!future_) {
    finish(error);
    return;
  }
  ++callback_thread_count;
  const auto run_callbacks = [work = c10::intrusive_ptr<Work>::reclaim_copy(this).release(),
                              error] {
    work->complete_future(error);
    work->finish(error);
    c10::intrusive_ptr<Work>::reclaim(work).reset();
    --callback_thread_count;
    callback_thread_count.notify_all();
  };
  backend::start_library_thread("spray-callback", run_callbacks).detach();
}

void Work::wait_for_callbacks() {
  for (std::size_t count = 0; (count = callback_thread_count) != 0;) {
    callback_thread_count.wait(count);
  }
}

void Work::forget_callbacks() { callback_thread_count = 0; }

void Work::complete_future(const std::exception_ptr& error) {
  if (error) {
    future_->setError(error);
  } else {
    future_->markCompleted(c10::IValue(outputs_));
  }
}

c10::intrusive_ptr<c10::ivalue::Future> Work::getFuture() {
  const std::lock_guard lock(future_mutex_);
  if (!future_) {
    future_ = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
    if (isCompleted()) {
      complete_future(exception());
    }
  }
  return future_;
}

bool Work::wait(std::chrono::milliseconds timeout) {
  if (abort_job_ && timeout == kNoTimeout) {
    std::unique_lock lock(mutex_);
    if (!cv_.wait_for(lock, wait_timeout_, [this] { return completed_; })) {
      lock.unlock();
      abort_job_();
    }
  }
  return c10d::Work::wait(timeout);
}

}  // namespace spray::torch_backend
