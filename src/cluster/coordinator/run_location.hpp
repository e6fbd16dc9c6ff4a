#pragma once

#include <cstdint>

#include "base/anchored_path.hpp"

// DIR/.cluster/location holds the inode number and the path of the directory in which the run was
// last started. It tells a copy, whose original may still need the run's checkpoint images, from a
// directory that was renamed.
namespace spray::cluster {

// `output_directory` is anchored at itself in both functions.
void save_run_location(const AnchoredPath& output_directory);

enum class RunOrigin : std::uint8_t {
  kSameDirectory,  // It may have been renamed.
  kUnknown,        // No location is saved, as in a directory of 0.1.0 or 0.2.0.
  kCopy            // Another directory. Its original may exist anywhere, or be deleted.
};

RunOrigin find_run_origin(const AnchoredPath& output_directory, std::uint64_t run_id);

}  // namespace spray::cluster
