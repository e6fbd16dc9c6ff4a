#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "cluster/exchange/detour_router.hpp"
#include "cluster/exchange/exchange.hpp"
#include "cluster/exchange/message_log.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "cluster/protocol/peer_messages.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {

struct MeshHandlers {
  std::function<Bytes(const std::vector<Bytes>& summaries)> merge_summaries;
  std::function<void(RoundData result)> deliver_result;
  // Another replica of this rank may have submitted every round before `round`.
  std::function<void(std::uint64_t round)> publish_leading_round;
  std::function<void(const ReportBody& report)> send_report;
  // For the exchange of the first halves: see WindowPipeline.
  std::function<Bytes(const std::vector<Bytes>& summaries)> merge_first_half_summaries{};
  std::function<void(RoundData result)> deliver_first_halves{};
};

// One replica's connections to every replica of its neighbors, and the exchange over them. A
// connection belongs to one epoch, so no message crosses into another. Use it on the network thread
// only.
class PeerMesh : public std::enable_shared_from_this<PeerMesh> {
 public:
  PeerMesh(Network& network, std::shared_ptr<const Plan> plan, const Replica& replica,
           MeshHandlers handlers);

  // Among the replicas that an epoch starts with, the lower id connects. A later replica connects
  // to those with a lower id, which its plan always lists. One end of a link connects, never both.
  void connect_links();

  // Throws RunError unless `request` is from a neighbor in this epoch that has not connected yet.
  void accept_link(const ChannelPointer& channel, const OpenLink& request);

  void submit_parcels(std::vector<Parcel> parcels) { exchange_.submit_parcels(std::move(parcels)); }
  void submit_round(RoundData data) { router_.submit_round(std::move(data)); }
  // Requires Plan::can_pipeline_windows, and the result of a round, which shows that all links are
  // open.
  void submit_first_halves(RoundData data) { first_half_router_.submit_round(std::move(data)); }

  void remove_peer(std::uint32_t peer);
  void truncate_log(std::uint64_t first_round) { first_needed_round_ = first_round; }

  // No handler runs after this.
  void close_links();

 private:
  struct Link {
    std::uint32_t rank = 0;
    ChannelPointer channel;
    bool is_established = false;
    std::uint64_t peer_round = 0;  // The peer needs no message of an earlier round.
    bool has_sent_since_tick = false;
    int silent_tick_count = 0;
  };

  // `peer` is a replica id throughout.
  void connect_link(std::uint32_t peer);
  void close_link(std::uint32_t peer);
  void establish_link(std::uint32_t peer, const LinkPosition& peer_position);
  void handle_link_message(std::uint32_t peer, Bytes message);
  void advance_leading_round(std::uint64_t round);
  void report_replay_failure(const std::string& description);
  [[nodiscard]] LinkPosition get_position() const;

  void send_hop(std::vector<HopMessage> messages);
  void send_to_rank(std::uint32_t rank, const std::shared_ptr<const Bytes>& message);
  void schedule_task(Milliseconds delay, std::function<void()> task);
  // Sends heartbeats on idle links, and reports the silent ones.
  void handle_tick();

  Network& network_;
  std::shared_ptr<const Plan> plan_;
  Replica replica_;
  Liveness liveness_;
  std::vector<std::uint32_t> neighbors_;  // Ranks.
  MeshHandlers handlers_;
  Exchange exchange_;
  DetourRouter router_;
  Exchange first_half_exchange_;
  DetourRouter first_half_router_;
  MessageLog log_;
  std::map<std::uint32_t, Link> links_;  // By peer.
  std::set<std::uint32_t> removed_peers_;
  std::uint64_t first_needed_round_ = 0;
  std::uint64_t leading_round_ = 0;
  Clock::time_point start_time_;
  bool is_relay_replaying_;  // An owner's simulation thread reports the end of its replay.
  bool has_replay_failed_ = false;
  bool is_closed_ = false;
};

}  // namespace spray::cluster
