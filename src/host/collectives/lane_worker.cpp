#include "host/collectives/lane_worker.hpp"

#include "host/backend/library_thread.hpp"
#include "host/collectives/poll_pacer.hpp"

namespace spray::collectives {

LaneWorker::LaneWorker(int rank, Share share, const messaging::EndpointSettings& settings,
                       const NameExchange& exchange_names)
    : peers_(rank, settings, exchange_names),
      share_(share),
      thread_(backend::start_library_thread("spray-lanes", [this] { run_thread(); })) {}

std::exception_ptr LaneWorker::join_thread() {
  request_stop(StopKind::kClose);
  if (thread_.joinable()) {
    thread_.join();
  }
  return error_;
}

void LaneWorker::start_collective(const Schedule& schedule, std::uint64_t first_tag) {
  if (share_.find_next_lane(schedule, 0) == schedule.lane_count) {
    return;
  }
  const std::lock_guard lock(mutex_);
  runner_.start_schedule(schedule, first_tag, share_);
  is_running_ = true;
  state_change_.notify_one();
}

bool LaneWorker::is_finished() {
  const std::lock_guard lock(mutex_);
  if (error_) {
    std::rethrow_exception(error_);
  }
  return !is_running_;
}

void LaneWorker::request_stop(StopKind kind) {
  const std::lock_guard lock(mutex_);
  if (!is_stopping()) {
    stop_kind_ = kind;
  }
  state_change_.notify_one();
}

void LaneWorker::run_thread() {
  try {
    while (!is_stopping()) {
      run_collective();
    }
  } catch (...) {
    const std::lock_guard lock(mutex_);
    error_ = std::current_exception();
  }
  if (stop_kind_ == StopKind::kClose) {
    peers_.endpoint.close_group("the group is closed");
  } else {
    peers_.endpoint.fail_group("the group has failed");
  }
}

void LaneWorker::run_collective() {
  std::unique_lock lock(mutex_);
  state_change_.wait(lock, [this] { return is_running_ || is_stopping(); });
  lock.unlock();
  for (PollPacer pacer; !is_stopping();) {
    const bool has_advanced = runner_.advance_lanes();
    if (runner_.is_finished()) {
      lock.lock();
      is_running_ = false;
      return;
    }
    peers_.endpoint.make_progress(pacer.select_timeout(has_advanced));
  }
}

}  // namespace spray::collectives
