#include "fuzz/scenario_generator.hpp"

#include <algorithm>
#include <array>

#include "base/topology.hpp"
#include "fuzz/contention_generator.hpp"
#include "fuzz/fault_generator.hpp"
#include "fuzz/graph_generator.hpp"
#include "fuzz/hardware_generator.hpp"
#include "fuzz/posting_generator.hpp"
#include "fuzz/random_stream.hpp"
#include "fuzz/run_limits.hpp"
#include "scenario/limits.hpp"
#include "sim/workload/traffic_plan.hpp"

// Each statement holds at most one draw, or nests them: the order in which operands are evaluated
// is unspecified.
namespace spray::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxHostCount = 12;
constexpr std::uint32_t kMaxBlockPacketCount = 3000;
constexpr std::uint32_t kMaxGeneratedFaultCount = 6;

FabricConfig generate_fabric(RandomStream& random, std::uint32_t mtu) {
  FabricConfig fabric;
  fabric.host_count = random.draw_integer(2, kMaxHostCount);
  fabric.nics_per_host = random.draw_element({1U, 1U, 2U, 3U, 4U});
  fabric.plane_count = random.draw_element({1U, 2U, 3U, 4U, 8U, 8U, 8U, 12U});
  fabric.nic_ports = random.draw_boolean(0.15) ? NicPorts::kOnePlane : NicPorts::kAllPlanes;
  fabric.cabling = random.draw_boolean(0.2) ? Cabling::kRailOptimized : Cabling::kSequential;
  fabric.nics_per_leaf = random.draw_integer(1, 8);
  fabric.spine_count = random.draw_boolean(0.5) ? fabric.nics_per_leaf : random.draw_integer(1, 8);
  fabric.link_rate = LinkRate{random.draw_element({25U, 56U, 100U, 100U, 400U, 800U}) *
                              std::uint64_t{1'000'000'000}};
  fabric.link_delay = random.draw_element<Picoseconds>({130ns, 500ns, 1us, 1us, 1us, 5us});
  fabric.switch_latency = random.draw_element<Picoseconds>({0ns, 0ns, 70ns, 400ns});
  fabric.port_buffer_size = (mtu + kHeaderSize) * random.draw_element({2U, 8U, 32U, 32U, 128U});
  fabric.control_buffer_size = random.draw_boolean(0.15) ? 1024 : fabric.port_buffer_size;
  fabric.trimming = random.draw_boolean(0.7);
  fabric.signal_delay = random.draw_element<Picoseconds>({0us, 1us, 10us, 10us, 100us});
  return fabric;
}

// Moves some settings to the edge of their range.
void apply_extremes(RandomStream& random, Scenario& scenario) {
  constexpr double kProbability = 0.04;
  FabricConfig& fabric = scenario.fabric;
  if (random.draw_boolean(kProbability)) {
    fabric.port_buffer_size = scenario.transport.mtu + kHeaderSize;
  }
  if (random.draw_boolean(kProbability)) {
    fabric.control_buffer_size = random.draw_element({1U, 4U}) * kHeaderSize;
  }
  if (random.draw_boolean(kProbability)) {
    fabric.ecn_min_share = fabric.ecn_max_share = random.draw_element({0.0, 1.0});
  }
  if (random.draw_boolean(kProbability)) {
    fabric.plane_count = random.draw_integer(9, kMaxPlaneCount);
  }
  if (random.draw_boolean(kProbability)) {
    fabric.nics_per_leaf = random.draw_integer(8, 40);
    fabric.spine_count = random.draw_element({1U, fabric.nics_per_leaf, 64U});
  }
  if (random.draw_boolean(kProbability)) {
    fabric.host_count = random.draw_integer(kMaxHostCount, 3 * kMaxHostCount);
  }
  if (random.draw_boolean(kProbability)) {
    fabric.link_rate = LinkRate{random.draw_element({10U, 3200U}) * std::uint64_t{1'000'000'000}};
  }
}

void generate_tiers(RandomStream& random, FabricConfig& fabric) {
  const auto draw_rate = [&](LinkRate lower_rate) -> std::optional<LinkRate> {
    const std::uint64_t quarter_count = random.draw_element({1U, 2U, 4U, 4U, 5U, 16U});
    const std::uint64_t rate =
        std::min(lower_rate.get_bits_per_second() / 4 * quarter_count, kMaxLinkRate);
    return LinkRate{rate} == lower_rate ? std::nullopt : std::optional(LinkRate{rate});
  };
  fabric.uplink_rate = draw_rate(fabric.link_rate);
  fabric.pod_count = random.draw_element({1U, 2U, 2U, 2U, 3U, 4U});
  if (!fabric.has_pods()) {
    return;
  }
  fabric.host_count =
      (fabric.host_count + fabric.pod_count - 1) / fabric.pod_count * fabric.pod_count;
  fabric.core_count = random.draw_integer(1, 4);
  fabric.core_link_rate = draw_rate(fabric.get_rate(LinkTier::kUplink));
  if (const int quarter_count = random.draw_element({1, 4, 4, 8, 20, 200}); quarter_count != 4) {
    fabric.core_link_delay = fabric.link_delay * quarter_count / 4;
  }
}

transport::TransportConfig generate_transport(RandomStream& random) {
  using enum transport::PathSelection;
  transport::TransportConfig config;
  if (random.draw_boolean(0.35)) {
    config.path_label = transport::PathLabel::kEntropy;
  }
  if (random.draw_boolean(0.3)) {
    config.path_selection = random.draw_element({kReps, kOblivious, kSinglePath});
  }
  if (random.draw_boolean(0.2)) {
    config.congestion_control = transport::CongestionControl::kNscc;
  }
  config.mtu = random.draw_element({256U, 1024U, 1500U, 4096U, 4096U, 4096U, 9000U});
  if (random.draw_boolean(0.3)) {
    config.initial_sequence = UINT32_MAX - random.draw_index(200);
  }
  return config;
}

// The NICs of other hosts that share a plane with `nic`.
std::vector<NicId> find_peers(const Topology& topology, NicId nic) {
  const FabricConfig& fabric = topology.get_config();
  std::vector<NicId> peers;
  for (NicId peer = 0; peer < fabric.get_nic_count(); ++peer) {
    if (peer / fabric.nics_per_host != nic / fabric.nics_per_host &&
        topology.get_location(peer).plane_mask == topology.get_location(nic).plane_mask) {
      peers.push_back(peer);
    }
  }
  return peers;
}

// A row waits only for activations by earlier rows, so the dependencies have no cycle. Trigger 0 is
// multi-shot, and the others are barriers.
void generate_triggers(RandomStream& random, TrafficBlock& block) {
  constexpr std::uint32_t kTriggerCount = 3;
  std::array<std::uint32_t, kTriggerCount> activation_counts{};
  std::array<std::uint32_t, kTriggerCount> required_counts{};
  for (ListedWrite& row : block.listed_writes) {
    const std::uint32_t awaited = random.draw_index(kTriggerCount);
    std::uint32_t& required_count = required_counts.at(awaited);
    if (activation_counts.at(awaited) > required_count && random.draw_boolean(0.6)) {
      if (awaited == 0) {
        ++required_count;
      } else if (required_count == 0) {
        required_count = activation_counts.at(awaited);
      }
      row.start = 0ns;
      row.start_trigger = awaited;
      row.required_activations = required_count;
    }
    const std::uint32_t activated =
        random.draw_index(std::min(block.trigger_count + 1, kTriggerCount));
    (random.draw_boolean(0.5) ? row.send_done_trigger : row.receive_done_trigger) = activated;
    ++activation_counts.at(activated);
    block.trigger_count = std::max(block.trigger_count, activated + 1);
  }
}

void generate_list(RandomStream& random, const Topology& topology, std::uint32_t mtu,
                   TrafficBlock& block) {
  const FabricConfig& fabric = topology.get_config();
  const std::uint32_t row_count = random.draw_integer(1, 40);
  const std::uint32_t source_count = random.draw_integer(1, fabric.get_nic_count());
  for (std::uint32_t index = 0; index < row_count; ++index) {
    ListedWrite row;
    row.source = random.draw_index(source_count);
    const std::vector<NicId> peers = find_peers(topology, row.source);
    // A log-uniform index makes a few destinations far busier than the rest.
    row.destination = peers[random.draw_log_uniform(1, peers.size()) - 1];
    row.size =
        random.draw_log_uniform(1, std::uint64_t{mtu} * kMaxBlockPacketCount / row_count) - 1;
    row.start = std::chrono::duration_cast<std::chrono::nanoseconds>(
        fabric.get_unloaded_round_trip() * random.draw_index(12) / 3);
    block.listed_writes.push_back(row);
  }
  if (random.draw_boolean(0.3)) {
    generate_triggers(random, block);
  }
  std::sort(block.listed_writes.begin(), block.listed_writes.end());
}

// Returns an upper bound of the block's edge count.
std::uint32_t generate_peers(RandomStream& random, const Topology& topology, TrafficBlock& block) {
  const FabricConfig& fabric = topology.get_config();
  if (block.pattern == TrafficPattern::kIncast) {
    block.receiver = random.draw_index(fabric.get_nic_count());
    block.sender_count = random.draw_integer(
        1, static_cast<std::uint32_t>(find_peers(topology, block.receiver).size()));
    return block.sender_count;
  }
  if (random.draw_boolean(0.3)) {
    const std::uint32_t first_host = random.draw_index(fabric.host_count - 1);
    block.hosts = {first_host, random.draw_integer(first_host + 1, fabric.host_count - 1)};
  }
  const std::uint32_t host_count = block.hosts.get_host_count();
  const std::uint32_t nic_count = host_count * fabric.nics_per_host;
  if (block.pattern == TrafficPattern::kPermutation) {
    return nic_count;
  }
  block.group_size = random.draw_boolean(0.5) ? 0 : random.draw_integer(2, host_count);
  block.placement = random.draw_element(
      {HostPlacement::kContiguous, HostPlacement::kStrided, HostPlacement::kRandom});
  if (block.pattern == TrafficPattern::kRing) {
    block.round_count = random.draw_element({1U, 2U, 5U});
    return nic_count;
  }
  block.skew = random.draw_element({0.0, 0.0, 0.5, 1.5});
  return nic_count * ((block.group_size == 0 ? host_count : block.group_size) - 1);
}

TrafficBlock generate_traffic(RandomStream& random, const Topology& topology, std::uint32_t mtu) {
  using enum TrafficPattern;
  const Picoseconds round_trip = topology.get_config().get_unloaded_round_trip();
  TrafficBlock block;
  block.pattern = random.draw_element({kAllToAll, kRing, kPermutation, kIncast, kList});
  block.hosts = {0, topology.get_config().host_count - 1};
  block.start = round_trip * random.draw_element({0, 0, 1, 4});
  block.jitter = round_trip * random.draw_element({0, 0, 1, 3});
  if (block.pattern == kList) {
    generate_list(random, topology, mtu, block);
    return block;
  }

  const std::uint32_t edge_count = generate_peers(random, topology, block);
  block.write_count = edge_count > 100 ? 1 : random.draw_element({1U, 1U, 2U, 6U});
  block.overlaps = block.write_count > 1 && random.draw_boolean(0.4);
  const std::uint32_t max_packet_count =
      std::max(2U, kMaxBlockPacketCount / (edge_count * block.write_count * block.round_count));
  const std::uint64_t packet_count =
      random.draw_log_uniform(std::max(1U, max_packet_count / 16), max_packet_count);
  block.max_size = packet_count * mtu - random.draw_element({0U, 1U, mtu / 3, mtu - 1});
  if (random.draw_boolean(0.04)) {
    block.max_size = 0;
  }
  block.min_size = block.max_size != 0 && random.draw_boolean(0.4)
                       ? random.draw_log_uniform(1, block.max_size)
                       : block.max_size;
  return block;
}

// A rough duration of a fault-free step, so that faults start while packets are in flight.
Picoseconds estimate_busy_duration(const Scenario& scenario, const Topology& topology) {
  const workload::TrafficPlan plan(scenario, topology);
  const FabricConfig& fabric = scenario.fabric;
  double max_packet_count = 0.0;
  for (NicId nic = 0; nic < fabric.get_nic_count(); ++nic) {
    max_packet_count =
        std::max(max_packet_count, plan.compute_incoming_load({&nic, 1}).packet_count);
  }
  const std::uint32_t port_count = fabric.nic_ports == NicPorts::kOnePlane ? 1 : fabric.plane_count;
  return 5 * fabric.get_unloaded_round_trip() +
         fabric.link_rate.compute_serialization_delay(scenario.transport.mtu + kHeaderSize) *
             static_cast<std::int64_t>(max_packet_count) / port_count;
}

}  // namespace

Scenario generate_basic_scenario(std::uint64_t seed) {
  RandomStream random(seed);
  Scenario scenario;
  scenario.seed = seed;
  scenario.transport = generate_transport(random);
  scenario.fabric = generate_fabric(random, scenario.transport.mtu);
  apply_extremes(random, scenario);
  if (seed >= kFirstTieredSeed && (seed < kFirstGraphSeed || seed % 2 != 0)) {
    generate_tiers(random, scenario.fabric);
  }
  // The shortest timeouts expire while packets are in flight, so connections are reopened under
  // load.
  scenario.transport.timeout =
      compute_loaded_round_trip(scenario) *
      random.draw_element({1, 4, 100, 100, 100, 100, 300, 300, 3000, 3000});
  const Topology topology(scenario.fabric);

  for (std::uint32_t count = random.draw_element({1U, 1U, 2U, 3U}); count > 0; --count) {
    scenario.traffic.push_back(generate_traffic(random, topology, scenario.transport.mtu));
  }
  const Picoseconds busy_duration = estimate_busy_duration(scenario, topology);
  scenario.job.step_count = random.draw_element({1U, 1U, 2U, 3U});
  scenario.job.step_period = busy_duration * random.draw_element({0, 1, 3, 1000});
  scenario.job.payload = random.draw_boolean(0.2) ? PayloadMode::kBytes : PayloadMode::kSynthetic;

  for (std::uint32_t count = random.draw_integer(0, kMaxGeneratedFaultCount); count > 0; --count) {
    scenario.faults.push_back(generate_fault(random, scenario, topology, busy_duration));
  }
  return scenario;
}

Scenario generate_scenario(std::uint64_t seed) {
  Scenario scenario = generate_basic_scenario(seed);
  generate_hardware(scenario);
  generate_contention(scenario);
  generate_posting_keys(scenario);
  if (seed >= kFirstGraphSeed) {
    generate_graphs(scenario);
  }
  return scenario;
}

}  // namespace spray::fuzz
