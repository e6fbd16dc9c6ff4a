#include "cluster/coordinator/image_relay.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {
namespace {

constexpr int kReplyDeadlineInTimeouts = 10;

}  // namespace

void ImageRelay::add_request(ImageHandler handle_image, const ImageId& image) {
  ask_next_holder({std::move(handle_image), image, {}});
}

void ImageRelay::ask_next_holder(Request request) {
  const std::set<std::uint64_t>& storages = membership_.get_image_storages(request.image);
  for (const WorkerRecord* worker : membership_.list_connected_workers()) {
    const std::uint64_t id = worker->description.id;
    if (storages.contains(worker->description.storage_id) && worker->offers_images() &&
        std::ranges::count(request.failed_holder_ids, id) == 0) {
      if (!holders_.contains(id)) {
        extend_deadline(id);
      }
      worker->channel->send_message(encode_message<Order>(SendImage{request.image}));
      holders_.at(id).requests.push_back(std::move(request));
      return;
    }
  }
  request.handle_image({request.image, {}});
}

void ImageRelay::extend_deadline(std::uint64_t holder_id) {
  holders_[holder_id].deadline =
      Clock::now() + kReplyDeadlineInTimeouts *
                         membership_.get_liveness(membership_.get_worker(holder_id)).timeout;
}

void ImageRelay::handle_image(std::uint64_t holder_id, RelayedImage reply) {
  const auto holder = holders_.find(holder_id);
  if (holder == holders_.end()) {
    return;
  }
  extend_deadline(holder_id);
  std::vector<Request>& requests = holder->second.requests;
  const auto entry = std::ranges::find(requests, reply.id, &Request::image);
  if (entry == requests.end()) {
    return;
  }
  Request request = std::move(*entry);
  requests.erase(entry);
  if (requests.empty()) {
    holders_.erase(holder);
  }
  if (reply.image.empty()) {
    membership_.forget_image(membership_.get_worker(holder_id).description.storage_id, reply.id);
    ask_next_holder(std::move(request));
  } else {
    request.handle_image(std::move(reply));
  }
}

void ImageRelay::handle_worker_loss(std::uint64_t worker_id) {
  if (holders_.contains(worker_id)) {
    abandon_holder(worker_id);
  }
}

void ImageRelay::handle_tick(Clock::time_point now) {
  const auto holder = std::ranges::find_if(
      holders_, [now](const auto& entry) { return now >= entry.second.deadline; });
  if (holder != holders_.end()) {
    abandon_holder(holder->first);
  }
}

void ImageRelay::abandon_holder(std::uint64_t holder_id) {
  ++membership_.get_worker(holder_id).failed_transfer_count;
  Holder holder = std::move(holders_.extract(holder_id).mapped());
  for (Request& request : holder.requests) {
    request.failed_holder_ids.push_back(holder_id);
    ask_next_holder(std::move(request));
  }
}

}  // namespace spray::cluster
