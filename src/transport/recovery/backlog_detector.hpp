#pragma once

#include "base/flat_array.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Finds the links into a NIC that control packets saturate, from their dispersion. A backlogged
// link delivers headers one serialization time apart, which independent senders never do. Neither a
// delay, a loss nor a flap has that effect, and a degraded link needs no signal.
class BacklogDetector {
 public:
  // Takes a packet without a payload. Returns whether its link has a lasting backlog now.
  bool record_arrival(const Profile& profile, NicId source, std::uint32_t plane, Picoseconds now);

  // The longest serialization time of a header on `planes`, if each has lately had such a backlog
  // and no faster arrivals since. Otherwise 0.
  [[nodiscard]] Picoseconds find_header_time(PlaneMask planes, Picoseconds now) const;

  [[nodiscard]] std::size_t get_memory_size() const { return ports_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ports_);
  }

 private:
  // A train is a run of arrivals of which over a third follow each other at its `gap`, and none
  // sooner. Data and ACKs make the other gaps longer.
  struct Port {
    Picoseconds arrival_time{0};  // Of the latest packet.
    Picoseconds gap{0};
    Picoseconds train_start_time{0};
    std::int64_t score = 0;         // Rises with each arrival at `gap`, and falls with each other.
    std::uint64_t source_bits = 0;  // One for each source of the train, by its hash.
    Picoseconds header_time{0};     // The `gap` of the latest lasting train.
    Picoseconds expiry_time{0};     // Of `header_time`.
  };

  FlatArray<Port> ports_;  // By plane.
};

}  // namespace spray::transport
