#pragma once

#include <rdma/fabric.h>

#include <cstdint>

namespace spray::provider {

// The provider's fi_getinfo. Returns -FI_ENODATA if it cannot satisfy `hints`.
int get_info(std::uint32_t version, const char* node, const char* service, std::uint64_t flags,
             const fi_info* hints, fi_info** info);

}  // namespace spray::provider
