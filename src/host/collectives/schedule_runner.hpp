#pragma once

#include <list>
#include <vector>

#include "host/collectives/schedule.hpp"
#include "host/messaging/group_endpoint.hpp"

namespace spray::collectives {

// Takes the name of one of this rank's endpoints, and returns those of its counterparts by rank.
using NameExchange = std::function<std::vector<messaging::Name>(const messaging::Name&)>;

struct Peers {
  Peers(int rank, const messaging::EndpointSettings& settings, const NameExchange& exchange_names);

  messaging::GroupEndpoint endpoint;
  std::vector<messaging::Name> names;
  int local_rank;
};

// The lanes of a collective that thread `index` of `count` runs. The threads take runs in turn.
struct Share {
  std::size_t index = 0;
  std::size_t count = 1;

  // The first from `lane` on, or else the schedule's `lane_count`.
  [[nodiscard]] std::size_t find_next_lane(const Schedule& schedule, std::size_t lane) const;
};

// Posts the messages of one schedule at a time. It must outlive them, or the group's failure.
class ScheduleRunner {
 public:
  explicit ScheduleRunner(Peers& peers) : peers_(peers) {}

  // Lane i has the tag `first_tag` + i. Only a collective has a `share`. A message carries the
  // signature, which the receiver compares along with the size. Outside a collective it also
  // carries the sender's rank.
  void start_schedule(Schedule schedule, std::uint64_t first_tag, std::optional<Share> share);

  // Ends and starts steps, and returns whether there was one. Throws GroupError if a peer has other
  // arguments.
  bool advance_lanes();

  [[nodiscard]] bool is_finished() const {
    return lanes_.empty() && next_lane_index_ == schedule_.lane_count;
  }

  // Whether the oldest lane waits for a message.
  [[nodiscard]] bool is_receiving() const;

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
  [[nodiscard]] std::uint32_t compute_message_data(const Message& message, int source_rank) const;
  [[nodiscard]] bool post_send(Lane& lane);
  [[nodiscard]] static int get_source_rank(const Lane& lane);
  void check_message(const Lane& lane) const;

  Peers& peers_;
  Schedule schedule_;
  std::uint64_t first_tag_ = 0;
  std::optional<Share> share_;
  std::size_t next_lane_index_ = 0;
  std::list<Lane> lanes_;
  std::list<Lane> free_lanes_;  // They keep their scratch memory.
};

}  // namespace spray::collectives
