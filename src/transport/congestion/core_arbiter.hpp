#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Divides oversubscribed core links among the NICs that send through them. A NIC reports its demand
// for each destination pod to one NIC of its leaf, which reports the sums to one NIC of the pod.
// That returns a CoreLevel for each destination along the same tree. With over two pods it also
// reports to the destinations' arbiters, which limit the sum that reaches them. Any NIC can have
// these roles, and has state only for the reports that it gets.
class CoreArbiter {
 public:
  // The demand of one or more NICs.
  struct Sum {
    std::uint32_t pod;  // The destination.
    CoreDemand demand;
    bool is_lasting;     // Some of it holds for Profile::core_refresh_interval.
    bool is_new = true;  // It has a new report.
  };

  // Covers a NIC's wait for a write from another pod.
  [[nodiscard]] static Picoseconds get_level_lifetime(const Profile& profile);

  // Takes the NIC's own demand for `pod`. Reports leave on `planes`.
  void report_demand(NicContext& nic, const Sum& sum, PlaneMask planes, Picoseconds now) {
    send_report(nic, kLeafTier, sum, planes, now);
  }
  void run_timers(NicContext& nic, PlaneMask planes, Picoseconds now);
  // Takes a report or a reply.
  void handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now);
  // Returns an answer to report_demand. Call after each of the two functions above.
  [[nodiscard]] std::optional<CoreFields> poll_reply();

  [[nodiscard]] Picoseconds get_next_deadline() const {
    return std::ranges::min_element(tiers_, {}, &TierState::due_time)->due_time;
  }
  [[nodiscard]] std::size_t get_memory_size() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(tiers_[kLeafTier], tiers_[kPodTier], tiers_[kDestinationTier], destinations_,
            sender_counts_, report_count_);
  }

 private:
  // Whose arbiter takes a report: that of a leaf, of its pod, or of the destination pod.
  enum Tier : std::uint8_t { kLeafTier, kPodTier, kDestinationTier, kTierCount };

  // The latest of one NIC, leaf or source pod, for one destination pod.
  struct Report {
    std::uint64_t key;  // The destination pod, and below it the index of its origin.
    CoreDemand demand{};
    float sent_share_per_weight = 0;  // Of the latest reply.
    NicId nic = 0;
    PlaneMask planes = 0;
    Picoseconds time{0};
    float summed_weight = -1;  // In the latest sum; negative before the first.
    std::uint32_t number = 0;  // Of its origin's reports, which can be reordered.
    bool is_lasting = false;
    bool is_new = true;         // Since the latest sum.
    bool awaits_reply = false;  // To that sum.

    [[nodiscard]] std::uint32_t get_pod() const { return static_cast<std::uint32_t>(key >> 32); }
  };
  // The arbiter to which this NIC reports.
  struct Parent {
    Picoseconds request_time = kNever;  // Of the first report since its latest reply.
    Picoseconds reply_time{0};
    std::uint32_t failover_count = 0;

    // A report is about to be sent.
    void record_request(Picoseconds timeout, Picoseconds now);
  };
  struct TierState {
    Picoseconds due_time = kNever;  // Of the next sum of `reports`.
    FlatArray<Report> reports;      // Sorted by key.
    Parent parent;                  // Unused on kDestinationTier.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(due_time, reports, parent);
    }
  };
  // What a pod's arbiter knows of another pod.
  struct Destination {
    Parent parent;
    Picoseconds next_report_time{0};
    float max_rate = 0;  // By its latest reply; 0 if there is no limit.
  };
  // Of the pod's flows that send at the same time.
  struct SenderCounts {
    Picoseconds time{0};
    float latest_count = 0;
    float peak = 0;    // Decays.
    float growth = 0;  // Of the peak, lately.

    // Returns the count that is likely when a reply takes effect.
    [[nodiscard]] float record_count(const Profile& profile, float count, Picoseconds now);
  };

  [[nodiscard]] Parent& get_parent(Tier tier, std::uint32_t pod);
  void send_report(NicContext& nic, Tier tier, const Sum& sum, PlaneMask planes, Picoseconds now);
  void record_report(const NicContext& nic, const CoreFields& fields, NicId source,
                     PlaneMask planes, std::uint32_t number, Picoseconds now);
  [[nodiscard]] std::vector<Sum> sum_reports(const Profile& profile, Tier tier, Picoseconds now);
  void divide_outgoing_links(NicContext& nic, PlaneMask planes, Picoseconds now);
  void divide_incoming_links(NicContext& nic, Picoseconds now);
  void send_replies(NicContext& nic, Tier tier, std::uint32_t pod, const CoreLevel& level,
                    Picoseconds now);
  void record_reply(NicContext& nic, const CoreFields& fields, Picoseconds now);

  std::array<TierState, kTierCount> tiers_;
  FlatArray<Destination> destinations_;  // By pod.
  SenderCounts sender_counts_;
  std::uint32_t report_count_ = 0;
  std::vector<CoreFields> replies_;  // Empty between two calls of the Endpoint.
};

}  // namespace spray::transport
