#pragma once

#include <bit>
#include <cstdint>

#include "base/fabric_config.hpp"

namespace spray {

// The 16 bits of a source route. The low ones are the spine index. Between pods the others are a
// core code: one more than the index of a core, or 0 to leave the choice to the spine.
class RouteLabelFormat {
 public:
  // For entropy labels, which have no parts.
  RouteLabelFormat() = default;
  explicit RouteLabelFormat(const FabricConfig& fabric) {
    const auto spine_width = static_cast<std::uint32_t>(std::bit_width(fabric.spine_count - 1));
    if (fabric.has_pods() && fabric.core_count > 1 && fabric.core_count <= UINT8_MAX &&
        spine_width + std::bit_width(fabric.core_count) <= kWidth) {
      core_count_ = fabric.core_count;
      spine_width_ = spine_width;
      spine_mask_ = (1U << spine_width) - 1;
    }
  }

  // The cores that a label can name: all of a spine's, or none if it has one or they do not fit.
  [[nodiscard]] std::uint32_t get_core_count() const { return core_count_; }
  [[nodiscard]] std::uint16_t get_spine(std::uint32_t label) const {
    return static_cast<std::uint16_t>(label & spine_mask_);
  }
  [[nodiscard]] std::uint32_t get_core_code(std::uint32_t label) const {
    return label >> spine_width_;
  }
  [[nodiscard]] std::uint16_t make_label(std::uint32_t spine, std::uint32_t core_code) const {
    return static_cast<std::uint16_t>(spine | core_code << spine_width_);
  }

 private:
  static constexpr std::uint32_t kWidth = 16;

  std::uint32_t core_count_ = 0;
  std::uint32_t spine_width_ = kWidth;
  std::uint32_t spine_mask_ = UINT16_MAX;
};

}  // namespace spray
