#include "host/perf/client.hpp"

#include <algorithm>

namespace spray::perf {
namespace {

using Clock = std::chrono::steady_clock;

// The outstanding writes need distinct slots, since overlapping writes wait for each other. This
// many bytes of slots cover the bandwidth-delay product and stay in the last-level cache.
constexpr std::uint64_t kSlotMemorySize = 8 << 20;

// A peak rate is measured over this many times the outstanding writes.
constexpr std::uint64_t kPeakWindowCount = 8;

// Tells whether a measurement that started on construction has iterations left.
class Countdown {
 public:
  explicit Countdown(const Limit& limit)
      : limit_(limit), end_time_(Clock::now() + limit.duration) {}

  // Returns how many of `count` more iterations may follow the first `done_count`.
  [[nodiscard]] std::uint64_t clamp_count(std::uint64_t done_count, std::uint64_t count) const {
    if (limit_.iteration_count) {
      return std::min(count, *limit_.iteration_count - done_count);
    }
    return done_count == 0 || Clock::now() < end_time_ ? count : 0;
  }

  [[nodiscard]] bool is_finished(std::uint64_t done_count) const {
    return clamp_count(done_count, 1) == 0;
  }

 private:
  Limit limit_;
  Clock::time_point end_time_;
};

void begin_step(Session& session, const Step& step) {
  session.get_control().send_value(step);
  session.begin_step(step);
}

void end_step(Session& session, bool uses_tcp) {
  if (!uses_tcp) {
    session.post_empty_write(kEndMarker);
    session.drain_writes();
  }
  session.get_control().receive_value<std::uint32_t>();
}

// Returns whether it was the last message.
bool send_tcp_message(Session& session, const Countdown& countdown, std::uint64_t index) {
  const bool is_last = countdown.is_finished(index + 1);
  session.get_source(index).front() = is_last ? std::byte{kEndMarker} : std::byte{0};
  session.get_control().send_bytes(session.get_source(index));
  return is_last;
}

Bandwidth stream_writes(Session& session, const Step& step, std::uint32_t batch_size,
                        const Countdown& countdown) {
  const bool is_verified = step.kind == StepKind::kVerifiedBandwidth;
  BandwidthMeter meter(session.get_endpoint().get_time(), kPeakWindowCount * step.slot_count);
  std::uint64_t posted_count = 0;
  std::uint64_t completed_count = 0;
  std::uint64_t verified_count = 0;
  for (std::vector<spray_write> writes;; writes.clear()) {
    const std::uint64_t busy_count =
        posted_count - (is_verified ? std::min(completed_count, verified_count) : completed_count);
    const std::uint64_t count = countdown.clamp_count(posted_count, step.slot_count - busy_count);
    if (count == 0 && busy_count == 0) {
      return meter.compute_bandwidth();
    }
    for (; writes.size() < count; ++posted_count) {
      if (is_verified) {
        fill_pattern(session.get_source(posted_count), posted_count);
      }
      writes.push_back(session.make_write(posted_count, is_verified));
    }
    for (std::size_t index = 0; index < count; index += batch_size) {
      session.post_writes(
          std::span(writes).subspan(index, std::min<std::size_t>(batch_size, count - index)));
    }
    const std::span completions = session.wait_for_completions();
    const std::uint64_t send_count =
        std::ranges::count(completions, SPRAY_COMPLETION_SEND, &spray_completion::kind);
    completed_count += send_count;
    verified_count += completions.size() - send_count;
    meter.record_writes(send_count, session.get_endpoint().get_time());
  }
}

// A message holds `batch_size` writes. The socket buffer hides when a message arrives, so there is
// no peak rate.
Bandwidth stream_tcp_messages(Session& session, std::uint32_t batch_size, Limit limit) {
  if (limit.iteration_count) {
    limit.iteration_count = (*limit.iteration_count - 1) / batch_size + 1;
  }
  const Countdown countdown(limit);
  BandwidthMeter meter(Clock::now().time_since_epoch(), UINT64_MAX);
  std::uint64_t count = 0;
  while (!send_tcp_message(session, countdown, count++)) {
  }
  end_step(session, true);
  meter.record_writes(count * batch_size, Clock::now().time_since_epoch());
  return meter.compute_bandwidth();
}

// Returns whether it was the last round trip.
bool exchange_writes(Session& session, const Countdown& countdown, std::uint64_t index) {
  const spray_write write = session.make_write(index, true);
  session.post_writes({&write, 1});
  while (std::ranges::count(session.wait_for_completions(), SPRAY_COMPLETION_RECEIVE,
                            &spray_completion::kind) == 0) {
  }
  return countdown.is_finished(index + 1);
}

bool exchange_tcp_messages(Session& session, const Countdown& countdown, std::uint64_t index) {
  const bool is_last = send_tcp_message(session, countdown, index);
  receive_after_polling(session.get_control(), session.get_destination(index));
  return is_last;
}

}  // namespace

Bandwidth measure_bandwidth(Session& session, StepKind kind, std::uint64_t size,
                            const Posting& posting, const Limit& limit) {
  const auto cached_slot_count = static_cast<std::uint32_t>(kSlotMemorySize / size);
  const std::uint32_t slot_count = std::min(posting.depth, std::max(cached_slot_count, 2U));
  const std::uint32_t batch_size =
      std::min({posting.batch_size, slot_count, std::max(cached_slot_count, 1U)});
  if (kind == StepKind::kTcpBandwidth) {
    begin_step(session, {kind, slot_count / batch_size, size * batch_size});
    return stream_tcp_messages(session, batch_size, limit);
  }
  const Step step{kind, slot_count, size};
  begin_step(session, step);
  const Bandwidth bandwidth = stream_writes(session, step, batch_size, Countdown(limit));
  end_step(session, false);
  return bandwidth;
}

Latency measure_latency(Session& session, StepKind kind, std::uint64_t size, const Limit& limit) {
  // With two slots, a write does not wait for the acknowledgement of the one before it.
  begin_step(session, {kind, 2, size});
  const bool uses_tcp = kind == StepKind::kTcpLatency;
  const auto get_time = [&] {
    return uses_tcp ? Clock::now().time_since_epoch() : session.get_endpoint().get_time();
  };
  const Countdown countdown(limit);
  std::vector<std::chrono::nanoseconds> round_trips;
  for (bool is_last = false; !is_last;) {
    const std::chrono::nanoseconds start_time = get_time();
    is_last = (uses_tcp ? exchange_tcp_messages : exchange_writes)(session, countdown,
                                                                   round_trips.size());
    round_trips.push_back(get_time() - start_time);
  }
  end_step(session, uses_tcp);
  return compute_latency(std::move(round_trips));
}

void end_session(Session& session) { session.get_control().send_value(Step{StepKind::kEnd, 0, 0}); }

}  // namespace spray::perf
