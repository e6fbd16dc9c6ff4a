#pragma once

#include "host/messaging/settings.hpp"

namespace spray::provider {

// EndpointSettings::read_environment, with SPRAY_ON_PEER_FAILURE. A caller that discards an error,
// as several calls of Open MPI do, continues with wrong data, so it gets errors only on request.
messaging::EndpointSettings read_endpoint_settings(const char* addresses);

}  // namespace spray::provider
