#include "host/torch/work.hpp"

#include "host/backend/library_thread.hpp"
#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {
namespace {

std::atomic<std::size_t> callback_thread_count = 0;

void end_callback_thread() {
  --callback_thread_count;
  callback_thread_count.notify_all();
}

// The thread releases `function` before it ends for wait_for_callbacks, since that release can take
// the interpreter's lock.
void start_callback_thread(std::function<void()> function) {
  ++callback_thread_count;
  try {
    backend::start_library_thread("spray-callback", [body = std::move(function)]() mutable {
      std::exchange(body, nullptr)();
      end_callback_thread();
    }).detach();
  } catch (...) {
    end_callback_thread();
    throw;
  }
}

}  // namespace

c10::intrusive_ptr<c10::ivalue::Future> make_relay_future(c10::ivalue::Future& source) {
  auto relay = c10::make_intrusive<c10::ivalue::Future>(c10::NoneType::get());
  source.addCallback([relay](c10::ivalue::Future& /*source*/) {
    try {
      start_callback_thread([relay] { relay->markCompleted(); });
    } catch (const std::exception&) {
      relay->markCompleted();
    }
  });
  return relay;
}

void Work::abort_group(std::string cause) const {
  const InterpreterLockRelease release;
  if (const auto group = group_.lock()) {
    group->abort_group(std::move(cause));
  }
}

void Work::wait_for_order() const {
  if (!is_caller_ordered()) {
    abort_group(
        "a future's callback calls a collective in an order that can differ between the ranks; "
        "attach it from Python, or wait for the future first");
    return;
  }
  const InterpreterLockRelease release;
  while (!wait_for_earlier_callbacks(group_id_, timeout_)) {
    // The callback's future may be among the unfinished collectives, which have their own timeouts.
    if (const auto group = group_.lock(); !group || !group->wait_for_collectives()) {
      abort_group(
          "a collective has waited until its timeout for an earlier callback that can call a "
          "collective; such a callback and its future must not depend on a later collective");
      return;
    }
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
  try {
    start_callback_thread([work = c10::intrusive_ptr<Work>::reclaim_copy(this), error] {
      work->finish_with_callbacks(error);
    });
  } catch (const std::exception&) {
    if (!error) {
      throw;
    }
    finish_with_callbacks(error);
  }
}

void Work::finish_with_callbacks(const std::exception_ptr& error) noexcept {
  complete_pending_future(*future_, [&] { complete_future(error); });
  finish(error);
}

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
  const std::lock_guard lock(future_mutex_);
  if (!future_) {
    auto future = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
    const bool is_completed = isCompleted();
    if (!is_completed) {
      add_pending_future(*future, {group_id_, !c10d::isP2POp(opType_), timeout_});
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
  return c10d::Work::wait(timeout);
}

}  // namespace spray::torch_backend
