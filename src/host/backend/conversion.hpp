#pragma once

#include <spray/spray.h>

#include "transport/plane_evidence.hpp"
#include "transport/work.hpp"

// Conversions between the public types and the transport's. A spray_peer is a NicId.
namespace spray::backend {

// The request's source address is the pointer `write.source`.
transport::WriteRequest convert_write(const spray_write& write);
spray_completion convert_completion(const transport::Completion& completion);
// The counters that only UDP has are 0.
spray_counters convert_counters(const transport::Counters& counters);
spray_plane_evidence convert_plane_evidence(const transport::PlaneEvidence& plane);

// The sender's completion of a `write` that never reached the transport.
spray_completion make_failed_completion(const spray_write& write, spray_write_status status);

}  // namespace spray::backend
