#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

namespace spray::fabric {

// A growable array of trivially copyable elements for hot loops: a caller reserves room once,
// writes through a pointer and then sets the end. It never shrinks, and clear() initializes
// nothing.
template <typename Element>
class Buffer {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] Element* begin() { return storage_.data(); }
  [[nodiscard]] Element* end() { return storage_.data() + size_; }
  [[nodiscard]] const Element* begin() const { return storage_.data(); }
  [[nodiscard]] const Element* end() const { return storage_.data() + size_; }
  [[nodiscard]] Element& operator[](std::size_t index) { return storage_[index]; }
  [[nodiscard]] const Element& operator[](std::size_t index) const { return storage_[index]; }

  void clear() { size_ = 0; }

  // Makes room for `count` more elements and returns end().
  Element* reserve_tail(std::size_t count) {
    if (size_ + count > storage_.size()) [[unlikely]] {
      grow_storage(size_ + count);
    }
    return end();
  }

  // Requires a pointer into the reserved room, or before it.
  void set_end(const Element* new_end) { size_ = static_cast<std::size_t>(new_end - begin()); }

  // Elements beyond the old size have unspecified values.
  void resize(std::size_t count) {
    reserve_tail(count - std::min(count, size_));
    size_ = count;
  }

  void push_back(const Element& element) {
    *reserve_tail(1) = element;
    ++size_;
  }

  void append(std::span<const Element> elements) {
    set_end(std::copy(elements.begin(), elements.end(), reserve_tail(elements.size())));
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    std::uint64_t count = size_;
    archive(count);
    if constexpr (Archive::kIsReader) {
      archive.require_elements(count, sizeof(Element));
      resize(count);
    }
    archive.transfer_bytes(begin(), count * sizeof(Element));
  }

 private:
  [[gnu::noinline]] void grow_storage(std::size_t count) {
    const std::size_t capacity = count + count / 4 + 4;
    storage_.reserve(capacity);
    storage_.resize(capacity);
  }

  std::vector<Element> storage_;
  std::size_t size_ = 0;
};

}  // namespace spray::fabric
