#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "host/attach/protocol.hpp"

namespace spray::serve {

// One client's writes from their upload to their completion.
class OutstandingWrites {
 public:
  // Throws RunError if `batch` is malformed, or exceeds a window.
  void add_batch(const attach::WriteBatch& batch, std::uint64_t peer_window_size,
                 const std::function<bool(nic::ClientId peer)>& is_closed);
  // Requires an outstanding write to `peer`, and removes the oldest. Returns whether `peer` had
  // closed before that write arrived.
  [[nodiscard]] bool remove_write(nic::ClientId peer);
  [[nodiscard]] bool has_write_to(nic::ClientId peer) const { return writes_.contains(peer); }

 private:
  struct Write {
    std::uint64_t charged_size;
    NicId peer_nic;
    bool has_high_priority;
    bool follows_close;
  };

  // The successive clients of a NIC share its window.
  struct NicLoad {
    std::uint64_t charged_size = 0;
    std::size_t high_priority_count = 0;
  };

  std::map<nic::ClientId, std::deque<Write>> writes_;  // By peer; none is empty.
  std::map<NicId, NicLoad> nic_loads_;
  std::uint64_t charged_size_ = 0;   // Of all writes.
  std::uint64_t uploaded_size_ = 0;  // Of an incomplete write.
};

}  // namespace spray::serve
