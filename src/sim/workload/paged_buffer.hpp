#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace spray::workload {

// The destination buffer of one write with a real payload. Each packet's bytes are compared with
// the source as they are placed, and a page must be filled exactly once. Only the ranges of
// incomplete pages take memory: their bytes would take up to three packets for each connection.
class PagedBuffer {
 public:
  // What the whole buffer must end up holding.
  struct Layout {
    std::uint64_t source_address;
    std::uint64_t size;
    std::uint32_t mtu;
  };

  // Places one packet at `offset`. Returns false if it does not fit in its page, overlaps an
  // earlier packet of that page, or fills a page that differs from the source.
  [[nodiscard]] bool copy_packet(const Layout& layout, std::uint64_t offset,
                                 std::span<const std::byte> bytes);

  [[nodiscard]] bool has_open_page() const { return !ranges_.empty(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ranges_);
  }

 private:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::uint64_t is_intact = 0;
  };

  std::vector<Range> ranges_;  // Of the packets of incomplete pages.
};

}  // namespace spray::workload
