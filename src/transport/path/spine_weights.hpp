#pragma once

#include "transport/nic_context.hpp"
#include "transport/path/port_weights.hpp"

namespace spray::transport {

// The weights of a sender's spines, for each plane and destination leaf. A slow link keeps the
// share of its slots that it can carry (journal/slow-paths.md). Among more routes, retiring it
// costs little, and each has too few samples.
class SpineWeights {
 public:
  // The members of a stripe to `leaf` through `spine`, by plane.
  void record_report(const NicContext& nic, std::uint32_t leaf, std::uint32_t spine,
                     PortWeights::Report report) {
    const Profile& profile = *nic.profile;
    if (leaf == nic.location.leaf || (weights_.empty() && (report.marked | report.trimmed) == 0)) {
      return;
    }
    weights_.resize(std::size_t{kLeafGroupCount} * profile.plane_count);
    const std::uint32_t sample_size =
        std::max(profile.balance_packet_count / profile.port_count, 8 * profile.label_count);
    visit_planes(report.arrived | report.trimmed, [&](std::uint32_t plane) {
      const auto convert_to_spines = [&](PlaneMask planes) {
        return (planes >> plane & 1) << spine;
      };
      PortWeights& weights = weights_[get_index(profile, leaf, plane)];
      const std::uint32_t earlier_count = count_bits(weights.get_throttled_planes());
      weights.record_report(profile, {profile.label_count, profile.label_count, sample_size},
                            {convert_to_spines(report.arrived), convert_to_spines(report.marked),
                             convert_to_spines(report.trimmed)});
      throttled_count_ += count_bits(weights.get_throttled_planes()) - earlier_count;
    });
  }

  [[nodiscard]] bool has_throttled_route() const { return throttled_count_ != 0; }
  // The subset of `planes` in which the route to `leaf` through `spine` has less than a full
  // weight.
  [[nodiscard]] PlaneMask find_throttled_planes(const Profile& profile, std::uint32_t leaf,
                                                std::uint32_t spine, PlaneMask planes) const {
    PlaneMask throttled_planes = 0;
    visit_planes(has_throttled_route() ? planes : 0, [&](std::uint32_t plane) {
      throttled_planes |=
          (weights_[get_index(profile, leaf, plane)].get_throttled_planes() >> spine & 1) << plane;
    });
    return throttled_planes;
  }
  // The subset of `planes` that skips this slot of that route.
  [[nodiscard]] PlaneMask take_skipped_planes(const Profile& profile, std::uint32_t leaf,
                                              std::uint32_t spine, PlaneMask planes) {
    PlaneMask skipped_planes = 0;
    visit_planes(find_throttled_planes(profile, leaf, spine, planes), [&](std::uint32_t plane) {
      skipped_planes |=
          (weights_[get_index(profile, leaf, plane)].draw_skipped_planes(PlaneMask{1} << spine) >>
           spine)
          << plane;
    });
    return skipped_planes;
  }

  [[nodiscard]] std::size_t get_memory_size() const { return weights_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(throttled_count_, weights_);
  }

 private:
  // Destination leaves that are equal modulo this share their weights.
  static constexpr std::uint32_t kLeafGroupCount = 4;

  static std::size_t get_index(const Profile& profile, std::uint32_t leaf, std::uint32_t plane) {
    return std::size_t{leaf % kLeafGroupCount} * profile.plane_count + plane;
  }

  std::uint32_t throttled_count_ = 0;
  FlatArray<PortWeights> weights_;  // By leaf group and plane. Empty until the first mark.
};

}  // namespace spray::transport
