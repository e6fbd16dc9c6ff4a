#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "attach/protocol.hpp"

namespace spray::serve {

// One client's writes from their upload to their completion.
class OutstandingWrites {
 public:
  // Throws RunError if `batch` is malformed.
  void add_batch(const attach::WriteBatch& batch,
                 const std::function<bool(nic::ClientId peer)>& is_closed);
  // Requires an outstanding write to `peer`, and removes the oldest. Returns whether `peer` had
  // closed before that write arrived.
  [[nodiscard]] bool remove_write(nic::ClientId peer);

 private:
  std::map<nic::ClientId, std::deque<bool>> closed_flags_;  // By peer; none is empty.
  std::uint64_t uploaded_size_ = 0;                         // Of an incomplete write.
};

}  // namespace spray::serve
