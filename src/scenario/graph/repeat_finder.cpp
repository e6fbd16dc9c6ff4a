#include "scenario/graph/repeat_finder.hpp"

#include <algorithm>
#include <numeric>

namespace spray::graph {
namespace {

// The periods tried at an element are the distances to this many later equal elements.
constexpr std::uint32_t kPeriodCandidateCount = 16;
// A repeat that saves fewer elements is not worth its section.
constexpr std::uint32_t kMinSavedCount = 4;

// Polynomial hashes of all ranges, modulo 2^64.
class RangeHashes {
 public:
  explicit RangeHashes(std::span<const std::uint64_t> values) {
    constexpr std::uint64_t kBase = 0x9e3779b97f4a7c15;
    for (const std::uint64_t value : values) {
      prefixes_.push_back(prefixes_.back() * kBase + value);
      powers_.push_back(powers_.back() * kBase);
    }
  }

  // How often the `length` elements from `begin` occur in a row, by their hashes.
  [[nodiscard]] std::uint32_t count_repetitions(std::size_t begin, std::size_t length) const {
    std::uint32_t count = 1;
    while (begin + (count + 1) * length < prefixes_.size() &&
           get_hash(begin + count * length, length) == get_hash(begin, length)) {
      ++count;
    }
    return count;
  }

 private:
  [[nodiscard]] std::uint64_t get_hash(std::size_t begin, std::size_t length) const {
    return prefixes_[begin + length] - prefixes_[begin] * powers_[length];
  }

  std::vector<std::uint64_t> prefixes_{0};
  std::vector<std::uint64_t> powers_{1};
};

// For each element, the index of the next equal one, or 0.
std::vector<std::uint32_t> link_equal_elements(std::span<const std::uint64_t> hashes) {
  std::vector<std::uint32_t> order(hashes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::uint32_t index) { return hashes[index]; });
  std::vector<std::uint32_t> next_indexes(hashes.size());
  for (std::size_t position = 1; position < order.size(); ++position) {
    if (hashes[order[position - 1]] == hashes[order[position]]) {
      next_indexes[order[position - 1]] = order[position];
    }
  }
  return next_indexes;
}

}  // namespace

std::vector<Repeat> find_repeats(
    std::span<const std::uint64_t> hashes,
    const std::function<bool(std::uint32_t, std::uint32_t)>& is_equal) {
  const RangeHashes ranges(hashes);
  const std::vector<std::uint32_t> next_indexes = link_equal_elements(hashes);
  const auto count_saved = [](const Repeat& repeat) { return repeat.length * (repeat.count - 1); };
  std::vector<Repeat> repeats;
  for (std::uint32_t begin = 0; begin < hashes.size();) {
    Repeat best{begin, 1, 1};
    for (std::uint32_t next = next_indexes[begin], tried_count = 0;
         next != 0 && tried_count < kPeriodCandidateCount;
         next = next_indexes[next], ++tried_count) {
      const Repeat candidate{begin, next - begin, ranges.count_repetitions(begin, next - begin)};
      best = count_saved(candidate) > count_saved(best) ? candidate : best;
    }
    bool is_repeat = count_saved(best) >= kMinSavedCount;
    for (std::uint32_t offset = 0; is_repeat && offset < count_saved(best); ++offset) {
      is_repeat = is_equal(begin + offset, begin + offset + best.length);
    }
    if (!is_repeat) {
      best = {begin, 1, 1};
    }
    if (best.count == 1 && !repeats.empty() && repeats.back().count == 1) {
      ++repeats.back().length;
    } else {
      repeats.push_back(best);
    }
    begin += best.length * best.count;
  }
  return repeats;
}

}  // namespace spray::graph
