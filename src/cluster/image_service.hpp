#pragma once

#include <stop_token>
#include <thread>

#include "cluster/checkpoint_store.hpp"
#include "cluster/mailbox.hpp"
#include "cluster/network.hpp"
#include "cluster/peer_messages.hpp"
#include "cluster/plan.hpp"

namespace spray::cluster {

// Moves checkpoint images between this worker's disk and its peers'. Thread-safe.
class ImageService {
 public:
  ImageService(Network& network, const std::filesystem::path& state_directory);

  [[nodiscard]] const CheckpointStore& get_store() const { return store_; }

  // These return at once, and work on the service's disk thread.
  void serve_request(const ChannelPointer& channel, StoreImage request);
  void serve_request(const ChannelPointer& channel, const FetchImage& request);
  void remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                     std::uint64_t end_sequence);

  // Puts the image on two disks if it can, this worker's first. Returns the holders' ranks.
  std::vector<std::uint32_t> replicate_image(const Plan& plan, std::uint32_t rank,
                                             const StoreImage& request,
                                             const std::stop_token& stop_token);

  // Returns the first intact copy of the image of `leaf` in the plan's checkpoint, or no bytes.
  Bytes fetch_image(const Plan& plan, std::uint32_t rank, std::uint32_t leaf,
                    const std::stop_token& stop_token);

  // Whether fetch_image waits for a peer.
  [[nodiscard]] bool is_fetching() const { return fetch_count_ != 0; }

 private:
  // Leaves `reply` unchanged if the request fails.
  template <typename Reply>
  void ask_peer(const Plan& plan, std::uint32_t rank, std::uint32_t peer, Bytes request,
                const std::stop_token& stop_token, Reply& reply);

  Network& network_;
  CheckpointStore store_;
  std::atomic<int> fetch_count_ = 0;
  TaskQueue disk_tasks_;
  std::jthread disk_thread_;
};

}  // namespace spray::cluster
