#include "cluster/image_service.hpp"

#include <fmt/format.h>

#include "cluster/log.hpp"
#include "cluster/request.hpp"

namespace spray::cluster {
namespace {

constexpr std::size_t kCopyCount = 2;

// A peer whose disk hangs still sends keepalives, so a request has a deadline too.
constexpr int kRequestDeadlineInTimeouts = 10;

void ignore_messages(const ChannelPointer& channel) {
  channel->set_handlers({[](const Bytes&) {}, {}});
}

}  // namespace

ImageService::ImageService(Network& network, const std::filesystem::path& state_directory)
    : network_(network),
      store_(state_directory),
      disk_thread_([this](const std::stop_token& stop_token) {
        while (const auto task = disk_tasks_.wait_for_value(stop_token)) {
          (*task)();
        }
      }) {}

void ImageService::serve_request(const ChannelPointer& channel, StoreImage request) {
  ignore_messages(channel);
  disk_tasks_.push_value([this, channel, request = std::move(request)] {
    const std::uint8_t is_stored = store_.write_image(request.id, request.image) ? 1 : 0;
    channel->send_message(serialize_values(is_stored));
  });
}

void ImageService::serve_request(const ChannelPointer& channel, const FetchImage& request) {
  ignore_messages(channel);
  disk_tasks_.push_value([this, channel, request] {
    channel->send_message(serialize_values(store_.read_image(request.id)));
  });
}

void ImageService::remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                                 std::uint64_t end_sequence) {
  disk_tasks_.push_value([=, this] { store_.remove_images(run_id, first_sequence, end_sequence); });
}

template <typename Reply>
void ImageService::ask_peer(const Plan& plan, std::uint32_t rank, std::uint32_t peer, Bytes request,
                            const std::stop_token& stop_token, Reply& reply) {
  if (stop_token.stop_requested()) {
    return;
  }
  const Liveness liveness = plan.get_link_liveness(rank, peer);
  const auto deadline = Clock::now() + kRequestDeadlineInTimeouts * liveness.timeout;
  try {
    Reply received_reply{};
    deserialize_values(send_request(network_, plan.members[peer].address, liveness,
                                    std::move(request), deadline, stop_token),
                       received_reply);
    reply = std::move(received_reply);
  } catch (const RunError& error) {
    log_event(fmt::format("cannot transfer a checkpoint image: {}", error.what()));
  }
}

std::vector<std::uint32_t> ImageService::replicate_image(const Plan& plan, std::uint32_t rank,
                                                         const StoreImage& request,
                                                         const std::stop_token& stop_token) {
  std::vector<std::uint32_t> holders;
  if (store_.write_image(request.id, request.image)) {
    holders.push_back(rank);
  }
  for (const std::uint32_t target : plan.list_replica_targets(rank)) {
    std::uint8_t is_stored = 0;
    if (holders.size() < kCopyCount) {
      ask_peer(plan, rank, target, encode_message<PeerRequest>(request), stop_token, is_stored);
    }
    if (is_stored != 0) {
      holders.push_back(target);
    }
  }
  return holders;
}

Bytes ImageService::fetch_image(const Plan& plan, std::uint32_t rank, std::uint32_t leaf,
                                const std::stop_token& stop_token) {
  const ImageId id = plan.get_image_id(leaf);
  Bytes image = store_.read_image(id);
  for (const std::uint32_t holder : plan.image_holders[leaf]) {
    if (image.empty() && holder != rank) {
      ++fetch_count_;
      ask_peer(plan, rank, holder, encode_message<PeerRequest>(FetchImage{id}), stop_token, image);
      --fetch_count_;
    }
  }
  return image;
}

}  // namespace spray::cluster
