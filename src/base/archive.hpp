#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/error.hpp"

// Binary serialization of state, at memcpy speed. A class lists its state once, for both
// directions:
//
//   template <typename Archive> void visit_state(Archive& archive) { archive(count_, records_); }
//
// Supported: classes with visit_state, trivially copyable types, and std::vector or std::string of
// those. The bytes depend on the memory layout, so only the same build may read them.
namespace spray {

template <typename Derived>
class Archive {
 public:
  template <typename... Values>
  void operator()(Values&... values) {
    (visit_value(values), ...);
  }

 private:
  template <typename Value>
  static constexpr bool kHasVisitor = requires(Value& value, Derived& archive) {
    value.visit_state(archive);
  };

  template <typename Value>
  void visit_value(Value& value) {
    auto& archive = static_cast<Derived&>(*this);
    if constexpr (kHasVisitor<Value>) {
      value.visit_state(archive);
    } else if constexpr (std::is_trivially_copyable_v<Value>) {
      archive.transfer_bytes(&value, sizeof(Value));
    } else {
      using Element = typename Value::value_type;
      constexpr bool kIsFlat = std::is_trivially_copyable_v<Element> && !kHasVisitor<Element>;
      std::uint64_t count = value.size();
      archive.transfer_bytes(&count, sizeof(count));
      if constexpr (Derived::kIsReader) {
        archive.require_elements(count, kIsFlat ? sizeof(Element) : 1);
        value.resize(count);
      }
      if constexpr (kIsFlat) {
        archive.transfer_bytes(value.data(), count * sizeof(Element));
      } else {
        for (Element& element : value) {
          visit_value(element);
        }
      }
    }
  }
};

// Appends to `output`, or streams to `sink`.
class ArchiveWriter : public Archive<ArchiveWriter> {
 public:
  static constexpr bool kIsReader = false;

  explicit ArchiveWriter(std::vector<std::byte>& output) : output_(&output) {}
  explicit ArchiveWriter(std::function<void(std::span<const std::byte>)> sink)
      : sink_(std::move(sink)) {}

  // Inlined, it draws a false -Wstringop-overflow from GCC 12.
  [[gnu::noinline]] void transfer_bytes(const void* data, std::size_t size) {
    const auto* bytes = static_cast<const std::byte*>(data);
    if (output_ != nullptr) {
      // The few fields after a large array would otherwise double its storage.
      if (constexpr std::size_t kSlackSize = 4096; size > output_->capacity() + kSlackSize) {
        output_->reserve(output_->size() + size + kSlackSize);
      }
      output_->insert(output_->end(), bytes, bytes + size);
    } else {
      sink_({bytes, size});
    }
  }

 private:
  std::vector<std::byte>* output_ = nullptr;
  std::function<void(std::span<const std::byte>)> sink_;
};

// Throws RunError if `input` ends early.
class ArchiveReader : public Archive<ArchiveReader> {
 public:
  static constexpr bool kIsReader = true;

  explicit ArchiveReader(std::span<const std::byte> input) : input_(input) {}

  void require_elements(std::uint64_t count, std::size_t element_size) const {
    if (count > input_.size() / element_size) {
      throw RunError("serialized state is truncated");
    }
  }

  void transfer_bytes(void* data, std::size_t size) {
    require_elements(size, 1);
    if (size != 0) {
      std::memcpy(data, input_.data(), size);
      input_ = input_.subspan(size);
    }
  }

  [[nodiscard]] std::size_t get_remaining_size() const { return input_.size(); }

 private:
  std::span<const std::byte> input_;
};

}  // namespace spray
