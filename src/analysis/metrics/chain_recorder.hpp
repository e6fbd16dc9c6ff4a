#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/chain_record.hpp"
#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/keyed_table.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/packet_key.hpp"
#include "analysis/metrics/write_record.hpp"
#include "transport/packet.hpp"

namespace spray::fabric {
class Network;
}  // namespace spray::fabric

namespace spray::metrics {

// A step with more writes that others can wait for gets no critical path.
inline constexpr std::uint64_t kMaxChainRecordCount = 10'000'000;

// Whether the steps of `plan` have dependent writes, and few enough for a critical path.
bool has_critical_path(const workload::TrafficPlan& plan);

// Collects, at the destination's leaf, what the critical path of a step is traced from.
class ChainRecorder {
 public:
  // `network` must outlive the recorder.
  ChainRecorder(const LeafContext& context, const fabric::Network& network);

  // Takes the placement of a packet that a fault delayed, such as by destroying an earlier copy.
  void record_fault_delay(const transport::PacketHeader& header, const FaultDelay& delay,
                          Picoseconds time);
  // Takes the data packet that lets its receiver complete a write.
  void record_final_packet(const transport::PacketHeader& header, transport::Member member,
                           Picoseconds step_start, Picoseconds time);
  // Takes a data packet that was not placed: a trimmed one, or one that its retransmission
  // overtook.
  void record_unplaced_packet(const transport::PacketHeader& header, transport::Member member,
                              Picoseconds step_start, Picoseconds time);
  void record_write(const WriteRecord& record);

  // Returns the step's records, ordered by destination and incoming index.
  std::vector<ChainRecord> end_step();

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(fault_delays_, packets_, records_);
  }

 private:
  struct Arrival {
    NicId destination;
    NicId source;
    std::int64_t time;  // In picoseconds.

    auto operator<=>(const Arrival&) const = default;
  };

  // The copies of one packet on a connection that a slow link covers.
  struct PacketCopies {
    Picoseconds final_time = kNever;     // When a copy completed a write.
    Picoseconds unplaced_time = kNever;  // When the first unplaced copy arrived over a slow link.
    FaultDelay unplaced_delay;
  };

  // The largest delay by a `degrade` or `delay` fault on the route of a packet that arrives at
  // `time`.
  [[nodiscard]] FaultDelay find_route_delay(const transport::PacketHeader& header,
                                            std::uint32_t plane, Picoseconds step_start,
                                            Picoseconds time);
  // How many links of the packet's route `fault` covers.
  [[nodiscard]] int count_route_links(const Fault& fault, const transport::PacketHeader& header,
                                      std::uint32_t plane) const;

  LeafContext context_;
  const fabric::Network* network_;
  bool is_enabled_;
  FaultSelector fault_selector_;
  // Of the latest delayed packet. Only a final packet of the same instant reads them, so they are
  // not saved.
  Arrival latest_arrival_{0, 0, -1};
  FaultDelay latest_delay_;
  HashedTable<Arrival, FaultDelay> fault_delays_;  // Of final packets.
  HashedTable<PacketKey, PacketCopies> packets_;
  std::vector<ChainRecord> records_;
};

}  // namespace spray::metrics
