#include "host/collectives/group.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/hash.hpp"
#include "host/backend/library_thread.hpp"

namespace spray::collectives {
namespace {

// A job that is submitted during a poll waits for its end, so a poll lasts a fraction of the time
// since the last step, within these bounds.
constexpr std::chrono::nanoseconds kMinPollTime = std::chrono::microseconds{20};
constexpr std::chrono::nanoseconds kMaxPollTime = std::chrono::milliseconds{1};

// The upper half of a tag is 0 for a send, and otherwise numbers the phases of the collectives.
constexpr std::uint64_t make_collective_tag(std::uint64_t phase_number) {
  return (phase_number % UINT32_MAX + 1) << 32;
}

std::exception_ptr make_job_error(const Job& job, const std::string& cause) {
  return std::make_exception_ptr(
      messaging::GroupError(fmt::format("spray: {} has failed: {}", job.name, cause)));
}

}  // namespace

Group::Group(int rank, const messaging::EndpointSettings& settings,
             const NameExchange& exchange_names)
    : endpoint_(settings), peers_{endpoint_, exchange_names(endpoint_.get_name()), rank} {
  thread_ = backend::start_library_thread("spray-group", [this] { run_thread(); });
}

Group::~Group() {
  abort_group("the group was destroyed");
  thread_.join();
}

void Group::submit_job(Job job) {
  std::unique_lock lock(mutex_);
  if (is_closed_) {
    lock.unlock();
    job.finish(make_job_error(job, *abort_cause_));
    return;
  }
  collective_count_ += job.tag ? 0 : 1;
  submitted_jobs_.push_back(std::move(job));
  lock.unlock();
  state_change_.notify_all();
}

void Group::wait_for_collectives() {
  std::unique_lock lock(mutex_);
  state_change_.wait(lock, [this] { return collective_count_ == 0; });
}

void Group::abort_group(const std::string& cause) {
  std::unique_lock lock(mutex_);
  abort_cause_ = abort_cause_.value_or(cause);
  state_change_.notify_all();
  state_change_.wait(lock, [this] { return is_closed_; });
}

void Group::run_thread() {
  std::string cause;
  try {
    cause = run_jobs();
  } catch (const std::exception& error) {
    cause = error.what();
  }
  endpoint_.fail_group(cause);
  fail_jobs(cause);
}

std::string Group::run_jobs() {
  for (auto step_time = Clock::now();;) {
    std::unique_lock lock(mutex_);
    state_change_.wait(lock,
                       [this] { return has_job() || !submitted_jobs_.empty() || abort_cause_; });
    if (abort_cause_) {
      return *abort_cause_;
    }
    bool has_advanced = !submitted_jobs_.empty();
    for (Job& job : submitted_jobs_) {
      if (job.tag) {
        transfers_.emplace_back(peers_).job = std::move(job);
      } else {
        waiting_collectives_.push_back(std::move(job));
      }
    }
    submitted_jobs_.clear();
    lock.unlock();

    has_advanced |= advance_jobs();
    const auto now = Clock::now();
    step_time = has_advanced ? now : step_time;
    if (has_job()) {
      endpoint_.make_progress(has_advanced
                                  ? std::chrono::nanoseconds{}
                                  : std::clamp<std::chrono::nanoseconds>(
                                        (now - step_time) / 4, kMinPollTime, kMaxPollTime));
    }
  }
}

bool Group::advance_jobs() {
  if (!collective_.job && !waiting_collectives_.empty()) {
    collective_.job = std::move(waiting_collectives_.front());
    waiting_collectives_.pop_front();
  }
  bool has_advanced = collective_.job && advance_job(collective_);
  for (RunningJob& transfer : transfers_) {
    has_advanced |= advance_job(transfer);
  }
  transfers_.remove_if([](const RunningJob& transfer) { return !transfer.job; });
  return has_advanced;
}

bool Group::advance_job(RunningJob& running) {
  Job& job = *running.job;
  if (running.phase_index == 0) {
    running.start_time = Clock::now();
  }
  bool has_advanced = running.runner.advance_lanes();
  while (running.runner.is_finished()) {
    if (running.phase_index == job.phases.size()) {
      finish_job(job, nullptr);
      running.job.reset();
      running.phase_index = 0;
      return true;
    }
    Schedule schedule = job.phases[running.phase_index++]();
    for (const char character : job.name) {
      schedule.signature = mix_bits(schedule.signature + character);
    }
    running.runner.start_schedule(
        std::move(schedule), job.tag ? *job.tag : make_collective_tag(phase_count_++), !job.tag);
    has_advanced |= running.runner.advance_lanes();
  }
  if (!has_advanced && job.timeout && Clock::now() - running.start_time > *job.timeout) {
    throw messaging::GroupError(fmt::format("{} has waited for rank {} until its timeout of {} ms",
                                            job.name, running.runner.find_awaited_rank(),
                                            job.timeout->count()));
  }
  return has_advanced;
}

void Group::finish_job(Job& job, const std::exception_ptr& error) {
  job.finish(error);
  const std::lock_guard lock(mutex_);
  collective_count_ -= job.tag ? 0 : 1;
  if (collective_count_ == 0) {
    state_change_.notify_all();
  }
}

void Group::fail_jobs(const std::string& cause) {
  const auto fail_job = [&](Job job) { finish_job(job, make_job_error(job, cause)); };
  if (collective_.job) {
    fail_job(std::move(*collective_.job));
  }
  for (RunningJob& transfer : transfers_) {
    if (transfer.job) {
      fail_job(std::move(*transfer.job));
    }
  }
  for (Job& job : waiting_collectives_) {
    fail_job(std::move(job));
  }
  std::unique_lock lock(mutex_);
  while (!submitted_jobs_.empty()) {
    std::vector<Job> jobs = std::exchange(submitted_jobs_, {});
    lock.unlock();
    for (Job& job : jobs) {
      fail_job(std::move(job));
    }
    lock.lock();
  }
  abort_cause_ = cause;
  is_closed_ = true;
  state_change_.notify_all();
}

}  // namespace spray::collectives
