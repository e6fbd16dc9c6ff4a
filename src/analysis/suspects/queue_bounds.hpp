#pragma once

#include <array>
#include <span>

#include "analysis/suspects/component_index.hpp"

// What congestion can have done to each logged packet. A packet waits only behind packets that are
// in the fabric at the same time, and is dropped only by a queue that those can fill.
namespace spray::suspects {

// One logged packet. Times are picoseconds.
struct PacketPassage {
  static constexpr double kUnknownDelay = -1.0;

  ComponentIndex::RouteLinks links{};
  // When it would reach the queue of each link in an empty fabric.
  std::array<double, ComponentIndex::kMaxLinkCount> entry_times{};
  // How much later than in an empty fabric it arrived. Unknown if it was lost.
  double excess_delay = kUnknownDelay;
  float wire_size = 0.0F;  // With that of its copies.
  PacketClass packet_class = PacketClass::kData;
  bool is_trimmed = false;
  bool is_expedited = false;  // Data in the headers' class.

  // The results.
  bool is_in_doubt = false;   // It was lost, or is late enough to need the others.
  bool may_overflow = false;  // A queue of its class on its route can have been full.
  double max_wait = 0.0;      // In all queues of its route. Infinite unless it is in doubt.
};

struct LoggingPeriods {
  double data = 1.0;  // Sent stripes for each logged one.
  double control = 1.0;
};

// The most by which a packet that meets no queue can enter one after its entry time.
inline Picoseconds get_entry_error(const Scenario& scenario) {
  const int unknown_cable_count =
      (count_named_spines(scenario) == 0 ? 2 : 0) + (scenario.fabric.has_pods() ? 2 : 0);
  return 2 * get_offset_unit(scenario) +
         unknown_cable_count * scenario.hardware.fabric_link_delay_spread;
}

// Sets the results of `packets`, which are those of one plane. The sparser the log, the more a
// queue can have held, up to its buffer. An excess delay of `tolerance` needs no queue.
void compute_queue_bounds(const Scenario& scenario, LoggingPeriods periods, double tolerance,
                          std::span<PacketPassage> packets);

}  // namespace spray::suspects
