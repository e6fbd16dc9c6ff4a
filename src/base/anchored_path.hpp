#pragma once

#include <concepts>
#include <filesystem>
#include <memory>
#include <string_view>
#include <utility>

namespace spray {

class File;

// A path that system calls resolve from an open directory, its anchor. It stays inside that
// directory if the directory is renamed, or if another one takes its name. A plain path converts to
// one without an anchor.
class AnchoredPath {
 public:
  AnchoredPath() = default;
  template <std::convertible_to<std::filesystem::path> Path>
  AnchoredPath(Path path)  // NOLINT(google-explicit-constructor)
      : path_(std::move(path)), relative_path_(path_) {}

  // Returns this directory, anchored at itself. Throws std::system_error.
  [[nodiscard]] AnchoredPath open_directory() const;

  // Locks the anchor until its last path is destroyed. Returns false if the directory is locked
  // through another anchor.
  [[nodiscard]] bool try_lock_anchor() const;

  AnchoredPath operator/(const std::filesystem::path& name) const;
  [[nodiscard]] AnchoredPath append_suffix(std::string_view suffix) const;
  // Never leaves the anchor.
  [[nodiscard]] AnchoredPath get_parent() const;

  // The whole path as the user gave it, for messages.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::string to_string() const { return path_.string(); }

  // The first two arguments of openat(2).
  [[nodiscard]] int get_anchor_descriptor() const;
  [[nodiscard]] const char* get_relative_path() const;

 private:
  std::shared_ptr<const File> anchor_;
  std::filesystem::path path_;
  std::filesystem::path relative_path_;
};

}  // namespace spray
