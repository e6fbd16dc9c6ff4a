#include "host/api/open_backend.hpp"

#include "host/attach/simulated_backend.hpp"
#include "host/udp/udp_backend.hpp"

namespace spray::api {

std::unique_ptr<backend::Backend> open_backend(const backend::Options& options) {
  if (!options.cluster.empty()) {
    return attach::open_simulated_backend(options);
  }
  return udp::open_udp_backend(options);
}

}  // namespace spray::api
