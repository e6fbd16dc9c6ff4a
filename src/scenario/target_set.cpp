#include "scenario/target_set.hpp"

#include <fmt/format.h>

#include <bit>

#include "scenario/fault_keys.hpp"

namespace spray {

TargetSet::TargetSet(const TableReader& table, FaultTarget target, const Topology& topology)
    : topology_(&topology) {
  const FabricConfig& fabric = topology.get_config();
  Fault counts;
  counts.nic = fabric.get_nic_count();
  counts.plane = fabric.plane_count;
  counts.leaf = topology.get_leaf_count();
  counts.spine = fabric.spine_count;
  counts.host = fabric.host_count;
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    const std::optional<ValueReader> value = table.find_value(coordinate.key);
    const std::uint32_t count = counts.*coordinate.member;
    if (coordinate.applies_to(target)) {
      axes_.push_back(value ? Axis{coordinate.member, value->read_integer(0, count - 1), 1}
                            : Axis{coordinate.member, 0, count});
    } else if (value) {
      value->throw_error(fmt::format("does not apply to target {}", get_enum_name(target)));
    }
  }
  if (target == FaultTarget::kNicLink && fabric.nic_ports == NicPorts::kOnePlane) {
    restrict_to_cabled_ports(table);
  }
}

void TargetSet::restrict_to_cabled_ports(const TableReader& table) {
  const Axis& nics = axes_.front();
  const Axis& planes = axes_.back();
  for (NicId nic = nics.first; nic < nics.first + nics.count; ++nic) {
    if (planes.count > 1 || topology_->get_location(nic).plane_mask == 1U << planes.first) {
      one_plane_nics_.push_back(nic);
    }
  }
  if (one_plane_nics_.empty()) {
    table.throw_error("plane", "with nic_ports one-plane, no such NIC has a port in this plane");
  }
}

std::uint64_t TargetSet::get_size() const {
  if (!one_plane_nics_.empty()) {
    return one_plane_nics_.size();
  }
  std::uint64_t size = 1;
  for (const Axis& axis : axes_) {
    size *= axis.count;
  }
  return size;
}

void TargetSet::assign_target(std::uint64_t index, Fault& fault) const {
  if (!one_plane_nics_.empty()) {
    fault.nic = one_plane_nics_[index];
    fault.plane = std::countr_zero(topology_->get_location(fault.nic).plane_mask);
    return;
  }
  for (const Axis& axis : axes_) {
    fault.*axis.member = axis.first + static_cast<std::uint32_t>(index % axis.count);
    index /= axis.count;
  }
}

}  // namespace spray
