#include "host/collectives/group.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/hash.hpp"
#include "host/backend/library_thread.hpp"
#include "host/collectives/poll_pacer.hpp"

namespace spray::collectives {
namespace {

// Of the check whether a receive from any rank can still get a message.
constexpr std::chrono::milliseconds kPeerCheckPeriod{250};

// The upper half of a tag is 0 for a send, and otherwise numbers the phases of the collectives.
constexpr std::uint64_t make_collective_tag(std::uint64_t phase_number) {
  return (phase_number % UINT32_MAX + 1) << 32;
}

// No collective has this many lanes.
constexpr std::uint64_t kOriginTagOffset = UINT32_MAX - 1;

// Returns `failure` if there is no memory for the message.
std::exception_ptr make_job_error(const Job& job, const std::exception_ptr& failure) noexcept try {
  try {
    std::rethrow_exception(failure);
  } catch (const std::exception& error) {
    return std::make_exception_ptr(
        messaging::GroupError(fmt::format("spray: {} has failed: {}", job.name, error.what())));
  }
} catch (...) {
  return failure;
}

bool is_peer_error(const std::exception_ptr& failure) noexcept try {
  std::rethrow_exception(failure);
} catch (const messaging::PeerError&) {
  return true;
} catch (...) {
  return false;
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
  {
    const std::lock_guard lock(mutex_);
    stop_kind_ = std::max(stop_kind_, StopKind::kClose);
  }
  state_change_.notify_all();
  thread_.join();
}

void Group::submit_job(Job job) {
  std::unique_lock lock(mutex_);
  if (failure_) {
    lock.unlock();
    job.finish(make_job_error(job, failure_));
    return;
  }
  const Job& submitted_job = submitted_jobs_.emplace_back(std::move(job));
  collective_count_ += submitted_job.tag ? 0 : 1;
  lock.unlock();
  state_change_.notify_all();
}

void Group::wait_for_collectives() {
  std::unique_lock lock(mutex_);
  state_change_.wait(lock, [this] { return collective_count_ == 0; });
}

void Group::stop_group(StopKind kind, std::string cause) {
  if (kind == StopKind::kAbort) {
    peers_.endpoint.shorten_close();
    std::ranges::for_each(workers_, &LaneWorker::shorten_close);
  }
  std::unique_lock lock(mutex_);
  if (stop_kind_ == StopKind::kNone) {
    stop_kind_ = kind;
    stop_cause_ = std::move(cause);
  }
  state_change_.notify_all();
  state_change_.wait(lock, [this] { return is_closed_; });
}

// Nothing after the exception needs memory.
void Group::run_thread() {
  std::exception_ptr failure;
  StopKind stop_kind = StopKind::kAbort;
  try {
    stop_kind = run_jobs();
    throw messaging::GroupError(stop_cause_);  // It no longer changes.
  } catch (...) {
    failure = std::current_exception();
  }
  for (LaneWorker& worker : workers_) {
    worker.request_stop(stop_kind);
  }
  if (stop_kind == StopKind::kClose) {
    peers_.endpoint.close_group("the group is closed");
  } else {
    peers_.endpoint.fail_group(failure);
  }
  for (LaneWorker& worker : workers_) {
    // An error on one thread fails the peers, whose failure can reach another thread first.
    const std::exception_ptr error = worker.join_thread();
    if (error && is_peer_error(failure) && !is_peer_error(error)) {
      failure = error;
    }
  }
  fail_jobs(failure);
}

StopKind Group::run_jobs() {
  for (PollPacer pacer;;) {
    std::unique_lock lock(mutex_);
    state_change_.wait(lock, [this] {
      return has_job() || !submitted_jobs_.empty() || stop_kind_ != StopKind::kNone;
    });
    if (stop_kind_ != StopKind::kNone) {
      return stop_kind_;
    }
    bool has_advanced = !submitted_jobs_.empty();
    while (!submitted_jobs_.empty()) {
      if (submitted_jobs_.front().tag) {
        RunningJob& transfer = transfers_.emplace_back(peers_);
        transfer.job = std::move(submitted_jobs_.front());
        transfer.start_time = Clock::now();
        submitted_jobs_.pop_front();
      } else {
        waiting_collectives_.splice(waiting_collectives_.end(), submitted_jobs_,
                                    submitted_jobs_.begin());
      }
    }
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
    start_next_collective();
  }
  bool has_advanced = collective_.job && advance_job(collective_);
  if (collective_.job) {
    origin_exchange_.advance_exchange();
  }
  for (RunningJob& transfer : transfers_) {
    has_advanced |= advance_job(transfer);
  }
  transfers_.remove_if([](const RunningJob& transfer) { return !transfer.job; });
  return has_advanced;
}

void Group::start_next_collective() {
  const Job& job = collective_.job.emplace(std::move(waiting_collectives_.front()));
  waiting_collectives_.pop_front();
  collective_.start_time = Clock::now();
  origin_exchange_.start_collective(make_collective_tag(phase_count_) + kOriginTagOffset,
                                    job.origin);
  if (job.may_start) {
    origin_exchange_.start_queries();
  }
}

bool Group::may_start_job(Job& job) {
  if (job.may_start && origin_exchange_.find_awaited_rank() == kAnyRank &&
      job.may_start(origin_exchange_.get_origins())) {
    job.may_start = nullptr;
  }
  return !job.may_start;
}

bool Group::advance_job(RunningJob& running) {
  Job& job = *running.job;
  if (!may_start_job(job)) {
    check_waiting_job(running);
    return false;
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
  if (!has_advanced) {
    check_waiting_job(running);
  }
  return has_advanced;
}

void Group::check_waiting_job(const RunningJob& running) {
  const Job& job = *running.job;
  const int rank =
      job.may_start ? origin_exchange_.find_awaited_rank() : running.runner.find_awaited_rank();
  if (job.timeout && Clock::now() - running.start_time > *job.timeout) {
    throw messaging::GroupError(fmt::format(
        "{} has waited{} until its timeout of {} ms", job.name,
        rank == kAnyRank ? "" : fmt::format(" for rank {}", rank), job.timeout->count()));
  }
  if (!job.tag || rank != kAnyRank) {
    return;
  }
  const Clock::time_point now = Clock::now();
  if (now > std::max(next_peer_check_time_, running.start_time + kPeerCheckPeriod)) {
    next_peer_check_time_ = now + kPeerCheckPeriod;
    // The check polls, which can deliver the last message of a peer.
    if (have_all_peers_ended() && running.runner.is_receiving()) {
      throw messaging::PeerError("a receive from any rank waits, but every other rank has ended");
    }
  }
}

// It asks for every peer, so that their ends are detected at the same time.
bool Group::have_all_peers_ended() {
  const auto has_ended = [this](const messaging::Name& name) {
    return name != peers_.endpoint.get_name() && peers_.endpoint.has_peer_ended(name);
  };
  const std::ptrdiff_t peer_count = std::ssize(peers_.names) - 1;
  return peer_count != 0 && std::ranges::count_if(peers_.names, has_ended) == peer_count;
}

void Group::start_phase(RunningJob& running) {
  const Job& job = *running.job;
  Schedule schedule = job.phases[running.phase_index++]();
  if (job.tag) {
    running.runner.start_schedule(std::move(schedule), *job.tag, std::nullopt);
    return;
  }
  // The phases of one collective must not match those of several.
  schedule.signature = hash_values(schedule.signature, running.phase_index, job.phases.size());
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

void Group::fail_jobs(const std::exception_ptr& failure) {
  std::unique_lock lock(mutex_);
  failure_ = failure;
  waiting_collectives_.splice(waiting_collectives_.end(), submitted_jobs_);
  lock.unlock();
  const auto fail_job = [&](Job job) { finish_job(job, make_job_error(job, failure)); };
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
  lock.lock();
  is_closed_ = true;
  state_change_.notify_all();
}

}  // namespace spray::collectives
