#include "fuzz/hardware_generator.hpp"

#include "fuzz/random_stream.hpp"
#include "fuzz/run_limits.hpp"

namespace spray::fuzz {
namespace {

// Zero, or log-uniform over the two decades below `max`.
Picoseconds draw_delay(RandomStream& random, Picoseconds max) {
  return random.draw_boolean(0.25) ? Picoseconds{0} : random.draw_duration(max / 100, max);
}

DurationRange draw_delay_range(RandomStream& random, Picoseconds max) {
  const Picoseconds high = draw_delay(random, max);
  return {high * random.draw_index(4) / 3, high};
}

}  // namespace

void generate_hardware(Scenario& scenario) {
  RandomStream random(hash_values(scenario.seed, 0x6861726477617265));
  if (random.draw_boolean(0.5)) {
    return;
  }
  const std::int64_t timeout_round_trips =
      scenario.transport.timeout / compute_loaded_round_trip(scenario);
  HardwareConfig& hardware = scenario.hardware;
  if (random.draw_boolean(0.3)) {
    hardware = kTypicalHardware;
  } else {
    const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
    hardware.nic_link_delay_spread = draw_delay(random, round_trip / 2);
    hardware.fabric_link_delay_spread = draw_delay(random, 2 * round_trip);
    hardware.clock_offset = draw_delay(
        random, random.draw_element<Picoseconds>({10 * round_trip, std::chrono::hours{1}}));
    hardware.nic_latency = draw_delay_range(random, round_trip);
    hardware.post_interval = draw_delay_range(random, round_trip / 2);
  }
  scenario.transport.timeout = timeout_round_trips * compute_loaded_round_trip(scenario);
}

}  // namespace spray::fuzz
