#include "api/open_backend.hpp"

#include "base/error.hpp"
#include "udp/udp_backend.hpp"

namespace spray::api {

std::unique_ptr<backend::Backend> open_backend(const backend::Options& options) {
  if (!options.cluster.empty()) {
    throw InputError("option cluster (SPRAY_CLUSTER) is set, but this build has only UDP");
  }
  return udp::open_udp_backend(options);
}

}  // namespace spray::api
