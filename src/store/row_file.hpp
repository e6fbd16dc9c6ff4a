#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "store/directory.hpp"

namespace spray::store {

// A CSV file that grows by whole steps, and is hashed as it is written. Its functions throw
// RunError if another program has changed the file's size, or has removed or replaced it.
class RowFile {
 public:
  // `directory` must outlive this. If the file has rows, visit_state(ArchiveReader&) must follow.
  RowFile(Directory& directory, std::string name, std::string_view header);

  // For a new file, once the record that the constructor has updated is saved.
  void write_header();

  void append_rows(std::string_view rows);
  // A step is committed in every file or in none, so this precedes the first commit_rows.
  void check_size() const;
  void commit_rows() noexcept;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const Fingerprint& get_committed_fingerprint() const { return committed_; }

  // Drops the rows of a step that a failed write cut short.
  void sync_committed_rows() const;

  // Whether the file has rows that only record_committed_rows would let the record identify.
  [[nodiscard]] bool has_only_unrecorded_rows() const;
  // Updates the record, without saving it. Later rows count as this file's too, unless it has only
  // its header, which any run's file starts with.
  void record_committed_rows() const;

  // Syncs the file with the committed rows and all of `provisional_rows`, and updates the record to
  // exactly those. sync_committed_rows removes the latter, and must precede any later append_rows.
  // Bytes that another program has appended become cut rows.
  void finish_file(std::string_view provisional_rows) const;

  // Restoring throws RunError unless the file starts with the bytes that were committed.
  template <typename Archive>
  void visit_state(Archive& archive) {
    const Fingerprint earlier_fingerprint = committed_;
    archive(committed_.size, committed_.checksum);
    if (committed_ != earlier_fingerprint) {
      verify_committed_rows();
    }
  }

 private:
  void truncate_to_committed_rows() const;
  void verify_committed_rows();
  [[noreturn]] void throw_change_error() const;

  Directory& directory_;
  std::string name_;
  std::string header_;
  AnchoredPath path_;
  File file_;
  mutable std::uint64_t max_size_;  // Of the file, unless another program has appended to it.
  Hasher hasher_;                   // Of every appended byte.
  Hasher committed_hasher_;
  Fingerprint committed_;
  std::size_t cached_size_ = 0;
};

}  // namespace spray::store
