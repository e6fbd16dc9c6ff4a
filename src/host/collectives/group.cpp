#include "host/collectives/group.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/hash.hpp"
#include "host/backend/library_thread.hpp"
#include "host/collectives/poll_pacer.hpp"

namespace spray::collectives {
namespace {

// The upper half of a tag is 0 for a send, and otherwise numbers the phases of the collectives.
constexpr std::uint64_t make_collective_tag(std::uint64_t phase_number) {
  return (phase_number % UINT32_MAX + 1) << 32;
}

std::exception_ptr make_job_error(const Job& job, const std::string& cause) {
  return std::make_exception_ptr(
      messaging::GroupError(fmt::format("spray: {} has failed: {}", job.name, cause)));
}

// An error on one thread fails the peers, whose failure can reach another thread first.
std::string select_cause(std::span<const std::exception_ptr> errors) {
  std::optional<std::string> peer_failure;
  for (const std::exception_ptr& pointer : errors) {
    try {
      std::rethrow_exception(pointer);
    } catch (const messaging::PeerError& error) {
      peer_failure = peer_failure.value_or(error.what());
    } catch (const std::exception& error) {
      return error.what();
    }
  }
  return peer_failure.value();
}

}  // namespace

Group::Group(int rank, std::size_t thread_count, const messaging::EndpointSettings& settings,
             const NameExchange& exchange_names)
    : peers_(rank, settings, exchange_names), share_{0, thread_count} {
  for (std::size_t index = 1; index < thread_count; ++index) {
    workers_.emplace_back(rank, Share{index, thread_count}, settings, exchange_names);
  }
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
  std::vector<std::exception_ptr> errors;
  try {
    run_jobs();
  } catch (const std::exception&) {
    errors.push_back(std::current_exception());
  }
  std::ranges::for_each(workers_, &LaneWorker::request_abort);
  peers_.endpoint.fail_group({});
  for (LaneWorker& worker : workers_) {
    if (std::exception_ptr error = worker.join_thread()) {
      errors.push_back(std::move(error));
    }
  }
  fail_jobs(select_cause(errors));
}

void Group::run_jobs() {
  for (PollPacer pacer;;) {
    std::unique_lock lock(mutex_);
    state_change_.wait(lock,
                       [this] { return has_job() || !submitted_jobs_.empty() || abort_cause_; });
    if (abort_cause_) {
      throw messaging::GroupError(*abort_cause_);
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
    const std::chrono::nanoseconds timeout = pacer.select_timeout(has_advanced);
    if (has_job()) {
      peers_.endpoint.make_progress(timeout);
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
  while (is_phase_finished(running)) {
    if (running.phase_index == job.phases.size()) {
      finish_job(job, nullptr);
      running.job.reset();
      running.phase_index = 0;
      return true;
    }
    start_phase(running);
    has_advanced |= running.runner.advance_lanes();
  }
  if (!has_advanced && job.timeout && Clock::now() - running.start_time > *job.timeout) {
    const int rank = running.runner.find_awaited_rank();
    throw messaging::GroupError(fmt::format(
        "{} has waited{} until its timeout of {} ms", job.name,
        rank == kAnyRank ? "" : fmt::format(" for rank {}", rank), job.timeout->count()));
  }
  return has_advanced;
}

void Group::start_phase(RunningJob& running) {
  const Job& job = *running.job;
  Schedule schedule = job.phases[running.phase_index++]();
  if (job.tag) {
    running.runner.start_schedule(std::move(schedule), *job.tag, std::nullopt);
    return;
  }
  for (const char character : job.name) {
    schedule.signature = mix_bits(schedule.signature + character);
  }
  const std::uint64_t first_tag = make_collective_tag(phase_count_++);
  for (LaneWorker& worker : workers_) {
    worker.start_collective(schedule, first_tag);
  }
  running.runner.start_schedule(std::move(schedule), first_tag, share_);
}

// Every worker is asked, so that its error ends the wait for the others.
bool Group::is_phase_finished(const RunningJob& running) {
  const bool have_workers_finished =
      running.job->tag ||
      std::ranges::count_if(workers_, &LaneWorker::is_finished) == std::ssize(workers_);
  return have_workers_finished && running.runner.is_finished();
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
