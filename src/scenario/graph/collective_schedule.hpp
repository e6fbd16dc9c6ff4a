#pragma once

#include <cstdint>
#include <variant>

#include "scenario/graph/collective.hpp"
#include "scenario/graph/collective_algorithms.hpp"

namespace spray {

// The transfers of one collective, as pure functions of (member, index). A member starts the sends
// without dependencies when it enters the collective, in index order, and leaves it when all its
// sends and receives have completed. Construction and every call take constant time.
class CollectiveSchedule {
 public:
  // Each run of `members_per_host` members shares a host, and `member_count` is a multiple of it.
  // They first exchange the collective's whole intra-host volume. Then each runs the algorithm on
  // its share of the buffer, with the members that have the same index in the other hosts.
  CollectiveSchedule(const Collective& collective, std::uint32_t member_count,
                     std::uint32_t members_per_host = 1);

  [[nodiscard]] std::uint32_t count_sends(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_receives(std::uint32_t member) const;
  // The first sends and the first receives of each member stay inside its host.
  [[nodiscard]] std::uint32_t count_local_transfers() const { return members_per_host_ - 1; }
  [[nodiscard]] bool is_ring() const { return std::holds_alternative<RingSchedule>(algorithm_); }
  [[nodiscard]] Transfer get_send(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] Transfer get_receive(std::uint32_t member, std::uint32_t index) const;
  // The bytes of the collective that a send carries. Only its sender limits a transfer inside a
  // host, so there every member is as busy as the busiest, and sizes can exceed the payloads.
  [[nodiscard]] std::uint64_t compute_payload_size(std::uint32_t member, std::uint32_t index) const;

 private:
  // The algorithms between hosts, whose members are hosts. The sends without dependencies, of
  // which there are count_first_sends, come first.
  using Algorithm = std::variant<RingSchedule, TreeSchedule, ChainSchedule, DirectSchedule>;

  static Algorithm select_algorithm(const Collective& collective, std::uint32_t host_count,
                                    std::uint32_t members_per_host);
  [[nodiscard]] Transfer get_local_transfer(std::uint32_t member, std::uint32_t distance,
                                            std::uint32_t index) const;
  [[nodiscard]] Transfer convert_transfer(Transfer transfer, std::uint32_t member) const;

  Collective collective_;
  std::uint32_t member_count_;
  std::uint32_t members_per_host_;
  std::uint64_t local_size_;  // Of each transfer inside a host.
  Algorithm algorithm_;
};

}  // namespace spray
