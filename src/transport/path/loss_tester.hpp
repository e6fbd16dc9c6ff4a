#pragma once

#include <array>
#include <optional>

#include "transport/nic_context.hpp"

namespace spray::transport {

// Compares the loss rate of a route with that of a sibling route to the same NIC, by a series of
// probes on both. One lost packet does not tell a gray link from background loss, or from a fault
// that the siblings share. A test also runs while the NIC is idle, and always ends.
class LossTester {
 public:
  // On each route. A loss of 2% in each direction loses none of them in one test of 176.
  static constexpr std::uint32_t kProbeCount = 128;

  struct ProbeRoute {
    std::uint16_t plane;
    std::uint16_t label;
  };
  struct Test {
    std::uint64_t subject;  // The caller's name for what is tested.
    NicId target;
    ProbeRoute route;
    ProbeRoute sibling;
    std::uint32_t probe_count = kProbeCount;
    Picoseconds duration{0};  // The probes are spread over at least this time.
  };
  struct Result {
    Test test;
    std::uint32_t lost_count;
    std::uint32_t sibling_lost_count;

    // Whether the route lost at least `min_excess` probes more than twice the sibling's losses.
    [[nodiscard]] bool is_worse(std::uint32_t min_excess) const {
      return lost_count >= 2 * sibling_lost_count + min_excess;
    }
  };

  [[nodiscard]] bool is_full() const { return runs_.size() == kMaxRunCount; }
  [[nodiscard]] bool is_testing(std::uint64_t subject) const {
    return std::ranges::any_of(runs_, [&](const Run& run) { return run.test.subject == subject; });
  }
  // Replaces an earlier test of the same subject. Requires !is_full().
  void start_test(const Test& test, Picoseconds now);
  // Takes ProbeFields::test_id of a reply.
  void record_answer(std::uint32_t test_id);

  [[nodiscard]] Picoseconds get_next_deadline() const { return next_deadline_; }
  // Sends the probes that are due. Call until it returns no result.
  [[nodiscard]] std::optional<Result> poll_result(NicContext& nic, Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const { return runs_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_deadline_, runs_, last_test_id_);
  }

 private:
  static constexpr std::size_t kMaxRunCount = 4;

  struct Run {
    Test test;
    Picoseconds due_time;
    std::uint32_t id;  // Even. The sibling's probes have the next one.
    std::uint32_t sent_count = 0;
    std::array<std::uint32_t, 2> answer_counts{};
  };

  void update_deadline();

  Picoseconds next_deadline_ = kNever;
  FlatArray<Run> runs_;
  std::uint32_t last_test_id_ = 0;
};

}  // namespace spray::transport
