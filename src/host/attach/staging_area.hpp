#pragma once

#include <map>
#include <memory>

#include "host/attach/staging_file.hpp"

namespace spray::attach {

// A client's use of the StagingFile: the ranges of its own slice, and the reads of its peers'.
class StagingArea {
 public:
  // A smaller write costs less in a message than in two system calls.
  static constexpr std::uint64_t kMinWriteSize = 16 << 10;

  // Returns null if the client cannot use the file.
  [[nodiscard]] static std::unique_ptr<StagingArea> open_area(StagingLocation location,
                                                              std::uint64_t cluster_id,
                                                              nic::ClientId client);

  StagingArea(StagingFile file, nic::ClientId client);
  StagingArea(const StagingArea&) = delete;
  StagingArea& operator=(const StagingArea&) = delete;
  // Leaves the allocated ranges to their readers.
  ~StagingArea();

  [[nodiscard]] const StagingFile& get_file() const { return file_; }

  // Returns the lowest free address, whose pages are the likeliest to be cached, or 0 if none fits.
  [[nodiscard]] std::uint64_t allocate_range(std::uint64_t size);
  // No receiver will read the range.
  void release_range(std::uint64_t address, std::uint64_t size);
  // The range is of a write that may still be placed, so it is never reused.
  void abandon_range(std::uint64_t size) { abandoned_size_ += size; }

  // Throws RunError if the gateway has discarded the source of one of `placements`, which it does
  // only after this client's detachment. Call it before and after their reads.
  void check_sources(std::span<const nic::ClientPlacement> placements) const;
  void read_payload(std::uint64_t address, std::span<std::byte> destination) const;

 private:
  StagingFile file_;
  std::uint64_t slice_address_;
  std::map<std::uint64_t, std::uint64_t> free_ranges_;  // The end of each, by its address.
  std::uint64_t abandoned_size_ = 0;
};

}  // namespace spray::attach
