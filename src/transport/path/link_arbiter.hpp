#pragma once

#include <optional>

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

  // Calls `visit` with each spine whose link in `plane` has `nic` as its arbiter.
  static void visit_spines(const NicContext& nic, std::uint32_t plane, auto visit) {
    const Topology& topology = *nic.profile->topology;
    const std::span<const NicId> nics = topology.get_leaf_nics(nic.location.leaf);
    const auto nic_count = static_cast<std::uint32_t>(nics.size());
    const std::uint32_t offset = get_offset(nic.location.leaf, plane, nic_count);
    std::uint32_t index = nic.location.index;
    do {
      for (std::uint32_t spine = (index + nic_count - offset) % nic_count;
           spine < nic.profile->label_count; spine += nic_count) {
        visit(spine);
      }
      index = (index + nic_count - 1) % nic_count;
    } while ((topology.get_location(nics[index]).plane_mask >> plane & 1) == 0);
  }
  // A random NIC with a port in `plane`, on the other leaf that `offset` selects. The last leaf may
  // have none, if each NIC is in one plane.
  [[nodiscard]] static std::optional<NicId> draw_remote_nic(NicContext& nic, std::uint32_t plane,
                                                            std::uint32_t offset);

  // Returns true if `report` and an earlier one show that the link is at fault.
  [[nodiscard]] bool record_report(const Profile& profile, const LinkFields& report,
                                   Picoseconds now);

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

  [[nodiscard]] static std::uint32_t get_offset(std::uint32_t leaf, std::uint32_t plane,
                                                std::uint32_t nic_count) {
    return reduce_to_range(hash_values(leaf, plane), nic_count);
  }

  FlatArray<Report> reports_;  // Oldest first.
};

}  // namespace spray::transport
