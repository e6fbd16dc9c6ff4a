#pragma once

#include <memory>

#include "host/backend/backend.hpp"
#include "host/backend/options.hpp"

namespace spray::attach {

// Attaches to a NIC of the `spray serve` at `options.cluster`, and waits until its workers run.
// Throws InputError for an invalid address, NIC or secret, and RunError if the cluster is
// unreachable or has no such free NIC.
std::unique_ptr<backend::Backend> open_simulated_backend(const backend::Options& options);

}  // namespace spray::attach
