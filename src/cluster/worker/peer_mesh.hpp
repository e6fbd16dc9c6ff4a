#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/channel/network.hpp"
#include "cluster/exchange/detour_router.hpp"
#include "cluster/exchange/exchange.hpp"
#include "cluster/protocol/peer_messages.hpp"
#include "cluster/protocol/plan.hpp"

namespace spray::cluster {

struct MeshHandlers {
  std::function<Bytes(const std::vector<Bytes>& summaries)> merge_summaries;
  std::function<void(RoundData result)> deliver_result;
  std::function<void(std::uint32_t peer, const std::string& description)> report_link_failure;
};

// One owner's connections to its neighbors, and the exchange over them. A connection belongs
// to one epoch, so no message crosses into another. Use it on the network thread only.
class PeerMesh : public std::enable_shared_from_this<PeerMesh> {
 public:
  PeerMesh(Network& network, std::shared_ptr<const Plan> plan, std::uint32_t rank,
           MeshHandlers handlers);

  // Connects to the neighbors of a higher rank; the others connect to this owner.
  void connect_links();

  // Throws RunError unless `request` is from a neighbor in this epoch that has not connected yet.
  void accept_link(const ChannelPointer& channel, const OpenLink& request);

  void submit_round(RoundData data) { exchange_.submit_round(std::move(data)); }

  // No handler runs after this.
  void close_links();

 private:
  struct Link {
    ChannelPointer channel;
    bool is_established = false;
    std::vector<std::shared_ptr<const Bytes>> queued_messages;  // Until it is established.
  };

  void connect_link(std::uint32_t peer);
  void establish_link(std::uint32_t peer);
  void send_on_link(std::uint32_t peer, std::shared_ptr<const Bytes> message);
  bool is_link_stalled(std::uint32_t peer);
  void schedule_check(std::function<void()> check);

  Network& network_;
  std::shared_ptr<const Plan> plan_;
  std::uint32_t rank_;
  MeshHandlers handlers_;
  DetourRouter router_;
  Exchange exchange_;
  std::map<std::uint32_t, Link> links_;
  Clock::time_point start_time_;
  bool is_closed_ = false;
};

}  // namespace spray::cluster
