#include "nic/environment.hpp"

#include "nic/leaf_nics.hpp"

namespace spray::nic {

Environment::Environment(const Scenario& run_scenario, const Topology& run_topology)
    : scenario(&run_scenario),
      topology(&run_topology),
      profile(run_scenario.transport, run_topology, run_scenario.seed),
      plan(run_scenario, run_topology),
      triggers(run_scenario, run_topology),
      host_schedule(run_scenario) {}

std::uint64_t estimate_memory_size(const Environment& environment, std::span<const NicId> nics) {
  constexpr std::uint64_t kTransportBytesPerConnectionEnd = 128;
  const workload::TrafficLoad outgoing = environment.plan.compute_outgoing_load(nics);
  const workload::TrafficLoad incoming = environment.plan.compute_incoming_load(nics);
  std::uint64_t size =
      nics.size() * sizeof(SimulatedNic) + SendLedger::estimate_memory_size(outgoing) +
      incoming.write_count * sizeof(workload::ReceiverHalf) +
      (outgoing.connection_count + incoming.connection_count) * kTransportBytesPerConnectionEnd;
  if (environment.scenario->job.payload == PayloadMode::kBytes) {
    // A write in progress usually has one open page.
    size += std::min(static_cast<std::uint64_t>(incoming.payload_bytes),
                     incoming.connection_count * workload::PagedBuffer::get_page_size(
                                                     environment.scenario->transport.mtu)) +
            incoming.write_count * sizeof(workload::PagedBuffer);
  }
  return size;
}

}  // namespace spray::nic
