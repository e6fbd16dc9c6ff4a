#pragma once

#include <string>

#include "store/directory.hpp"

// The bytes of a killed run's CSV file that the record does not cover. They are the run's last
// rows, or a user has appended them, and only the recomputed rows can tell. Until then they stay in
// a hidden file. A failed system call throws std::system_error.
namespace spray::store {

// Saves the bytes of the file `name` from `offset` on. Leaves no copy if it throws.
void copy_cut_rows(const AnchoredPath& directory, const std::string& name, std::uint64_t offset);

// Does nothing unless the file `name` is longer than its matching version in the record. Copies the
// excess if the run `continues_file`, and otherwise moves the whole file. Of two saved files,
// neither contains the other.
void save_cut_rows(const Directory& directory, const std::string& name, bool continues_file);

// Deletes the saved bytes that the CSV file has at the same offset, and moves any others to
// replaced-N/.
void resolve_cut_rows(Directory& directory);

}  // namespace spray::store
