#pragma once

#include <memory>

#include "host/backend/backend.hpp"
#include "host/backend/options.hpp"

namespace spray::udp {

// Binds the sockets and starts the progress thread. Throws InputError or std::system_error.
std::unique_ptr<backend::Backend> open_udp_backend(const backend::Options& options);

}  // namespace spray::udp
