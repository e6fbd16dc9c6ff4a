#pragma once

#include <array>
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
  // The ranges of Workspace::arriving_stripes that the arrivals refer to.
  std::array<std::uint32_t, 2> stripe_offsets;
  std::array<std::uint32_t, 2> stripe_counts;
};

// The buffers between the stages of one leaf's round. They are empty between rounds, so one set
// serves all the leaves of a thread and stays in that core's cache.
struct Workspace {
  static constexpr std::uint32_t kRecentStripeCount = 256;

  explicit Workspace(std::uint32_t leaf_count) : batch_builder(leaf_count) {}

  fabric::PlaneBuffers spine_arrivals;
  fabric::PlaneBuffers downlink_arrivals;
  fabric::PlaneBuffers uplink_arrivals;
  fabric::Buffer<fabric::Packet> nic_arrivals;
  fabric::Buffer<fabric::Packet> outbound_packets;
  fabric::Buffer<std::uint32_t> stripe_indices;
  fabric::Buffer<NicTask> nic_tasks;
  std::vector<std::uint8_t> nic_flags;
  fabric::Buffer<fabric::Packet> first_members;
  std::array<fabric::Buffer<std::uint32_t>, 2> arriving_stripes;   // Of data, then of control.
  std::array<std::uint32_t, kRecentStripeCount> recent_stripes{};  // A cache, by index modulo size.
  fabric::PortWorkspace ports;
  fabric::FaultList active_faults;
  fabric::FaultList measured_faults;
  std::vector<const Batch*> message_batches;
  std::vector<nic::LeafMessage> messages;
  BatchBuilder batch_builder;
};

}  // namespace spray::engine
