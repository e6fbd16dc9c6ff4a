#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/anchored_path.hpp"

// How a command tells its own files in an output directory from the user's. A file is its own if
// the manifest lists the name, and the file has the signature of its kind.
namespace spray::report {

// Is written before the files that it lists, so some of them may not exist.
struct Manifest {
  std::vector<std::string> names;
  bool is_sweep_run = false;  // Of a run's manifest.
  // Of a sweep's: a run of each combination that a resume starts after the others.
  std::vector<std::string> deferred_names{};
  // Of a sweep's: the runs of an earlier sweep, until --overwrite has removed all of them.
  std::vector<std::string> replaced_names{};
  // Of a run's, and only read: early builds of 0.3.0 marked a run of `spray serve` nowhere else.
  bool is_served = false;
};

// Returns nothing if the file is missing, as in a directory of 0.1.0 or 0.2.0, or is damaged.
std::optional<Manifest> read_manifest(const AnchoredPath& path);
void write_manifest(const AnchoredPath& path, const Manifest& manifest);

// Whether the start of the regular file at `path` has `signature`. Case, punctuation and white
// space are ignored, since a spreadsheet or an editor changes them. A file that is empty, zeroed or
// cut off inside the signature matches too: it is a damaged output, with no data of the user's.
bool has_signature(const AnchoredPath& path, std::string_view signature);

// Removes the temporary file that a killed 0.1.0 or 0.2.0 has left for `path`, if it has
// `signature`. Only for a directory without a manifest: in any other, that name is the user's.
void remove_released_partial_file(const AnchoredPath& path, std::string_view signature);

bool contains_name(std::span<const std::string> names, std::string_view name);

}  // namespace spray::report
