#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/files.hpp"

namespace spray::report {

// A CSV file that grows by whole steps. Its functions throw RunError if another program has changed
// the file's size, or has removed or replaced it.
class RowFile {
 public:
  // If the file has rows, visit_state(ArchiveReader&) must follow.
  RowFile(const AnchoredPath& path, std::string_view header);
  RowFile(const RowFile&) = delete;
  RowFile& operator=(const RowFile&) = delete;
  ~RowFile();

  void append_rows(std::string_view rows);
  // A step is committed in every file or in none, so this precedes the first commit_rows.
  void check_size() const;
  void commit_rows() noexcept;

  [[nodiscard]] std::uint64_t get_committed_size() const { return committed_size_; }

  // Drops the rows of a step that a failed write cut short.
  void sync_committed_rows() const;

  // Appends all of `rows` or none, and syncs them. sync_committed_rows removes them, and must
  // precede any later append_rows.
  void write_provisional_rows(std::string_view rows) const;

  // Restoring throws RunError unless the file starts with the bytes that were committed.
  template <typename Archive>
  void visit_state(Archive& archive) {
    const std::uint64_t checksum = committed_checksum_;
    const std::uint64_t size = committed_size_;
    archive(committed_size_, committed_checksum_);
    if (committed_checksum_ != checksum || committed_size_ != size) {
      verify_committed_rows();
    }
    sync_committed_rows();
  }

 private:
  struct Hasher;

  void verify_committed_rows();
  [[noreturn]] void throw_change_error() const;

  AnchoredPath path_;
  File file_;
  std::unique_ptr<Hasher> hasher_;  // Of the first `size_` bytes.
  std::uint64_t size_ = 0;
  std::uint64_t committed_size_ = 0;
  std::uint64_t committed_checksum_ = 0;
  std::size_t cached_size_ = 0;
};

}  // namespace spray::report
