#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <type_traits>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/archive.hpp"

namespace spray::metrics {

// A sparse, serializable table. Value::merge must be associative and commutative, with the
// default value as its identity.
template <typename Key, typename Value, typename Map = std::map<Key, Value>>
class KeyedTable : public Map {
 public:
  void merge(const KeyedTable& other) {
    for (const auto& [key, value] : other) {
      (*this)[key].merge(value);
    }
  }

  // Moves the entries whose keys are new.
  void merge(KeyedTable&& other) {
    if (this->empty()) {
      *this = std::move(other);
      return;
    }
    for (auto& [key, value] : other) {
      const auto [entry, is_new] = this->try_emplace(key);
      if (is_new) {
        entry->second = std::move(value);
      } else {
        entry->second.merge(value);
      }
    }
  }

  // Returns the default value if `key` is absent.
  [[nodiscard]] const Value& get_value(const Key& key) const {
    static const Value kDefaultValue{};
    const auto entry = this->find(key);
    return entry == this->end() ? kDefaultValue : entry->second;
  }

  // Writes in key order, so that equal tables give equal bytes.
  void visit_state(ArchiveWriter& archive) {
    std::vector<std::pair<Key, Value*>> entries;
    entries.reserve(this->size());
    for (auto& [key, value] : *this) {
      entries.emplace_back(key, &value);
    }
    std::sort(entries.begin(), entries.end());
    std::uint64_t entry_count = entries.size();
    archive(entry_count);
    for (auto& [key, value] : entries) {
      archive(key, *value);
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

struct KeyHash {
  template <typename Key>
  requires std::has_unique_object_representations_v<Key> std::size_t operator()(
      const Key& key) const {
    return std::hash<std::string_view>{}({reinterpret_cast<const char*>(&key), sizeof(key)});
  }
};

// For tables that a lost packet touches. No result may depend on its iteration order.
template <typename Key, typename Value>
using HashedTable = KeyedTable<Key, Value, std::unordered_map<Key, Value, KeyHash>>;

}  // namespace spray::metrics
