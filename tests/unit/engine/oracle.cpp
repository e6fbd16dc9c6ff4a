#include "unit/engine/oracle.hpp"

#include <algorithm>
#include <utility>

#include "sim/engine/step_controller.hpp"
#include "unit/engine/oracle_nics.hpp"

namespace spray::engine {
namespace {

// Runs the rounds of the StepController.
class Oracle {
 public:
  explicit Oracle(const Scenario& scenario)
      : model_(scenario), fabric_(model_, events_), nics_(model_, events_, fabric_) {}

  RunSummary run_steps() {
    StepController controller(model_.scenario);
    RoundCommand command = controller.plan_round();
    for (; command.kind < RoundKind::kFinished; command = controller.plan_round()) {
      for (const auto& leaf : nics_.get_leaves()) {
        leaf->nics.handle_messages(leaf->inbox);
        leaf->inbox.clear();
        run_leaf_command(*leaf, command);
      }
      if (command.kind == RoundKind::kRunWindow) {
        run_window(command.time);
      }
      controller.handle_status(exchange_messages());
    }
    summary_.is_stuck = command.kind == RoundKind::kStuck;
    summary_.packets.merge(nics_.get_packet_counts());
    fabric_.finish_counters(end_time_, summary_);
    return summary_;
  }

 private:
  void run_leaf_command(OracleLeaf& leaf, const RoundCommand& command) {
    if (command.kind == RoundKind::kStartStep) {
      leaf.recorder.begin_step(command.step, command.time);
      leaf.nics.start_step(command.step, command.time);
    } else if (command.kind == RoundKind::kCancelBlocked) {
      leaf.nics.cancel_blocked_writes();
    } else if (command.kind == RoundKind::kEndStep) {
      end_time_ = command.time - command.time % get_window_duration(model_.scenario.fabric);
      leaf.nics.finish_step();
      summary_.add_chunk(model_, leaf.recorder.end_step(command.time));
    }
  }

  RoundStatus exchange_messages() {
    RoundStatus status;
    for (const auto& leaf : nics_.get_leaves()) {
      for (const nic::LeafMessage& message : std::exchange(leaf->nics.get_outbox(), {})) {
        nics_.get_leaves()[message.leaf]->inbox.push_back(message);
        status.next_event_time = events_.get_time();
      }
      const nic::StepProgress& progress = leaf->nics.get_progress();
      status.merge({.last_completion_time = progress.last_completion_time,
                    .open_count = progress.open_count,
                    .blocked_count = progress.blocked_count,
                    .packets = {}});
    }
    nics_.schedule_all_timers();
    while (events_.get_next_time() != kNever && nics_.is_stale(events_.get_next_event())) {
      events_.discard_event();
    }
    status.next_event_time = std::min(status.next_event_time, events_.get_next_time());
    status.packets = nics_.get_packet_counts();
    return status;
  }

  void run_window(Picoseconds start_time) {
    fabric_.commit_counters(start_time, summary_);
    events_.set_time(start_time);
    nics_.schedule_all_timers();
    const Picoseconds end_time = start_time + get_window_duration(model_.scenario.fabric);
    while (events_.get_next_time() < end_time) {
      const Event event = events_.pop_event();
      if (event.kind <= EventKind::kDequeue) {
        fabric_.handle_port_event(event);
      } else if (event.kind == EventKind::kNicArrival) {
        nics_.receive_packet(event.link, event.packet);
      } else if (!nics_.is_stale(event)) {
        nics_.handle_nic_event(event);
      }
    }
    events_.set_time(end_time);
  }

  Model model_;
  EventQueue events_;
  OracleFabric fabric_;
  OracleNics nics_;
  Picoseconds end_time_{0};  // Of the last step's last window.
  RunSummary summary_;
};

}  // namespace

RunSummary run_oracle(const Scenario& scenario) { return Oracle(scenario).run_steps(); }

}  // namespace spray::engine
