#include "analysis/suspects/common_causes.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "analysis/suspects/fault_coverage.hpp"
#include "analysis/suspects/source_parts.hpp"

namespace spray::report {
namespace {

// This many delayed ports of one leaf name the leaf. With two, it is a candidate.
constexpr std::size_t kMinDelayedPortCount = 3;
// Fewer sampled packets of a leaf's other ports do not refute its delay.
constexpr std::size_t kMinOtherPacketCount = 8;
// Up to this many faulty NIC links are an alternative to their leaf or plane.
constexpr int kMaxAlternativePortCount = 3;
// A port reports only the packets that wait, so the other ports can lack this many reports.
constexpr double kMaxUnmatchedSlowPacketCount = 4.0;
// The cause of a fault is on this share of its routes. Congestion can add the others.
constexpr double kMinCauseRouteShare = 0.75;

// Gives component `number` a fault with the evidence of the faults `parts`.
void add_wider_fault(FaultSet& faults, std::uint32_t number, std::span<const std::uint32_t> parts) {
  FaultHypothesis& fault = faults.add_fault({{number},
                                             {},
                                             0.0,
                                             kNever,
                                             faults.get_fault(parts.front()).epoch_duration,
                                             /*has_outage=*/false});
  for (const std::uint32_t part_number : parts) {
    const FaultHypothesis& part = faults.get_fault(part_number);
    if (fault.routes.empty() || part.get_evidence_class() == fault.get_evidence_class()) {
      std::ranges::copy(part.routes, std::back_inserter(fault.routes));
      fault.revealing_count += part.revealing_count;
    }
    std::ranges::copy(part.event_times, std::back_inserter(fault.event_times));
    fault.first_time = std::min(fault.first_time, part.first_time);
    fault.has_outage = fault.has_outage || part.has_outage;
    fault.has_multi_plane_outage = fault.has_multi_plane_outage || part.has_multi_plane_outage;
  }
  std::ranges::stable_sort(fault.routes, {}, &SampledRoute::first_time);
  std::ranges::sort(fault.event_times);
}

class FaultMerger {
 public:
  FaultMerger(const ComponentIndex& components, const StripeSample& stripes, const DeliveryLog& log,
              FaultSet& faults)
      : components_(&components), stripes_(&stripes), log_(&log), faults_(&faults) {}

  // Returns whether it replaced a fault.
  bool merge_faults() {
    bool has_merged = false;
    for (Cause& cause : list_causes()) {
      std::erase_if(cause.parts, [&](std::uint32_t part) { return !faults_->contains(part); });
      has_merged = try_merge_parts(cause) || has_merged;
    }
    return has_merged;
  }

 private:
  // A component that is on the routes of faults with one class of evidence, and is no narrower.
  struct Cause {
    std::uint32_t number;
    metrics::EvidenceKind evidence_class;
    std::set<std::uint32_t> parts;
  };
  enum class Verdict : std::uint8_t { kRefuted, kUndecided, kSupported };

  // Whether `fault` is the logged outage of a NIC, and `number` another NIC or host that the log
  // has ruled out.
  [[nodiscard]] bool is_peer_of_outage(const FaultHypothesis& fault, std::uint32_t number) const {
    const Component component = components_->get_component(fault.get_number());
    return fault.has_multi_plane_outage && component.target == FaultTarget::kNic &&
           components_->spans_planes(number) && std::ranges::count(fault.candidates, number) == 0 &&
           components_->get_component(number).host !=
               component.nic / components_->get_topology().get_config().nics_per_host;
  }

  // Those with the most parts first, and among them the narrowest.
  [[nodiscard]] std::vector<Cause> list_causes() const {
    std::map<std::pair<std::uint32_t, metrics::EvidenceKind>, std::set<std::uint32_t>> parts;
    for (const auto& [part, fault] : *faults_) {
      const metrics::EvidenceKind kind = fault.get_evidence_class();
      // The logged packets have ruled out a NIC or a host as the cause of such an outage.
      const bool is_switch_outage =
          fault.has_multi_plane_outage &&
          std::ranges::none_of(fault.candidates, [&](std::uint32_t number) {
            return components_->get_component(number).nic != Component::kAny;
          });
      for (const std::uint32_t number :
           list_common_components(*components_, fault.routes, kMinCauseRouteShare)) {
        if (number != part && !(is_switch_outage && components_->spans_planes(number)) &&
            !is_peer_of_outage(fault, number) && components_->is_hardware(number) &&
            components_->get_exposure(number, kind) >= components_->get_exposure(part, kind)) {
          parts[{number, kind}].insert(part);
        }
      }
    }
    std::vector<Cause> causes;
    causes.reserve(parts.size());
    for (auto& [key, cause_parts] : parts) {
      causes.push_back({key.first, key.second, std::move(cause_parts)});
    }
    std::ranges::stable_sort(causes, {}, [&](const Cause& cause) {
      return std::tuple(-std::ssize(cause.parts),
                        components_->get_exposure(cause.number, cause.evidence_class));
    });
    return causes;
  }

  [[nodiscard]] bool is_active_part(const Cause& cause, std::uint32_t number,
                                    Picoseconds time) const {
    return faults_->contains(number) && cause.parts.contains(number) &&
           faults_->is_active(faults_->get_fault(number), time, /*ignored_number=*/0);
  }

  // During the events of `part`.
  [[nodiscard]] FaultCoverage measure_cause(const Cause& cause, std::uint32_t part) const {
    return measure_coverage(*components_, *stripes_, cause.number, faults_->get_fault(part).routes,
                            [&](std::uint32_t number, Picoseconds time) {
                              return number == part || is_active_part(cause, number, time);
                            });
  }

  // Whether the cause, and not only its parts, was faulty during the events of `part`.
  [[nodiscard]] Verdict test_cause(const Cause& cause, std::uint32_t part) const {
    const FaultCoverage coverage = measure_cause(cause, part);
    if (coverage.estimate_unaffected_share(0.0) >= 1 - kMaxPartShare) {
      return Verdict::kRefuted;
    }
    // Where few stripes were sampled, the whole run's traffic decides.
    std::size_t faulty_count = 0;
    double faulty_exposure = 0.0;
    for (const std::uint32_t number : cause.parts) {
      if (number == part || is_active_part(cause, number, faults_->get_fault(part).first_time)) {
        ++faulty_count;
        faulty_exposure += components_->get_exposure(number, cause.evidence_class);
      }
    }
    const double prior_share = std::max(
        1 - faulty_exposure / components_->get_exposure(cause.number, cause.evidence_class), 0.0);
    if (coverage.estimate_unaffected_share(prior_share) < 1 - kMaxPartShare) {
      return Verdict::kSupported;
    }
    // Faults at the same time may have one cause, whose other ports were idle.
    return faulty_count > 1 && is_port_event(cause.evidence_class) ? Verdict::kUndecided
                                                                   : Verdict::kRefuted;
  }

  // The narrower faults in the plane of `cause`, which are not among its parts.
  [[nodiscard]] std::vector<std::uint32_t> list_other_faults(const Cause& cause) const {
    std::vector<std::uint32_t> numbers;
    for (const auto& [number, fault] : *faults_) {
      if (!cause.parts.contains(number) &&
          (components_->get_planes(number) & components_->get_planes(cause.number)) != 0) {
        numbers.push_back(number);
      }
    }
    return numbers;
  }

  bool try_merge_parts(const Cause& cause) {
    const bool is_known =
        faults_->contains(cause.number) &&
        faults_->get_fault(cause.number).get_evidence_class() == cause.evidence_class;
    std::vector<std::uint32_t> parts;
    std::size_t fault_count = is_known ? 1 : 0;  // Of those that support it.
    for (const std::uint32_t part : cause.parts) {
      if (const Verdict verdict = test_cause(cause, part); verdict != Verdict::kRefuted) {
        parts.push_back(part);
        fault_count += verdict == Verdict::kSupported || is_known ? 1 : 0;
      }
    }
    if (fault_count > 1) {
      if (!is_known && cause.evidence_class == metrics::EvidenceKind::kLost &&
          !components_->spans_planes(cause.number) &&
          delivers_past_parts(*components_, *log_, cause.number, parts, list_other_faults(cause))) {
        return false;
      }
      add_wider_fault(*faults_, cause.number, parts);
      for (const std::uint32_t part : parts) {
        faults_->remove_fault(part);
      }
      return true;
    }
    for (const std::uint32_t part : parts) {
      if (!faults_->contains(cause.number) && measure_cause(cause, part).unaffected_count == 0.0) {
        faults_->get_fault(part).add_candidate(cause.number);
      }
    }
    return false;
  }

  const ComponentIndex* components_;
  const StripeSample* stripes_;
  const DeliveryLog* log_;
  FaultSet* faults_;
};

struct SkewCounts {
  std::size_t packet_count = 0;
  std::size_t skewed_count = 0;

  [[nodiscard]] bool is_delayed() const {
    return packet_count >= kMinOtherPacketCount && 4 * skewed_count > 3 * packet_count;
  }
  [[nodiscard]] bool is_undelayed() const {
    return packet_count >= kMinOtherPacketCount && 4 * skewed_count < packet_count;
  }
};

// Of the sampled packets of `span` that passed leaf `number` but none of its `ports`.
SkewCounts count_other_packets(const ComponentIndex& components, const StripeSample& stripes,
                               const ArrivalSkews& skews, std::uint32_t number,
                               std::span<const std::uint32_t> ports, TimeSpan span) {
  const std::uint32_t plane = components.get_component(number).plane;
  SkewCounts counts;
  for (const std::uint32_t index : stripes.find_stripes(number, span)) {
    SampledRoute route = stripes.get_route(index);
    route.plane = static_cast<std::uint8_t>(plane);
    const std::optional<Picoseconds> delay = skews.find_excess_delay(index, plane);
    if (delay && std::ranges::none_of(ports, [&](std::uint32_t port) {
          return components.is_on_route(port, route);
        })) {
      ++counts.packet_count;
      counts.skewed_count += *delay > skews.get_min_excess_delay() ? 1 : 0;
    }
  }
  return counts;
}

using Connections = std::set<std::pair<NicId, NicId>>;

// Returns whether `connections` have a vertex cover of at most `max_size` NICs, and adds the NICs
// of each such cover that it finds to `nics`.
bool find_vertex_covers(const Connections& connections, int max_size, std::set<NicId>& nics) {
  if (connections.empty() || max_size == 0) {
    return connections.empty();
  }
  bool has_cover = false;
  for (const NicId nic : {connections.begin()->first, connections.begin()->second}) {
    Connections uncovered = connections;
    std::erase_if(uncovered,
                  [&](const auto& ends) { return ends.first == nic || ends.second == nic; });
    if (find_vertex_covers(uncovered, max_size - 1, nics)) {
      nics.insert(nic);
      has_cover = true;
    }
  }
  return has_cover;
}

}  // namespace

void add_delayed_leaves(const ComponentIndex& components, const StripeSample& stripes,
                        const ArrivalSkews& skews, FaultSet& faults) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> ports;  // By their leaf's number.
  for (const auto& [number, fault] : faults) {
    if (const Component port = components.get_component(number);
        port.target == FaultTarget::kNicLink && fault.is_delay()) {
      const std::uint32_t leaf = components.get_topology().get_location(port.nic).leaf;
      ports[components.get_leaf_number(leaf) + 1 + port.plane].push_back(number);
    }
  }
  const Picoseconds detection_time = get_detection_time(components.get_topology().get_config());
  for (const auto& [number, leaf_ports] : ports) {
    const auto [first_time, last_time] =
        std::ranges::minmax(leaf_ports | std::views::transform([&](std::uint32_t port) {
                              return faults.get_fault(port).first_time;
                            }));
    const SkewCounts counts = count_other_packets(components, stripes, skews, number, leaf_ports,
                                                  {first_time, last_time + detection_time});
    if (faults.contains(number) || counts.is_undelayed()) {
      continue;
    }
    const SkewCounts earlier_counts =
        count_other_packets(components, stripes, skews, number, leaf_ports,
                            {first_time - 2 * detection_time, first_time - detection_time});
    if (leaf_ports.size() >= kMinDelayedPortCount ||
        (counts.is_delayed() && earlier_counts.is_undelayed())) {
      add_wider_fault(faults, number, leaf_ports);
    } else if (leaf_ports.size() > 1) {
      for (const std::uint32_t port : leaf_ports) {
        faults.get_fault(port).add_candidate(number);
      }
    }
  }
}

void merge_nic_ports(const ComponentIndex& components, const DeliveryLog& log, FaultSet& faults) {
  const auto compute_loss_share = [&](std::uint32_t number) {
    const DeliveryCounts counts = log.count_packets(number);
    return counts.lost / std::max(counts.sent, 1.0);
  };
  const auto is_like_other_ports = [&](const FaultHypothesis& fault, std::uint32_t port) {
    if (fault.get_kind() == metrics::EvidenceKind::kPortSlow) {
      return fault.revealing_count <= kMaxUnmatchedSlowPacketCount;
    }
    return fault.has_multi_plane_outage &&
           std::ranges::all_of(
               std::views::iota(0U, components.get_topology().get_config().plane_count),
               [&](std::uint32_t plane) {
                 return kMinNestedRateRatio *
                            compute_loss_share(components.get_all_planes(port) + 1 + plane) >=
                        compute_loss_share(port);
               });
  };
  std::map<std::uint32_t, std::vector<std::uint32_t>> parts;  // By their NIC's number.
  for (const auto& [number, fault] : faults) {
    for (const std::uint32_t port : fault.candidates) {
      if (const std::uint32_t nic = components.get_all_planes(port);
          !components.spans_planes(number) &&
          components.get_component(port).target == FaultTarget::kNicLink && faults.contains(nic) &&
          faults.get_fault(nic).get_evidence_class() == fault.get_evidence_class() &&
          is_like_other_ports(fault, port)) {
        parts[nic].push_back(number);
        break;
      }
    }
  }
  for (const auto& [nic, numbers] : parts) {
    add_wider_fault(faults, nic, numbers);
    for (const std::uint32_t number : numbers) {
      faults.remove_fault(number);
    }
  }
}

void add_port_candidates(const ComponentIndex& components, FaultSet& faults) {
  for (auto& [number, fault] : faults) {
    const Component component = components.get_component(number);
    if ((component.target != FaultTarget::kLeaf && component.target != FaultTarget::kPlane) ||
        fault.get_evidence_class() != metrics::EvidenceKind::kLost) {
      continue;
    }
    const auto get_port = [&](NicId nic) {
      return components.get_nic_number(nic) + 1 + component.plane;
    };
    Connections connections;
    for (const SampledRoute& route : fault.routes) {
      if (!faults.contains(get_port(route.observer)) && !faults.contains(get_port(route.peer))) {
        connections.emplace(route.observer, route.peer);
      }
    }
    std::set<NicId> nics;
    for (int size = 1; size <= kMaxAlternativePortCount && nics.empty(); ++size) {
      find_vertex_covers(connections, size, nics);
    }
    for (const NicId nic : nics) {
      fault.add_candidate(get_port(nic));
    }
  }
}

void share_leaf_candidates(const ComponentIndex& components, FaultSet& faults) {
  for (const auto& [outage_number, outage] : faults) {
    if (!outage.has_multi_plane_outage || !components.spans_planes(outage_number)) {
      continue;
    }
    std::vector<std::uint32_t> leaves = outage.candidates;
    std::erase_if(leaves, [&](std::uint32_t number) {
      return components.get_component(number).target != FaultTarget::kLeaf;
    });
    const auto has_leaf = [&](const SampledRoute& route) {
      return std::ranges::any_of(
          leaves, [&](std::uint32_t leaf) { return components.is_on_route(leaf, route); });
    };
    for (auto& [number, fault] : faults) {
      if (!leaves.empty() && components.spans_planes(number) &&
          faults.is_active(outage, fault.first_time, /*ignored_number=*/0) &&
          std::ranges::all_of(fault.routes, has_leaf)) {
        for (const std::uint32_t leaf : leaves) {
          fault.add_candidate(leaf);
        }
      }
    }
  }
}

bool merge_common_causes(const ComponentIndex& components, const StripeSample& stripes,
                         const DeliveryLog& log, FaultSet& faults) {
  FaultMerger merger(components, stripes, log, faults);
  bool has_merged = false;
  while (merger.merge_faults()) {
    has_merged = true;
  }
  return has_merged;
}

}  // namespace spray::report
