#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace spray::workload {

// The real destination buffer of one write. A page exists from its first byte until it is full; it
// is then compared with the source and freed. Memory therefore follows the reordering, not the
// size.
class PagedBuffer {
 public:
  // What the whole buffer must end up holding.
  struct Layout {
    std::uint64_t source_address;
    std::uint64_t size;
    std::uint32_t mtu;
  };

  // Copies one packet to `offset`. Returns false if it does not fit in its page, or fills a page
  // that differs from the source.
  [[nodiscard]] bool copy_packet(const Layout& layout, std::uint64_t offset,
                                 std::span<const std::byte> bytes);

  [[nodiscard]] bool has_open_page() const { return !pages_.empty(); }

  // Small, since an all-to-all can leave a page open on every connection.
  static std::uint32_t get_page_size(std::uint32_t mtu);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(pages_);
  }

 private:
  struct Page {
    std::uint64_t offset = 0;
    std::uint64_t copied_size = 0;
    std::vector<std::byte> bytes;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(offset, copied_size, bytes);
    }
  };

  std::vector<Page> pages_;
};

}  // namespace spray::workload
