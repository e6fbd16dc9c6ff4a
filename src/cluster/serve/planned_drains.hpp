#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "sim/nic/client_messages.hpp"
#include "transport/path/drain_schedule.hpp"

namespace spray::serve {

// The kDrain commands of one client that a restored NIC needs again.
class PlannedDrains {
 public:
  void add_command(const nic::ClientCommand& command, Picoseconds now) {
    if (command.size == 0) {
      std::erase_if(commands_, [&](const nic::ClientCommand& other) {
        return get_component(other) == get_component(command);
      });
      return;
    }
    if (commands_.size() == kMaxCount) {
      std::erase_if(commands_, [now](const nic::ClientCommand& other) {
        return std::cmp_less_equal(other.remote_offset + other.size, now.count());
      });
    }
    if (commands_.size() < kMaxCount) {
      commands_.push_back(command);
    }
  }

  [[nodiscard]] const std::vector<nic::ClientCommand>& get_commands() const { return commands_; }

 private:
  static constexpr std::size_t kMaxCount = transport::DrainSchedule::kMaxDrainCount;

  static std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t> get_component(
      const nic::ClientCommand& command) {
    return {command.key, command.peer, command.generation, command.peer_nic};
  }

  std::vector<nic::ClientCommand> commands_;
};

}  // namespace spray::serve
