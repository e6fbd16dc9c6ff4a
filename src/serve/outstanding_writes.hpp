#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "attach/protocol.hpp"

namespace spray::serve {

// One client's writes from their upload to their completion. It checks their sizes, which bound
// what the cluster holds for that client.
class OutstandingWrites {
 public:
  // Throws RunError if `batch` is malformed or exceeds attach::kClientWindowSize.
  void add_batch(const attach::WriteBatch& batch);
  // Requires an outstanding write to `peer`, and removes the oldest.
  void remove_write(nic::ClientId peer);

 private:
  std::map<nic::ClientId, std::deque<std::uint64_t>> charged_sizes_;  // By peer; none is empty.
  std::uint64_t total_charged_size_ = 0;
  std::uint64_t uploaded_size_ = 0;  // Of an incomplete write.
};

}  // namespace spray::serve
