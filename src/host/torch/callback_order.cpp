#include "host/torch/callback_order.hpp"

#include <c10/util/ScopeExit.h>

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {
namespace {

using c10::ivalue::Future;

struct CallbackEntry {
  std::uint64_t number = 0;
  FutureOrigin origin;
  std::uint64_t thread_number = 0;  // Of the thread that has attached it, or its outermost parent.
};

using CallbackList = std::list<CallbackEntry>;
using CallbackPosition = std::optional<CallbackList::iterator>;

struct PendingFuture {
  FutureOrigin origin;
  std::uint64_t thread_number = 0;
  std::size_t python_callback_count = 0;
  CallbackPosition native_callbacks = std::nullopt;
};

// It outlives `main`.
struct Registry {
  std::mutex mutex;
  std::condition_variable callback_end;
  // In the order in which they would run inline. A callback's attachments precede it.
  CallbackList callbacks;
  std::uint64_t callback_count = 0;
  std::map<Future*, PendingFuture> futures;
};
Registry* registry = new Registry;

// The callback that a thread runs. Without a `position` it must not call a collective.
struct CallbackFrame {
  CallbackPosition position;
  const CallbackFrame* parent = nullptr;
};
thread_local const CallbackFrame* current_frame = nullptr;

// Future is final, and does not tell whether it has callbacks. An explicit instantiation may name
// its private members.
std::size_t count_callbacks(Future& future);

template <auto MutexMember, auto CallbacksMember>
struct FutureReader {
  friend std::size_t count_callbacks(Future& future) {
    const std::lock_guard lock(future.*MutexMember);
    return (future.*CallbacksMember).size();
  }
};
template struct FutureReader<&Future::mutex_, &Future::callbacks_>;

void run_in_frame(CallbackPosition position, c10::function_ref<void()> function) {
  const CallbackFrame frame{position, current_frame};
  current_frame = &frame;
  const auto guard = c10::make_scope_exit([&] { current_frame = frame.parent; });
  function();
}

// The functions up to wait_for_callbacks require the registry's mutex.

CallbackPosition get_frame_position() {
  return current_frame != nullptr ? current_frame->position : std::nullopt;
}

// A std::thread::id can be reused.
std::uint64_t get_thread_number() {
  static std::uint64_t thread_count = 0;
  thread_local const std::uint64_t number = ++thread_count;
  const CallbackPosition position = get_frame_position();
  return position ? (*position)->thread_number : number;
}

CallbackList::iterator insert_callback(const FutureOrigin& origin, std::uint64_t thread_number) {
  return registry->callbacks.insert(get_frame_position().value_or(registry->callbacks.end()),
                                    {++registry->callback_count, origin, thread_number});
}

void erase_callback(CallbackPosition& position) {
  if (position) {
    registry->callbacks.erase(*position);
    position.reset();
    registry->callback_end.notify_all();
  }
}

void insert_native_callbacks(Future& future, PendingFuture& pending) {
  if (!pending.native_callbacks && count_callbacks(future) > pending.python_callback_count) {
    pending.native_callbacks = insert_callback(pending.origin, pending.thread_number);
  }
}

// The attachment of a native callback is noticed at its thread's next call.
void insert_all_native_callbacks() {
  for (auto& [future, pending] : registry->futures) {
    if (pending.thread_number == get_thread_number()) {
      insert_native_callbacks(*future, pending);
    }
  }
}

bool is_on_stack(CallbackList::iterator position) {
  const CallbackFrame* frame = current_frame;
  while (frame != nullptr && frame->position != position) {
    frame = frame->parent;
  }
  return frame != nullptr;
}

using CallbackPredicate = c10::function_ref<bool(const CallbackEntry&)>;

const CallbackEntry* find_earlier_callback(CallbackPredicate is_selected) {
  const auto end = get_frame_position().value_or(registry->callbacks.end());
  for (auto position = registry->callbacks.begin(); position != end; ++position) {
    if (is_selected(*position) && !is_on_stack(position)) {
      return &*position;
    }
  }
  return nullptr;
}

bool wait_for_callbacks(std::optional<std::chrono::milliseconds> timeout,
                        CallbackPredicate is_selected) {
  const InterpreterLockRelease release;
  std::unique_lock lock(registry->mutex);
  insert_all_native_callbacks();
  while (const CallbackEntry* callback = find_earlier_callback(is_selected)) {
    const auto has_advanced = [&, number = callback->number] {
      const CallbackEntry* first = find_earlier_callback(is_selected);
      return first == nullptr || first->number != number;
    };
    if (!registry->callback_end.wait_for(lock, timeout.value_or(callback->origin.timeout),
                                         has_advanced)) {
      return false;
    }
  }
  return true;
}

}  // namespace

struct PendingCallback {
  // Another registry is that of the parent process.
  void end_callback() {
    if (owner == registry) {
      const std::lock_guard lock(registry->mutex);
      erase_callback(position);
    }
  }

  Registry* owner = registry;
  CallbackPosition position;
};

void add_pending_future(Future& future, const FutureOrigin& origin) {
  const std::lock_guard lock(registry->mutex);
  insert_all_native_callbacks();
  registry->futures.try_emplace(&future, PendingFuture{origin, get_thread_number()});
}

void complete_pending_future(Future& future, c10::function_ref<void()> complete_future) noexcept {
  std::unique_lock lock(registry->mutex);
  PendingFuture& pending = registry->futures.at(&future);
  try {
    insert_native_callbacks(future, pending);
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): their collectives then fail.
  }
  const CallbackPosition position = pending.native_callbacks;
  lock.unlock();
  run_in_frame(position, complete_future);
  lock.lock();
  erase_callback(pending.native_callbacks);
  registry->futures.erase(&future);
}

std::optional<FutureOrigin> count_attachment(Future& future) {
  const std::lock_guard lock(registry->mutex);
  const auto entry = registry->futures.find(&future);
  if (entry == registry->futures.end()) {
    return std::nullopt;
  }
  insert_native_callbacks(future, entry->second);
  ++entry->second.python_callback_count;
  return entry->second.origin;
}

std::shared_ptr<PendingCallback> add_pending_callback(const FutureOrigin& origin) {
  std::shared_ptr<PendingCallback> callback(new PendingCallback, [](PendingCallback* pointer) {
    pointer->end_callback();
    delete pointer;
  });
  const std::lock_guard lock(registry->mutex);
  insert_all_native_callbacks();
  callback->position = insert_callback(origin, get_thread_number());
  return callback;
}

void run_pending_callback(PendingCallback& callback, c10::function_ref<void()> function) {
  const auto guard = c10::make_scope_exit([&] { callback.end_callback(); });
  run_in_frame(callback.position, function);
}

bool is_caller_ordered() { return current_frame == nullptr || current_frame->position; }

bool wait_for_earlier_callbacks(GroupId group, std::chrono::milliseconds timeout) {
  return wait_for_callbacks(timeout, [&](const CallbackEntry& callback) {
    return callback.origin.group == group || callback.thread_number == get_thread_number();
  });
}

bool wait_for_thread_callbacks() {
  return wait_for_callbacks(std::nullopt, [](const CallbackEntry& callback) {
    return callback.thread_number == get_thread_number();
  });
}

bool wait_for_group_callbacks(GroupId group, std::chrono::milliseconds timeout) {
  return wait_for_callbacks(timeout, [&](const CallbackEntry& callback) {
    return callback.origin.group == group && callback.origin.is_collective;
  });
}

void forget_pending_futures() {
  registry = new Registry;
  current_frame = nullptr;
}

}  // namespace spray::torch_backend
