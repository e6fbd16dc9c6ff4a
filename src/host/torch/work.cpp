#include "host/torch/work.hpp"

#include <thread>

#include "host/backend/library_thread.hpp"
#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {
namespace {

std::atomic<std::size_t> callback_thread_count = 0;
std::atomic<std::thread::id> exiting_thread;

constexpr std::chrono::seconds kCallbackCheckPeriod{1};

// It returns if the exit still waits for a callback, which may need a lock of this thread.
void block_daemon_thread_at_exit() {
  const std::thread::id thread = exiting_thread;
  if (thread != std::thread::id{} && thread != std::this_thread::get_id() &&
      !is_running_callbacks()) {
    const InterpreterLockRelease release;
    do {
      std::this_thread::sleep_for(kCallbackCheckPeriod);
    } while (callback_thread_count == 0);
  }
}

}  // namespace

void Work::abort_group(std::string cause) const {
  const InterpreterLockRelease release;
  if (const auto group = group_.lock()) {
    group->abort_group(std::move(cause));
  }
}

void Work::wait_for_order(collectives::Job& job) const {
  if (const char* cause = order_collective(group_id_, timeout_, job)) {
    abort_group(cause);
  }
}

// A future's callback may wait for another collective, as those of PowerSGD do, so it gets a
// thread. After an error it needs none, since the group then fails that collective at once.
void Work::finish_work(const std::exception_ptr& error) {
  std::unique_lock lock(future_mutex_);
  if (!future_) {
    finish(error);
    return;
  }
  lock.unlock();
  // The thread's reference may be the last, whose release takes the interpreter's lock.
  auto work = c10::intrusive_ptr<Work>::reclaim_copy(this);
  const auto end_callbacks = [] {
    --callback_thread_count;
    callback_thread_count.notify_all();
  };
  ++callback_thread_count;
  try {
    backend::start_library_thread("spray-callback", [this, error, end_callbacks] {
      finish_with_callbacks(error);
      c10::intrusive_ptr<Work>::reclaim(this).reset();
      end_callbacks();
    }).detach();
    work.release();
  } catch (const std::exception&) {
    end_callbacks();
    if (!error) {
      throw;
    }
    finish_with_callbacks(error);
  }
}

void Work::finish_with_callbacks(const std::exception_ptr& error) noexcept {
  run_callbacks(pending_future_, [&] { complete_future(error); });
  finish(error);
}

void Work::begin_exit() { exiting_thread = std::this_thread::get_id(); }

void Work::wait_for_callbacks() {
  for (std::size_t count = 0; (count = callback_thread_count) != 0;) {
    callback_thread_count.wait(count);
  }
}

void Work::forget_callbacks() { callback_thread_count = 0; }

// If a callback throws, the future is complete already.
void Work::complete_future(const std::exception_ptr& error) noexcept try {
  if (error) {
    future_->setError(error);
  } else {
    future_->markCompleted(c10::IValue(outputs_));
  }
} catch (...) {
  if (!future_->completed()) {
    future_->setError(std::current_exception());
  }
}

c10::intrusive_ptr<c10::ivalue::Future> Work::getFuture() {
  const bool is_collective = !c10d::isP2POp(opType_);
  // Callbacks that are attached to one future after another then have a known order.
  if (const char* cause = is_collective ? wait_for_group_callbacks(group_id_, timeout_) : nullptr) {
    abort_group(cause);
  }
  const std::lock_guard lock(future_mutex_);
  if (!future_) {
    auto future = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
    const bool is_completed = isCompleted();
    if (!is_completed) {
      pending_future_ = add_pending_future(*future, get_collective_group());
    }
    future_ = std::move(future);
    if (is_completed) {
      complete_future(exception());
    }
  }
  return future_;
}

bool Work::wait(std::chrono::milliseconds timeout) {
  if (c10d::isP2POp(opType_) && timeout == kNoTimeout) {
    std::unique_lock lock(mutex_);
    if (!cv_.wait_for(lock, timeout_, [this] { return completed_; })) {
      lock.unlock();
      abort_group(c10::str(c10d::opTypeToString(opType_), " has exceeded its timeout of ",
                           timeout_.count(), " ms"));
    }
  }
  try {
    return c10d::Work::wait(timeout);
  } catch (const std::exception&) {
    block_daemon_thread_at_exit();
    throw;
  }
}

}  // namespace spray::torch_backend
