#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Finds which end of a route is at fault. One sender cannot: a loss implicates the uplink at its
// own leaf and the downlink at its peer's. So each fabric link has an arbiter among the NICs of its
// leaf, which collects loss reports. The link is at fault if two reported routes share nothing
// else.
class LinkArbiter {
 public:
  // The arbiter of the link between `leaf` and `spine` in `plane`. Requires that the leaf has a
  // NIC in that plane.
  [[nodiscard]] static NicId find_arbiter(const Topology& topology, std::uint32_t leaf,
                                          std::uint32_t plane, std::uint32_t spine);

  // Returns true if `report` and an earlier one show that the link is at fault.
  [[nodiscard]] bool record_report(const Profile& profile, const LinkFields& report,
                                   Picoseconds now);
  // Whether so many reports share both links with `report` that no other route is likely to tell
  // them apart, and the far leaf's arbiter has had time to act. The route is then retired instead.
  [[nodiscard]] bool is_route_at_fault(const Profile& profile, const LinkFields& report,
                                       Picoseconds now) const;

  [[nodiscard]] std::size_t get_memory_size() const { return reports_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(reports_);
  }

 private:
  struct Report {
    LinkFields link;
    Picoseconds time;
  };

  static constexpr std::size_t kMaxReportCount = 16;

  FlatArray<Report> reports_;  // Oldest first.
};

}  // namespace spray::transport
