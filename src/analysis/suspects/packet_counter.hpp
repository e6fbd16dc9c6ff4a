#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/suspects/observation.hpp"

namespace spray::suspects {

// The logged stripes that cross each site.
class StripeIndex {
 public:
  struct Crossing {
    std::uint32_t stripe_index : 28;
    std::uint32_t sides : 2;
    std::uint32_t count : 2;  // By ComponentIndex::count_crossings.
  };

  StripeIndex() = default;
  StripeIndex(const ComponentIndex& components, std::span<const LoggedStripe> stripes);

  // In the order of the stripes.
  [[nodiscard]] std::span<const Crossing> get_crossings(SiteId site) const {
    return {crossings_.data() + offsets_[site], crossings_.data() + offsets_[site + 1]};
  }
  // LoggedStripe::unaffected, by stripe.
  [[nodiscard]] std::span<const PlaneMask> get_unaffected_planes(Signal signal) const {
    return unaffected_planes_[signal];
  }

 private:
  BySignal<std::vector<PlaneMask>> unaffected_planes_;
  std::vector<std::uint32_t> offsets_;  // By site, into `crossings_`.
  std::vector<Crossing> crossings_;
};

// Counts the logged packets of one component that show the absence of one signal.
class PacketCounter {
 public:
  // The arguments must outlive it.
  PacketCounter(const ComponentIndex& components, const StripeIndex& index)
      : components_(components), index_(index) {}

  // Must precede the other calls, which refer to the last `component` and `signal`.
  void count_packets(ComponentId component, Signal signal);

  // The number of the site's crossings by the first `stripe_count` stripes.
  [[nodiscard]] std::size_t find_position(std::uint32_t stripe_count) const;
  // Takes a result of find_position.
  [[nodiscard]] std::uint32_t get_prefix_count(SideMask sides, std::size_t position) const {
    return sum_counts(prefix_counts_[position], sides);
  }
  [[nodiscard]] std::uint32_t get_total_count(SideMask sides) const {
    return sum_counts(prefix_counts_.back(), sides);
  }
  // Of the component's site in all planes.
  [[nodiscard]] std::uint32_t get_site_count(SideMask sides) const {
    return sum_counts(site_counts_, sides);
  }

 private:
  // By a crossing's sides. Element 0 is unused, and makes it one SIMD vector.
  using SideCounts = std::array<std::uint32_t, kBothSides + 1>;

  [[nodiscard]] std::uint32_t sum_counts(const SideCounts& counts, SideMask sides) const;

  const ComponentIndex& components_;
  const StripeIndex& index_;
  Signal signal_ = Signal::kLost;
  std::span<const StripeIndex::Crossing> crossings_;
  std::vector<SideCounts> prefix_counts_;  // Before each of `crossings_`, and after the last.
  SideCounts site_counts_{};
};

}  // namespace spray::suspects
