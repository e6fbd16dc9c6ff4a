// The part of PathHealth that confirms and ends the penalties for losses, by loss tests.

#include "transport/path/path_health.hpp"

namespace spray::transport {
namespace {

// The losses beyond twice the sibling's that confirm a fault that no test has shown yet.
// With a background loss of 0.1% on every link, 1% of the tests have as many.
constexpr std::uint32_t kMinNewExcessCount = 4;

// After a test that has found no fault, an arbiter tests no reported link for this many round
// trips.
constexpr std::int64_t kTestPauseRttCount = 32;

}  // namespace

// Only the arbiter tests a link of its leaf: the tests of all its NICs would fill the link. It
// takes another far leaf than the report's, so that the two routes share only this link.
void PathHealth::test_reported_link(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  const LinkFields& report = header.link;
  const Component link = Component::make_link(nic.location.leaf, report.spine, report.plane);
  if (now >= next_test_time_ && !tester_.is_full() && !tester_.is_testing(link.key) &&
      !table_.get_health(link).is_loss_confirmed()) {
    // A route that has lost its first probes loses a large share, which a short test shows.
    const bool is_down = (header.flags & HeaderFlags::kIsRouteDown) != 0;
    start_link_test(nic, link, report.far_leaf, LossTester::kProbeCount / (is_down ? 8 : 1), now);
  }
}

void PathHealth::start_link_test(NicContext& nic, Component link, std::uint32_t other_leaf,
                                 std::uint32_t probe_count, Picoseconds now) {
  const std::uint32_t spine_count = nic.profile->label_count;
  if (spine_count == 1) {
    return;
  }
  const auto sibling_spine = static_cast<std::uint16_t>(
      (link.get_spine() + 1 + nic.draw_below(spine_count - 1)) % spine_count);
  const std::uint32_t offset = nic.draw_below(kNoIndex - 1);
  std::optional<NicId> target = LinkArbiter::draw_remote_nic(nic, link.get_plane(), offset);
  if (target && nic.profile->get_location(*target).leaf == other_leaf) {
    target = LinkArbiter::draw_remote_nic(nic, link.get_plane(), offset + 1);
  }
  if (!target) {
    return;
  }
  tester_.start_test({.subject = link.key,
                      .target = *target,
                      .route = {link.get_plane(), link.get_spine()},
                      .sibling = {link.get_plane(), sibling_spine},
                      .probe_count = probe_count},
                     now);
}

// The tests of many senders would fill their peer's port.
bool PathHealth::is_port_testable(const NicContext& nic, Component port) const {
  return nic.profile->is_fabric() && (get_usable_planes(nic) & ~port.get_plane_bit()) != 0 &&
         (port.is_local(nic) ? find_local_target(nic) != nic.id : tests_peer_ports_);
}

// Returns whether the test that is due for `entry` is running, or waits for the tester.
bool PathHealth::start_due_test(NicContext& nic, Entry& entry, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Component component = entry.component;
  ComponentHealth& health = entry.health;
  if (component.is_port() ? !is_port_testable(nic, component) : !health.is_loss_confirmed()) {
    return false;
  }
  if (tester_.is_full()) {
    return true;
  }
  if (component.is_port()) {
    const std::uint16_t label = nic.draw_label();
    // The senders of an incast have one peer, whose control buffer their tests would overflow.
    const NicId target =
        component.is_local(nic)
            ? LinkArbiter::draw_remote_nic(nic, component.get_plane(), nic.draw_below(kNoIndex))
                  .value_or(find_local_target(nic))
            : component.get_node();
    tester_.start_test(
        {.subject = component.key,
         .target = target,
         .route = {component.get_plane(), label},
         .sibling = {nic.draw_plane(get_usable_planes(nic) & ~component.get_plane_bit()), label},
         .duration = health.get_test_duration(get_scale(profile, component))},
        now);
  } else {
    start_link_test(nic, component, kNoIndex, LossTester::kProbeCount, now);
  }
  if (tester_.is_testing(component.key)) {
    health.begin_test();
  }
  return true;
}

void PathHealth::run_deadlines(NicContext& nic, Picoseconds now) {
  if (scan_time_ <= now) {
    scan_time_ = kNever;
    if (nic.counters.data_packets >= next_scan_packet_count_) {
      scan_links(nic, now);
    }
    if (nic.counters.data_packets >= next_core_scan_packet_count_) {
      scan_cores(nic, now);
    }
  }
  if (core_scan_.get_due_time() <= now) {
    run_core_scan(nic, now);
  }
  if (wake_time_ <= now) {
    update_drains(nic, now);
  }
  if (table_time_ <= std::min(active_end_time_, now)) {
    run_table_timers(nic, now);
  }
  while (const std::optional<LossTester::Result> result = tester_.poll_result(nic, now)) {
    const Component component = {result->test.subject};
    const ComponentHealth earlier = table_.get_health(component);
    const bool is_new_link = !component.is_port() && !earlier.is_loss_confirmed();
    const bool is_known =
        earlier.is_loss_confirmed() || (component.is_port() && earlier.is_retired());
    std::uint32_t min_excess = is_known ? 1 : kMinNewExcessCount;
    // The fewer the ports, the more a flapping one is worth while it is up.
    if (result->test.duration.count() != 0) {
      min_excess = result->test.probe_count / nic.profile->port_count;
    }
    // A reported link that loses every probe is down, and returns with its first answer.
    const bool is_lossy = result->is_worse(min_excess) &&
                          (!is_new_link || result->lost_count < result->test.probe_count);
    if (!is_lossy) {
      next_test_time_ = now + kTestPauseRttCount * get_min_rtt(*nic.profile);
    }
    // Background loss also gives a link two reports. A whole test without a loss refutes them.
    if (is_new_link && result->lost_count == 0 &&
        result->test.probe_count == LossTester::kProbeCount && earlier.is_retired()) {
      update_health(nic, component, result->test.target, now,
                    &ComponentHealth::record_lossless_test);
    }
    if (is_new_link ? !is_lossy : !earlier.is_tested()) {
      continue;  // No fault, or the component has failed or recovered since the test began.
    }
    update_health(
        nic, component, result->test.target, now,
        is_lossy ? &ComponentHealth::record_failed_test : &ComponentHealth::record_passed_test);
  }
}

}  // namespace spray::transport
