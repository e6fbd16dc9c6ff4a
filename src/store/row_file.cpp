#include "store/row_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "store/cut_rows.hpp"

namespace spray::store {

RowFile::RowFile(Directory& directory, std::string name, std::string_view header)
    : directory_(directory),
      name_(std::move(name)),
      header_(header),
      path_(directory.get_path() / name_),
      file_(path_, O_RDWR | O_CREAT | O_APPEND),
      max_size_(file_.get_size()) {
  if (file_.get_size() == 0) {
    directory_.get_record().files[name_] = {compute_fingerprint(header)};
  }
}

void RowFile::write_header() {
  if (file_.get_size() == 0) {
    append_rows(header_);
    commit_rows();
  }
}

// Memory that a virtual machine touches for the first time costs more than writing it to disk, so a
// large file reuses the same pages of the page cache.
void RowFile::append_rows(std::string_view rows) {
  constexpr std::size_t kMaxCachedSize = std::size_t{16} << 20;
  max_size_ += rows.size();
  file_.write_text(rows);
  hasher_.add_text(rows);
  cached_size_ += rows.size();
  if (cached_size_ >= kMaxCachedSize) {
    file_.drop_cached_pages();
    cached_size_ = 0;
  }
}

void RowFile::check_size() const {
  if (file_.get_size() != hasher_.get_fingerprint().size) {
    throw_change_error();
  }
}

void RowFile::commit_rows() noexcept {
  committed_hasher_ = hasher_;
  committed_ = hasher_.get_fingerprint();
}

void RowFile::sync_committed_rows() const {
  truncate_to_committed_rows();
  file_.sync_to_disk();
}

void RowFile::truncate_to_committed_rows() const {
  const std::uint64_t size = file_.get_size();
  if (size < committed_.size || size > max_size_ ||
      find_inode_number(path_) != file_.get_inode_number()) {
    throw_change_error();
  }
  if (size > committed_.size) {
    file_.truncate_to(committed_.size);
  }
  max_size_ = committed_.size;
}

bool RowFile::has_only_unrecorded_rows() const {
  return committed_.size > header_.size() &&
         !directory_.get_record().files.at(name_).back().is_prefix;
}

void RowFile::record_committed_rows() const {
  directory_.get_record().files[name_] = {
      {committed_.size, committed_.checksum, committed_.size > header_.size()}};
}

void RowFile::finish_file(std::string_view provisional_rows) const {
  if (file_.get_size() > max_size_ && find_inode_number(path_) == file_.get_inode_number()) {
    max_size_ = file_.get_size();
    copy_cut_rows(directory_.get_path(), name_, committed_.size);
  }
  truncate_to_committed_rows();
  try {
    max_size_ += provisional_rows.size();
    file_.write_text(provisional_rows);
  } catch (const std::system_error&) {
    sync_committed_rows();
    throw;
  }
  file_.sync_to_disk();
  Hasher hasher = committed_hasher_;
  hasher.add_text(provisional_rows);
  directory_.get_record().files[name_] = {hasher.get_fingerprint()};
}

void RowFile::verify_committed_rows() {
  hasher_ = Hasher();
  hasher_.add_file(file_, committed_.size);
  if (hasher_.get_fingerprint() != committed_) {
    throw RunError(
        fmt::format("{} lacks the {} bytes of the checkpoint", path_.to_string(), committed_.size));
  }
  commit_rows();
}

void RowFile::throw_change_error() const {
  throw RunError(
      fmt::format("another program has changed or removed {} during the run", path_.to_string()));
}

}  // namespace spray::store
