#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "host/attach/protocol.hpp"

namespace spray::attach {

// Determines the ProgramState of this process for all of its endpoints. A thread waits if it blocks
// for a completion, repeats calls that return nothing new, or sleeps in the kernel. A runnable
// thread does not wait, whether or not it has a processor. Thread-safe.
class ThreadMonitor {
  struct ThreadRecord;

 public:
  // A library can poll several times between a completion and the post that answers it.
  static constexpr std::uint32_t kMinIdleCallCount = 32;
  // The time on processors and disks after which a process that has not waited is
  // ProgramState::kComputing.
  static constexpr cluster::Seconds kMaxRunningTime{1};

  // Marks the calling thread as running for the duration of a library call, in which it can sleep
  // on a mutex or for a reply.
  class CallScope {
   public:
    explicit CallScope(ThreadMonitor& monitor);
    CallScope(const CallScope&) = delete;
    CallScope& operator=(const CallScope&) = delete;
    ~CallScope();

    // The call has posted a write or returns a completion.
    void record_work();
    // The call is an empty poll or reads the clock. Returns whether the thread is in a polling
    // loop.
    bool record_idle_call();
    // The rest of the call waits for a completion.
    void record_blocking();

   private:
    ThreadMonitor& monitor_;
    ThreadRecord& record_;
  };

  // Runs on the monitor's thread, and must not call the monitor.
  using StateHandler = std::function<void(ProgramState state)>;

  // Returns the monitor of this process, which lasts while it has an owner.
  static std::shared_ptr<ThreadMonitor> acquire_instance();

  ThreadMonitor();
  ThreadMonitor(const ThreadMonitor&) = delete;
  ThreadMonitor& operator=(const ThreadMonitor&) = delete;
  ~ThreadMonitor();

  // The calling thread belongs to the library, and does not affect the state.
  void exclude_thread();

  // Calls `handle_state` once the state is not kRunning. With `reports_running`, a call with
  // kRunning can precede that. Replaces the earlier request of `requester`.
  void request_state(const void* requester, bool reports_running, StateHandler handle_state);
  // No handler of `requester` runs after this call.
  void cancel_request(const void* requester);

 private:
  enum class ThreadPhase : std::uint8_t { kInProgram, kInCall, kBlocked, kExcluded };
  // Of a thread or the process, which has the maximum of its threads. kPolling: a polling loop has
  // not yet made kMinIdleCallCount calls since the latest request. kUninterruptible: it waits for a
  // disk or a lock of the kernel, which is part of a computation.
  enum class Activity : std::uint8_t { kWaiting, kPolling, kRunning, kUninterruptible };

  struct ThreadRecord {
    std::atomic<ThreadPhase> phase = ThreadPhase::kInProgram;
    // The request_count_ after which the thread made kMinIdleCallCount idle calls; 0 after work.
    std::atomic<std::uint64_t> idle_request_count = 0;
    // For the record's own thread: `idle_call_count` starts again with each request.
    std::uint64_t seen_request_count = 0;
    std::uint32_t idle_call_count = 0;

    // A thread's last write to its record is that of `phase`. Call before the record is freed.
    void acquire_writes() const { static_cast<void>(phase.load()); }
  };

  struct Request {
    bool reports_running;
    StateHandler handle_state;
  };

  ThreadRecord& get_thread_record();
  void request_scan();
  void run_thread();
  [[nodiscard]] Activity scan_threads();
  [[nodiscard]] Activity read_activity(pid_t thread_id) const;
  // `interval` is the time between scans.
  void answer_requests(Activity activity, cluster::Seconds interval);

  const pid_t process_id_;
  const std::uint64_t id_;  // Unlike the address, it is never reused.
  std::atomic<std::uint64_t> request_count_ = 1;

  std::mutex records_mutex_;
  std::map<pid_t, ThreadRecord> records_;

  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable state_change_;
  std::map<const void*, Request> requests_;
  std::optional<cluster::Seconds> running_start_;  // Processor time. None after a wait.
  bool is_scan_requested_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace spray::attach
