#include "host/udp/udp_backend.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>

#include "host/backend/library_thread.hpp"
#include "host/udp/driver.hpp"
#include "host/udp/spin_policy.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The application counts as polling for this long after a poll returned.
constexpr auto kPollingGap = 50us;

// Polls that only take queued completions, and most posts, read no socket. After this long without
// a call that did, the progress thread leaves standby.
constexpr auto kMaxProgressGap = 2ms;

// How often the progress thread checks that the application is still polling.
constexpr auto kStandbyPeriod = 500us;

// A post this soon after the previous call belongs to a stream of calls, and may be held. The
// caller can copy 64 KiB in between.
constexpr auto kMaxCallGap = 30us;

// A held post waits for the progress thread if the calls end. Its standby has this period from a
// hold until kHoldMemory after it.
constexpr auto kShortStandbyPeriod = 100us;
constexpr auto kHoldMemory = 10ms;

// Keeps the progress thread in standby during its life, and for kPollingGap more. It starts before
// the wait for the driver's lock, or the two threads would take turns, with a wake-up each time.
class PollingScope {
 public:
  explicit PollingScope(std::atomic<WallTime>& polling_end) : polling_end_(polling_end) {
    polling_end_.store(WallTime::max(), std::memory_order_relaxed);
  }
  PollingScope(const PollingScope&) = delete;
  PollingScope& operator=(const PollingScope&) = delete;
  ~PollingScope() {
    polling_end_.store((end_time_ ? *end_time_ : Clock::now()) + kPollingGap,
                       std::memory_order_relaxed);
  }

  // Saves the destructor a reading of the clock.
  void set_end_time(WallTime time) { end_time_ = time; }

 private:
  std::optional<WallTime> end_time_;
  std::atomic<WallTime>& polling_end_;
};

// Makes a Driver thread-safe and keeps it running. While the application polls, its own thread runs
// the driver, with no hand-over. At all other times the progress thread does.
class UdpBackend final : public backend::Backend {
 public:
  explicit UdpBackend(const backend::Options& options)
      : driver_(options),
        wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd"),
        thread_(backend::start_library_thread("spray-progress", [this] { run_thread(); })) {}

  ~UdpBackend() override {
    is_stopping_ = true;
    wake_thread();
    thread_.join();
  }

  spray_address get_address() override { return driver_.get_address(); }

  bool register_region(spray_key key, std::span<std::byte> memory) override {
    const auto lock = lock_driver();
    return run_driver([&] { return driver_.register_region(key, memory); });
  }

  bool revoke_region(spray_key key) override {
    const auto lock = lock_driver();
    try {
      return run_driver([&] { return driver_.revoke_region(key); });
    } catch (const std::exception&) {
      return true;  // A failed driver changes no byte of any region.
    }
  }

  spray_peer connect_peer(const spray_address& address) override {
    const auto lock = lock_driver();
    return run_driver([&] { return driver_.connect_peer(address); });
  }

  void reset_peer(spray_peer peer) override {
    const auto lock = lock_driver();
    run_driver([&] { driver_.reset_peer(peer); });
  }

  void plan_drain(const transport::DrainedComponent& component, Picoseconds delay,
                  Picoseconds duration) override {
    if (component != transport::DrainedComponent{.plane = component.plane}) {
      throw InputError("on UDP a drain needs SPRAY_ANY as its leaf, its spine and its nic");
    }
    const auto lock = lock_driver();
    run_driver([&] { driver_.plan_drain(component, delay, duration); });
    notify_sleepers();
  }

  void post_writes(std::span<const spray_write> writes) override {
    // The time to send a batch, a millisecond without offload, is no gap in the polling. A
    // stream of posts counts as polling too.
    std::optional<PollingScope> polling;
    const WallTime now = Clock::now();
    const WallTime last_call_time = last_call_time_.load(std::memory_order_relaxed);
    if (now <
        std::max(polling_end_.load(std::memory_order_relaxed), last_call_time + kPollingGap)) {
      polling.emplace(polling_end_);
    }
    const auto lock = lock_driver();
    spin_policy_.record_activity(now);
    const bool is_held =
        run_driver([&] { return driver_.post_writes(writes, now < last_call_time + kMaxCallGap); });
    last_call_time_.store(is_held ? now : Clock::now(), std::memory_order_relaxed);
    max_standby_end_.store(driver_.get_round_time() + kMaxProgressGap, std::memory_order_relaxed);
    if (is_held && now > last_hold_time_.load(std::memory_order_relaxed) + kHoldMemory / 2) {
      last_hold_time_.store(now, std::memory_order_relaxed);
      wake_thread();
    }
    notify_sleepers();
  }

  std::size_t poll_completions(std::span<spray_completion> completions,
                               WallTime deadline) override {
    while (true) {
      std::optional<PollingScope> polling(polling_end_);
      auto lock = lock_driver();
      check_failure();
      WallTime now = driver_.has_completion() ? Clock::now() : WallTime::min();
      const bool has_backlog = driver_.has_completion() && !driver_.has_overdue_post(now);
      const bool is_active = has_backlog || run_driver([this] {
                               return driver_.make_progress(defers_acknowledgements_);
                             });
      const std::size_t count = driver_.take_completions(completions);
      const WallTime start_time = std::max(now, driver_.get_wall_time());
      now = is_active && !has_backlog ? Clock::now() : start_time;
      last_call_time_.store(now, std::memory_order_relaxed);
      if (!has_backlog) {
        max_standby_end_.store(now + kMaxProgressGap, std::memory_order_relaxed);
      }
      notify_sleepers();
      if (is_active) {
        spin_policy_.record_activity(start_time);
      }
      if (count != 0 || now >= deadline) {
        polling->set_end_time(now);
        return count;
      }
      if (is_active) {
        continue;
      }
      if (spin_policy_.record_idle_poll(now)) {
        yield_processor(lock, now);
      } else {
        polling.reset();
        polling_end_.store(WallTime::min(), std::memory_order_relaxed);
        wake_thread();
        completion_event_.wait_until(lock, deadline,
                                     [this] { return failure_ || driver_.has_completion(); });
      }
    }
  }

  void defer_acknowledgements() override { defers_acknowledgements_ = true; }

  void begin_abort() noexcept override {
    const auto lock = lock_driver();
    try {
      run_driver([this] { driver_.begin_abort(); });
      notify_sleepers();
    } catch (const std::exception&) {
      return;  // A failed driver closes at once.
    }
  }

  void set_abort_flag(const std::atomic<bool>* flag) noexcept override { abort_flag_ = flag; }

  spray_counters get_counters() override {
    const auto lock = lock_driver();
    return driver_.get_counters();
  }

  std::vector<transport::PlaneEvidence> get_plane_evidence() override {
    const auto lock = lock_driver();
    return driver_.get_plane_evidence();
  }

  std::chrono::nanoseconds get_time() override { return Clock::now().time_since_epoch(); }

 private:
  // std::mutex is not fair, so a thread that runs the driver in a loop would starve the others. A
  // contended caller holds `turn_mutex_`, which the looping thread must pass to lock again.
  std::unique_lock<std::mutex> lock_driver() {
    const std::lock_guard turn(turn_mutex_);
    return std::unique_lock(driver_mutex_);
  }

  // The peer may be waiting for this processor.
  void yield_processor(std::unique_lock<std::mutex>& lock, WallTime now) {
    if (!spin_policy_.should_yield(now)) {
      return;
    }
    lock.unlock();
    std::this_thread::yield();
    const WallTime end = Clock::now();
    lock = lock_driver();
    spin_policy_.record_yield(now, end);
  }

  void check_failure() const {
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }

  // Every call that can change the driver goes through this, with the lock. An InputError precedes
  // any change. Any other exception can leave the driver between two steps, such as the record of a
  // packet and its placement, so the driver never runs again: it sends and acknowledges nothing.
  template <typename Function>
  std::invoke_result_t<Function> run_driver(Function function) {
    check_failure();
    try {
      return function();
    } catch (const InputError&) {
      throw;
    } catch (...) {
      record_failure();
      throw;
    }
  }

  void record_failure() {
    failure_ = std::current_exception();
    completion_event_.notify_all();
  }

  void wake_thread() const { eventfd_write(wake_event_.get_value(), 1); }

  // Wakes the threads that sleep on a state that the driver has left.
  void notify_sleepers() {
    if (driver_.has_completion()) {
      completion_event_.notify_all();
    }
    if (driver_.get_next_deadline() < thread_deadline_) {
      thread_deadline_ = WallTime::min();
      wake_thread();
    }
  }

  // Returns at `deadline`, after wake_thread or, if `watches_sockets`, when a datagram is there.
  void sleep_until(WallTime deadline, bool watches_sockets) const {
    std::array<pollfd, 1 + backend::kMaxUdpPlaneCount> descriptors{
        {{wake_event_.get_value(), POLLIN, 0}}};
    const std::span sockets = driver_.get_poll_descriptors();
    std::ranges::copy(sockets, descriptors.begin() + 1);
    const std::chrono::nanoseconds delay = std::max(deadline - Clock::now(), 0ns);
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
    ppoll(descriptors.data(), watches_sockets ? 1 + sockets.size() : 1,
          deadline == WallTime::max() ? nullptr : &timeout, nullptr);
    if (descriptors[0].revents != 0) {
      eventfd_t wake_count = 0;
      eventfd_read(wake_event_.get_value(), &wake_count);
    }
  }

  void run_thread() {
    try {
      while (!is_stopping_) {
        run_thread_step();
      }
      const auto lock = lock_driver();
      run_driver([this] {
        driver_.begin_close();
        const std::atomic<bool>* abort_flag = abort_flag_;
        while (const std::optional<WallTime> deadline = driver_.continue_close()) {
          sleep_until(*deadline, true);
          if (abort_flag != nullptr && *abort_flag) {
            abort_flag = nullptr;
            driver_.begin_abort();
          }
        }
      });
    } catch (const std::exception&) {
      const auto lock = lock_driver();
      record_failure();
    }
  }

  void run_thread_step() {
    const WallTime now = Clock::now();
    if (now < std::min(polling_end_.load(std::memory_order_relaxed),
                       max_standby_end_.load(std::memory_order_relaxed))) {
      const bool may_hold = now < last_hold_time_.load(std::memory_order_relaxed) + kHoldMemory;
      sleep_until(now + (may_hold ? kShortStandbyPeriod : kStandbyPeriod), false);
      return;
    }
    auto lock = lock_driver();
    thread_deadline_ = WallTime::min();
    const bool has_progressed = run_driver([this] { return driver_.make_progress(); });
    notify_sleepers();
    if (has_progressed) {
      spin_policy_.record_activity(now);
    } else if (spin_policy_.record_idle_poll(now)) {
      yield_processor(lock, now);
    } else {
      const WallTime deadline = thread_deadline_ = driver_.get_next_deadline();
      lock.unlock();
      sleep_until(deadline, true);
    }
  }

  std::mutex turn_mutex_;
  std::mutex driver_mutex_;  // Guards the members from here to `failure_`.
  Driver driver_;
  // The progress thread may sleep until this time; WallTime::min() if it needs no wake-up.
  WallTime thread_deadline_ = WallTime::min();
  SpinPolicy spin_policy_;
  std::exception_ptr failure_;

  std::condition_variable completion_event_;
  std::atomic<WallTime> polling_end_ = WallTime::min();
  std::atomic<WallTime> max_standby_end_ = WallTime::min();
  std::atomic<WallTime> last_call_time_ = WallTime::min();  // The end of a post or a poll.
  std::atomic<WallTime> last_hold_time_ = WallTime::min();  // Or up to kHoldMemory / 2 earlier.
  std::atomic<bool> defers_acknowledgements_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<const std::atomic<bool>*> abort_flag_ = nullptr;
  FileDescriptor wake_event_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<backend::Backend> open_udp_backend(const backend::Options& options) {
  return std::make_unique<UdpBackend>(options);
}

}  // namespace spray::udp
