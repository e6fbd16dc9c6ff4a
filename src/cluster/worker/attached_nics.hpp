#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <stop_token>
#include <vector>

#include "cluster/protocol/control_messages.hpp"
#include "net/channel/mailbox.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::cluster {

// The part of a round's summary that concerns attached clients. The default is merge's identity.
struct ClientSummary {
  std::uint64_t input_count = 0;
  std::uint64_t open_write_count = 0;
  std::uint64_t waking_output_count = 0;  // No window runs until the gateway has them.
  std::uint64_t reporter_count = 0;       // Owners that send a ClientReport for the round.
  std::uint64_t has_gateway_status = 0;
  GatewayStatus gateway_status;  // From rank 0.

  void merge(const ClientSummary& other);
};

// An owner's side of `spray serve` for one epoch: gives the clients' commands to their NICs between
// rounds and reports the NICs' events. It limits the clock as the gateway's status to rank 0 says.
class AttachedNics {
 public:
  // `partition`, `controller` and `orders` must outlive the object.
  AttachedNics(engine::Partition& partition, const engine::StepController& controller,
               Mailbox<ClientOrder>& orders, std::uint64_t epoch, std::uint32_t rank);

  // For StepController::plan_round.
  [[nodiscard]] Picoseconds get_time_limit() const { return time_limit_; }

  // The latest time that a client has seen; the same on every rank.
  [[nodiscard]] Picoseconds get_client_time() const { return obeyed_status_.client_time; }
  // Whether get_client_time covers the earlier epochs.
  [[nodiscard]] bool knows_client_time() const { return is_ready_; }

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
  };

  void apply_order(ClientOrder order, Picoseconds time);
  void apply_input(const nic::ClientInput& input, Picoseconds time);
  [[nodiscard]] bool needs_announcement() const;
  [[nodiscard]] Picoseconds compute_time_limit(const ClientSummary& merged) const;

  engine::Partition& partition_;
  const engine::StepController& controller_;
  Mailbox<ClientOrder>& orders_;
  std::uint64_t epoch_;
  bool is_rank_zero_;
  std::optional<GatewayStatus> gateway_status_;  // On rank 0: the latest.
  std::map<NicId, Attachment> attachments_;
  // After a rollback, a write would meet the faults of a time that its client has left behind. It
  // waits until `resume_time_`, and the later inputs of its NIC wait behind it.
  std::map<NicId, std::vector<nic::ClientInput>> deferred_inputs_;
  Picoseconds resume_time_{0};
  std::uint64_t input_count_ = 0;  // Applied or deferred.
  Picoseconds time_limit_{-1};
  GatewayStatus obeyed_status_;  // The one that gave `time_limit_`.
  // On any owner. The gateway grants idle time to an open write, even if it causes no event.
  bool has_open_write_ = false;
  bool has_reported_open_write_ = false;
  bool is_ready_ = false;  // The owners have attached the clients of the earlier epochs.
  bool has_input_in_transit_ = false;
  std::uint64_t required_round_count_ = 0;  // Up to the latest round that stopped the clock.

  std::optional<ClientReport> report_;  // Of this round.
  std::uint64_t reported_round_count_ = 0;
  Picoseconds announced_time_{0};
  std::uint64_t answered_query_number_ = 0;
  Clock::time_point next_announcement_time_;
};

}  // namespace spray::cluster
