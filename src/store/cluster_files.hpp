#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "store/directory.hpp"

// The files in DIR/.cluster. Beside a record they can all be recomputed, so the record omits them.
namespace spray::store {

// The coordinator's files of any release that exist there, relative to `directory`. Returns
// .cluster itself if that is no directory.
std::vector<std::string> find_cluster_files(const AnchoredPath& directory);

// Throws std::system_error if `directory`, or a hidden one of spray's in it, is read-only.
void check_write_access(const AnchoredPath& directory);

// False if .cluster is another user's or is read-only. A finished run is then only reported.
bool can_change_cluster_files(const AnchoredPath& directory);

// Throws std::system_error if .cluster belongs to another user and would remain: with
// `keeps_files`, or because it has files that remove_cluster_files leaves. Changes nothing.
void check_cluster_owner(const AnchoredPath& directory, bool keeps_files);

// Removes the images, spooled results and temporary files in .cluster. Other runs may share a state
// directory behind a symbolic link, so there it removes only the images of `run_ids`.
void remove_local_images(const AnchoredPath& directory,
                         std::span<const std::uint64_t> run_ids = {});

// Removes the checkpoint's record of a finished run, which can be larger than its results.
void remove_progress(const AnchoredPath& directory);

// Removes the images, then the files of find_cluster_files, then .cluster if it is empty. Unless
// `is_recorded`, those files may be the user's or an earlier release's, and go to replaced-N/.
void remove_cluster_files(Directory& directory, bool is_recorded);

}  // namespace spray::store
