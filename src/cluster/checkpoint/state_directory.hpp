#pragma once

#include <memory>

#include "base/files.hpp"

// Access to a worker's state directory, whose default is in the shared temporary directory. Every
// function throws std::system_error; EPERM means that another user controls the path.
namespace spray::cluster {

// Creates `path` if it is missing, and returns it anchored at the directory that was checked. That
// directory must be this user's, and each parent and link in `path` this user's or root's.
AnchoredPath open_state_directory(const AnchoredPath& path);

// Opens a file only if it is this user's. The directory may be sticky, or writable by its group.
std::unique_ptr<File> open_state_file(const AnchoredPath& path, int flags);

// Throws InputError if a worker could never store anything in `path`. Only logs a full disk or an
// I/O error, which may pass.
void check_state_directory(const AnchoredPath& path);

}  // namespace spray::cluster
