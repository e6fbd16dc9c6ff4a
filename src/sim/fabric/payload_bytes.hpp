#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace spray::fabric {

// The real bytes of one packet in the fabric. Bytes that never change are borrowed, so within a
// process the placement copies them once, straight from the source buffer. Serialization copies
// them in either case.
class PayloadBytes {
 public:
  void copy_bytes(std::span<const std::byte> bytes) {
    borrowed_ = {};
    owned_.assign(bytes.begin(), bytes.end());
  }

  // `bytes` must stay unchanged for the life of the process.
  void borrow_bytes(std::span<const std::byte> bytes) { borrowed_ = bytes; }

  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return borrowed_.empty() ? std::span(owned_) : borrowed_;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    if constexpr (Archive::kIsReader) {
      borrowed_ = {};
      archive(owned_);
    } else {
      std::uint64_t size = get_bytes().size();
      archive(size);
      archive.transfer_bytes(get_bytes().data(), size);
    }
  }

 private:
  std::span<const std::byte> borrowed_;
  std::vector<std::byte> owned_;
};

}  // namespace spray::fabric
