#include "sim/engine/round.hpp"

#include <algorithm>
#include <type_traits>

namespace spray::engine {

static_assert(std::has_unique_object_representations_v<RoundStatus>);

void RoundStatus::merge(const RoundStatus& other) {
  next_event_time = std::min(next_event_time, other.next_event_time);
  committed_time = std::max(committed_time, other.committed_time);
  last_completion_time = std::max(last_completion_time, other.last_completion_time);
  open_count += other.open_count;
  blocked_count += other.blocked_count;
  packets.merge(other.packets);
}

}  // namespace spray::engine
