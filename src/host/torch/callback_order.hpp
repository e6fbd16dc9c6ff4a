#pragma once

#include <ATen/core/ivalue.h>

#include <chrono>
#include <memory>
#include <optional>

// Ranks match collectives by their order, and a future's callback may call one. A callback runs in
// the thread that attaches it if the future is complete, and otherwise on a thread of its own, so
// ranks differ in that. These functions give every rank the order of the first case: a collective
// waits for each earlier callback that can call one. spray_torch/callbacks.py reports the Python
// callbacks. See journal/collective-order.md.
namespace spray::torch_backend {

using GroupId = const void*;

// The operation that completes a future.
struct FutureOrigin {
  GroupId group = nullptr;
  bool is_collective = false;
  std::chrono::milliseconds timeout{0};
};

// A callback that can call a collective, from its attachment until it returns or is destroyed.
struct PendingCallback;

// Precedes complete_pending_future, which `future` must outlive.
void add_pending_future(c10::ivalue::Future& future, const FutureOrigin& origin);
// Calls `complete_future`, which runs the callbacks and must not throw.
void complete_pending_future(c10::ivalue::Future& future,
                             c10::function_ref<void()> complete_future) noexcept;

// Precedes each attachment from Python. Any further callback of `future` is native code, and is
// assumed to call a collective. Returns nothing unless `future` is pending.
std::optional<FutureOrigin> count_attachment(c10::ivalue::Future& future);

std::shared_ptr<PendingCallback> add_pending_callback(const FutureOrigin& origin);
// Calls `function`, whose collectives and attachments take the position of `callback`.
void run_pending_callback(PendingCallback& callback, c10::function_ref<void()> function);

// False in a callback that has no PendingCallback, on a thread of the back end.
[[nodiscard]] bool is_caller_ordered();

// These wait for callbacks that precede the caller, and return false once one has taken `timeout`.

// Those that the caller's thread has attached, and those on futures of `group`.
[[nodiscard]] bool wait_for_earlier_callbacks(GroupId group, std::chrono::milliseconds timeout);
// Those that the caller's thread has attached, each with the timeout of its origin.
[[nodiscard]] bool wait_for_thread_callbacks();
// Those on futures of the collectives of `group`.
[[nodiscard]] bool wait_for_group_callbacks(GroupId group, std::chrono::milliseconds timeout);

// For a forked child, which has none of the callbacks' threads.
void forget_pending_futures();

}  // namespace spray::torch_backend
