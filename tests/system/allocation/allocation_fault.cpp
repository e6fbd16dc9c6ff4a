#include "system/allocation/allocation_fault.hpp"

#include <execinfo.h>
#include <spray/spray.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <new>

#include "base/hash.hpp"

namespace spray::test {
namespace {

AllocationFault armed_fault;
std::atomic<AllocationLog*> armed_log = nullptr;

AllocationLog::Site& find_site(AllocationLog& log, const CallStack& stack) {
  std::uint64_t hash = 0;
  for (void* address : stack) {
    hash = mix_bits(hash ^ reinterpret_cast<std::uintptr_t>(address)) | 1;
  }
  for (std::size_t index = hash >> 1;; ++index) {
    AllocationLog::Site& site = log.sites[index % log.sites.size()];
    std::uint64_t stored_hash = 0;
    if (site.hash.compare_exchange_strong(stored_hash, hash)) {
      site.stack = stack;
      return site;
    }
    if (stored_hash == hash) {
      return site;
    }
  }
}

[[gnu::noinline]] bool should_fail_allocation() {
  AllocationLog* log = armed_log;
  if (log == nullptr || log->has_injected_fault) {
    return log != nullptr && armed_fault.is_persistent;
  }
  constexpr std::size_t kSkippedCount = 2;  // This function and the allocation function.
  std::array<void*, kSkippedCount + std::tuple_size_v<CallStack>> frames{};
  backtrace(frames.data(), frames.size());
  CallStack stack;
  std::copy(frames.begin() + kSkippedCount, frames.end(), stack.begin());
  if (++find_site(*log, stack).count != armed_fault.occurrence || stack != armed_fault.stack) {
    return false;
  }
  log->has_injected_fault = true;
  return true;
}

}  // namespace

void arm_allocation_fault(const AllocationFault& fault, AllocationLog& log) {
  armed_fault = fault;
  armed_log = &log;
}

}  // namespace spray::test

[[gnu::noinline]] SPRAY_EXPORT void* operator new(std::size_t size) {
  void* pointer = spray::test::should_fail_allocation() ? nullptr : std::malloc(size);
  if (pointer == nullptr) {
    throw std::bad_alloc();
  }
  return pointer;
}

// A sanitizer's own version of this would not match the replaced operator delete.
SPRAY_EXPORT void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return spray::test::should_fail_allocation() ? nullptr : std::malloc(size);
}

[[gnu::noinline]] SPRAY_EXPORT void operator delete(void* pointer) noexcept { std::free(pointer); }

[[gnu::noinline]] SPRAY_EXPORT void operator delete(void* pointer, std::size_t /*size*/) noexcept {
  std::free(pointer);
}

extern "C" SPRAY_EXPORT void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  void* pointer = nullptr;
  if (spray::test::should_fail_allocation() ||
      posix_memalign(&pointer, std::max(alignment, sizeof(void*)), size) != 0) {
    errno = ENOMEM;
    return nullptr;
  }
  return pointer;
}
