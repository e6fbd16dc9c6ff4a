#include "host/attach/thread_monitor.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <string_view>
#include <utility>

#include "host/backend/library_thread.hpp"

namespace spray::attach {
namespace {

// Nothing signals that a thread has gone to sleep outside the library, so the scans repeat.
constexpr std::chrono::microseconds kMinScanInterval{50};
constexpr std::chrono::microseconds kMaxScanInterval{10'000};

constexpr const char* kTaskDirectory = "/proc/self/task";

// Unlike gettid, this is the id in the PID namespace of /proc.
pid_t read_thread_id() {
  return std::stoi(std::filesystem::read_symlink("/proc/thread-self").filename());
}

// Returns the state's letter in proc(5), which is X for a thread that has exited.
char read_thread_state(pid_t thread_id) {
  const int descriptor =
      open(fmt::format("{}/{}/stat", kTaskDirectory, thread_id).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return 'X';
  }
  std::array<char, 64> buffer{};  // "ID (NAME) STATE", with a name of at most 15 bytes.
  const ssize_t size = read(descriptor, buffer.data(), buffer.size());
  close(descriptor);
  const std::string_view text(buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  const std::size_t name_end = text.rfind(')');
  return name_end == std::string_view::npos ? 'X' : text.at(name_end + 2);
}

// std::filesystem::directory_iterator terminates the process if an allocation fails.
std::set<pid_t> list_thread_ids() {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(kTaskDirectory), closedir);
  if (!directory) {
    throw std::system_error(errno, std::generic_category(), kTaskDirectory);
  }
  std::set<pid_t> thread_ids;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
  while (const dirent* const entry = readdir(directory.get())) {
    if (entry->d_name[0] != '.') {
      thread_ids.insert(std::stoi(entry->d_name));
    }
  }
  return thread_ids;
}

std::uint64_t generate_monitor_id() {
  static std::atomic<std::uint64_t> last_id = 0;
  return ++last_id;
}

}  // namespace

ThreadMonitor::CallScope::CallScope(ThreadMonitor& monitor)
    : monitor_(monitor), record_(monitor.get_thread_record()) {
  record_.phase = ThreadPhase::kInCall;
}

ThreadMonitor::CallScope::~CallScope() { record_.phase = ThreadPhase::kInProgram; }

void ThreadMonitor::CallScope::record_work() {
  record_.phase = ThreadPhase::kInCall;
  record_.idle_request_count = 0;
  record_.idle_call_count = 0;
}

bool ThreadMonitor::CallScope::record_idle_call() {
  const std::uint64_t request_count = monitor_.request_count_;
  if (std::exchange(record_.seen_request_count, request_count) != request_count) {
    record_.idle_call_count = 0;
  }
  if (record_.idle_call_count == kMinIdleCallCount) {
    return true;
  }
  if (++record_.idle_call_count == kMinIdleCallCount) {
    record_.idle_request_count = request_count;
    monitor_.request_scan();
  }
  return false;
}

void ThreadMonitor::CallScope::record_blocking() {
  record_.phase = ThreadPhase::kBlocked;
  monitor_.request_scan();
}

std::shared_ptr<ThreadMonitor> ThreadMonitor::acquire_instance() {
  static std::mutex mutex;
  static std::weak_ptr<ThreadMonitor> instance;
  const std::lock_guard lock(mutex);
  std::shared_ptr<ThreadMonitor> monitor = instance.lock();
  // After a fork, the inherited monitor has no thread.
  if (!monitor || monitor->process_id_ != getpid()) {
    instance = monitor = std::make_shared<ThreadMonitor>();
  }
  return monitor;
}

ThreadMonitor::ThreadMonitor() : process_id_(getpid()), id_(generate_monitor_id()) {
  get_thread_record();  // Throws without /proc.
  thread_ = backend::start_library_thread("spray-monitor", [this] { run_thread(); });
}

ThreadMonitor::~ThreadMonitor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_change_.notify_one();
  thread_.join();
}

void ThreadMonitor::exclude_thread() { get_thread_record().phase = ThreadPhase::kExcluded; }

void ThreadMonitor::request_state(const void* requester, bool reports_running,
                                  StateHandler handle_state) {
  {
    const std::lock_guard lock(mutex_);
    requests_[requester] = {reports_running, std::move(handle_state)};
    ++request_count_;
    is_scan_requested_ = true;
  }
  state_change_.notify_one();
}

void ThreadMonitor::cancel_request(const void* requester) {
  const std::lock_guard lock(mutex_);
  requests_.erase(requester);
}

ThreadMonitor::ThreadRecord& ThreadMonitor::get_thread_record() {
  // These have no destructors, so that an exit handler can still call the library.
  thread_local std::uint64_t monitor_id = 0;
  thread_local ThreadRecord* record = nullptr;
  if (monitor_id != id_) {
    const pid_t thread_id = read_thread_id();
    const std::lock_guard lock(records_mutex_);
    if (const auto earlier = records_.find(thread_id); earlier != records_.end()) {
      earlier->second.acquire_writes();
      records_.erase(earlier);  // Of an exited thread.
    }
    record = &records_[thread_id];
    monitor_id = id_;
  }
  return *record;
}

// Without a request, only the end of a computation needs a scan.
void ThreadMonitor::request_scan() {
  {
    const std::lock_guard lock(mutex_);
    if (requests_.empty() && !running_start_) {
      return;
    }
    is_scan_requested_ = true;
  }
  state_change_.notify_one();
}

void ThreadMonitor::run_thread() {
  const auto has_work = [this] { return is_scan_requested_ || is_stopping_; };
  std::unique_lock lock(mutex_);
  auto interval = kMinScanInterval;
  while (!is_stopping_) {
    if (requests_.empty()) {
      state_change_.wait(lock, has_work);
    } else {
      state_change_.wait_for(lock, interval, has_work);
    }
    interval = std::exchange(is_scan_requested_, false)
                   ? kMinScanInterval
                   : std::min(interval + interval / 2, kMaxScanInterval);
    const std::uint64_t request_count = request_count_;
    lock.unlock();
    Activity activity = Activity::kWaiting;
    try {
      exclude_thread();
      activity = scan_threads();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // Without a free descriptor or memory, the state kRunning would stop the clock for ever.
    }
    lock.lock();
    try {
      if (request_count == request_count_) {
        answer_requests(activity, interval);
      }
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next scan answers.
    }
  }
}

ThreadMonitor::Activity ThreadMonitor::scan_threads() {
  const std::set<pid_t> listed_ids = list_thread_ids();
  std::set<pid_t> thread_ids = listed_ids;
  const std::lock_guard lock(records_mutex_);
  // The list lacks a thread that has started since, and can skip one while another exits.
  std::erase_if(records_, [&](const auto& entry) {
    const bool has_exited =
        !thread_ids.contains(entry.first) &&
        !std::filesystem::exists(fmt::format("{}/{}", kTaskDirectory, entry.first));
    entry.second.acquire_writes();
    return has_exited;
  });
  for (const auto& [thread_id, record] : records_) {
    if (record.phase == ThreadPhase::kExcluded) {
      thread_ids.erase(thread_id);
    }
  }
  // A thread can wake one that the first pass has read, and wait before it is read itself.
  const int pass_count = thread_ids.size() > 1 ? 2 : 1;
  Activity activity = Activity::kWaiting;
  for (int pass = 0; pass < pass_count && activity == Activity::kWaiting; ++pass) {
    for (auto id = thread_ids.begin(); id != thread_ids.end() && activity < Activity::kRunning;
         ++id) {
      activity = std::max(activity, read_activity(*id));
    }
  }
  // A thread can also start another, and wait for it.
  if (activity != Activity::kRunning) {
    for (const pid_t id : list_thread_ids()) {
      activity = listed_ids.contains(id) ? activity : std::max(activity, read_activity(id));
    }
  }
  return activity;
}

ThreadMonitor::Activity ThreadMonitor::read_activity(pid_t thread_id) const {
  const auto read_kernel_activity = [thread_id] {
    const char state = read_thread_state(thread_id);
    if (state == 'D') {
      return Activity::kUninterruptible;
    }
    return std::string_view("SIZX").find(state) != std::string_view::npos ? Activity::kWaiting
                                                                          : Activity::kRunning;
  };
  const auto entry = records_.find(thread_id);
  if (entry == records_.end()) {
    return read_kernel_activity();
  }
  const ThreadRecord& record = entry->second;
  const ThreadPhase phase = record.phase;
  const std::uint64_t idle_request_count = record.idle_request_count;
  if (phase == ThreadPhase::kBlocked || idle_request_count == request_count_) {
    return Activity::kWaiting;
  }
  if (phase == ThreadPhase::kInProgram) {
    // The phase is read again, because the sleep can be in a call that has begun meanwhile.
    const Activity activity = read_kernel_activity();
    if (activity != Activity::kRunning && record.phase == ThreadPhase::kInProgram) {
      return activity;
    }
  }
  return idle_request_count != 0 ? Activity::kPolling : Activity::kRunning;
}

void ThreadMonitor::answer_requests(Activity activity, cluster::Seconds interval) {
  ProgramState state = ProgramState::kWaiting;
  if (activity == Activity::kWaiting) {
    running_start_.reset();
  } else {
    const cluster::Seconds cpu_time(cluster::read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID));
    running_start_ = running_start_.value_or(cpu_time);
    if (activity == Activity::kUninterruptible) {
      *running_start_ -= interval;  // Such a wait uses no processor time.
    }
    state = cpu_time - *running_start_ < kMaxRunningTime ? ProgramState::kRunning
                                                         : ProgramState::kComputing;
  }
  for (auto& [requester, request] : requests_) {
    if (state != ProgramState::kRunning ||
        (activity >= Activity::kRunning && std::exchange(request.reports_running, false))) {
      request.handle_state(state);
    }
  }
  if (state != ProgramState::kRunning) {
    requests_.clear();
  }
}

}  // namespace spray::attach
