#pragma once

#include <cstdint>
#include <vector>

namespace spray::metrics {

// A set of one NIC's incoming writes, by incoming index. Each is inserted at most once.
class IndexSet {
 public:
  void insert(std::uint32_t index) {
    if (index / 64 >= words_.size()) {
      words_.resize(index / 64 + 1);
    }
    words_[index / 64] |= std::uint64_t{1} << (index % 64);
    ++count_;
  }

  [[nodiscard]] bool contains(std::uint32_t index) const {
    return index / 64 < words_.size() && ((words_[index / 64] >> (index % 64)) & 1) != 0;
  }
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(words_, count_);
  }

 private:
  std::vector<std::uint64_t> words_;
  std::uint64_t count_ = 0;
};

}  // namespace spray::metrics
