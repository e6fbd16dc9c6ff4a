#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "cluster/coordinator/membership.hpp"

namespace spray::cluster {

// Passes checkpoint images from a holder to the coordinator, or to a worker that has no link to it.
// Every worker that can take part in a run reaches the coordinator, so a connected holder is always
// of use.
class ImageRelay {
 public:
  using ImageHandler = std::function<void(RelayedImage)>;

  explicit ImageRelay(Membership& membership) : membership_(membership) {}

  // Each request gets one RelayedImage, which is empty if no holder has sent the image.
  void add_request(ImageHandler handle_image, const ImageId& image);
  void drop_requests() { holders_.clear(); }

  void handle_image(std::uint64_t holder_id, RelayedImage reply);
  void handle_worker_loss(std::uint64_t worker_id);
  // Gives up on a holder whose disk does not answer. Call often.
  void handle_tick(Clock::time_point now);

 private:
  struct Request {
    ImageHandler handle_image;
    ImageId image;
    std::vector<std::uint64_t> failed_holder_ids;
  };

  struct Holder {
    std::vector<Request> requests;
    Clock::time_point deadline;  // For its next reply.
  };

  void ask_next_holder(Request request);
  void abandon_holder(std::uint64_t holder_id);
  void extend_deadline(std::uint64_t holder_id);

  Membership& membership_;
  std::map<std::uint64_t, Holder> holders_;  // With open requests, by worker id.
};

}  // namespace spray::cluster
