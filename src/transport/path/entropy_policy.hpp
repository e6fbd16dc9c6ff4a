#pragma once

#include "base/prefetch.hpp"
#include "transport/path/label_queue.hpp"
#include "transport/path/path_policy_base.hpp"

namespace spray::transport {

// `path_selection = "adaptive"` with entropy labels: each member of a data stripe has its own, from
// the members' delays and losses. Every connection has one label in each plane. One that sends
// several stripes in Profile::single_label_interval borrows a table with a LabelQueue for each
// plane instead.
class EntropyPolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {
      .is_striped = true, .retires_planes = true, .weighs_delays = true, .has_member_labels = true};

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return profile.is_fabric() && profile.config.path_selection == PathSelection::kAdaptive &&
           profile.config.path_label == PathLabel::kEntropy;
  }

  // Of a connection without a table.
  [[nodiscard]] static std::size_t get_connection_size(const Profile& profile) {
    return sizeof(Connection) + profile.plane_count * sizeof(std::uint16_t);
  }
  void add_connection(NicContext& nic);

  // The label of the route is only that of the stripe's ACK.
  [[nodiscard]] Route select_route(NicContext& nic, const PathHealth& health,
                                   SendConnection& connection, const RouteRequest& request) const;
  // Sets the member labels.
  void record_stripe(NicContext& nic, const SendConnection& connection, std::uint32_t stripe_id,
                     const SentStripe& stripe);
  // Of the latest stripe.
  [[nodiscard]] const MemberLabels& get_member_labels() const {
    return sent_labels_[latest_stripe_id_];
  }

  void record_report(NicContext& nic, const StripeReport& report);
  void record_loss(NicContext& nic, const StripeLoss& loss);
  void handle_probe_reply(const PeerPaths& paths, std::uint32_t connection_index,
                          std::uint32_t plane, const PacketHeader& reply);

  void prefetch_connection(std::uint32_t connection_index) const {
    prefetch_object(connections_[connection_index]);
    prefetch_object(single_labels_[std::size_t{connection_index} * plane_count_]);
  }
  void prefetch_stripe(std::uint32_t stripe_id) const {
    if (stripe_id < sent_labels_.size()) {
      prefetch_object(sent_labels_[stripe_id]);
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(plane_count_, connections_, single_labels_, tables_, sent_labels_, latest_stripe_id_,
            mean_delay_, change_credit_);
  }

 private:
  struct Report {
    MemberMask arrived;
    MemberMask trimmed;  // Before the last hop.
    MemberDelays delays;
  };

  struct Connection {
    Picoseconds last_send_time = kNever;
    float stripe_interval = 0;  // A decaying maximum, in picoseconds; 0 until the second stripe.
    std::uint32_t table_index = kNoIndex;
    PlaneMask skipped_labels = 0;  // Planes whose next packet has a random label.
    // Of the probe whose reply had PeerPaths::verified_label, which routes only the ACKs.
    std::uint32_t verified_label = 0;
  };

  struct Table {
    FlatArray<LabelQueue> queues;  // By plane.
    // Stripe labels whose ACK arrived, each to be reused once. Those of a dead link never return.
    RingQueue<std::uint16_t> ack_labels;
    Picoseconds last_use_time{0};
    Picoseconds next_probe_time{0};
    std::uint32_t connection_index = kNoIndex;
    // Of the losses since the last period without any.
    Picoseconds loss_end_time{0};
    std::uint32_t loss_plane = 0;
    std::uint32_t loss_count = 0;

    void retire_label(const Profile& profile, std::uint32_t plane, std::uint16_t label,
                      float backlog);

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(queues, ack_labels, last_use_time, next_probe_time, connection_index, loss_end_time,
              loss_plane, loss_count);
    }
  };

  // Without `has_progress`, the probes of retired labels have low priority.
  void assign_labels(NicContext& nic, NicId peer, std::uint32_t stripe_id, const SentStripe& stripe,
                     bool has_progress);
  void record_delays(NicContext& nic, std::uint32_t stripe_id, const SentStripe& stripe,
                     const Report& report);
  // `members` were lost or corrupted. Does nothing if `stripe_id` never had labels assigned.
  void replace_labels(NicContext& nic, std::uint32_t stripe_id, const SentStripe& stripe,
                      MemberMask members, float backlog);
  std::uint32_t allocate_table(const Profile& profile, std::uint32_t connection_index,
                               Picoseconds now);
  // Returns the reported members whose label is not the connection's single label.
  MemberMask update_single_labels(NicContext& nic, const SentStripe& stripe,
                                  const MemberLabels& labels, const Report& report);
  MemberLabels& open_member_labels(std::uint32_t stripe_id);
  std::uint16_t& get_single_label(std::uint32_t connection_index, std::uint32_t plane) {
    return single_labels_[std::size_t{connection_index} * plane_count_ + plane];
  }

  std::uint32_t plane_count_ = 0;  // 0 until the first connection.
  FlatArray<Connection> connections_;
  FlatArray<std::uint16_t> single_labels_;  // By connection, then plane.
  FlatArray<Table> tables_;
  FlatArray<MemberLabels> sent_labels_;  // By stripe id.
  std::uint32_t latest_stripe_id_ = 0;
  float mean_delay_ = 0;     // Of all single labels, in picoseconds.
  float change_credit_ = 0;  // At 1, a single label is skipped or replaced.
};

}  // namespace spray::transport
