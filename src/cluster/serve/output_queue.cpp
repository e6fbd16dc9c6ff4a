#include "cluster/serve/output_queue.hpp"

#include <algorithm>
#include <utility>

#include "host/attach/protocol.hpp"

namespace spray::serve {

std::optional<nic::ClientOutput> OutputQueue::take_output() {
  if (outputs_.empty()) {
    return std::nullopt;
  }
  if (std::ranges::any_of(outputs_.front().placements, &nic::ClientPlacement::has_payload)) {
    if (payloads_.empty()) {
      return std::nullopt;
    }
    outputs_.front().payload = std::move(payloads_.front());
    payloads_.pop_front();
  }
  std::optional output = std::move(outputs_.front());
  outputs_.pop_front();
  return output;
}

std::uint64_t OutputQueue::discard_outputs() {
  payloads_.clear();
  return static_cast<std::uint64_t>(
      std::ranges::count_if(std::exchange(outputs_, {}), attach::needs_confirmation));
}

}  // namespace spray::serve
