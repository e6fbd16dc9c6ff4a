#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace spray::report {

// A file that is only appended to. Every function throws RunError if the system call fails.
class OutputFile {
 public:
  // Creates the file if it does not exist.
  explicit OutputFile(std::filesystem::path path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  void append_text(std::string_view text);
  // Makes the contents durable.
  void sync_data();
  // Throws RunError if the file is shorter than `size`.
  void truncate_to(std::uint64_t size);
  [[nodiscard]] std::uint64_t get_size() const;

 private:
  [[noreturn]] void throw_system_error() const;

  std::filesystem::path path_;
  int descriptor_;
};

// Replaces the file at `path` in one step, so that a reader never sees a part of `contents`.
void replace_file(const std::filesystem::path& path, std::string_view contents);

// Throws InputError unless replace_file can create its temporary file beside `path`.
void check_file_replaceable(const std::filesystem::path& path);

}  // namespace spray::report
