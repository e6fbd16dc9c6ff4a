#include "transport/path/loss_tester.hpp"

namespace spray::transport {

void LossTester::start_test(const Test& test, Picoseconds now) {
  std::erase_if(runs_, [&](const Run& run) { return run.test.subject == test.subject; });
  last_test_id_ = std::max(last_test_id_ + 2, 2U);
  runs_.push_back({.test = test, .due_time = now, .id = last_test_id_});
  update_deadline();
}

// A route that has answered every probe needs no comparison, so its test ends at once.
void LossTester::record_answer(std::uint32_t test_id) {
  const auto run = std::ranges::find(runs_, test_id & ~1U, &Run::id);
  if (run == runs_.end()) {
    return;
  }
  std::uint32_t& count = run->answer_counts.at(test_id & 1U);
  count = std::min(count + 1, run->sent_count);
  if (run->answer_counts[0] == run->test.probe_count) {
    next_deadline_ = run->due_time = Picoseconds{0};
  }
}

std::optional<LossTester::Result> LossTester::poll_result(NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  std::optional<Result> result;
  for (auto run = runs_.begin(); run != runs_.end(); ++run) {
    if (run->due_time > now) {
      continue;
    }
    const Test& test = run->test;
    if (run->sent_count == test.probe_count) {
      result = {test, test.probe_count - run->answer_counts[0],
                test.probe_count - run->answer_counts[1]};
      runs_.erase(run);
      break;
    }
    std::uint32_t test_id = run->id;
    for (const ProbeRoute route : {test.route, test.sibling}) {
      // A probe that would queue at a slow port counts as lost.
      if (const PlaneMask plane_bit = PlaneMask{1} << route.plane;
          (nic.up_planes & plane_bit) != 0 && !nic.has_port_backlog(plane_bit, now)) {
        nic.queue_probe(test.target, plane_bit, route.label, now).probe.test_id = test_id;
      }
      ++test_id;
    }
    // All tests together send two headers in a packet time.
    run->due_time =
        now + (++run->sent_count == test.probe_count
                   ? profile.loss_deadline
                   : std::max(profile.packet_time * static_cast<std::int64_t>(runs_.size()),
                              test.duration / test.probe_count));
  }
  update_deadline();
  return result;
}

void LossTester::update_deadline() {
  next_deadline_ = kNever;
  for (const Run& run : runs_) {
    next_deadline_ = std::min(next_deadline_, run.due_time);
  }
}

}  // namespace spray::transport
