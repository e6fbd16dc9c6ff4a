#include "cluster/serve/clock_pacer.hpp"

#include <algorithm>
#include <utility>

namespace spray::serve {
namespace {

using attach::ProgramState;
using cluster::ClockMode;

// A query wakes every client, so many clients are queried less often.
constexpr std::chrono::microseconds kQueryIntervalPerClient{200};

}  // namespace

ClockPacer::Role ClockPacer::Client::get_role() const {
  if (is_silent()) {
    return kOverdue;
  }
  if (has_backlog || (state == ProgramState::kRunning && wake_count <= kMaxWakeCount)) {
    return kHolding;
  }
  return state == ProgramState::kWaiting ? kWaiting : kOverdue;
}

void ClockPacer::count_client(const Client& client, int increment) {
  role_counts_[client.get_role()] += increment;
  if (!client.is_silent()) {
    running_count_ += client.state == ProgramState::kRunning ? increment : 0;
    queried_count_ += client.is_queried ? increment : 0;
  }
}

template <typename Function>
void ClockPacer::modify_client(NicId nic, const Function& modify) {
  Client& client = clients_.at(nic);
  count_client(client, -1);
  modify(client);
  count_client(client, 1);
}

void ClockPacer::add_client(NicId nic) {
  count_client(clients_[nic], 1);
  start_up_tick_count_ = kStartUpTickCount;
  has_woken_client_ = true;
}

void ClockPacer::remove_client(NicId nic) {
  count_client(clients_.extract(nic).mapped(), -1);
  std::erase_if(time_requests_, [&](const TimeRequest& request) { return request.nic == nic; });
}

void ClockPacer::start_epoch() {
  round_count_ = required_round_count_ = status_.round_count = 0;
  has_open_write_ = false;
  record_activity();
}

void ClockPacer::wake_client(Client& client) {
  if (std::exchange(client.state, ProgramState::kRunning) != ProgramState::kRunning) {
    client.wake_count =
        std::exchange(client.rest_count, rest_count_) == rest_count_ ? client.wake_count + 1 : 1;
  }
  has_woken_client_ = true;
  // The order that carries the client's input must not let its window run.
  status_.mode = client.get_role() == kHolding ? ClockMode::kHold : status_.mode;
}

void ClockPacer::record_activity() {
  ++activity_count_;
  status_.idle_time_limit = awaited_time_ = Picoseconds{0};
  idle_start_.reset();
  query_start_.reset();
  query_interval_ = kMinQueryInterval;
}

void ClockPacer::record_message(NicId nic) {
  modify_client(nic, [](Client& client) { client.silent_tick_count = 0; });
}

void ClockPacer::handle_batch(NicId nic) {
  modify_client(nic, [this](Client& client) { wake_client(client); });
  record_activity();
}

void ClockPacer::handle_region_request(NicId nic) {
  modify_client(nic, [this](Client& client) { wake_client(client); });
}

// A read can start a measurement, so it holds the clock, and its answer waits until rank 0 has
// stopped. A client that waits for the clock must not hold it.
void ClockPacer::handle_time_request(NicId nic) {
  modify_client(nic, [&](Client& client) {
    const bool is_repeated =
        std::exchange(client.activity_count, activity_count_) == activity_count_;
    client.read_count = is_repeated ? std::min(client.read_count + 1, kMinClockWaitReadCount) : 1;
    const bool waits_for_clock = client.read_count == kMinClockWaitReadCount;
    if (waits_for_clock) {
      awaited_time_ = get_time() + kMaxQueryInterval;
    } else {
      wake_client(client);
      ++client.event_count;
    }
    if (!is_clock_stopped_) {
      ++status_.time_query_number;
    }
    time_requests_.push_back(
        {nic, !waits_for_clock, is_clock_stopped_ ? 0 : status_.time_query_number});
  });
}

void ClockPacer::handle_report(NicId nic, const attach::StateReport& report) {
  SPRAY_CHECK(report.state <= ProgramState::kComputing);
  modify_client(nic, [&](Client& client) {
    if (report.event_count != client.event_count) {
      return;  // The client reports again after the later events.
    }
    if (report.state == ProgramState::kRunning) {
      wake_client(client);
    } else {
      client.state = report.state;
      client.is_queried = false;
    }
  });
}

void ClockPacer::record_output(NicId nic, const nic::ClientOutput& output) {
  if (!attach::needs_state_report(output)) {
    return;
  }
  modify_client(nic, [&](Client& client) {
    ++client.event_count;
    client.state = ProgramState::kRunning;
    // The answer to a request uses no simulated time, so a loop of those must not stop the clock.
    if (!output.completions.empty() || attach::needs_confirmation(output)) {
      client.wake_count = 0;
      record_activity();
    }
  });
}

void ClockPacer::record_restart(NicId nic) {
  modify_client(nic, [](Client& client) {
    ++client.event_count;
    client.state = ProgramState::kRunning;
    client.has_backlog = false;
  });
}

void ClockPacer::set_backlog(NicId nic, bool has_backlog) {
  modify_client(nic, [&](Client& client) { client.has_backlog = has_backlog; });
}

void ClockPacer::handle_round(const std::vector<cluster::ClientReport>& reports) {
  ++round_count_;
  for (const cluster::ClientReport& report : reports) {
    status_.client_time = std::max(status_.client_time, report.time);
    has_open_write_ = report.open_write_count != 0;
    answered_query_number_ = std::max(answered_query_number_, report.time_query_number);
    if (std::ranges::any_of(report.outputs, &nic::ClientOutput::wakes_program)) {
      required_round_count_ = round_count_;
      is_clock_stopped_ = true;
    }
  }
}

bool ClockPacer::is_clock_awaited() const { return get_time() < awaited_time_; }

std::vector<ClockPacer::Message> ClockPacer::update_status(TimePoint now) {
  std::vector<Message> messages;
  if (now >= tick_time_) {
    tick_time_ = now + kTickInterval;
    run_tick(messages);
  }
  // A stopped worker delays an answer, and cannot advance the clock meanwhile.
  std::erase_if(time_requests_, [&](const TimeRequest& request) {
    const bool is_answered =
        request.query_number <= answered_query_number_ || request.tick_count >= kMaxSilentTickCount;
    if (is_answered) {
      messages.push_back(
          {request.nic, attach::TimeReply{get_time(), request.needs_state_report ? 1U : 0U}});
    }
    return is_answered;
  });
  rest_count_ += running_count_ == 0 ? 1 : 0;
  update_idle_time(now, messages);
  if (role_counts_[kHolding] != 0) {
    status_.mode = ClockMode::kHold;
  } else {
    status_.mode =
        role_counts_[kOverdue] == 0 || is_clock_awaited() ? ClockMode::kRun : ClockMode::kRunWrites;
    status_.round_count = required_round_count_;
    is_clock_stopped_ = false;
  }
  return messages;
}

void ClockPacer::run_tick(std::vector<Message>& messages) {
  for (const auto& [nic, unused_client] : clients_) {
    modify_client(nic, [&, nic = nic](Client& client) {
      const bool is_awaited =
          client.state == ProgramState::kRunning || client.has_backlog || client.is_queried;
      if (is_awaited && !client.is_silent() && ++client.silent_tick_count == 2) {
        messages.push_back({nic, attach::Ping{}});
      }
    });
  }
  start_up_tick_count_ -= start_up_tick_count_ != 0 ? 1 : 0;
  for (TimeRequest& request : time_requests_) {
    ++request.tick_count;
  }
}

// A client can wake another one through a pipe or a socket, which the gateway does not see. So wall
// time is idle only if a query after it finds every client waiting. Helper threads can disturb
// every query, so a timer or a client that needs the clock gets the credit regardless.
void ClockPacer::update_idle_time(TimePoint now, std::vector<Message>& messages) {
  if (!idle_start_ && role_counts_[kHolding] == 0) {
    idle_start_ = now;
    has_woken_client_ = false;
  }
  if (!idle_start_) {
    return;
  }
  if (!query_start_ && role_counts_[kHolding] == 0 && now >= *idle_start_ + query_interval_) {
    query_start_ = now;
    for (const auto& [nic, unused_client] : clients_) {
      modify_client(nic, [&, nic = nic](Client& client) {
        if (!std::exchange(client.is_queried, true)) {
          ++client.event_count;
          messages.push_back({nic, attach::StateQuery{}});
        }
      });
    }
  }
  if (!query_start_ || queried_count_ != 0) {
    return;
  }
  const cluster::Clock::duration max_interval = std::max<cluster::Clock::duration>(
      kMaxQueryInterval, static_cast<int>(clients_.size()) * kQueryIntervalPerClient);
  const bool is_idle =
      !has_woken_client_ && role_counts_[kOverdue] == 0 && start_up_tick_count_ == 0;
  if (is_idle || has_open_write_ || is_clock_awaited()) {
    const Picoseconds credit = std::min(*query_start_ - *idle_start_, 2 * max_interval);
    // Credit accumulates only as far as a whole window needs it.
    status_.idle_time_limit =
        std::clamp(status_.idle_time_limit, get_time(), get_time() + 2 * window_duration_) + credit;
  }
  idle_start_ = has_woken_client_ ? now : *query_start_;
  query_interval_ = has_woken_client_ && !has_open_write_ && !is_clock_awaited()
                        ? kMinQueryInterval
                        : std::min(2 * query_interval_, max_interval);
  query_start_.reset();
  has_woken_client_ = false;
}

ClockPacer::TimePoint ClockPacer::get_deadline() const {
  return idle_start_ && !query_start_ && role_counts_[kHolding] == 0
             ? std::min(tick_time_, *idle_start_ + query_interval_)
             : tick_time_;
}

}  // namespace spray::serve
