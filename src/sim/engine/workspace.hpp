#pragma once

#include <cstdint>
#include <vector>

#include "sim/engine/checked_stripe_cache.hpp"
#include "sim/engine/nic_prefetcher.hpp"
#include "sim/engine/outbox.hpp"
#include "sim/fabric/nic_ports.hpp"
#include "sim/fabric/switch_ports.hpp"

namespace spray::engine {

// The buffers between the stages of one leaf's round. They are empty between rounds, so one set
// serves one leaf after another and stays in that core's cache.
struct Workspace {
  explicit Workspace(const fabric::Network& network)
      : nic_arrivals(fabric::count_nic_blocks(network.config)),
        ports(network),
        batch_builder(network.topology.get_leaf_count()) {}

  // The input of the spines, then their output; later the same for the uplinks.
  fabric::PlaneBuffers remote_packets;
  fabric::PlaneBuffers local_packets;                        // From a NIC to a downlink.
  std::vector<fabric::Buffer<fabric::Packet>> nic_arrivals;  // By block of NICs.
  fabric::Buffer<fabric::Packet> delayed_packets;            // Released towards the spines.
  fabric::Buffer<fabric::Packet> core_arrivals;
  fabric::Buffer<fabric::Packet> core_departures;
  fabric::Buffer<std::uint32_t> stripe_indices;
  fabric::Buffer<NicTask> nic_tasks;
  NicPrefetcher nic_prefetcher;
  CheckedStripeCache checked_stripes;
  fabric::PortWorkspace ports;
  fabric::FaultList active_faults;
  fabric::FaultList measured_faults;
  std::vector<const Batch*> inbound_batches;
  std::vector<const Batch*> message_batches;
  std::vector<nic::LeafMessage> messages;
  BatchBuilder batch_builder;
};

}  // namespace spray::engine
