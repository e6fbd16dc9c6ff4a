#include "scenario/target_set.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/fault_keys.hpp"
#include "scenario/quantity.hpp"

namespace spray {
namespace {

constexpr std::string_view kTransceiverName = "transceiver";
constexpr std::uint32_t kDefaultLaneCount = 8;

}  // namespace

TargetSet::TargetSet(const TableReader& table, const Topology& topology)
    : spine_count_(topology.get_config().spine_count) {
  parse_target(table);
  const auto refuse_key = [&](std::string_view key) {
    if (const std::optional<ValueReader> value = table.find_value(key)) {
      value->throw_error(fmt::format("does not apply to target {}",
                                     is_transceiver() ? kTransceiverName : get_enum_name(target_)));
    }
  };
  const FabricConfig& fabric = topology.get_config();
  if (Fault{.target = target_}.is_in_core_tier() && !fabric.has_pods()) {
    table.throw_error("target", "requires fabric.pods of 2 or more");
  }
  Fault counts;
  counts.pod = fabric.pod_count;
  counts.core = fabric.core_count;
  counts.nic = fabric.get_nic_count();
  counts.plane = fabric.plane_count;
  counts.leaf = topology.get_leaf_count();
  counts.spine = fabric.spine_count;
  counts.host = fabric.host_count;
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    if (coordinate.applies_to(target_) &&
        !(is_transceiver() && coordinate.member == &Fault::spine)) {
      add_axis(table, coordinate.key, coordinate.member, counts.*coordinate.member);
    } else {
      refuse_key(coordinate.key);
    }
  }
  if (is_transceiver()) {
    table.read_integer("lanes", lane_count_, 1, kMaxSpineCount);
    add_axis(table, "index", &Fault::spine, (spine_count_ + lane_count_ - 1) / lane_count_);
  } else {
    refuse_key("lanes");
    refuse_key("index");
  }
  if (target_ == FaultTarget::kNicLink && fabric.nic_ports == NicPorts::kOnePlane) {
    restrict_to_cabled_ports(table, fabric);
  }
}

void TargetSet::parse_target(const TableReader& table) {
  std::vector names(kEnumNames<FaultTarget>.begin(), kEnumNames<FaultTarget>.end());
  names.push_back(kTransceiverName);
  if (const std::size_t choice = table.require_value("target").read_choice(names);
      names[choice] == kTransceiverName) {
    lane_count_ = kDefaultLaneCount;
  } else {
    target_ = static_cast<FaultTarget>(choice);
  }
}

void TargetSet::add_axis(const TableReader& table, std::string_view key,
                         std::uint32_t Fault::*member, std::uint32_t count) {
  const std::optional<ValueReader> value = table.find_value(key);
  if (!value) {
    axes_.push_back({member, 0, count});
    return;
  }
  const std::string_view text = value->get_node().text;
  if (text.find('-', 1) == std::string_view::npos || parse_decimal(text)) {
    axes_.push_back({member, value->read_integer(0, count - 1), 1});
    return;
  }
  const std::optional<IntegerRange> range = parse_integer_range(text);
  if (!range || range->last >= count) {
    value->throw_error(fmt::format(R"(expected one inclusive range within "0-{}")", count - 1));
  }
  axes_.push_back({member, static_cast<std::uint32_t>(range->first),
                   static_cast<std::uint32_t>(range->last - range->first + 1)});
  has_range_ = true;
}

void TargetSet::restrict_to_cabled_ports(const TableReader& table, const FabricConfig& fabric) {
  nics_per_host_ = fabric.nics_per_host;
  plane_count_ = fabric.plane_count;
  if (get_size() == 0) {
    table.throw_error("plane", "with nic_ports one-plane, no such NIC has a port in this plane");
  }
}

// The NICs of a host take the planes in turn.
std::uint32_t TargetSet::count_cabled_ports(NicId nic) const {
  const Axis& planes = axes_.back();
  const auto count_in_host = [&](std::uint32_t nic_count) {
    return nic_count / plane_count_ * planes.count +
           std::clamp(nic_count % plane_count_, planes.first, planes.first + planes.count) -
           planes.first;
  };
  return nic / nics_per_host_ * count_in_host(nics_per_host_) + count_in_host(nic % nics_per_host_);
}

std::uint64_t TargetSet::get_size() const {
  if (nics_per_host_ != 0) {
    const Axis& nics = axes_.front();
    return count_cabled_ports(nics.first + nics.count) - count_cabled_ports(nics.first);
  }
  std::uint64_t size = 1;
  for (const Axis& axis : axes_) {
    size *= axis.count;
  }
  return size;
}

std::uint32_t TargetSet::assign_target(std::uint64_t index, Fault& fault) const {
  if (nics_per_host_ != 0) {
    const Axis& planes = axes_.back();
    const std::uint32_t host_port_count = count_cabled_ports(nics_per_host_);
    const auto port = static_cast<std::uint32_t>(count_cabled_ports(axes_.front().first) + index);
    const std::uint32_t host_port = port % host_port_count;
    fault.plane = planes.first + host_port % planes.count;
    fault.nic = port / host_port_count * nics_per_host_ + host_port / planes.count * plane_count_ +
                fault.plane;
    return 1;
  }
  for (const Axis& axis : axes_) {
    fault.*axis.member = axis.first + static_cast<std::uint32_t>(index % axis.count);
    index /= axis.count;
  }
  if (!is_transceiver()) {
    return 1;
  }
  fault.spine *= lane_count_;
  return std::min(lane_count_, spine_count_ - fault.spine);
}

}  // namespace spray
