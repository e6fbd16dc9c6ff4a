#pragma once

#include "base/anchored_path.hpp"
#include "cluster/protocol/control_messages.hpp"

// Keeps the results of a step on disk until they are committed. Many runs can finish a step at
// once, and their rows together exceed a small coordinator's memory.
namespace spray::cluster {

// Moves each large chunk of `report` to a file in `directory`, which is removed with its
// LeafResult. A chunk that cannot be written stays in memory.
void spool_results(StepFinished& report, const AnchoredPath& directory);

// These work for a chunk in memory too.
std::uint64_t get_chunk_size(const LeafResult& result);
Bytes take_chunk(LeafResult& result);

}  // namespace spray::cluster
