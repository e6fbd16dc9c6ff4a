#include "sim/workload/paged_buffer.hpp"

#include <algorithm>

#include "sim/workload/source_memory.hpp"

namespace spray::workload {

bool PagedBuffer::copy_packet(const Layout& layout, std::uint64_t offset,
                              std::span<const std::byte> bytes) {
  const std::uint64_t page_size = std::uint64_t{2} * layout.mtu;
  const std::uint64_t page_begin = offset - offset % page_size;
  const std::uint64_t page_end = std::min(page_begin + page_size, layout.size);
  const Range packet{offset, offset + bytes.size(),
                     matches_source_memory(layout.source_address + offset, bytes) ? 1U : 0U};
  if (packet.end > page_end) {
    return false;
  }
  const auto is_in_page = [&](const Range& range) {
    return range.begin >= page_begin && range.begin < page_end;
  };
  std::uint64_t placed_size = bytes.size();
  bool is_intact = packet.is_intact != 0;
  for (const Range& range : ranges_) {
    if (range.begin < packet.end && packet.begin < range.end) {
      return false;
    }
    if (is_in_page(range)) {
      placed_size += range.end - range.begin;
      is_intact = is_intact && range.is_intact != 0;
    }
  }
  if (placed_size == page_end - page_begin) {
    std::erase_if(ranges_, is_in_page);
    return is_intact;
  }
  ranges_.push_back(packet);
  return true;
}

}  // namespace spray::workload
