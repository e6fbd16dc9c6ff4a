#include "host/nccl/polled_copy.hpp"

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>

namespace spray::nccl {
namespace {

constexpr std::size_t kWordsPerLine = 16;

}  // namespace

// A GPU reads the two cache lines of an LL128 line at slightly different times, in either order. A
// second pass for the flags separates them from their data by more than ascending stores would.
void copy_polled_payload(std::span<const std::byte> source, std::byte* destination) {
  const std::size_t word_count = source.size() / sizeof(std::uint64_t);
  auto* words = reinterpret_cast<std::uint64_t*>(destination);
  const auto copy_word = [&](std::size_t index, std::memory_order order) {
    std::uint64_t word = 0;
    std::memcpy(&word, source.data() + index * sizeof(word), sizeof(word));
    std::atomic_ref(words[index]).store(word, order);
  };
  std::ranges::copy(source.subspan(word_count * sizeof(std::uint64_t)),
                    reinterpret_cast<std::byte*>(words + word_count));
  for (std::size_t line = 0; line < word_count; line += kWordsPerLine) {
    const std::size_t end = std::min(line + kWordsPerLine - 1, word_count);
    for (std::size_t index = line; index < end; ++index) {
      copy_word(index, std::memory_order_relaxed);
    }
  }
  for (std::size_t index = kWordsPerLine - 1; index < word_count; index += kWordsPerLine) {
    copy_word(index, std::memory_order_release);
  }
}

}  // namespace spray::nccl
