#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "cluster/exchange/exchange.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "cluster/worker/mirror_writer.hpp"
#include "net/channel/mailbox.hpp"

namespace spray::cluster {

// What an owner's simulation threads share with the rest of its worker, for one epoch.
struct OwnerContext {
  std::shared_ptr<const Plan> plan;
  Replica replica;
  std::uint32_t thread_count = 1;
  std::function<void(ReportBody)> send_report;
  std::function<void(std::vector<Parcel>)> submit_parcels;  // On any of the engine's threads.
  std::function<void(RoundData)> submit_round;
  std::function<void(RoundData)> submit_first_halves;           // On any of the engine's threads.
  std::function<void(const WorkerProgress&)> publish_progress;  // After each round.
  std::function<void(const MirrorSource&)> extend_mirror;       // See LogService for these two.
  std::function<std::vector<ReplayInput>(const std::stop_token&)> wait_for_replay_inputs;
  std::atomic<std::uint64_t> replayed_round_count = 0;  // Summed over the leaves of a LeafReplay.
  std::atomic<std::uint64_t> leading_round = 0;         // See MeshHandlers.
  std::atomic<std::uint64_t> first_needed_round = 0;    // Of the last checkpoint.
  Mailbox<RoundData> round_results;
  Mailbox<RoundData> first_half_results;  // Call wake_pipeline after a push.
  Mailbox<Bytes> directives;              // Rank 0 only.
  Mailbox<bool> directive_verdicts;
  Mailbox<std::uint32_t> committed_step_counts;
  Mailbox<ClientOrder> client_orders;
  std::atomic<std::uint32_t> pipeline_event_count = 0;  // A WindowPipeline's idle threads await it.

  void wake_pipeline() {
    ++pipeline_event_count;
    pipeline_event_count.notify_all();
  }
};

}  // namespace spray::cluster
