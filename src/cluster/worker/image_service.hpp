#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>

#include "cluster/checkpoint/checkpoint_store.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "cluster/protocol/peer_messages.hpp"
#include "cluster/protocol/plan.hpp"
#include "cluster/worker/disk_queue.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {

struct FetchResult {
  Bytes image;  // Empty if no holder returned an intact copy.
  // If `image` is empty: the holders that never replied, whose copies may be intact.
  std::vector<std::uint32_t> unreachable_holders;
};

// Moves checkpoint images between this worker's disk and its peers'. Thread-safe.
class ImageService {
 public:
  ImageService(Network& network, const std::filesystem::path& state_directory);

  [[nodiscard]] const CheckpointStore& get_store() const { return store_; }

  // These return at once, and work in the service's DiskQueue.
  void serve_request(const ChannelPointer& channel, StoreImage request);
  void serve_request(const ChannelPointer& channel, const FetchImage& request);
  void serve_request(const ChannelPointer& coordinator, const SendImage& request);
  void store_results(StoreResults order);
  void remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                     std::uint64_t end_sequence);
  void post_disk_task(std::function<void()> task) {
    disk_queue_.post_task(DiskQueue::TaskKind::kExclusive, std::move(task));
  }

  // Puts the image on two disks if it can, this worker's first. Returns the holders.
  std::vector<std::uint32_t> replicate_image(const Plan& plan, std::uint32_t member,
                                             StoreImage request, const std::stop_token& stop_token);

  // Returns the first intact copy of the image of `leaf` in the plan's checkpoint.
  FetchResult fetch_image(const Plan& plan, std::uint32_t member, std::uint32_t leaf,
                          const std::stop_token& stop_token);

  // The same, except that `stop_token` also ends a wait for this worker's disk, and that
  // is_fetching ignores it.
  Bytes prefetch_image(const Plan& plan, std::uint32_t member, std::uint32_t leaf,
                       const std::stop_token& stop_token);

  // Sends an ImageRequest, and waits for the reply. Returns no bytes if no holder has the image.
  Bytes fetch_relayed_image(const ImageId& id, const std::function<void(ReportBody)>& send_report,
                            const std::stop_token& stop_token);
  void handle_relayed_image(RelayedImage reply);

  // Asks the worker last for the rest of `epoch`. Returns false if that was so already.
  bool avoid_holder(std::uint64_t epoch, std::uint64_t worker_id);

  // Whether a fetch waits for a peer or for the coordinator.
  [[nodiscard]] bool is_fetching() const { return fetch_count_ != 0; }

 private:
  // Returns nothing if the request fails. `has_alternative`: another peer can serve it, so its
  // timeout is shorter.
  template <typename Reply>
  std::optional<Reply> ask_peer(const Plan& plan, std::uint32_t member, std::uint32_t peer,
                                Bytes request, const std::stop_token& stop_token,
                                bool has_alternative);

  // Moves the peers that have failed a request in this epoch to the end. The loss of a spare does
  // not end an epoch, so every image would otherwise wait for its timeout.
  std::vector<std::uint32_t> order_peers(const Plan& plan, std::vector<std::uint32_t> peers);

  // These write an image to this worker's disk, and return whether that has succeeded in time.
  std::shared_ptr<Mailbox<bool>> start_local_write(std::shared_ptr<const StoreImage> request);
  bool wait_for_local_write(Mailbox<bool>& outcome, Clock::time_point deadline,
                            const std::stop_token& stop_token);

  FetchResult fetch_remote_image(const Plan& plan, std::uint32_t member, std::uint32_t leaf,
                                 const std::stop_token& stop_token);

  Network& network_;
  CheckpointStore store_;
  std::map<std::uint64_t, std::uint64_t> result_sizes_;  // By run id; for exclusive disk tasks.
  std::atomic<std::uint64_t> queued_result_size_ = 0;
  std::atomic<int> fetch_count_ = 0;
  std::atomic<bool> is_disk_overdue_ = false;  // Until it has finished the write in question.
  std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> failure_epochs_;  // By worker id; guarded by mutex_.
  std::multimap<ImageId, Mailbox<Bytes>*> relay_replies_;  // Awaited; guarded by mutex_.
  DiskQueue disk_queue_;  // The last member, because its tasks use the others.
};

}  // namespace spray::cluster
