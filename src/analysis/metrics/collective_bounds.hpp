#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "analysis/metrics/step_bounds.hpp"
#include "sim/workload/graph_layout.hpp"

namespace spray::metrics {

// Lower bounds on when the members of a message or a collective end. Each transfer takes its
// unloaded time after the receives that it waits for, and each member's ports carry all its bytes.
class CollectiveBounds {
 public:
  struct Member {
    Picoseconds start{0};
    Picoseconds end{0};
    Demand outgoing{};  // Of all its writes.
    Demand incoming{};
  };

  // `bounds` must outlive the object.
  CollectiveBounds(const StepBounds& bounds, std::uint32_t traffic_block)
      : bounds_(&bounds),
        layout_(bounds.get_plan().find_graph_layout(traffic_block)),
        traffic_block_(traffic_block) {}

  // `part` is that of any member. Reads the `start` of `members`, and sets their other fields.
  void bound_members(const workload::NodePart& part, std::span<Member> members);

 private:
  struct MemberState {
    NicId nic;
    std::uint64_t first_receive;  // Into `delivery_times_`.
    Picoseconds first_intra_host_start = kNever;
    Picoseconds intra_host_duration{0};
  };

  struct Delivery {
    Picoseconds time;
    std::uint32_t member;
    std::uint32_t receive;
  };

  // What depends only on the size and the distance of a write. Most writes equal the previous one.
  struct UnloadedWrite {
    std::uint64_t size = UINT64_MAX;
    Demand demand;
    EndTimes durations;
  };

  // Bounds send `index` of `member` if all the receives that it waits for have their bounds, and
  // returns whether they have.
  bool try_bound_send(std::uint32_t member, std::uint32_t index);
  void add_port_bounds(std::uint32_t member);

  const StepBounds* bounds_;
  const workload::GraphLayout* layout_;
  std::uint32_t traffic_block_;
  UnloadedWrite last_write_;
  // Of the current call.
  const workload::NodePart* part_ = nullptr;
  std::span<Member> members_;
  std::vector<MemberState> states_;
  std::vector<Picoseconds> delivery_times_;  // kUnset until the receive is handled.
  std::vector<Delivery> pending_deliveries_;
};

}  // namespace spray::metrics
