#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/control_messages.hpp"
#include "host/attach/protocol.hpp"

namespace spray::serve {

// Decides, without I/O, how far the simulated clock may advance. It stands still while a client
// runs, so copying, computing and waiting for a processor take no simulated time. Idle time passes
// only as a credit for wall time in which every client has waited.
//
// Clients are named by their NICs. journal/served-clock.md has the reasons.
class ClockPacer {
 public:
  using TimePoint = cluster::Clock::time_point;

  // The time from one query of all clients to the next doubles while they wait.
  static constexpr std::chrono::microseconds kMinQueryInterval{250};
  static constexpr std::chrono::microseconds kMaxQueryInterval{10'000};
  // Counted in ticks, so that a delay of the gateway is not a client's silence.
  static constexpr cluster::Milliseconds kTickInterval{100};
  static constexpr std::uint32_t kMaxSilentTickCount = 10;
  // A rank cannot report that it runs before it has attached, so the others may be waiting for it
  // until no client has attached for this many ticks.
  static constexpr std::uint32_t kStartUpTickCount = 10;
  // With this many clock reads and no write of any client, a client waits for the clock.
  static constexpr std::uint32_t kMinClockWaitReadCount = 4;
  // Clients that wake by themselves at different times need never all wait at once. One that has
  // woken more often than this since they did no longer delays the others' writes.
  static constexpr std::uint32_t kMaxWakeCount = 4;

  struct Message {
    NicId nic;
    attach::GatewayMessage body;
  };

  explicit ClockPacer(Picoseconds window_duration) : window_duration_(window_duration) {}

  void add_client(NicId nic);
  // The remaining calls that name a NIC require its client.
  void remove_client(NicId nic);
  void start_epoch();

  // ---- From the client. record_message precedes each of the others.
  void record_message(NicId nic);
  void handle_batch(NicId nic);
  void handle_region_request(NicId nic);
  void handle_time_request(NicId nic);
  void handle_report(NicId nic, const attach::StateReport& report);

  // ---- To the client.
  void record_output(NicId nic, const nic::ClientOutput& output);
  void record_restart(NicId nic);
  // Whether an output waits for its payload.
  void set_backlog(NicId nic, bool has_backlog);

  // Takes the reports of a round before their outputs are sent.
  void handle_round(const std::vector<cluster::ClientReport>& reports);

  // Call it after the calls above, and at get_deadline. Returns the messages to send.
  [[nodiscard]] std::vector<Message> update_status(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;
  // All but `input_count`.
  [[nodiscard]] const cluster::GatewayStatus& get_status() const { return status_; }
  [[nodiscard]] Picoseconds get_time() const { return status_.client_time; }

 private:
  // A client's effect on the clock.
  enum Role : std::uint8_t {
    kWaiting,
    kHolding,
    kOverdue,  // The clock advances only as far as another client needs.
    kRoleCount
  };

  struct Client {
    attach::ProgramState state = attach::ProgramState::kRunning;
    std::uint64_t event_count = 0;  // For attach::StateReport.
    std::uint32_t silent_tick_count = 0;
    std::uint32_t wake_count = 0;  // Since `rest_count_` became `rest_count`.
    std::uint64_t rest_count = 0;
    std::uint32_t read_count = 0;  // Of the clock, since `activity_count_` became `activity_count`.
    std::uint64_t activity_count = 0;
    bool has_backlog = false;
    bool is_queried = false;

    [[nodiscard]] bool is_silent() const { return silent_tick_count >= kMaxSilentTickCount; }
    [[nodiscard]] Role get_role() const;
  };

  struct TimeRequest {
    NicId nic;
    bool needs_state_report;
    std::uint64_t query_number;
    std::uint32_t tick_count = 0;
  };

  // Every change of a client goes through this, which keeps the counts.
  template <typename Function>
  void modify_client(NicId nic, const Function& modify);
  void count_client(const Client& client, int increment);
  // The client runs although the gateway has sent it no event.
  void wake_client(Client& client);
  // A write is posted or arrives, so the wall time before it was not idle.
  void record_activity();
  void run_tick(std::vector<Message>& messages);
  void update_idle_time(TimePoint now, std::vector<Message>& messages);
  [[nodiscard]] bool is_clock_awaited() const;

  Picoseconds window_duration_;
  cluster::GatewayStatus status_;
  std::map<NicId, Client> clients_;
  std::array<int, kRoleCount> role_counts_{};
  int running_count_ = 0;  // Of the clients that hold the clock, or would but for kMaxWakeCount.
  int queried_count_ = 0;  // Of the clients whose answer the current query awaits.
  std::uint64_t rest_count_ = 0;  // Rises whenever `running_count_` is 0.
  std::uint64_t activity_count_ = 0;
  TimePoint tick_time_;
  std::uint32_t start_up_tick_count_ = 0;  // That remain.

  std::uint64_t round_count_ = 0;           // Of this epoch.
  std::uint64_t required_round_count_ = 0;  // Up to the latest round that stopped the clock.
  bool has_open_write_ = false;
  bool is_clock_stopped_ = false;  // At get_time, until the status allows more.
  Picoseconds awaited_time_{0};    // By a client that keeps reading the clock.
  std::vector<TimeRequest> time_requests_;
  std::uint64_t answered_query_number_ = 0;

  std::optional<TimePoint> idle_start_;   // Of the wall time that is not credited yet.
  std::optional<TimePoint> query_start_;  // None unless a query is in progress.
  cluster::Clock::duration query_interval_ = kMinQueryInterval;
  bool has_woken_client_ = false;  // Since `idle_start_`.
};

}  // namespace spray::serve
