#pragma once

#include <ATen/core/ivalue.h>

#include <chrono>
#include <memory>

#include "host/collectives/group.hpp"

// Ranks match collectives by their order, and a future's callback may call one. A callback runs in
// the thread that attaches it if the future is complete, and otherwise on a thread of its own, so
// ranks differ in that. These functions give every rank the order of the first case: a callback's
// collectives precede all that the attaching thread calls afterwards. See
// journal/collective-order.md.
namespace spray::torch_backend {

using GroupId = const void*;

// A future, from its creation until its callbacks have returned.
struct PendingFuture;

// `group` is null for a send or a receive. `future` must outlive run_callbacks.
std::shared_ptr<PendingFuture> add_pending_future(c10::ivalue::Future& future, GroupId group);

// Calls `complete_future`, which runs the callbacks and must not throw.
void run_callbacks(const std::shared_ptr<PendingFuture>& pending,
                   c10::function_ref<void()> complete_future) noexcept;

// Waits for the callbacks of the futures of `group`'s collectives, unless the caller is one of
// them. `timeout` applies to each running callback. The result is null, or else the cause of a
// failure.
[[nodiscard]] const char* wait_for_group_callbacks(GroupId group,
                                                   std::chrono::milliseconds timeout);

// Precedes a collective of `group`, and has the same result. It also waits for other callbacks, but
// only briefly, since those may depend on this collective. They may then call none on `group`. It
// sets `job.origin`, and `job.may_start` if another rank may have run such a callback already.
[[nodiscard]] const char* order_collective(GroupId group, std::chrono::milliseconds timeout,
                                           collectives::Job& job);

// Identifies a Python callback across the ranks: the hash of its code, and below that the number of
// the attachments of that code so far. It is 0 outside a callback.
using CallbackLabel = std::uint64_t;

struct CallbackContext {
  CallbackLabel label = 0;
  // That of its future, unless a callback of another group's future has attached it.
  GroupId group = nullptr;
};

// Precedes the attachment of a callback to any future. `future_group` is that of the collective
// whose future it is, or to whose future it is chained.
[[nodiscard]] CallbackContext record_attachment(std::uint32_t code_hash, GroupId future_group);

// Sets the context of the callback that this thread runs, and returns the previous one.
CallbackContext exchange_callback_context(CallbackContext context);

// Whether the caller is within run_callbacks.
[[nodiscard]] bool is_running_callbacks();

// For a forked child, which has none of the callbacks' threads.
void forget_pending_futures();

}  // namespace spray::torch_backend
