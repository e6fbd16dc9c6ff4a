#pragma once

#include <cstdint>
#include <vector>

#include "engine/outbox.hpp"
#include "fabric/nic_ports.hpp"
#include "fabric/switch_ports.hpp"

namespace spray::engine {

// The buffers between the stages of one leaf's round. They are empty between rounds, so one set
// serves all the leaves of a thread and stays in that core's cache.
struct Workspace {
  explicit Workspace(std::uint32_t leaf_count) : batch_builder(leaf_count) {}

  fabric::PlaneBuffers spine_arrivals;
  fabric::PlaneBuffers downlink_arrivals;
  fabric::PlaneBuffers uplink_arrivals;
  fabric::Buffer<fabric::Packet> nic_arrivals;
  fabric::Buffer<fabric::Packet> outbound_packets;
  fabric::Buffer<std::uint32_t> stripe_indices;
  fabric::PortWorkspace ports;
  fabric::FaultList active_faults;
  fabric::FaultList measured_faults;
  std::vector<const Batch*> message_batches;
  std::vector<nic::LeafMessage> messages;
  BatchBuilder batch_builder;
};

}  // namespace spray::engine
