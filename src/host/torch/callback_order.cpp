#include "host/torch/callback_order.hpp"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {

using c10::ivalue::Future;
using FutureList = std::list<std::shared_ptr<PendingFuture>>;

struct PendingFuture {
  Future* future = nullptr;
  GroupId group = nullptr;
  std::thread::id creator = std::this_thread::get_id();
  bool is_running = false;
  bool has_finished = false;
  GroupId requested_group = nullptr;   // While the callbacks wait to call a collective on it.
  std::set<GroupId> ordered_groups;    // Those on which the callbacks have called a collective.
  std::set<GroupId> unordered_groups;  // Those on which a collective has passed the callbacks.
  // The registry's `attachment_count` when a collective of each group last passed the callbacks.
  std::map<GroupId, std::uint64_t> passed_attachment_counts;
  std::shared_ptr<PendingFuture> parent;  // Null unless a callback that still runs has created it.
  FutureList children;
  FutureList::iterator position;  // Among the parent's children, or else in `root_futures`.
};

namespace {

using FuturePredicate = c10::function_ref<bool(const PendingFuture&)>;

// The wait for a callback that need not precede the collective, and may depend on it.
constexpr std::chrono::seconds kOptionalWaitTimeout{1};

constexpr int kCodeHashShift = 32;  // In a CallbackLabel.
// In the label of a collective's origin, if the callback's future is of that collective's group.
constexpr CallbackLabel kOwnFutureFlag = CallbackLabel{1} << (kCodeHashShift - 1);

constexpr const char* kTimeoutCause =
    "a collective has waited for the callback of an earlier future until its timeout";
constexpr const char* kUnorderedCause =
    "a future's callback calls a collective in an order that can differ between the ranks; wait "
    "for "
    "that callback before the group's next collective, and before you attach another such callback";

// It outlives `main`.
struct Registry {
  std::mutex mutex;  // Guards every PendingFuture.
  std::condition_variable state_change;
  FutureList root_futures;
  std::uint64_t attachment_count = 0;
  std::map<std::uint32_t, std::uint32_t> attachment_counts_by_code;
};
Registry* registry = new Registry;

thread_local std::shared_ptr<PendingFuture> running_future;
thread_local CallbackContext running_context;

// The callbacks that a collective is the first of its group to pass.
struct PassedCallbacks {
  FutureList futures;
  bool has_wait_expired = false;
};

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

FutureList& get_children(const std::shared_ptr<PendingFuture>& parent) {
  return parent ? parent->children : registry->root_futures;
}

bool may_call_collective(const PendingFuture& pending) {
  return pending.is_running || has_callbacks(*pending.future);
}

void mark_unordered(PendingFuture& pending, GroupId group) {
  pending.unordered_groups.insert(group);
  for (const std::shared_ptr<PendingFuture>& child : pending.children) {
    mark_unordered(*child, group);
  }
}

// The waits of one caller for the children of `parent`, except for `self`.
class CallbackWait {
 public:
  CallbackWait(std::unique_lock<std::mutex>& lock, std::shared_ptr<PendingFuture> parent,
               const PendingFuture* self = nullptr)
      : lock_(lock), parent_(std::move(parent)), self_(self) {}

  // Returns false at the timeout, which does not apply to an unfinished job, since that has its
  // own.
  bool wait_for_required(std::chrono::milliseconds timeout, FuturePredicate is_required) {
    while (const std::shared_ptr<PendingFuture> pending = find_future(is_required)) {
      const bool was_running = pending->is_running;
      if (!registry->state_change.wait_for(lock_, timeout,
                                           [&] {
                                             return find_future(is_required) != pending ||
                                                    pending->is_running != was_running;
                                           }) &&
          was_running) {
        return false;
      }
    }
    return true;
  }

  // Afterwards the remaining callbacks may call no collective on `group`.
  bool wait_and_pass(GroupId group, std::chrono::milliseconds timeout, FuturePredicate is_required,
                     FuturePredicate is_optional, PassedCallbacks& passed) {
    const auto has_optional = [&] {
      return find_future([&](const PendingFuture& pending) {
               return !pending.unordered_groups.contains(group) && is_optional(pending);
             }) != nullptr;
    };
    // Either wait can leave new futures of both kinds.
    for (bool has_expired = false;;) {
      if (!wait_for_required(timeout, is_required)) {
        return false;
      }
      if (has_expired || !has_optional()) {
        break;
      }
      has_expired =
          !registry->state_change.wait_for(lock_, kOptionalWaitTimeout, std::not_fn(has_optional));
      passed.has_wait_expired |= has_expired;
    }
    for (const std::shared_ptr<PendingFuture>& pending : get_children(parent_)) {
      if (pending.get() != self_ && may_call_collective(*pending)) {
        mark_unordered(*pending, group);
        // A callback can be chained to a passed one at any time.
        const std::uint64_t count = registry->attachment_count + 1;
        if (pending->requested_group == nullptr &&
            std::exchange(pending->passed_attachment_counts[group], count) != count) {
          passed.futures.push_back(pending);
        }
      }
    }
    return true;
  }

 private:
  [[nodiscard]] std::shared_ptr<PendingFuture> find_future(FuturePredicate predicate) const {
    for (const std::shared_ptr<PendingFuture>& pending : get_children(parent_)) {
      if (pending.get() != self_ && predicate(*pending) && may_call_collective(*pending)) {
        return pending;
      }
    }
    return nullptr;
  }

  std::unique_lock<std::mutex>& lock_;
  std::shared_ptr<PendingFuture> parent_;
  const PendingFuture* self_;
};

// Precedes each collective of `pending`'s callbacks, to which more can be chained at any time.
// Nothing shows whether they were attached before those of its siblings, so only one of the two may
// call a collective, unless each uses its future's own group.
const char* request_order(std::unique_lock<std::mutex>& lock, PendingFuture& pending, GroupId group,
                          std::chrono::milliseconds timeout, PassedCallbacks& passed) {
  for (const std::shared_ptr<PendingFuture>& other : get_children(pending.parent)) {
    const bool are_separate =
        group == pending.group && other->requested_group == other->group && other->group != group;
    if (other.get() != &pending && other->requested_group != nullptr && !are_separate) {
      mark_unordered(*other, other->requested_group);
      mark_unordered(pending, group);
    }
  }
  pending.requested_group = group;
  registry->state_change.notify_all();
  const auto is_possible = [&] { return !pending.unordered_groups.contains(group); };
  const bool has_returned =
      CallbackWait(lock, pending.parent, &pending)
          .wait_and_pass(
              group, timeout,
              [&](const PendingFuture& other) {
                return is_possible() && (other.ordered_groups.contains(group) ||
                                         (other.group == group && !other.is_running));
              },
              [&](const PendingFuture& other) {
                return is_possible() && other.creator == pending.creator &&
                       other.requested_group == nullptr;
              },
              passed);
  pending.requested_group = nullptr;
  if (!has_returned || !is_possible()) {
    return has_returned ? kUnorderedCause : kTimeoutCause;
  }
  pending.ordered_groups.insert(group);
  return nullptr;
}

// Job::may_start of a collective with `label`. A rank that calls from another callback may be in
// one of the passed ones. A rank may also have called directly, after it has sent the message that
// such a callback waits for, so the optional wait counts from the last rank's call.
bool may_pass_callbacks(const PassedCallbacks& passed, GroupId group, CallbackLabel label,
                        std::span<const collectives::CallOrigin> origins) {
  // Concurrent threads can attach the same code in another order on each rank.
  const int ignored_bit_count = passed.has_wait_expired ? 0 : kCodeHashShift;
  // Only another callback can pass one of the group's own futures.
  const bool has_passed_own_future =
      std::ranges::count(passed.futures, group, &PendingFuture::group) != 0;
  bool has_recent_call = false;
  for (const collectives::CallOrigin& origin : origins) {
    const bool may_be_passed =
        origin.label != 0 && (has_passed_own_future || (origin.label & kOwnFutureFlag) == 0);
    if (may_be_passed && (origin.label ^ label) >> ignored_bit_count != 0) {
      throw messaging::GroupError(kUnorderedCause);
    }
    has_recent_call |= std::chrono::steady_clock::now() < origin.time + kOptionalWaitTimeout;
  }
  const std::lock_guard lock(registry->mutex);
  return !passed.has_wait_expired || !has_recent_call ||
         std::ranges::all_of(passed.futures, &PendingFuture::has_finished);
}

}  // namespace

std::shared_ptr<PendingFuture> add_pending_future(Future& future, GroupId group) {
  auto pending = std::make_shared<PendingFuture>();
  pending->future = &future;
  pending->group = group;
  pending->parent = running_future;
  const std::lock_guard lock(registry->mutex);
  if (running_future) {
    pending->unordered_groups = running_future->unordered_groups;
  }
  FutureList& futures = get_children(running_future);
  pending->position = futures.insert(futures.end(), pending);
  return pending;
}

void run_callbacks(const std::shared_ptr<PendingFuture>& pending,
                   c10::function_ref<void()> complete_future) noexcept {
  std::unique_lock lock(registry->mutex);
  pending->is_running = true;
  registry->state_change.notify_all();
  lock.unlock();
  std::shared_ptr<PendingFuture> outer_future = std::exchange(running_future, pending);
  complete_future();
  running_future = std::move(outer_future);
  lock.lock();
  // The futures that the callbacks have left take their position.
  for (const std::shared_ptr<PendingFuture>& child : pending->children) {
    child->parent = pending->parent;
    child->creator = pending->creator;
  }
  FutureList& futures = get_children(pending->parent);
  futures.splice(pending->position, pending->children);
  futures.erase(pending->position);
  pending->parent.reset();
  pending->has_finished = true;
  registry->state_change.notify_all();
}

const char* wait_for_group_callbacks(GroupId group, std::chrono::milliseconds timeout) {
  const InterpreterLockRelease release;
  std::unique_lock lock(registry->mutex);
  const auto is_required = [&](const PendingFuture& pending) { return pending.group == group; };
  return CallbackWait(lock, running_future).wait_for_required(timeout, is_required) ? nullptr
                                                                                    : kTimeoutCause;
}

const char* order_collective(GroupId group, std::chrono::milliseconds timeout,
                             collectives::Job& job) {
  const InterpreterLockRelease release;
  std::unique_lock lock(registry->mutex);
  PassedCallbacks passed;
  for (std::shared_ptr<PendingFuture> pending = running_future; pending;
       pending = pending->parent) {
    if (pending->unordered_groups.contains(group)) {
      return kUnorderedCause;
    }
    if (const char* cause = request_order(lock, *pending, group, timeout, passed)) {
      return cause;
    }
  }
  const bool has_returned =
      CallbackWait(lock, running_future)
          .wait_and_pass(
              group, timeout,
              [&](const PendingFuture& other) {
                return other.group == group || other.ordered_groups.contains(group);
              },
              [&](const PendingFuture& other) {
                return other.group != group && other.creator == std::this_thread::get_id();
              },
              passed);
  const CallbackLabel label =
      running_context.label | (running_context.group == group ? kOwnFutureFlag : 0);
  job.origin = {label, std::chrono::steady_clock::now()};
  if (passed.has_wait_expired) {
    job.origin.time -= kOptionalWaitTimeout;
  }
  if (!passed.futures.empty()) {
    job.may_start = std::bind_front(may_pass_callbacks, std::move(passed), group, label);
  }
  return has_returned ? nullptr : kTimeoutCause;
}

CallbackContext record_attachment(std::uint32_t code_hash, GroupId future_group) {
  // A rank can have passed the callback that attaches this one.
  const bool keeps_group = running_context.label == 0 || running_context.group == future_group;
  const std::lock_guard lock(registry->mutex);
  ++registry->attachment_count;
  const std::uint32_t count = ++registry->attachment_counts_by_code[code_hash];
  return {CallbackLabel{code_hash} << kCodeHashShift | count % kOwnFutureFlag,
          keeps_group ? future_group : nullptr};
}

CallbackContext exchange_callback_context(CallbackContext context) {
  return std::exchange(running_context, context);
}

bool is_running_callbacks() { return running_future != nullptr; }

void forget_pending_futures() {
  registry = new Registry;
  running_future.reset();
}

}  // namespace spray::torch_backend
