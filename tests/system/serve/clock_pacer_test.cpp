// The gateway's pacer in virtual wall time, with scripted clients on NICs 0 and 1.

#include "cluster/serve/clock_pacer.hpp"

#include <gtest/gtest.h>

namespace spray::serve {
namespace {

using namespace std::chrono_literals;
using attach::ProgramState;
using cluster::ClockMode;

class ClockPacerTest : public testing::Test {
 protected:
  struct Client {
    ProgramState state = ProgramState::kWaiting;
    std::uint64_t event_count = 0;
    std::size_t time_reply_count = 0;
    bool is_stopped = false;
  };

  static constexpr Picoseconds kWindow = 4us;

  ClockPacerTest() {
    for (const NicId nic : {0U, 1U}) {
      pacer_.add_client(nic);
      report_state(nic, ProgramState::kWaiting);
    }
    run_for(ClockPacer::kStartUpTickCount * ClockPacer::kTickInterval);
  }

  void report_state(NicId nic, ProgramState state) {
    clients_[nic].state = state;
    pacer_.record_message(nic);
    pacer_.handle_report(nic, {clients_[nic].event_count, state});
  }

  void post_write(NicId nic, ProgramState state) {
    pacer_.handle_batch(nic);
    report_state(nic, state);
  }

  void complete_write(NicId nic) {
    nic::ClientOutput output;
    output.completions.push_back({1, 1, 0});
    pacer_.record_output(nic, output);
    ++clients_[nic].event_count;
  }

  // Delivers the pacer's messages, and the answers of the clients that are not stopped.
  ClockMode update_mode() {
    for (const auto& [nic, body] : pacer_.update_status(now_)) {
      Client& client = clients_[nic];
      const auto* reply = std::get_if<attach::TimeReply>(&body);
      client.time_reply_count += reply != nullptr ? 1 : 0;
      const bool needs_report = std::holds_alternative<attach::StateQuery>(body) ||
                                (reply != nullptr && reply->needs_state_report != 0);
      client.event_count += needs_report ? 1 : 0;
      if (!client.is_stopped) {
        pacer_.record_message(nic);
        if (needs_report) {
          report_state(nic, client.state);
        }
      }
    }
    EXPECT_TRUE(pacer_.update_status(now_).empty());
    return pacer_.get_status().mode;
  }

  void report_round(Picoseconds time) {
    std::vector<cluster::ClientReport> reports(1);
    reports[0].time = time;
    reports[0].open_write_count = open_write_count_;
    reports[0].time_query_number = pacer_.get_status().time_query_number;
    pacer_.handle_round(reports);
  }

  // Returns the idle time that a worker can run in `duration`. `act` runs every 50 us.
  Picoseconds run_for(
      cluster::Clock::duration duration, const std::function<void()>& act = [] {}) {
    const Picoseconds start_time = pacer_.get_time();
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += 50us) {
      act();
      update_mode();
      report_round(pacer_.get_status().idle_time_limit);
    }
    return pacer_.get_time() - start_time;
  }

  ClockPacer pacer_{kWindow};
  std::array<Client, 2> clients_;
  ClockPacer::TimePoint now_{1h};
  std::uint64_t open_write_count_ = 0;
};

TEST_F(ClockPacerTest, CreditsWallTimeInWhichEveryClientWaits) {
  const Picoseconds idle_time = run_for(1s);
  EXPECT_LE(idle_time, 1s + ClockPacer::kMaxQueryInterval);
  EXPECT_GE(idle_time, 1s - ClockPacer::kMaxQueryInterval);
}

TEST_F(ClockPacerTest, CreditsNoTimeWhileRanksAttach) {
  for (int index = 0; index < 5; ++index) {
    pacer_.remove_client(1);
    pacer_.add_client(1);
    clients_[1] = {};
    report_state(1, ProgramState::kWaiting);
    EXPECT_EQ(run_for(800ms), 0s);
  }
  EXPECT_GT(run_for(1s), 700ms);
}

TEST_F(ClockPacerTest, HoldsWithoutLimitForClientThatRunsAndAnswersPings) {
  post_write(0, ProgramState::kRunning);
  EXPECT_EQ(run_for(10s), 0s);
  EXPECT_EQ(update_mode(), ClockMode::kHold);

  report_state(0, ProgramState::kWaiting);
  EXPECT_EQ(update_mode(), ClockMode::kRun);
}

TEST_F(ClockPacerTest, IgnoresReportFromBeforeLatestEvent) {
  complete_write(0);
  pacer_.handle_report(0, {0, ProgramState::kWaiting});
  EXPECT_EQ(update_mode(), ClockMode::kHold);

  report_state(0, ProgramState::kWaiting);
  EXPECT_EQ(update_mode(), ClockMode::kRun);
}

TEST_F(ClockPacerTest, HoldsForPayloadThatOwnerStillHas) {
  pacer_.set_backlog(0, true);
  EXPECT_EQ(run_for(3s), 0s);
  EXPECT_EQ(update_mode(), ClockMode::kHold);
}

// The clients wake each other through a pipe, so every query finds one of them running.
TEST_F(ClockPacerTest, CreditsRunningClientsTimeOnlyToTimerOfOpenWrite) {
  const auto wake_briefly = [this] {
    report_state(1, ProgramState::kRunning);
    report_state(1, ProgramState::kWaiting);
  };
  EXPECT_EQ(run_for(1s, wake_briefly), 0s);
  open_write_count_ = 1;
  EXPECT_GT(run_for(1s, wake_briefly), 900ms);
}

TEST_F(ClockPacerTest, RunsOnlyWritesBesideStoppedClient) {
  clients_[1].is_stopped = true;
  complete_write(1);
  EXPECT_EQ(run_for(800ms), 0s);
  EXPECT_EQ(update_mode(), ClockMode::kHold);
  EXPECT_EQ(run_for(5s), 0s);
  EXPECT_EQ(update_mode(), ClockMode::kRunWrites);

  open_write_count_ = 1;
  EXPECT_GT(run_for(1s), 900ms);
  pacer_.remove_client(1);
  EXPECT_EQ(update_mode(), ClockMode::kRun);
}

TEST_F(ClockPacerTest, RunsBesideLongComputationOnlyForClientThatWaitsForClock) {
  post_write(1, ProgramState::kComputing);
  EXPECT_EQ(run_for(1s), 0s);
  EXPECT_EQ(update_mode(), ClockMode::kRunWrites);

  EXPECT_GT(run_for(1s, [this] { pacer_.handle_time_request(0); }), 900ms);
}

TEST_F(ClockPacerTest, RunsWritesOfClientsThatNeverWaitAtOnce) {
  post_write(0, ProgramState::kRunning);
  for (NicId turn = 1; turn < 4 * ClockPacer::kMaxWakeCount; ++turn) {
    post_write(turn % 2, ProgramState::kRunning);
    report_state(1 - turn % 2, ProgramState::kWaiting);
    EXPECT_EQ(update_mode(),
              turn < 2 * ClockPacer::kMaxWakeCount ? ClockMode::kHold : ClockMode::kRunWrites);
  }
}

TEST_F(ClockPacerTest, CreditsSleepBetweenWrites) {
  for (const auto sleep_time : {1ms, 2ms, 5ms, 50ms}) {
    post_write(0, ProgramState::kWaiting);
    const Picoseconds idle_time = run_for(sleep_time);
    EXPECT_LE(idle_time, sleep_time);
    EXPECT_GE(2 * idle_time, sleep_time);
  }
}

TEST_F(ClockPacerTest, AnswersClockReadOnceRankZeroHasStopped) {
  clients_[0].state = ProgramState::kRunning;
  update_mode();
  pacer_.handle_time_request(0);
  EXPECT_EQ(update_mode(), ClockMode::kHold);
  EXPECT_EQ(clients_[0].time_reply_count, 0);

  report_round(1ms);
  EXPECT_EQ(update_mode(), ClockMode::kHold);
  EXPECT_EQ(clients_[0].time_reply_count, 1);
}

}  // namespace
}  // namespace spray::serve
