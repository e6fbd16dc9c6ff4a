#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "sim/fabric/source_bytes.hpp"

namespace spray::fabric {

// The real bytes of one packet in the fabric. Those of get_source_bytes() are borrowed, also across
// processes and checkpoints, so only their placement reads them.
class PayloadBytes {
 public:
  void assign_bytes(std::span<const std::byte> bytes) {
    const std::span<const std::byte> source = get_source_bytes();
    *this = {};
    if (!std::less{}(bytes.data(), source.data()) &&
        std::less{}(bytes.data(), source.data() + source.size())) {
      source_offset_ = static_cast<std::uint32_t>(bytes.data() - source.data());
      source_size_ = static_cast<std::uint32_t>(bytes.size());
    } else {
      owned_.assign(bytes.begin(), bytes.end());
    }
  }

  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return source_size_ == 0 ? std::span(owned_)
                             : get_source_bytes().subspan(source_offset_, source_size_);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(source_offset_, source_size_, owned_);
    SPRAY_CHECK(std::size_t{source_offset_} + source_size_ <= kSourcePeriod + transport::kMaxMtu);
  }

 private:
  std::uint32_t source_offset_ = 0;
  std::uint32_t source_size_ = 0;
  std::vector<std::byte> owned_;
};

}  // namespace spray::fabric
