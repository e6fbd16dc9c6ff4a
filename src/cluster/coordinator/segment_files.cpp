#include "cluster/coordinator/segment_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <set>
#include <system_error>

#include "base/files.hpp"

namespace spray::cluster {
namespace {

// store::remove_local_images knows this extension.
std::string format_file_name(const ResultSegment& segment) {
  return fmt::format("{:016x}-{:016x}-{:016x}-{:016x}.chunk", segment.id.run_id,
                     segment.id.sequence, segment.id.checksum, segment.finished_step_count);
}

std::optional<ResultSegment> parse_file_name(std::string_view name) {
  constexpr std::size_t kDigitCount = 16;
  ResultSegment segment;
  std::string_view remainder = name;
  for (std::uint64_t* field : {&segment.id.run_id, &segment.id.sequence, &segment.id.checksum,
                               &segment.finished_step_count}) {
    const std::string_view digits = remainder.substr(0, kDigitCount);
    std::from_chars(digits.begin(), digits.end(), *field, 16);
    remainder.remove_prefix(std::min(remainder.size(), kDigitCount + 1));
  }
  return name == format_file_name(segment) ? std::optional(segment) : std::nullopt;
}

}  // namespace

void SegmentFiles::write_segment(const ResultSegment& segment, ByteSpan contents) {
  try {
    create_private_directory(directory_);
    if (reserve_space(contents.size())) {
      File(directory_ / format_file_name(segment), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, 0600)
          .write_text({reinterpret_cast<const char*>(contents.data()), contents.size()});
    }
  } catch (const std::system_error&) {
    return;
  }
}

bool SegmentFiles::reserve_space(std::uint64_t size) {
  constexpr std::uint64_t kFreeSpaceDivisor = 4;
  stored_size_ += size;
  if (!is_disabled_ && stored_size_ > measure_free_size(directory_) / kFreeSpaceDivisor) {
    is_disabled_ = true;
    retain_segments({});
  }
  return !is_disabled_;
}

Bytes SegmentFiles::read_segment(const ResultSegment& segment) const {
  try {
    Bytes contents = read_file(directory_ / format_file_name(segment));
    return compute_checksum(contents) == segment.id.checksum ? std::move(contents) : Bytes{};
  } catch (const std::system_error&) {
    return {};
  }
}

std::vector<ResultSegment> SegmentFiles::list_segments(std::uint64_t run_id,
                                                       std::uint64_t max_step_count) const {
  std::vector<std::string> names = list_directory(directory_);
  std::ranges::sort(names);
  std::vector<ResultSegment> segments;
  for (const std::string& name : names) {
    if (const auto segment = parse_file_name(name);
        segment && segment->id.run_id == run_id && segment->finished_step_count <= max_step_count &&
        segment->id.sequence == kFirstSegmentSequence + segments.size()) {
      segments.push_back(*segment);
    }
  }
  return segments;
}

void SegmentFiles::retain_segments(std::span<const ResultSegment> segments) {
  std::set<std::string> retained_names;
  std::ranges::transform(segments, std::inserter(retained_names, retained_names.end()),
                         format_file_name);
  std::vector<std::string> names = list_directory(directory_);
  std::erase_if(names, [&](const std::string& name) {
    return !parse_file_name(name) || retained_names.contains(name);
  });
  remove_entries(directory_, names);  // Durably: they may be the results of other faults.
  stored_size_ = 0;
  for (const std::string& name : retained_names) {
    if (has_entry(directory_ / name)) {
      stored_size_ += File(directory_ / name, O_RDONLY).get_size();
    }
  }
  if (stored_size_ != 0) {
    reserve_space(0);
  }
}

}  // namespace spray::cluster
