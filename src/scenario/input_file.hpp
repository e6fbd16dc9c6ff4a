#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

namespace spray {

// Returns the file's bytes, decompressed if it is a gzip file. Throws InputError if it is
// unreadable or has more than `max_size` bytes.
std::string read_input_file(const std::filesystem::path& path, std::size_t max_size);

}  // namespace spray
