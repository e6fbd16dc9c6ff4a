#pragma once

#include "host/perf/session.hpp"

namespace spray::perf {

// Answers the client's steps until it has finished. Throws RunError if a verified write is wrong.
void serve_client(Session& session);

}  // namespace spray::perf
