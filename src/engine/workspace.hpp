#pragma once

#include <cstdint>
#include <vector>

#include "engine/outbox.hpp"
#include "fabric/nic_ports.hpp"
#include "fabric/switch_ports.hpp"

namespace spray::engine {

// One NIC's work in one interval.
struct NicTask {
  std::uint32_t nic_index;
  std::uint32_t arrival_count;
  const fabric::Packet* arrivals;
  // The range of Workspace::arriving_stripes that the arrivals refer to.
  std::uint32_t stripe_begin;
  std::uint32_t stripe_end;
};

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
  fabric::Buffer<NicTask> nic_tasks;
  std::vector<std::uint8_t> nic_flags;
  fabric::Buffer<std::uint32_t> arriving_stripes;
  fabric::PortWorkspace ports;
  fabric::FaultList active_faults;
  fabric::FaultList measured_faults;
  std::vector<const Batch*> message_batches;
  std::vector<nic::LeafMessage> messages;
  BatchBuilder batch_builder;
};

}  // namespace spray::engine
