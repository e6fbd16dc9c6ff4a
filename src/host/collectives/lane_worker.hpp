#pragma once

#include <condition_variable>
#include <thread>

#include "host/collectives/schedule_runner.hpp"

namespace spray::collectives {

// kClose waits until the peers have their last acknowledgements.
enum class StopKind : std::uint8_t { kNone, kClose, kAbort };

// Runs one share of a group's large collectives, on an endpoint and a thread of its own. One thread
// receives for an endpoint, and is the limit of its rate.
class LaneWorker {
 public:
  LaneWorker(int rank, Share share, const messaging::EndpointSettings& settings,
             const NameExchange& exchange_names);
  LaneWorker(const LaneWorker&) = delete;
  LaneWorker& operator=(const LaneWorker&) = delete;
  ~LaneWorker() { join_thread(); }

  // Requires is_finished. It has no effect if the share of `schedule` is empty.
  void start_collective(const Schedule& schedule, std::uint64_t first_tag);

  // Rethrows the error that has ended the thread.
  [[nodiscard]] bool is_finished();

  // Makes the thread close the endpoint, and does not wait for that. The first request counts.
  void request_stop(StopKind kind);

  // See GroupEndpoint. Any thread may call it.
  void shorten_close() noexcept { peers_.endpoint.shorten_close(); }

  // Requests a close, and returns when the endpoint is closed. The result is the thread's error, or
  // null.
  std::exception_ptr join_thread();

 private:
  [[nodiscard]] bool is_stopping() const { return stop_kind_ != StopKind::kNone; }
  void run_thread();
  void run_collective();

  Peers peers_;
  Share share_;
  ScheduleRunner runner_{peers_};  // Belongs to the thread while `is_running_`.

  std::mutex mutex_;  // Guards the next two members, and the change of the third.
  bool is_running_ = false;
  std::exception_ptr error_;
  std::atomic<StopKind> stop_kind_ = StopKind::kNone;
  std::condition_variable state_change_;
  std::thread thread_;
};

}  // namespace spray::collectives
