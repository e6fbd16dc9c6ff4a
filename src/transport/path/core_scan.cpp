#include "transport/path/core_scan.hpp"

#include <utility>

namespace spray::transport {
namespace {

// Background loss rarely takes this many probes of one core.
constexpr std::uint32_t kRoundCount = 3;

std::uint16_t get_probe_label(const Profile& profile, const CoreScan::Probe& probe) {
  return profile.label_format.make_label(probe.route.spine, probe.route.core_code);
}

}  // namespace

void CoreScan::add_probe(const Probe& probe, Picoseconds now) {
  probes_.push_back(probe);
  due_time_ = now;
}

void CoreScan::record_reply(const Profile& profile, const PacketHeader& reply,
                            std::uint32_t plane) {
  for (Probe& probe : probes_) {
    if (probe.target == reply.source && probe.plane == plane &&
        get_probe_label(profile, probe) == reply.label) {
      probe.is_answered = 1;
    }
  }
}

// If no core of a spine has answered, the target or a fabric link is the likelier cause.
void CoreScan::remove_silent_spines() {
  FlatArray<Probe> probes;
  for (auto first = probes_.begin(); first != probes_.end();) {
    const auto last = std::find_if(first, probes_.end(), [&](const Probe& probe) {
      return probe.target != first->target || probe.plane != first->plane ||
             probe.route.spine != first->route.spine;
    });
    if (std::any_of(first, last, [](const Probe& probe) { return probe.is_answered != 0; })) {
      std::for_each(first, last, [&](const Probe& probe) { probes.push_back(probe); });
    }
    first = last;
  }
  probes_ = std::move(probes);
}

FlatArray<CoreScan::Probe> CoreScan::run_round(NicContext& nic, Picoseconds reply_timeout,
                                               Picoseconds now) {
  if (round_count_ == 1) {
    remove_silent_spines();
  }
  std::erase_if(probes_, [](const Probe& probe) { return probe.is_answered != 0; });
  if (probes_.empty() || round_count_ == kRoundCount) {
    return std::exchange(*this, {}).probes_;
  }
  for (const Probe& probe : probes_) {
    nic.queue_probe(probe.target, PlaneMask{1} << probe.plane, get_probe_label(*nic.profile, probe),
                    now)
        .probe.test_id = ProbeFields::kCoreScanId;
  }
  ++round_count_;
  due_time_ = now + reply_timeout;
  return {};
}

}  // namespace spray::transport
