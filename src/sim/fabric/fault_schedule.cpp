#include "sim/fabric/fault_schedule.hpp"

#include <algorithm>
#include <array>

#include "base/hash.hpp"

namespace spray::fabric {
namespace {

constexpr std::uint32_t kMaxWireSize = transport::kMaxMtu + kHeaderSize;

constexpr std::uint64_t make_target_key(FaultTarget target, std::uint32_t plane, std::uint32_t node,
                                        std::uint32_t spine) {
  return static_cast<std::uint64_t>(target) << 56 | std::uint64_t{plane} << 48 |
         std::uint64_t{spine} << 32 | node;
}

std::uint64_t get_target_key(const Fault& fault) {
  switch (fault.target) {
    case FaultTarget::kFabricLink:
      return make_target_key(fault.target, fault.plane, fault.leaf, fault.spine);
    case FaultTarget::kNicLink:
      return make_target_key(fault.target, fault.plane, fault.nic, 0);
    case FaultTarget::kNic:
      return make_target_key(fault.target, 0, fault.nic, 0);
    case FaultTarget::kLeaf:
      return make_target_key(fault.target, fault.plane, fault.leaf, 0);
    case FaultTarget::kSpine:
      return make_target_key(fault.target, fault.plane, fault.pod, fault.spine);
    case FaultTarget::kCoreLink:
      return make_target_key(fault.target, fault.plane, get_core_link_index(fault.pod, fault.core),
                             fault.spine);
    case FaultTarget::kCore:
      return make_target_key(fault.target, fault.plane, fault.core, fault.spine);
    case FaultTarget::kPlane:
      return make_target_key(fault.target, fault.plane, 0, 0);
    case FaultTarget::kHost:
      break;
  }
  return make_target_key(FaultTarget::kHost, 0, fault.host, 0);
}

// The keys of the four targets that contain `link`.
std::array<std::uint64_t, 4> get_target_keys(const Link& link) {
  if (is_core_hop(link.hop)) {
    return {make_target_key(FaultTarget::kPlane, link.plane, 0, 0),
            make_target_key(FaultTarget::kSpine, link.plane, link.pod, link.peer),
            make_target_key(FaultTarget::kCore, link.plane, link.core, link.peer),
            make_target_key(FaultTarget::kCoreLink, link.plane,
                            get_core_link_index(link.pod, link.core), link.peer)};
  }
  const bool is_nic_link = is_nic_hop(link.hop);
  return {make_target_key(FaultTarget::kPlane, link.plane, 0, 0),
          make_target_key(FaultTarget::kLeaf, link.plane, link.leaf, 0),
          is_nic_link ? make_target_key(FaultTarget::kNic, 0, link.peer, 0)
                      : make_target_key(FaultTarget::kSpine, link.plane, link.pod, link.peer),
          is_nic_link
              ? make_target_key(FaultTarget::kNicLink, link.plane, link.peer, 0)
              : make_target_key(FaultTarget::kFabricLink, link.plane, link.leaf, link.peer)};
}

bool includes_direction(const Fault& fault, Hop hop) {
  return fault.direction == FaultDirection::kBoth ||
         (fault.direction == FaultDirection::kUp) == is_upward_hop(hop);
}

bool is_outage(const Fault& fault) {
  return fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap;
}

bool is_signalled(const Fault& fault) { return is_outage(fault) && !fault.is_silent; }

// Whether the target of `fault`, which affects a link of `hop`, contains the switch that feeds it.
bool contains_feeding_switch(const Fault& fault, Hop hop) {
  FaultTarget feeder = hop == Hop::kCoreToSpine ? FaultTarget::kCore : FaultTarget::kLeaf;
  if (hop == Hop::kSpineToLeaf || hop == Hop::kSpineToCore) {
    feeder = FaultTarget::kSpine;
  }
  return hop != Hop::kNicToLeaf && (fault.target == feeder || fault.target == FaultTarget::kPlane);
}

}  // namespace

bool is_in_effect(const Fault& fault, Picoseconds time) {
  return time >= fault.start && time < fault.end &&
         (fault.kind != FaultKind::kFlap || (time - fault.start) % fault.period < fault.down_time);
}

Picoseconds find_next_change(const Fault& fault, Picoseconds time) {
  if (time < fault.start) {
    return fault.start;
  }
  if (time >= fault.end) {
    return kNever;
  }
  if (fault.kind != FaultKind::kFlap) {
    return fault.end;
  }
  const Picoseconds phase = (time - fault.start) % fault.period;
  return std::min(fault.end,
                  time - phase + (phase < fault.down_time ? fault.down_time : fault.period));
}

FaultSchedule::FaultSchedule(const Topology& topology, std::span<const Fault> faults,
                             std::uint64_t seed)
    : topology_(&topology),
      seed_(hash_values(seed, 0x6661756c74)),
      max_packet_duration_(
          topology.get_config().get_min_rate().compute_serialization_delay(kMaxWireSize)) {
  for (const Fault& fault : faults) {
    add_fault(fault);
  }
}

void FaultSchedule::add_fault(const Fault& fault) {
  faults_by_target_[get_target_key(fault)].push_back(static_cast<std::uint32_t>(faults_.size()));
  faults_.push_back(fault);
  times_.add_fault(fault);
  has_drains_ = has_drains_ || fault.notice.count() != 0;
  rates_.push_back(fault.kind == FaultKind::kDegrade ? LinkRate{fault.bits_per_second}
                                                     : topology_->get_config().link_rate);
  max_packet_duration_ =
      std::max(max_packet_duration_, rates_.back().compute_serialization_delay(kMaxWireSize));
}

bool FaultSchedule::affects_leaf(const Fault& fault, std::uint32_t leaf) const {
  switch (fault.target) {
    case FaultTarget::kFabricLink:
    case FaultTarget::kLeaf:
      return fault.leaf == leaf;
    case FaultTarget::kNicLink:
    case FaultTarget::kNic:
      return topology_->get_location(fault.nic).leaf == leaf;
    case FaultTarget::kSpine:
      return fault.pod == topology_->get_pod(leaf) ||
             topology_->get_core_owner(fault.spine) == leaf;
    case FaultTarget::kCoreLink:
    case FaultTarget::kCore:
      return topology_->get_core_owner(fault.spine) == leaf;
    case FaultTarget::kPlane:
      return true;
    case FaultTarget::kHost:
      break;
  }
  return false;
}

bool FaultSchedule::affects_hop(const Fault& fault, Hop hop, std::uint32_t plane) {
  switch (fault.target) {
    case FaultTarget::kFabricLink:
      return fault.plane == plane && get_tier(hop) == LinkTier::kUplink;
    case FaultTarget::kSpine:
      return fault.plane == plane && !is_nic_hop(hop);
    case FaultTarget::kCoreLink:
    case FaultTarget::kCore:
      return fault.plane == plane && is_core_hop(hop);
    case FaultTarget::kNicLink:
      return fault.plane == plane && is_nic_hop(hop);
    case FaultTarget::kNic:
      return is_nic_hop(hop);
    case FaultTarget::kLeaf:
      return fault.plane == plane && !is_core_hop(hop);
    case FaultTarget::kPlane:
      return fault.plane == plane;
    case FaultTarget::kHost:
      break;
  }
  return false;
}

bool FaultSchedule::affects_link(const Fault& fault, const Link& link) {
  const std::array<std::uint64_t, 4> keys = get_target_keys(link);
  return std::find(keys.begin(), keys.end(), get_target_key(fault)) != keys.end() &&
         includes_direction(fault, link.hop);
}

FaultList FaultSchedule::find_target_faults(const Link& link) const {
  FaultList result;
  for (const std::uint64_t key : get_target_keys(link)) {
    if (const auto entry = faults_by_target_.find(key); entry != faults_by_target_.end()) {
      result.insert(result.end(), entry->second.begin(), entry->second.end());
    }
  }
  std::sort(result.begin(), result.end());
  return result;
}

FaultList FaultSchedule::find_link_faults(const Link& link) const {
  FaultList result = find_target_faults(link);
  std::erase_if(result,
                [&](std::uint32_t index) { return !includes_direction(faults_[index], link.hop); });
  return result;
}

FaultList FaultSchedule::find_signalled_faults(const Link& link) const {
  FaultList result = find_target_faults(link);
  std::erase_if(result, [&](std::uint32_t index) { return !is_signalled(faults_[index]); });
  return result;
}

FaultList FaultSchedule::find_active_faults(Picoseconds begin, Picoseconds end) const {
  FaultList result;
  // An outage outlasts its end: by its signal, and by the packets that it removed from a queue,
  // which are discarded when the transmission in progress ends.
  const Picoseconds persistence =
      std::max(topology_->get_config().signal_delay, max_packet_duration_);
  times_.visit_faults(begin - persistence, end, [&](std::uint32_t index) {
    const Fault& fault = faults_[index];
    if (fault.target != FaultTarget::kHost && (is_outage(fault) || fault.end > begin)) {
      result.push_back(index);
    }
  });
  return result;
}

Picoseconds FaultSchedule::get_next_change(FaultSpan faults, Picoseconds time) const {
  Picoseconds result = kNever;
  for (const std::uint32_t index : faults) {
    result = std::min(result, find_next_change(faults_[index], time));
  }
  return result;
}

bool FaultSchedule::is_signalled_down(FaultSpan faults, Picoseconds time) const {
  const Picoseconds observed_time = time - topology_->get_config().signal_delay;
  return std::any_of(faults.begin(), faults.end(), [&](std::uint32_t index) {
    return is_signalled(faults_[index]) && is_in_effect(faults_[index], observed_time);
  });
}

Picoseconds FaultSchedule::get_next_signal_change(FaultSpan faults, Picoseconds time) const {
  const Picoseconds delay = topology_->get_config().signal_delay;
  const Picoseconds change = get_next_change(faults, time - delay);
  return change == kNever ? kNever : change + delay;
}

bool FaultSchedule::is_link_drained(const Link& link, Picoseconds time) const {
  // The first keys are those of the plane and, on a fabric link, of its leaf.
  const auto keys = get_target_keys(link);
  return std::ranges::any_of(
      std::span(keys).subspan(is_core_hop(link.hop) ? 1 : 2), [&](std::uint64_t key) {
        const auto entry = faults_by_target_.find(key);
        return entry != faults_by_target_.end() &&
               std::ranges::any_of(entry->second, [&](std::uint32_t index) {
                 const Fault& fault = faults_[index];
                 return fault.notice.count() != 0 && time >= fault.start - fault.notice &&
                        time < fault.end;
               });
      });
}

bool FaultSchedule::preserves_timing(FaultSpan faults) const {
  return std::ranges::none_of(faults, [&](std::uint32_t index) {
    return is_outage(faults_[index]) || faults_[index].kind == FaultKind::kDegrade;
  });
}

Transmission FaultSchedule::compute_transmission(FaultSpan faults, const Link& link,
                                                 Picoseconds start, std::uint32_t wire_size) const {
  Transmission result{.duration = topology_->get_config()
                                      .get_rate(get_tier(link.hop))
                                      .compute_serialization_delay(wire_size)};
  for (const std::uint32_t index : faults) {
    const Fault& fault = faults_[index];
    if (!is_in_effect(fault, start)) {
      continue;
    }
    const std::uint64_t draw = draw_transmission(get_link_seed(index, link), start);
    const bool is_hit = convert_to_unit_interval(draw) < fault.probability;
    if (is_outage(fault) || (fault.kind == FaultKind::kDrop && is_hit)) {
      result.loss_fault = std::min(result.loss_fault, index);
    } else if (fault.kind == FaultKind::kCorrupt && is_hit) {
      result.corruption_fault = index;
      result.flipped_bit = reduce_to_range(mix_bits(draw), 8 * wire_size);
    } else if (fault.kind == FaultKind::kDuplicate && is_hit) {
      result.duplicate_delay = result.duration + fault.extra_delay;
    } else if (fault.kind == FaultKind::kDegrade) {
      result.duration =
          std::max(result.duration, rates_[index].compute_serialization_delay(wire_size));
    } else if (fault.kind == FaultKind::kDelay) {
      result.extra_delay += fault.extra_delay;
    }
  }
  return result;
}

std::uint32_t FaultSchedule::find_switch_outage(FaultSpan faults, const Link& link,
                                                Picoseconds enqueue_time,
                                                Picoseconds dequeue_time) const {
  for (const std::uint32_t index : faults) {
    const Fault& fault = faults_[index];
    if (!is_outage(fault) || !contains_feeding_switch(fault, link.hop)) {
      continue;
    }
    const Picoseconds change = find_next_change(fault, enqueue_time);
    if (is_in_effect(fault, enqueue_time) ||
        (change <= dequeue_time && is_in_effect(fault, change))) {
      return index;
    }
  }
  return kNoFault;
}

}  // namespace spray::fabric
