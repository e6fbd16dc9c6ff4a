#pragma once

#include <span>

#include "transport/nic_context.hpp"

namespace spray::transport {

// Divides the fabric links of an oversubscribed leaf among its NICs, in each direction. Every NIC
// with traffic on them reports its demand to one of them, the arbiter, which replies with shares.
class LeafArbiter {
 public:
  // Traffic that starts or ends is reported early, which at most doubles the rate of the reports.
  [[nodiscard]] bool is_report_due(const Profile& profile, bool has_outgoing, bool has_incoming,
                                   Picoseconds now) const {
    const bool has_changed =
        has_outgoing != (outgoing_weight_ != 0) || has_incoming != (incoming_weight_ != 0);
    return report_count_ < kMaxReportCount &&
           now + (has_changed ? profile.demand_report_interval : Picoseconds{0}) >=
               next_report_time_;
  }
  // The NIC has sent data or an ACK.
  void record_traffic() { report_count_ = 0; }
  // Sends `demands` on one of `planes`, unless the NIC has none and had none.
  void send_report(NicContext& nic, DemandFields demands, PlaneMask planes, Picoseconds now);
  // Takes a report, or the reply that sets NicContext::leaf_shares.
  [[gnu::noinline]] void handle_packet(NicContext& nic, const PacketHeader& header,
                                       Picoseconds now);

  [[nodiscard]] Picoseconds get_reply_time() const { return reply_time_; }
  [[gnu::noinline]] void send_replies(NicContext& nic, Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const { return reports_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(reply_time_, next_report_time_, expiry_time_, outgoing_weight_, incoming_weight_,
            has_overshot_, report_count_, reports_);
  }

 private:
  // Reports have priority, so on a slow port they and their replies could displace all data.
  static constexpr std::uint8_t kMaxReportCount = 4;

  struct Report {
    DemandFields demands;
    Picoseconds expiry_time;
    NicId nic;
    PlaneMask reply_planes;  // Empty once it is answered.
  };

  // The share of a NIC is `level` times its weight, or times `min_weight` if that is larger.
  struct Allocation {
    float level;
    float min_weight;

    [[nodiscard]] float get_share(const LeafDemand& demand) const {
      return std::min(level * std::max(demand.weight, min_weight), 1.0F);
    }
  };

  void record_report(NicContext& nic, const Report& report, Picoseconds now);
  void apply_shares(NicContext& nic, const ShareFields& shares, Picoseconds now);
  [[nodiscard]] std::uint32_t count_working_planes(PlaneMask planes) const;
  [[nodiscard]] FlatArray<DemandFields> compute_demands(const Profile& profile) const;
  [[nodiscard]] static Allocation allocate_links(const Profile& profile,
                                                 std::span<const DemandFields> demands,
                                                 LeafDemand DemandFields::*direction);

  Picoseconds reply_time_ = kNever;
  Picoseconds next_report_time_{0};
  Picoseconds expiry_time_{0};  // Of the latest reply.
  // The largest weights since the NIC last had none.
  float outgoing_weight_ = 0;
  float incoming_weight_ = 0;
  bool has_overshot_ = false;      // A reply has cut the outgoing share steeply.
  std::uint8_t report_count_ = 0;  // Since record_traffic().
  FlatArray<Report> reports_;      // At the arbiter.
};

}  // namespace spray::transport
