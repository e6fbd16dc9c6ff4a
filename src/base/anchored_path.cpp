#include "base/anchored_path.hpp"

#include <fcntl.h>

#include "base/files.hpp"

namespace spray {
namespace {

std::filesystem::path remove_last_name(const std::filesystem::path& path) {
  return (path.has_filename() ? path : path.parent_path()).parent_path();
}

}  // namespace

AnchoredPath AnchoredPath::open_directory() const {
  if (anchor_ && relative_path_.empty()) {
    return *this;
  }
  AnchoredPath directory;
  directory.anchor_ = std::make_shared<const File>(*this, O_RDONLY | O_DIRECTORY);
  directory.path_ = path_;
  return directory;
}

bool AnchoredPath::try_lock_anchor() const { return anchor_->try_lock(); }

AnchoredPath AnchoredPath::operator/(const std::filesystem::path& name) const {
  AnchoredPath child = *this;
  child.path_ /= name;
  child.relative_path_ /= name;
  return child;
}

AnchoredPath AnchoredPath::append_suffix(std::string_view suffix) const {
  AnchoredPath sibling = *this;
  sibling.path_ += suffix;
  sibling.relative_path_ += suffix;
  return sibling;
}

AnchoredPath AnchoredPath::get_parent() const {
  AnchoredPath parent = *this;
  parent.path_ = remove_last_name(path_);
  parent.relative_path_ = remove_last_name(relative_path_);
  return anchor_ || !parent.path_.empty() ? parent : AnchoredPath(".");
}

int AnchoredPath::get_anchor_descriptor() const {
  return anchor_ ? anchor_->get_descriptor() : AT_FDCWD;
}

const char* AnchoredPath::get_relative_path() const {
  return anchor_ && relative_path_.empty() ? "." : relative_path_.c_str();
}

}  // namespace spray
