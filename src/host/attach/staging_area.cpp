#include "host/attach/staging_area.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"

namespace spray::attach {
namespace {

// The free pages of a slice beyond this offset go back to the system.
constexpr std::uint64_t kRetainedSize = std::uint64_t{128} << 20;
// From then on a client's payloads go through the gateway.
constexpr std::uint64_t kMaxAbandonedSize = std::uint64_t{256} << 20;

std::uint64_t round_up_to_pages(std::uint64_t size) {
  return (size + StagingFile::kPageSize - 1) / StagingFile::kPageSize * StagingFile::kPageSize;
}

}  // namespace

std::unique_ptr<StagingArea> StagingArea::open_area(StagingLocation location,
                                                    std::uint64_t cluster_id,
                                                    nic::ClientId client) {
  std::optional<StagingFile> file = StagingFile::open_file(location, cluster_id);
  if (!file) {
    return nullptr;
  }
  auto area = std::make_unique<StagingArea>(std::move(*file), client);
  return area->file_.write_marker(client) ? std::move(area) : nullptr;
}

StagingArea::StagingArea(StagingFile file, nic::ClientId client)
    : file_(std::move(file)),
      slice_address_(StagingFile::get_slice_address(client)),
      free_ranges_{
          {slice_address_ + StagingFile::kPageSize, slice_address_ + StagingFile::kSliceSize}} {}

StagingArea::~StagingArea() {
  for (const auto& [address, end] : free_ranges_) {
    file_.discard_bytes(address, end - address);
  }
}

std::uint64_t StagingArea::allocate_range(std::uint64_t size) {
  size = round_up_to_pages(size);
  const auto range = std::ranges::find_if(
      free_ranges_, [&](const auto& entry) { return entry.second - entry.first >= size; });
  if (range == free_ranges_.end() || abandoned_size_ >= kMaxAbandonedSize) {
    return 0;
  }
  auto node = free_ranges_.extract(range);
  const std::uint64_t address = std::exchange(node.key(), node.key() + size);
  if (node.key() != node.mapped()) {
    free_ranges_.insert(std::move(node));
  }
  return address;
}

void StagingArea::release_range(std::uint64_t address, std::uint64_t size) {
  std::uint64_t end = address + round_up_to_pages(size);
  if (const std::uint64_t start = std::max(address, slice_address_ + kRetainedSize); start < end) {
    file_.discard_bytes(start, end - start);
  }
  if (const auto next = free_ranges_.extract(end)) {
    end = next.mapped();
  }
  const auto position = free_ranges_.lower_bound(address);
  if (position != free_ranges_.begin() && std::prev(position)->second == address) {
    std::prev(position)->second = end;
  } else {
    free_ranges_.emplace_hint(position, address, end);
  }
}

void StagingArea::check_sources(std::span<const nic::ClientPlacement> placements) const {
  nic::ClientId checked_source = 0;
  for (const nic::ClientPlacement& placement : placements) {
    const auto source =
        static_cast<nic::ClientId>(placement.staging_address / StagingFile::kSliceSize);
    if (source != 0 && std::exchange(checked_source, source) != source &&
        !file_.has_marker(source)) {
      throw RunError("spray serve has detached this endpoint, and discarded the writes to it");
    }
  }
}

void StagingArea::read_payload(std::uint64_t address, std::span<std::byte> destination) const {
  if (!file_.read_bytes(address, destination)) {
    throw RunError(fmt::format("cannot read {} bytes of a write into its region at {}",
                               destination.size(), fmt::ptr(destination.data())));
  }
}

}  // namespace spray::attach
