#include "report/row_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <system_error>

#include "base/error.hpp"

namespace spray::report {

struct RowFile::Hasher {
  Hasher() { XXH3_64bits_reset(&state); }

  void add_text(std::string_view text) { XXH3_64bits_update(&state, text.data(), text.size()); }
  [[nodiscard]] std::uint64_t get_checksum() const { return XXH3_64bits_digest(&state); }

  XXH3_state_t state{};
};

RowFile::RowFile(const AnchoredPath& path, std::string_view header)
    : path_(path), file_(path, O_RDWR | O_CREAT | O_APPEND), hasher_(std::make_unique<Hasher>()) {
  if (file_.get_size() == 0) {
    append_rows(header);
    commit_rows();
  }
}

RowFile::~RowFile() = default;

// Memory that a virtual machine touches for the first time costs more than writing it to disk, so a
// large file reuses the same pages of the page cache.
void RowFile::append_rows(std::string_view rows) {
  constexpr std::size_t kMaxCachedSize = std::size_t{16} << 20;
  file_.write_text(rows);
  hasher_->add_text(rows);
  size_ += rows.size();
  cached_size_ += rows.size();
  if (cached_size_ >= kMaxCachedSize) {
    file_.drop_cached_pages();
    cached_size_ = 0;
  }
}

void RowFile::check_size() const {
  if (file_.get_size() != size_) {
    throw_change_error();
  }
}

void RowFile::commit_rows() noexcept {
  committed_size_ = size_;
  committed_checksum_ = hasher_->get_checksum();
}

void RowFile::sync_committed_rows() const {
  if (file_.get_size() < committed_size_ || find_inode_number(path_) != file_.get_inode_number()) {
    throw_change_error();
  }
  if (file_.get_size() > committed_size_) {
    file_.truncate_to(committed_size_);
  }
  file_.sync_to_disk();
}

void RowFile::write_provisional_rows(std::string_view rows) const {
  if (rows.empty()) {
    return;
  }
  try {
    file_.write_text(rows);
  } catch (const std::system_error&) {
    sync_committed_rows();
    throw;
  }
  file_.sync_to_disk();
}

void RowFile::verify_committed_rows() {
  constexpr std::uint64_t kReadSize = std::uint64_t{1} << 20;
  if (file_.get_size() < committed_size_) {
    throw RunError(fmt::format("{} has {} bytes, but the saved state needs its first {}",
                               path_.to_string(), file_.get_size(), committed_size_));
  }
  hasher_ = std::make_unique<Hasher>();
  for (std::uint64_t offset = 0; offset < committed_size_; offset += kReadSize) {
    hasher_->add_text(file_.read_text(offset, std::min(kReadSize, committed_size_ - offset)));
  }
  if (hasher_->get_checksum() != committed_checksum_) {
    throw RunError(fmt::format("the first {} bytes of {} fail their checksum", committed_size_,
                               path_.to_string()));
  }
  size_ = committed_size_;
}

void RowFile::throw_change_error() const {
  throw RunError(
      fmt::format("another program has changed or removed {} during the run", path_.to_string()));
}

}  // namespace spray::report
