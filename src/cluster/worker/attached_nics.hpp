#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <vector>

#include "cluster/worker/clock_pacer.hpp"
#include "net/channel/mailbox.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::cluster {

// The part of a round's summary that concerns attached clients. The default is merge's identity.
struct ClientSummary {
  std::uint64_t input_count = 0;
  std::uint64_t open_write_count = 0;
  std::uint64_t crashed_write_count = 0;
  std::uint64_t holding_client_count = 0;  // The clock waits until they take their payloads.
  std::uint64_t ignores_holds = 0;         // From rank 0: it does not wait for them.
  std::uint64_t reporter_count = 0;        // Owners that send a ClientReport for the round.
  Picoseconds time_limit = kNever;         // From rank 0.
  Picoseconds client_time{0};              // From rank 0.

  void merge(const ClientSummary& other);
};

// An owner's side of `spray serve` for one epoch: gives the clients' commands to their NICs between
// rounds and reports the NICs' events. On rank 0 it also paces the clock.
class AttachedNics {
 public:
  // `scenario`, `partition`, `controller` and `orders` must outlive the object.
  AttachedNics(const Scenario& scenario, engine::Partition& partition,
               const engine::StepController& controller, Mailbox<ClientOrder>& orders,
               std::uint64_t epoch, std::uint32_t rank);

  // For StepController::plan_round.
  [[nodiscard]] Picoseconds get_time_limit() const { return time_limit_; }

  // The latest time that a client has seen; the same on every rank.
  [[nodiscard]] Picoseconds get_client_time() const { return client_time_; }
  // On rank 0: whether get_client_time covers the earlier epochs.
  [[nodiscard]] bool knows_client_time() const { return pacer_ && pacer_->is_ready(); }

  // One round: before the partition runs `command`; after it; and with the merged summary, once
  // the controller has the merged status.
  void apply_orders(const engine::RoundCommand& command, const std::stop_token& stop_token);
  [[nodiscard]] ClientSummary summarize_round();
  [[nodiscard]] std::optional<ClientReport> finish_round(const ClientSummary& merged);

 private:
  struct Attachment {
    nic::ClientEndpoint* endpoint = nullptr;
    nic::ClientId client = 0;
    // Their writes are still outstanding at their senders, whose windows bound this queue.
    std::deque<Bytes> payloads{};
    std::uint64_t reported_size = 0;  // Of the payloads that the gateway still holds.
    // The clock waits for a client that takes its payloads, so that their completions are not late,
    // but not for one that has stopped.
    Clock::time_point hold_end{};
  };

  void apply_order(ClientOrder order, Picoseconds time);
  void apply_input(const nic::ClientInput& input, Picoseconds time);
  // Returns when the scenario's traffic next acts, or a fault starts or ends.
  [[nodiscard]] Picoseconds find_scheduled_time();

  const Scenario& scenario_;
  engine::Partition& partition_;
  const engine::StepController& controller_;
  Mailbox<ClientOrder>& orders_;
  std::uint64_t epoch_;
  std::optional<ClockPacer> pacer_;
  std::set<Picoseconds> fault_times_{kNever};  // The future starts and ends.
  std::size_t fault_count_ = 0;  // The prefix of the scenario's faults that those cover.
  std::map<NicId, Attachment> attachments_;
  // After a rollback, a write would meet the faults of a time that its client has left behind. It
  // waits until `resume_time_`, and the later inputs of its NIC wait behind it.
  std::map<NicId, std::vector<nic::ClientInput>> deferred_inputs_;
  Picoseconds resume_time_{0};
  std::uint64_t input_count_ = 0;  // Applied or deferred.
  Picoseconds time_limit_{-1};
  Picoseconds client_time_{0};
  bool is_waiting_ = false;  // In this round.

  std::optional<ClientReport> report_;  // Of this round.
  std::uint64_t reported_round_count_ = 0;
  Picoseconds announced_time_{0};
  Clock::time_point next_announcement_time_;
};

}  // namespace spray::cluster
