#pragma once

#include <ATen/core/ivalue.h>

#include <chrono>
#include <memory>

// Ranks match collectives by their order, and a future's callback may call one. A callback runs in
// the thread that attaches it if the future is complete, and otherwise on a thread of its own, so
// ranks differ in that. These functions give every rank the order of the first case: a callback's
// collectives precede all that the attaching thread calls afterwards. See
// journal/collective-order.md.
namespace spray::torch_backend {

// A collective's future, from its creation until its callbacks have returned.
struct PendingFuture;

// The calling thread is the one that attaches the callbacks. `future` must outlive run_callbacks.
std::shared_ptr<PendingFuture> add_pending_future(c10::ivalue::Future& future);

// Calls `complete_future`, which runs the callbacks and must not throw.
void run_callbacks(const std::shared_ptr<PendingFuture>& pending,
                   c10::function_ref<void()> complete_future) noexcept;

// Waits for the callbacks that precede the calling thread's next collective. The result is null, or
// else the reason why that collective has no order. `timeout` applies to each running callback.
[[nodiscard]] const char* wait_for_earlier_callbacks(std::chrono::milliseconds timeout);

// For a forked child, which has none of the callbacks' threads.
void forget_pending_futures();

}  // namespace spray::torch_backend
