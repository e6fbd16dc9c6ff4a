#include "cluster/worker/image_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "net/channel/log.hpp"
#include "net/channel/request.hpp"

namespace spray::cluster {
namespace {

constexpr std::size_t kCopyCount = 2;

// A peer whose disk hangs still sends keepalives, so a request has a deadline too.
constexpr int kRequestDeadlineInTimeouts = 10;

// A holder that does not reply is asked again for this long before it is reported as unreachable.
constexpr int kFetchRetryInTimeouts = 2;

// A silent holder delays the checkpoint, and with it lengthens the next replay.
constexpr int kEarlyTimeoutDivisor = 3;

// Bytes of results that wait for a slow disk. Further ones are dropped.
constexpr std::uint64_t kMaxQueuedResultSize = std::uint64_t{256} << 20;

void ignore_messages(const ChannelPointer& channel) {
  channel->set_handlers({[](const Bytes&) {}, {}});
}

}  // namespace

ImageService::ImageService(Network& network, const std::filesystem::path& state_directory)
    : network_(network), store_(state_directory) {}

void ImageService::serve_request(const ChannelPointer& channel, StoreImage request) {
  ignore_messages(channel);
  disk_queue_.post_task(
      DiskQueue::TaskKind::kImageWrite, [this, channel, request = std::move(request)] {
        const std::uint8_t is_stored = store_.write_image(request.id, request.image) ? 1 : 0;
        channel->send_message(serialize_values(is_stored));
      });
}

void ImageService::serve_request(const ChannelPointer& channel, const FetchImage& request) {
  ignore_messages(channel);
  disk_queue_.post_task(DiskQueue::TaskKind::kImageRead, [this, channel, request] {
    channel->send_message(serialize_values(store_.read_image(request.id)));
  });
}

void ImageService::serve_request(const ChannelPointer& coordinator, const SendImage& request) {
  disk_queue_.post_task(DiskQueue::TaskKind::kImageRead, [this, coordinator, request] {
    // The holder may have no role, so its reply has no report tag.
    coordinator->send_message(encode_message<ReportBody>(
        RelayedImage{request.id, store_.read_image(request.id)}, std::uint64_t{0}));
  });
}

// Results can be recomputed, and images and records need the disk more: a run's results take at
// most half of the space that would be free without them.
void ImageService::store_results(StoreResults order) {
  if (queued_result_size_ > kMaxQueuedResultSize) {
    return;
  }
  queued_result_size_ += order.contents.size();
  post_disk_task([this, order = std::move(order)] {
    queued_result_size_ -= order.contents.size();
    std::uint64_t& stored_size = result_sizes_[order.id.run_id];
    if (stored_size + 2 * order.contents.size() <= store_.measure_free_size() &&
        store_.write_image(order.id, order.contents)) {
      stored_size += order.contents.size();
    }
  });
}

void ImageService::remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                                 std::uint64_t end_sequence) {
  post_disk_task([=, this] { store_.remove_images(run_id, first_sequence, end_sequence); });
}

template <typename Reply>
std::optional<Reply> ImageService::ask_peer(const Plan& plan, std::uint32_t member,
                                            std::uint32_t peer, Bytes request,
                                            const std::stop_token& stop_token,
                                            bool has_alternative) {
  Liveness liveness =
      compute_link_liveness(plan.members[member].liveness, plan.members[peer].liveness);
  const auto deadline = Clock::now() + kRequestDeadlineInTimeouts * liveness.timeout;
  if (has_alternative) {
    liveness = {liveness.keepalive_interval / kEarlyTimeoutDivisor,
                liveness.timeout / kEarlyTimeoutDivisor};
  }
  try {
    Reply reply{};
    deserialize_values(send_request(network_, plan.members[peer].address, liveness,
                                    std::move(request), deadline, stop_token),
                       reply);
    return reply;
  } catch (const RunError& error) {
    if (!stop_token.stop_requested() && avoid_holder(plan.epoch, plan.members[peer].id)) {
      log_event(fmt::format("cannot transfer a checkpoint image: {}", error.what()));
    }
    return std::nullopt;
  }
}

bool ImageService::avoid_holder(std::uint64_t epoch, std::uint64_t worker_id) {
  const std::lock_guard lock(mutex_);
  return std::exchange(failure_epochs_[worker_id], epoch) != epoch;
}

std::vector<std::uint32_t> ImageService::order_peers(const Plan& plan,
                                                     std::vector<std::uint32_t> peers) {
  const std::lock_guard lock(mutex_);
  std::ranges::stable_partition(peers, [&](std::uint32_t peer) {
    return failure_epochs_[plan.members[peer].id] != plan.epoch;
  });
  return peers;
}

std::shared_ptr<Mailbox<bool>> ImageService::start_local_write(
    std::shared_ptr<const StoreImage> request) {
  auto outcome = std::make_shared<Mailbox<bool>>();
  if (is_disk_overdue_) {
    outcome->push_value(false);
    return outcome;
  }
  disk_queue_.post_task(DiskQueue::TaskKind::kImageWrite,
                        [this, outcome, request = std::move(request)] {
                          outcome->push_value(store_.write_image(request->id, request->image));
                        });
  return outcome;
}

bool ImageService::wait_for_local_write(Mailbox<bool>& outcome, Clock::time_point deadline,
                                        const std::stop_token& stop_token) {
  const std::optional<bool> is_stored = outcome.wait_for_value(stop_token, deadline);
  if (!is_stored && !stop_token.stop_requested()) {
    log_event("cannot write a checkpoint image: the state directory does not answer");
    is_disk_overdue_ = true;
    post_disk_task([this] { is_disk_overdue_ = false; });
  }
  return is_stored.value_or(false);
}

std::vector<std::uint32_t> ImageService::replicate_image(const Plan& plan, std::uint32_t member,
                                                         StoreImage request,
                                                         const std::stop_token& stop_token) {
  const auto shared_request = std::make_shared<const StoreImage>(std::move(request));
  const std::vector<std::uint32_t> targets = order_peers(plan, plan.list_copy_targets(member));
  std::vector<std::uint32_t> holders;
  const auto send_copy = [&](std::uint32_t target, bool has_alternative) {
    if (ask_peer<std::uint8_t>(plan, member, target, encode_message<PeerRequest>(*shared_request),
                               stop_token, has_alternative) == 1) {
      holders.push_back(target);
    }
  };
  const auto deadline =
      Clock::now() + kRequestDeadlineInTimeouts * plan.members[member].liveness.timeout;
  const auto local_write = start_local_write(shared_request);
  if (!targets.empty()) {
    send_copy(targets.front(), /*has_alternative=*/targets.size() > 1);
  }
  // Without another disk, a slow write is the only way to a checkpoint.
  if (wait_for_local_write(*local_write, targets.empty() ? Clock::time_point::max() : deadline,
                           stop_token)) {
    holders.insert(holders.begin(), member);
  }
  for (std::size_t index = 1;
       index < targets.size() && holders.size() < kCopyCount && !stop_token.stop_requested();
       ++index) {
    send_copy(targets[index], /*has_alternative=*/false);
  }
  return holders;
}

FetchResult ImageService::fetch_image(const Plan& plan, std::uint32_t member, std::uint32_t leaf,
                                      const std::stop_token& stop_token) {
  FetchResult result{store_.read_image(plan.get_image_id(leaf)), {}};
  if (result.image.empty()) {
    ++fetch_count_;
    result = fetch_remote_image(plan, member, leaf, stop_token);
    --fetch_count_;
  }
  return result;
}

Bytes ImageService::prefetch_image(const Plan& plan, std::uint32_t member, std::uint32_t leaf,
                                   const std::stop_token& stop_token) {
  const auto reply = std::make_shared<Mailbox<Bytes>>();
  disk_queue_.post_task(
      DiskQueue::TaskKind::kImageRead,
      [this, reply, id = plan.get_image_id(leaf)] { reply->push_value(store_.read_image(id)); });
  Bytes image = reply->wait_for_value(stop_token).value_or(Bytes{});
  return image.empty() ? fetch_remote_image(plan, member, leaf, stop_token).image : image;
}

Bytes ImageService::fetch_relayed_image(const ImageId& id,
                                        const std::function<void(ReportBody)>& send_report,
                                        const std::stop_token& stop_token) {
  Mailbox<Bytes> reply;
  std::unique_lock lock(mutex_);
  send_report(ImageRequest{id});
  relay_replies_.emplace(id, &reply);
  lock.unlock();
  ++fetch_count_;
  std::optional<Bytes> image = reply.wait_for_value(stop_token);
  --fetch_count_;
  lock.lock();
  std::erase_if(relay_replies_, [&reply](const auto& entry) { return entry.second == &reply; });
  return std::move(image).value_or(Bytes{});
}

void ImageService::handle_relayed_image(RelayedImage reply) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = relay_replies_.extract(reply.id)) {
    entry.mapped()->push_value(std::move(reply.image));
  }
}

FetchResult ImageService::fetch_remote_image(const Plan& plan, std::uint32_t member,
                                             std::uint32_t leaf,
                                             const std::stop_token& stop_token) {
  const Bytes request = encode_message<PeerRequest>(FetchImage{plan.get_image_id(leaf)});
  std::vector<std::uint32_t> holders = order_peers(plan, plan.image_holders[leaf]);
  std::erase(holders, member);
  std::vector<std::uint32_t> unreachable_holders = holders;
  const auto start_time = Clock::now();
  do {
    std::vector<std::uint32_t> holders_to_retry;
    for (const std::uint32_t holder : holders) {
      std::optional<Bytes> image =
          ask_peer<Bytes>(plan, member, holder, request, stop_token, /*has_alternative=*/false);
      if (image && !image->empty()) {
        return {std::move(*image), {}};
      }
      const Milliseconds timeout =
          compute_link_liveness(plan.members[member].liveness, plan.members[holder].liveness)
              .timeout;
      if (image) {
        std::erase(unreachable_holders, holder);
      } else if (Clock::now() < start_time + kFetchRetryInTimeouts * timeout) {
        holders_to_retry.push_back(holder);
      }
    }
    holders = std::move(holders_to_retry);
  } while (!holders.empty() &&
           sleep_unless_stopped(stop_token, plan.members[member].liveness.keepalive_interval));
  return {{}, std::move(unreachable_holders)};
}

}  // namespace spray::cluster
