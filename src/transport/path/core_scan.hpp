#pragma once

#include "transport/path/core_health.hpp"

namespace spray::transport {

// Finds the cores that lose every probe while another core of their spine answers, in the scan
// before a step. The probes of one spine and pod go to one NIC, so only the core tells them apart.
class CoreScan {
 public:
  struct Probe {
    CoreHealth::Route route;
    std::uint32_t plane;
    NicId target;
    std::uint32_t is_answered = 0;
  };

  // Starts or extends the scan. The cores of one spine and pod must be added consecutively.
  void add_probe(const Probe& probe, Picoseconds now);
  // `plane` is that of the probe.
  void record_reply(const Profile& profile, const PacketHeader& reply, std::uint32_t plane);
  // Requires get_due_time() <= `now`. Sends the next round, whose replies are due in
  // `reply_timeout`, or ends the scan and returns the probes of the dead cores.
  [[nodiscard]] FlatArray<Probe> run_round(NicContext& nic, Picoseconds reply_timeout,
                                           Picoseconds now);

  [[nodiscard]] Picoseconds get_due_time() const { return due_time_; }
  [[nodiscard]] std::size_t get_probe_count() const { return probes_.size(); }
  [[nodiscard]] std::size_t get_memory_size() const { return probes_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(probes_, due_time_, round_count_);
  }

 private:
  void remove_silent_spines();

  FlatArray<Probe> probes_;
  Picoseconds due_time_ = kNever;
  std::uint32_t round_count_ = 0;
};

}  // namespace spray::transport
