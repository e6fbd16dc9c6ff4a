#include "cluster/exchange/shared_outboxes.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/prefetch.hpp"
#include "net/channel/authentication.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint64_t kRegionAlignment = std::uint64_t{2} << 20;

std::uint64_t round_up_size(std::uint64_t size, std::uint64_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

std::string format_region_name(std::uint64_t token) {
  return fmt::format("spray-outboxes-{:016x}", token);
}

void require_condition(bool condition, std::errc error) {
  if (!condition) {
    throw std::system_error(std::make_error_code(error));
  }
}

}  // namespace

void SharingSummary::merge(const SharingSummary& other) {
  offers.insert(offers.end(), other.offers.begin(), other.offers.end());
  std::ranges::inplace_merge(offers, offers.end() - std::ssize(other.offers), {}, &Offer::rank);
  mapped_count += other.mapped_count;
}

SharedOutboxes::SharedOutboxes(std::span<const std::uint64_t> region_sizes, std::uint32_t rank)
    : offsets_{0}, rank_(rank), token_(generate_id()) {
  for (const std::uint64_t size : region_sizes) {
    offsets_.push_back(offsets_.back() + round_up_size(size, kRegionAlignment));
  }
  try {
    create_region();
  } catch (const std::system_error&) {
    phase_ = Phase::kUnavailable;
  }
}

SharedOutboxes::~SharedOutboxes() {
  if (memory_ != nullptr) {
    munmap(memory_, offsets_.back());
  }
}

void SharedOutboxes::create_region() {
  // These limits count unused bytes too.
  for (const auto resource : {RLIMIT_AS, RLIMIT_FSIZE}) {
    rlimit limit{};
    require_condition(getrlimit(resource, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY,
                      std::errc::not_enough_memory);
  }
  file_.emplace(memfd_create(format_region_name(token_).c_str(), MFD_CLOEXEC), "memfd_create");
  check_system_call(
      ftruncate(file_->get_value(), static_cast<off_t>(offsets_[rank_ + 1] - offsets_[rank_])),
      "ftruncate");
  void* const address =
      mmap(nullptr, offsets_.back(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  require_condition(address != MAP_FAILED, std::errc::not_enough_memory);
  memory_ = static_cast<std::byte*>(address);
  map_region(rank_, *file_);
}

void SharedOutboxes::map_region(std::uint64_t rank, const FileDescriptor& file) {
  const std::uint64_t size = offsets_.at(rank + 1) - offsets_.at(rank);
  struct stat status {};
  check_system_call(fstat(file.get_value(), &status), "fstat");
  // The readers do not validate the packets, so the writer must be this user.
  require_condition(status.st_uid == geteuid() && std::cmp_equal(status.st_size, size),
                    std::errc::permission_denied);
  const int protection = rank == rank_ ? PROT_READ | PROT_WRITE : PROT_READ;
  require_condition(mmap(memory_ + offsets_[rank], size, protection, MAP_SHARED | MAP_FIXED,
                         file.get_value(), 0) != MAP_FAILED,
                    std::errc::not_enough_memory);
}

void SharedOutboxes::map_offered_region(const SharingSummary::Offer& offer) {
  const std::string path = fmt::format("/proc/{}/fd/{}", offer.process_id, offer.descriptor);
  const auto require_token = [&](const std::string& link) {
    require_condition(std::filesystem::read_symlink(link).native().starts_with(
                          "/memfd:" + format_region_name(offer.token)),
                      std::errc::no_such_file_or_directory);
  };
  require_token(path);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "open");
  // The peer may have reused the descriptor in between.
  require_token(fmt::format("/proc/self/fd/{}", file.get_value()));
  map_region(offer.rank, file);
}

SharingSummary SharedOutboxes::summarize_round() const {
  SharingSummary summary;
  if (phase_ == Phase::kOffering && file_) {
    summary.offers.push_back({rank_, static_cast<std::uint64_t>(getpid()),
                              static_cast<std::uint64_t>(file_->get_value()), token_});
  }
  summary.mapped_count = phase_ == Phase::kMapped ? 1 : 0;
  return summary;
}

void SharedOutboxes::finish_round(const SharingSummary& summary) {
  const std::size_t owner_count = offsets_.size() - 1;
  half_index_ ^= 1;
  used_size_ = 0;
  if (phase_ == Phase::kMapped) {
    phase_ = summary.mapped_count == owner_count ? Phase::kActive : Phase::kUnavailable;
  } else if (phase_ == Phase::kOffering) {
    try {
      require_condition(summary.offers.size() == owner_count, std::errc::not_supported);
      for (const SharingSummary::Offer& offer : summary.offers) {
        if (offer.rank != rank_) {
          map_offered_region(offer);
        }
      }
      phase_ = Phase::kMapped;
    } catch (const std::system_error&) {
      phase_ = Phase::kUnavailable;
    }
  }
}

ByteSpan SharedOutboxes::get_memory() const {
  return phase_ == Phase::kActive ? ByteSpan(memory_, offsets_.back()) : ByteSpan();
}

std::byte* SharedOutboxes::allocate_bytes(std::size_t size) {
  const std::uint64_t half_size = (offsets_[rank_ + 1] - offsets_[rank_]) / 2;
  const std::uint64_t offset = used_size_.fetch_add(round_up_size(size, kCacheLineSize));
  return offset + size > half_size ? nullptr
                                   : memory_ + offsets_[rank_] + half_index_ * half_size + offset;
}

}  // namespace spray::cluster
