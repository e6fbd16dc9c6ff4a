#pragma once

#include <cstddef>
#include <span>

namespace spray {

// As std::partition_point, but returns an index and has no branch that depends on the elements,
// which a search for an arbitrary key would mispredict.
template <typename Element>
std::size_t find_partition_index(std::span<const Element> elements, auto is_before) {
  std::size_t index = 0;
  for (std::size_t count = elements.size(); count != 0; count /= 2) {
    index += (count - count / 2) * static_cast<std::size_t>(is_before(elements[index + count / 2]));
  }
  return index;
}

}  // namespace spray
