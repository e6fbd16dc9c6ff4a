#pragma once

#include <cstdint>
#include <map>

#include "base/archive.hpp"

namespace spray::metrics {

// A sparse, ordered, serializable table. Value::merge must be associative and commutative, with the
// default value as its identity.
template <typename Key, typename Value>
class KeyedTable : public std::map<Key, Value> {
 public:
  void merge(const KeyedTable& other) {
    for (const auto& [key, value] : other) {
      (*this)[key].merge(value);
    }
  }

  // Returns the default value if `key` is absent.
  [[nodiscard]] const Value& get_value(const Key& key) const {
    static const Value kDefaultValue{};
    const auto entry = this->find(key);
    return entry == this->end() ? kDefaultValue : entry->second;
  }

  void visit_state(ArchiveWriter& archive) {
    std::uint64_t entry_count = this->size();
    archive(entry_count);
    for (auto& entry : *this) {
      Key key = entry.first;
      archive(key, entry.second);
    }
  }

  void visit_state(ArchiveReader& archive) {
    std::uint64_t entry_count = 0;
    archive(entry_count);
    this->clear();
    for (; entry_count > 0; --entry_count) {
      Key key{};
      archive(key);
      archive(this->try_emplace(this->end(), key)->second);
    }
  }
};

}  // namespace spray::metrics
