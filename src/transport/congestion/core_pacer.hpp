#pragma once

#include "transport/congestion/core_arbiter.hpp"

namespace spray::transport {

// Paces what a NIC sends through oversubscribed cores, with a token bucket for each destination pod
// at the share that the CoreArbiter grants. The connections that wait for a bucket are released in
// weighted fair order, and the others use the ports meanwhile. `index` is that of a connection.
class CorePacer {
 public:
  // A write to `pod` is about to be posted. Must precede the other calls for its connection.
  void record_post(NicContext& nic, std::uint32_t index, std::uint32_t pod, Picoseconds now);
  // Takes a change of the connection's unsent bytes. Ignores a connection without a post.
  [[gnu::noinline]] void add_backlog(std::uint32_t index, std::int64_t change);

  // Returns whether `connection` may send a stripe now. If not, poll_connection returns it after
  // `turn_interval` of virtual time.
  [[nodiscard]] bool admit_stripe(NicContext& nic, RankedIndex connection, float turn_interval,
                                  Picoseconds now);
  // The connection has used `wire_size` bytes of the core links. `planes` reach its peer.
  void record_transmission(const Profile& profile, std::uint32_t index, float wire_size,
                           PlaneMask planes, Picoseconds now);
  // A stripe of the connection was trimmed before its last hop.
  [[gnu::noinline]] void record_trim(NicContext& nic, std::uint32_t index, Picoseconds now);
  // Returns a waiting connection whose next stripe is admitted.
  [[nodiscard]] std::optional<std::uint32_t> poll_connection(const Profile& profile,
                                                             Picoseconds now);

  // Whether the share of the connection's pod is below the line rate.
  [[nodiscard]] bool is_limiting(std::uint32_t index) const {
    return flows_[connections_[index].pod].share < 1;
  }
  // Adds `step` to a counter that the connections to one pod share, and returns it.
  [[nodiscard]] std::uint32_t advance_stripe_number(std::uint32_t index, std::uint32_t step) {
    return get_flow(index).stripe_number += step;
  }

  // Sends the reports that are due, on `planes`.
  void send_reports(NicContext& nic, PlaneMask planes, Picoseconds now);
  // Takes a report, or a reply.
  void handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now);
  // Of the next call of send_reports or poll_connection.
  [[nodiscard]] Picoseconds get_next_deadline() const;

  [[nodiscard]] std::size_t get_memory_size() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(connections_, flows_, arbiter_);
  }

 private:
  enum class State : std::uint8_t {
    kNone,
    kWaiting,
    kReleased,  // A full stripe has been charged for it.
  };
  struct Connection {
    std::uint16_t pod = 0;
    State state = State::kNone;
    bool has_post = false;
  };

  // The traffic to one pod.
  struct Flow {
    Picoseconds next_send_time = -kNever;
    float share = 1;
    std::uint32_t stripe_number = 0;
    double virtual_time = 0;
    IndexHeap<double> waiting;

    std::int64_t backlog = 0;
    float peak_backlog = 0;  // Since the last report.
    float sent_size = 0;     // Since the last report, as if all ports had been used.
    // That have reached a peer since then, and in the interval before. The others have failed.
    std::array<PlaneMask, 2> planes{};
    bool is_limited = false;  // Since then, or the traffic has just begun.
    Picoseconds last_report_time{0};
    Picoseconds next_report_time = kNever;
    Picoseconds early_report_time{0};  // No report is brought forward before this time.
    // The rate in its latest report, if that was a lasting one; otherwise 0.
    float reserved_rate = 0;
    Picoseconds refresh_time{0};  // Until then, no report is due while it stays below that rate.
    CoreLevel level{};
    Picoseconds expiry_time{0};  // Of `level`.

    [[nodiscard]] Picoseconds get_release_time() const {
      return waiting.is_empty() ? kNever : next_send_time;
    }
    // `size` is in bytes at the rate of all ports, and is negative for a refund.
    void charge_bucket(const Profile& profile, float size, Picoseconds now);
    void set_share(float new_share, Picoseconds now);
    [[nodiscard]] bool skip_report(const Profile& profile, Picoseconds now);
    [[nodiscard]] CoreDemand take_demand(const Profile& profile, Picoseconds now);

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(next_send_time, share, stripe_number, virtual_time, waiting, backlog, peak_backlog,
              sent_size, planes, is_limited, last_report_time, next_report_time, early_report_time,
              reserved_rate, refresh_time, level, expiry_time);
    }
  };

  [[nodiscard]] Flow& get_flow(std::uint32_t index) { return flows_[connections_[index].pod]; }
  // The share of a flow whose NIC is one of all in the pod that send.
  [[nodiscard]] float compute_default_share(const Profile& profile) const;
  void apply_levels(const Profile& profile, Picoseconds now);

  FlatArray<Connection> connections_;
  std::vector<Flow> flows_;  // By pod.
  CoreArbiter arbiter_;
};

}  // namespace spray::transport
