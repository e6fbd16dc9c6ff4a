#include "cluster/system/watchdog.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <utility>

#include "net/channel/mailbox.hpp"

namespace spray::cluster {
namespace {

constexpr int kMaxBlockedTimeInTimeouts = 2;
// Plus one for each leaf of a thread, since a round can include the set-up or a checkpoint.
constexpr int kMaxRoundTimeInTimeouts = 10;
constexpr double kMinCpuSeconds = 0.001;  // More than the error of subtracting several clocks.

}  // namespace

HangDetector::HangDetector(const Liveness& liveness, std::uint32_t leaves_per_thread,
                           std::uint32_t restart_count)
    : sample_interval_(liveness.keepalive_interval),
      max_blocked_time_(liveness.timeout * (1 << restart_count) * kMaxBlockedTimeInTimeouts),
      max_round_time_(liveness.timeout * (1 << restart_count) *
                      (kMaxRoundTimeInTimeouts + leaves_per_thread)) {}

std::optional<std::string> HangDetector::add_sample(const ThreadActivity& activity) {
  const bool has_advanced =
      std::exchange(round_count_, activity.round_count) != activity.round_count ||
      activity.is_waiting;
  const bool has_computed = activity.cpu_seconds >= cpu_seconds_ + kMinCpuSeconds;
  cpu_seconds_ = has_computed ? activity.cpu_seconds : cpu_seconds_;
  round_time_ = has_advanced ? Milliseconds{0} : round_time_ + sample_interval_;
  blocked_time_ = has_advanced || has_computed ? Milliseconds{0} : blocked_time_ + sample_interval_;
  if (blocked_time_ >= max_blocked_time_) {
    return fmt::format("the simulation has been blocked for {:g} s",
                       Seconds(blocked_time_).count());
  }
  if (round_time_ >= max_round_time_) {
    return fmt::format("the simulation has finished no round for {:g} s",
                       Seconds(round_time_).count());
  }
  return std::nullopt;
}

Watchdog::Watchdog(const HangDetector& detector, std::function<ThreadActivity()> sample_activity,
                   std::function<void(const std::string& description)> handle_hang) {
  clockid_t main_clock = 0;
  pthread_getcpuclockid(pthread_self(), &main_clock);
  thread_ = std::jthread(
      [detector = detector, main_clock, sample_activity = std::move(sample_activity),
       handle_hang = std::move(handle_hang)](const std::stop_token& stop_token) mutable {
        while (sleep_unless_stopped(stop_token, detector.get_sample_interval())) {
          // The process's clock is read first, so that the difference is never too large.
          const double process_seconds = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID);
          ThreadActivity activity = sample_activity();
          activity.cpu_seconds = process_seconds - activity.cpu_seconds -
                                 read_clock_seconds(main_clock) -
                                 read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
          if (const auto description = detector.add_sample(activity)) {
            handle_hang(*description);
            return;
          }
        }
      });
}

}  // namespace spray::cluster
