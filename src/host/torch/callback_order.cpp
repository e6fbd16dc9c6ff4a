#include "host/torch/callback_order.hpp"

#include <condition_variable>
#include <list>
#include <mutex>

#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {

using c10::ivalue::Future;
using FutureList = std::list<std::shared_ptr<PendingFuture>>;

// One thread's futures. A callback has a sequence of its own.
struct FutureSequence {
  FutureList futures;
};

struct PendingFuture {
  enum class State : std::uint8_t { kWaiting, kRunning, kRequestingOrder, kOrdered, kUnordered };

  Future* future = nullptr;
  State state = State::kWaiting;
  std::shared_ptr<FutureSequence> sequence;  // That which has this future, at `position`.
  FutureList::iterator position;
  std::shared_ptr<FutureSequence> inner_sequence = std::make_shared<FutureSequence>();
};

namespace {

using State = PendingFuture::State;

// Guards all sequences and their futures. It outlives `main`.
struct OrderLock {
  std::mutex mutex;
  std::condition_variable state_change;
};
OrderLock* order_lock = new OrderLock;

thread_local PendingFuture* running_future = nullptr;
thread_local std::shared_ptr<FutureSequence> thread_sequence;

// Future is final, and does not tell whether it has callbacks. An explicit instantiation may name
// its private members.
bool has_callbacks(Future& future);

template <auto MutexMember, auto CallbacksMember>
struct FutureReader {
  friend bool has_callbacks(Future& future) {
    const std::lock_guard lock(future.*MutexMember);
    return !(future.*CallbacksMember).empty();
  }
};
template struct FutureReader<&Future::mutex_, &Future::callbacks_>;

const std::shared_ptr<FutureSequence>& get_current_sequence() {
  if (running_future != nullptr) {
    return running_future->inner_sequence;
  }
  if (!thread_sequence) {
    thread_sequence = std::make_shared<FutureSequence>();
  }
  return thread_sequence;
}

bool may_call_collective(const PendingFuture& pending) {
  return pending.state != State::kWaiting || has_callbacks(*pending.future);
}

// Waits until no future of `sequence` satisfies `is_earlier`. Returns false at the timeout, which
// does not apply to an unfinished job, since that has its own.
bool wait_for_futures(std::unique_lock<std::mutex>& lock, const FutureSequence& sequence,
                      std::chrono::milliseconds timeout,
                      c10::function_ref<bool(const PendingFuture&)> is_earlier) {
  while (true) {
    const auto entry = std::ranges::find_if(
        sequence.futures, [&](const auto& candidate) { return is_earlier(*candidate); });
    if (entry == sequence.futures.end()) {
      return true;
    }
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the wait can erase the entry.
    const std::shared_ptr<PendingFuture> pending = *entry;
    const State state = pending->state;
    const auto has_changed = [&] {
      return !pending->sequence || pending->state != state || !is_earlier(*pending);
    };
    if (!order_lock->state_change.wait_for(lock, timeout, has_changed) &&
        state != State::kWaiting) {
      return false;
    }
  }
}

// The first collective of a callback. Its thread has attached other futures' callbacks in an
// unknown order, unless a collective or a future came between, so only one of them may call a
// collective.
bool request_order(std::unique_lock<std::mutex>& lock, PendingFuture& pending,
                   std::chrono::milliseconds timeout) {
  const std::shared_ptr<FutureSequence> sequence = pending.sequence;
  pending.state = State::kRequestingOrder;
  for (const std::shared_ptr<PendingFuture>& other : sequence->futures) {
    if (other.get() != &pending && other->state == State::kRequestingOrder) {
      pending.state = other->state = State::kUnordered;
    }
  }
  order_lock->state_change.notify_all();
  const bool has_returned =
      wait_for_futures(lock, *sequence, timeout, [&](const PendingFuture& other) {
        return pending.state == State::kRequestingOrder && &other != &pending &&
               may_call_collective(other);
      });
  if (pending.state == State::kRequestingOrder) {
    pending.state = State::kOrdered;
  }
  return has_returned;
}

}  // namespace

std::shared_ptr<PendingFuture> add_pending_future(Future& future) {
  auto pending = std::make_shared<PendingFuture>();
  pending->future = &future;
  const std::shared_ptr<FutureSequence>& sequence = get_current_sequence();
  const std::lock_guard lock(order_lock->mutex);
  pending->position = sequence->futures.insert(sequence->futures.end(), pending);
  pending->sequence = sequence;
  return pending;
}

void run_callbacks(const std::shared_ptr<PendingFuture>& pending,
                   c10::function_ref<void()> complete_future) noexcept {
  std::unique_lock lock(order_lock->mutex);
  pending->state = State::kRunning;
  lock.unlock();
  PendingFuture* const outer_future = std::exchange(running_future, pending.get());
  complete_future();
  running_future = outer_future;
  lock.lock();
  // The futures that the callbacks have left pass to the thread that has attached these.
  const std::shared_ptr<FutureSequence> sequence = std::move(pending->sequence);
  for (const std::shared_ptr<PendingFuture>& inner : pending->inner_sequence->futures) {
    inner->sequence = sequence;
  }
  sequence->futures.splice(pending->position, pending->inner_sequence->futures);
  sequence->futures.erase(pending->position);
  order_lock->state_change.notify_all();
}

const char* wait_for_earlier_callbacks(std::chrono::milliseconds timeout) {
  constexpr const char* kTimeoutCause =
      "a collective has waited for the callback of an earlier future until its timeout";
  const FutureSequence& sequence = *get_current_sequence();
  const InterpreterLockRelease release;
  std::unique_lock lock(order_lock->mutex);
  if (running_future != nullptr && running_future->state == State::kRunning &&
      !request_order(lock, *running_future, timeout)) {
    return kTimeoutCause;
  }
  if (running_future != nullptr && running_future->state == State::kUnordered) {
    return "the callbacks of two futures call collectives in an order that can differ between the "
           "ranks; attach each callback before the next call of get_future or of a collective";
  }
  return wait_for_futures(lock, sequence, timeout, may_call_collective) ? nullptr : kTimeoutCause;
}

void forget_pending_futures() {
  order_lock = new OrderLock;
  running_future = nullptr;
  thread_sequence.reset();
}

}  // namespace spray::torch_backend
