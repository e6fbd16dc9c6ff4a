#pragma once

#include <cstdint>

#include "base/anchored_path.hpp"

// DIR/.cluster/location holds the inode number and the path of the directory in which the run was
// last started. It tells a copy, whose original still needs the run's checkpoint images, from a
// directory that was moved or restored.
namespace spray::cluster {

// `output_directory` is anchored at itself in both functions.
void save_run_location(const AnchoredPath& output_directory);

enum class RunOrigin : std::uint8_t {
  kSameDirectory,  // It may have been renamed.
  kUnknown,        // Another directory, and no original is found: it is probably moved or restored.
  kCopy            // The original, or its parent, has at most been renamed.
};

// The original is the directory at the saved location, if it still holds the run `run_id`.
RunOrigin find_run_origin(const AnchoredPath& output_directory, std::uint64_t run_id);

}  // namespace spray::cluster
