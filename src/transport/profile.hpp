#pragma once

#include "base/topology.hpp"
#include "transport/config.hpp"

namespace spray::transport {

// A network of unknown shape, reached through an operating system: entropy labels, no trimming,
// and a round trip that is measured. Peer ids are chosen by the driver.
struct HostNetwork {
  std::uint32_t plane_count = 1;
  LinkRate link_rate{100'000'000'000};  // Upper bound for one plane.
  std::uint32_t buffer_size = 1 << 20;  // Bytes that one plane can queue without loss.
  Picoseconds max_scheduling_delay = std::chrono::milliseconds{10};
};

// The protocol's constants, derived from the network's rate, delay and buffer. Immutable, and
// shared by all endpoints on that network.
struct Profile {
  // `topology` must outlive the profile.
  Profile(const TransportConfig& transport_config, const Topology& fabric_topology,
          std::uint64_t random_seed);
  Profile(const TransportConfig& transport_config, const HostNetwork& network,
          std::uint64_t random_seed);

  TransportConfig config;
};

}  // namespace spray::transport
