#pragma once

#include <cstdint>

#include "base/anchored_path.hpp"

// DIR/.cluster/location holds the inode number and the path of the directory in which the run was
// last started. It tells a copy, whose original still needs the run's checkpoint images, from a
// directory that was moved or restored.
namespace spray::cluster {

// `output_directory` is anchored at itself in both functions.
void save_run_location(const AnchoredPath& output_directory);

// Whether the directory at the saved location is another one that still holds the run `run_id`.
// That directory or its parent may have been renamed.
bool is_copied_run(const AnchoredPath& output_directory, std::uint64_t run_id);

}  // namespace spray::cluster
