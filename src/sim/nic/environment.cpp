#include "sim/nic/environment.hpp"

#include <algorithm>

#include "sim/nic/leaf_nics.hpp"

namespace spray::nic {
namespace {

// The constants are measured: hash tables, schedulers and records of packets in flight.
std::uint64_t estimate_transport_memory_size(const workload::TrafficLoad& outgoing,
                                             const workload::TrafficLoad& incoming,
                                             std::uint64_t queued_count) {
  constexpr std::uint64_t kSendConnectionOverhead = 22;
  constexpr std::uint64_t kQueuedWriteOverhead = 16;
  constexpr std::uint64_t kReceiveConnectionSize = 44;
  return outgoing.connection_count * (sizeof(transport::SendConnection) + kSendConnectionOverhead) +
         queued_count * (sizeof(transport::QueuedWrite) + kQueuedWriteOverhead) +
         incoming.connection_count * kReceiveConnectionSize;
}

// The most writes that `nics` have posted and not completed.
std::uint64_t count_queued_writes(const workload::TrafficPlan& plan, std::span<const NicId> nics) {
  std::uint64_t count = 0;
  for (const NicId nic : nics) {
    for (const workload::TrafficPlan::Segment& segment : plan.get_segments(nic)) {
      const std::uint64_t write_count =
          plan.compute_load(segment, workload::EdgeDirection::kOutgoing).write_count;
      const std::uint64_t window = plan.get_config(segment.traffic_block).window;
      count += window == 0 ? write_count : std::min(write_count, window);
    }
  }
  return count;
}

}  // namespace

Environment::Environment(const Scenario& run_scenario, const Topology& run_topology)
    : scenario(&run_scenario),
      topology(&run_topology),
      profile(run_scenario.transport, run_topology, run_scenario.seed),
      plan(run_scenario, run_topology),
      triggers(run_scenario, run_topology),
      host_schedule(run_scenario),
      drain_notices(run_scenario.faults) {}

std::uint64_t estimate_memory_size(const Environment& environment, std::span<const NicId> nics) {
  const workload::TrafficLoad outgoing = environment.plan.compute_outgoing_load(nics);
  const workload::TrafficLoad incoming = environment.plan.compute_incoming_load(nics);
  std::uint64_t size =
      nics.size() * sizeof(SimulatedNic) +
      incoming.write_count * (sizeof(workload::ReceiverHalf) + sizeof(Picoseconds)) +
      estimate_transport_memory_size(outgoing, incoming,
                                     count_queued_writes(environment.plan, nics));
  size += outgoing.connection_count *
          transport::PathPolicy(environment.profile).visit([&](const auto& policy) {
            return policy.get_connection_size(environment.profile);
          });
  for (const NicId nic : nics) {
    size += BlockProgress::estimate_memory_size(environment.plan, nic) +
            GraphExecutor::estimate_memory_size(environment.plan, nic) +
            metrics::TransferTimer::estimate_memory_size(environment.plan, nic) +
            SendLedger::estimate_memory_size(environment.plan.compute_outgoing_load({&nic, 1}));
  }
  if (environment.scenario->job.payload == PayloadMode::kBytes) {
    constexpr std::uint64_t kRangeBytesPerWrite = 48;
    size += incoming.write_count * (sizeof(workload::PagedBuffer) + kRangeBytesPerWrite);
  }
  return size;
}

}  // namespace spray::nic
