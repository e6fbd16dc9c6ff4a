#pragma once

#include <rdma/fi_domain.h>

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "host/messaging/messenger.hpp"
#include "host/provider/fabric.hpp"

namespace spray::provider {

using messaging::Messenger;
using messaging::Name;

class AddressVector;

// Exposes each of its memory regions on each of its enabled endpoints, under one key.
class Domain : public Object<Domain, fid_domain> {
 public:
  static int open_domain(fid_fabric* fabric, fi_info* info, fid_domain** output, void* context);

  // With `has_automatic_progress`, the progress thread also serves an endpoint that has no
  // operation.
  Domain(Fabric& fabric, bool has_automatic_progress, void* context);

  // Guards the domain and every object that belongs to it. All other members require it.
  [[nodiscard]] std::unique_lock<std::mutex> lock_objects() { return std::unique_lock(mutex_); }

  void add_messenger(Messenger& messenger, const AddressVector& address_vector);
  void remove_messenger(Messenger& messenger);
  [[nodiscard]] messaging::ProgressThread& get_progress_thread() { return progress_thread_; }

  spray_key add_region(std::span<std::byte> memory, messaging::RegionAccess access);
  void remove_region(spray_key key);

  // Passes the size of an address vector to every endpoint.
  void expect_peers(std::size_t count);
  // Concerns the endpoints that are bound to `address_vector`.
  void remove_peer(const Name& name, const AddressVector& address_vector);

  // The version that the application has passed to fi_getinfo.
  [[nodiscard]] std::uint32_t get_api_version() const { return fabric_->api_version; }

  // Advances every endpoint, because an operation may depend on one that is not being polled.
  // Returns the negative libfabric code of an endpoint that has failed, or 0.
  int make_progress();

 private:
  struct ExposedRegion {
    std::span<std::byte> memory;
    messaging::RegionAccess access;
  };

  struct EnabledEndpoint {
    Messenger* messenger;
    const AddressVector* address_vector;
  };

  // Takes the lock itself. Returns whether there was a completion.
  bool make_background_progress();

  Reference<Fabric> fabric_;
  bool has_automatic_progress_;
  std::mutex mutex_;
  std::vector<EnabledEndpoint> endpoints_;
  std::map<spray_key, ExposedRegion> regions_;
  std::size_t peer_count_ = 0;
  messaging::ProgressThread progress_thread_{[this] { return make_background_progress(); },
                                             has_automatic_progress_};
};

}  // namespace spray::provider
