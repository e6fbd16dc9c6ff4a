#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"

namespace spray::fabric {

// A growable array of trivially copyable elements for hot loops: a caller reserves room once,
// writes through a pointer and then sets the end. clear() frees and initializes
// nothing. Its storage is whole cache lines.
template <typename Element>
class Buffer {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  Buffer() = default;
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  Buffer(Buffer&& other) noexcept
      : end_(std::exchange(other.end_, nullptr)),
        limit_(std::exchange(other.limit_, nullptr)),
        storage_(std::move(other.storage_)) {}

  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(end_ - begin()); }
  [[nodiscard]] bool empty() const { return end_ == begin(); }
  [[nodiscard]] Element* begin() { return reinterpret_cast<Element*>(storage_.data()); }
  [[nodiscard]] Element* end() { return end_; }
  [[nodiscard]] const Element* begin() const {
    return reinterpret_cast<const Element*>(storage_.data());
  }
  [[nodiscard]] const Element* end() const { return end_; }
  [[nodiscard]] Element& operator[](std::size_t index) { return begin()[index]; }
  [[nodiscard]] const Element& operator[](std::size_t index) const { return begin()[index]; }

  void clear() { end_ = begin(); }
  void swap(Buffer& other) noexcept {
    std::swap(end_, other.end_);
    std::swap(limit_, other.limit_);
    storage_.swap(other.storage_);
  }
  // Also frees the storage.
  void release_storage() {
    storage_ = std::vector<Line>();
    end_ = limit_ = nullptr;
  }

  // Makes room for `count` more elements and returns end().
  Element* reserve_tail(std::size_t count) {
    if (count > static_cast<std::size_t>(limit_ - end_)) [[unlikely]] {
      grow_storage(size() + count);
    }
    return end_;
  }

  // The end of the reserved room.
  [[nodiscard]] const Element* get_limit() const { return limit_; }

  // Requires a pointer into the reserved room, or before it.
  void set_end(Element* new_end) { end_ = new_end; }

  // New elements are zero at first, and then keep the value that they last had.
  void resize(std::size_t count) {
    if (count > static_cast<std::size_t>(limit_ - begin())) [[unlikely]] {
      grow_storage(count);
    }
    end_ = begin() + count;
  }

  // Appends an element with an unspecified value.
  Element& append_element() {
    if (end_ == limit_) [[unlikely]] {
      grow_storage(size() + 1);
    }
    prefetch_ahead(end_, 8 * kCacheLineSize);
    return *end_++;
  }

  void push_back(const Element& element) { append_element() = element; }

  void append(std::span<const Element> elements) {
    set_end(std::copy(elements.begin(), elements.end(), reserve_tail(elements.size())));
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    std::uint64_t count = size();
    archive(count);
    if constexpr (Archive::kIsReader) {
      archive.require_elements(count, sizeof(Element));
      resize(count);
    }
    archive.transfer_bytes(begin(), count * sizeof(Element));
  }

 private:
  // NOLINTNEXTLINE(bugprone-sizeof-expression): an element can be a pointer.
  static constexpr std::size_t kElementSize = sizeof(Element);

  struct alignas(kCacheLineSize) Line {
    std::array<std::byte, kCacheLineSize> bytes;
  };

  [[gnu::noinline]] void grow_storage(std::size_t count) {
    const std::size_t line_count = (count + count / 8 + 4) * kElementSize / sizeof(Line) + 1;
    const std::size_t old_size = size();
    storage_.reserve(line_count);
    storage_.resize(line_count);
    end_ = begin() + old_size;
    limit_ = begin() + line_count * sizeof(Line) / kElementSize;
  }

  Element* end_ = nullptr;
  Element* limit_ = nullptr;
  std::vector<Line> storage_;
};

}  // namespace spray::fabric
