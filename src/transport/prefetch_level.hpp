#pragma once

#include <cstdint>

namespace spray::transport {

// A driver of many endpoints finds each one's state outside the cache, as chains of dependent
// loads. It overlaps the chains of several endpoints by prefetching one level of each at a time. A
// level reads only what the levels before it have loaded, the first of them the Endpoint object.
enum class PrefetchLevel : std::uint8_t {
  kQueues,
  kRecords,     // What the queues and the arriving headers name.
  kDependents,  // What those records name.
  kWindows,     // The windows of the connections that ACKs name.
};

}  // namespace spray::transport
