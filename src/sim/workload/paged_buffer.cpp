#include "sim/workload/paged_buffer.hpp"

#include <algorithm>
#include <cstring>

#include "sim/workload/source_memory.hpp"

namespace spray::workload {

std::uint32_t PagedBuffer::get_page_size(std::uint32_t mtu) { return 2 * mtu; }

bool PagedBuffer::copy_packet(const Layout& layout, std::uint64_t offset,
                              std::span<const std::byte> bytes) {
  const std::uint64_t page_size = get_page_size(layout.mtu);
  const std::uint64_t page_offset = offset - offset % page_size;
  if (offset + bytes.size() > std::min(page_offset + page_size, layout.size)) {
    return false;
  }
  auto page = std::ranges::find(pages_, page_offset, &Page::offset);
  if (page == pages_.end()) {
    page = pages_.insert(
        page, {.offset = page_offset,
               .bytes = std::vector<std::byte>(std::min(page_size, layout.size - page_offset))});
  }
  std::memcpy(&page->bytes[offset - page_offset], bytes.data(), bytes.size());
  page->copied_size += bytes.size();
  if (page->copied_size < page->bytes.size()) {
    return true;
  }
  const bool is_intact = matches_source_memory(layout.source_address + page_offset, page->bytes);
  std::swap(*page, pages_.back());
  pages_.pop_back();
  return is_intact;
}

}  // namespace spray::workload
