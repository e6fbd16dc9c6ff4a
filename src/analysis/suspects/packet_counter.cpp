#include "analysis/suspects/packet_counter.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/binary_search.hpp"

namespace spray::suspects {

StripeIndex::StripeIndex(const ComponentIndex& components, std::span<const LoggedStripe> stripes)
    : offsets_(components.get_site_count() + 1) {
  for (const LoggedStripe& stripe : stripes) {
    components.visit_sites(stripe.route, [&](SiteId site, SideMask) { ++offsets_[site]; });
  }
  for (std::size_t signal = 0; signal < kSignalCount; ++signal) {
    unaffected_planes_.at(signal).resize(stripes.size());
  }
  for (std::size_t index = 0; index < stripes.size(); ++index) {
    for (std::size_t signal = 0; signal < kSignalCount; ++signal) {
      unaffected_planes_.at(signal)[index] = stripes[index].unaffected.at(signal);
    }
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  crossings_.resize(offsets_.back());
  for (auto index = static_cast<std::uint32_t>(stripes.size()); index-- != 0;) {
    components.visit_sites(stripes[index].route, [&](SiteId site, SideMask sides) {
      crossings_[--offsets_[site]] = {index & (UINT32_MAX >> 4), sides & 3U,
                                      components.count_crossings(site, stripes[index].route) & 3U};
    });
  }
}

void PacketCounter::count_packets(ComponentId component, Signal signal) {
  const SiteId site = components_.get_site(component);
  const PlaneMask component_planes = components_.get_planes(component);
  signal_ = signal;
  crossings_ = index_.get_crossings(site);
  prefix_counts_.resize(crossings_.size() + 1);
  const std::span<const PlaneMask> unaffected_planes = index_.get_unaffected_planes(signal);
  using CountVector [[gnu::vector_size(sizeof(SideCounts))]] = std::uint32_t;
  constexpr CountVector kSides{0, kSourceSide, kDestinationSide, kBothSides};
  CountVector counts{};
  CountVector site_counts{};
  prefix_counts_.front() = {};
  auto prefix_count = prefix_counts_.begin();
  for (const StripeIndex::Crossing crossing : crossings_) {
    const PlaneMask planes = unaffected_planes[crossing.stripe_index];
    const std::uint32_t count = crossing.count;
    const auto lanes = std::bit_cast<CountVector>(kSides == std::uint32_t{crossing.sides});
    counts +=
        lanes & (count * static_cast<std::uint32_t>(std::popcount(planes & component_planes)));
    site_counts += lanes & (count * static_cast<std::uint32_t>(std::popcount(planes)));
    *++prefix_count = std::bit_cast<SideCounts>(counts);
  }
  site_counts_ = std::bit_cast<SideCounts>(site_counts);
}

std::size_t PacketCounter::find_position(std::uint32_t stripe_count) const {
  return find_partition_index(crossings_, [&](StripeIndex::Crossing crossing) {
    return crossing.stripe_index < stripe_count;
  });
}

std::uint32_t PacketCounter::sum_counts(const SideCounts& counts, SideMask sides) const {
  // A port's state shows in the packets that it sends.
  sides = is_port_signal(signal_) ? kSourceSide : sides;
  return ((sides & kSourceSide) != 0 ? counts[kSourceSide] : 0) +
         ((sides & kDestinationSide) != 0 ? counts[kDestinationSide] : 0) + counts[kBothSides];
}

}  // namespace spray::suspects
