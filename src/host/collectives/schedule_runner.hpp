#pragma once

#include <list>
#include <vector>

#include "host/collectives/schedule.hpp"
#include "host/messaging/group_endpoint.hpp"

namespace spray::collectives {

// What the schedules of one rank share.
struct Peers {
  messaging::GroupEndpoint& endpoint;
  std::vector<messaging::Name> names;  // By rank.
  int local_rank = 0;
};

// Posts the messages of one schedule at a time. It must outlive them, or the group's failure.
class ScheduleRunner {
 public:
  explicit ScheduleRunner(const Peers& peers) : peers_(peers) {}

  // Lane i has the tag `first_tag` + i. A message of a collective carries the signature, which the
  // receiver compares along with the size. Any other carries the sender's rank.
  void start_schedule(Schedule schedule, std::uint64_t first_tag, bool is_collective);

  // Ends and starts steps, and returns whether there was one. Throws GroupError if a peer has other
  // arguments.
  bool advance_lanes();

  [[nodiscard]] bool is_finished() const {
    return lanes_.empty() && next_lane_index_ == schedule_.lane_count;
  }

  // A rank for which the oldest lane waits, or kAnyRank.
  [[nodiscard]] int find_awaited_rank() const;

 private:
  struct Lane {
    std::size_t index = 0;
    std::size_t step_index = 0;
    std::optional<Step> step;  // Absent until it has started.
    bool has_posted_send = false;
    messaging::Request send;
    messaging::Request receive;
    std::vector<std::byte> scratch;
  };

  bool advance_lane(Lane& lane);
  void start_step(Lane& lane);
  void check_message(const Lane& lane) const;

  const Peers& peers_;
  Schedule schedule_;
  std::uint64_t first_tag_ = 0;
  bool is_collective_ = false;
  std::uint32_t message_data_ = 0;
  std::size_t next_lane_index_ = 0;
  std::list<Lane> lanes_;
  std::list<Lane> free_lanes_;  // They keep their scratch memory.
};

}  // namespace spray::collectives
