#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Finds the times in which the fabric links of an oversubscribed leaf can carry the backlogs of all
// its NICs. A NIC's share of those links is its backlog over that horizon, so that all finish
// together. Each active NIC periodically reports to an arbiter, whose reply has the horizons.
class LeafHorizons {
 public:
  [[nodiscard]] bool is_report_due(Picoseconds now) const { return now >= next_report_time_; }
  // Sends on one of `planes`. Clears NicContext::leaf_deadlines if the arbiter no longer replies.
  void send_report(NicContext& nic, const BacklogFields& backlogs, PlaneMask planes,
                   Picoseconds now);
  // Takes a report, or its reply, which sets NicContext::leaf_deadlines.
  void handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now);

  // The part of the line rate that carries `backlog` wire bytes by `deadline`, which is after
  // `now`.
  [[nodiscard]] static float compute_share(const Profile& profile, float backlog,
                                           Picoseconds deadline, Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const { return reports_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_report_time_, expiry_time_, reports_);
  }

 private:
  struct Load {
    NicBacklog backlog;
    float peak_size;  // The largest `backlog.remote_size` since the NIC became active.
  };
  struct Report {
    Load outgoing;
    Load incoming;
    Picoseconds expiry_time;
    NicId nic;
  };

  [[nodiscard]] HorizonFields record_report(const Profile& profile, NicId source,
                                            const BacklogFields& backlogs, Picoseconds now);
  [[nodiscard]] bool has_even_loads(const Profile& profile, Load Report::*direction) const;
  [[nodiscard]] Picoseconds compute_horizon(const Profile& profile, Load Report::*direction) const;

  Picoseconds next_report_time_{0};
  Picoseconds expiry_time_{0};  // Of NicContext::leaf_deadlines.
  FlatArray<Report> reports_;   // At the arbiter: one for each active NIC.
};

}  // namespace spray::transport
