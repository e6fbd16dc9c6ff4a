#pragma once

#include <memory>

#include "host/backend/backend.hpp"
#include "host/backend/options.hpp"

namespace spray::api {

// Opens the back end that `options` selects.
std::unique_ptr<backend::Backend> open_backend(const backend::Options& options);

}  // namespace spray::api
