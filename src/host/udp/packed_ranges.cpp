#include "host/udp/packed_ranges.hpp"

#include <algorithm>

namespace spray::udp {

PackedRanges::RangeMap::const_iterator PackedRanges::find_overlap(const spray_write& write) const {
  const auto range = ranges_.upper_bound({write.key, write.remote_offset});
  return write.size != 0 && range != ranges_.end() && range->first.first == write.key &&
                 range->second.begin < write.remote_offset + write.size
             ? range
             : ranges_.end();
}

void PackedRanges::add_write(const spray_write& write, std::uint32_t number) {
  std::uint64_t begin = write.remote_offset;
  std::uint64_t end = begin + write.size;
  for (auto range = find_overlap(write); range != ranges_.end(); range = find_overlap(write)) {
    begin = std::min(begin, range->second.begin);
    end = std::max(end, range->first.second);
    ranges_.erase(range);
  }
  if (write.size != 0) {
    ranges_.emplace(std::pair{write.key, end}, Range{begin, number});
  }
}

void PackedRanges::remove_write(const spray_write& write, std::uint32_t number) {
  if (const auto range = find_overlap(write);
      range != ranges_.end() && range->second.newest_number == number) {
    ranges_.erase(range);
  }
}

}  // namespace spray::udp
