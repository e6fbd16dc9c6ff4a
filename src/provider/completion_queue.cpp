#include "provider/completion_queue.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <thread>

namespace spray::provider {
namespace {

using namespace std::chrono_literals;

// fi_cq_sread polls for kSpinTime, and then sleeps for kSleepTime between polls.
constexpr auto kSpinTime = 1ms;
constexpr auto kSleepTime = 100us;

}  // namespace

int CompletionQueue::open_queue(fid_domain* domain, fi_cq_attr* attributes, fid_cq** output,
                                void* context) {
  // Each format is a prefix of fi_cq_err_entry.
  constexpr std::array kEntrySizes = {sizeof(fi_cq_entry), sizeof(fi_cq_entry),
                                      sizeof(fi_cq_msg_entry), sizeof(fi_cq_data_entry),
                                      sizeof(fi_cq_tagged_entry)};
  if (attributes->format >= kEntrySizes.size() || !is_supported_wait_object(attributes->wait_obj)) {
    return -FI_ENOSYS;
  }
  attributes->format = std::max(attributes->format, FI_CQ_FORMAT_CONTEXT);
  return open_object<CompletionQueue>(output, Domain::convert_handle(domain),
                                      kEntrySizes[attributes->format], context);
}

CompletionQueue::CompletionQueue(Domain& domain, std::size_t entry_size, void* context)
    : Object(FI_CLASS_CQ, context), domain_(domain), entry_size_(entry_size) {
  static fi_ops_cq operations = {
      .size = sizeof(fi_ops_cq),
      .read = [](fid_cq* handle, void* buffer,
                 std::size_t count) { return read_entries(handle, buffer, count, nullptr); },
      .readfrom = read_entries,
      .readerr = read_error,
      .sread =
          [](fid_cq* handle, void* buffer, std::size_t count, const void* condition,
             int timeout_ms) {
            return wait_for_entries(handle, buffer, count, nullptr, condition, timeout_ms);
          },
      .sreadfrom = wait_for_entries,
      .signal =
          [](fid_cq* handle) {
            ++convert_handle(handle).signal_count_;
            return 0;
          },
      .strerror = describe_error<fid_cq>};
  ops = &operations;
}

ssize_t CompletionQueue::read_entries(fid_cq* handle, void* buffer, std::size_t count,
                                      fi_addr_t* sources) {
  return run_operation([&]() -> ssize_t {
    CompletionQueue& queue = convert_handle(handle);
    CompletionList& entries = queue.entries_;
    const auto lock = queue.domain_->lock_objects();
    if (entries.empty() || count == 0) {
      queue.domain_->make_progress();
    }
    if (entries.empty() || entries.front().err != 0) {
      return entries.empty() ? -FI_EAGAIN : -FI_EAVAIL;
    }
    std::size_t index = 0;
    for (; index < count && !entries.empty() && entries.front().err == 0; ++index) {
      std::memcpy(static_cast<std::byte*>(buffer) + index * queue.entry_size_, &entries.front(),
                  queue.entry_size_);
      entries.pop_front();
      if (sources != nullptr) {
        sources[index] = FI_ADDR_NOTAVAIL;
      }
    }
    return static_cast<ssize_t>(index);
  });
}

ssize_t CompletionQueue::read_error(fid_cq* handle, fi_cq_err_entry* output,
                                    std::uint64_t /*flags*/) {
  CompletionQueue& queue = convert_handle(handle);
  const auto lock = queue.domain_->lock_objects();
  if (queue.entries_.empty() || queue.entries_.front().err == 0) {
    return -FI_EAGAIN;
  }
  // With a non-zero err_data_size, err_data is the application's buffer.
  void* const error_data = output->err_data_size != 0 ? output->err_data : nullptr;
  *output = queue.entries_.front();
  output->err_data = error_data;
  queue.entries_.pop_front();
  return 1;
}

ssize_t CompletionQueue::wait_for_entries(fid_cq* handle, void* buffer, std::size_t count,
                                          fi_addr_t* sources, const void* /*condition*/,
                                          int timeout_ms) {
  const auto start = std::chrono::steady_clock::now();
  CompletionQueue& queue = convert_handle(handle);
  const std::uint64_t old_signal_count = queue.delivered_signal_count_;
  while (true) {
    const ssize_t result = read_entries(handle, buffer, count, sources);
    if (result == -FI_EAGAIN && queue.signal_count_ != old_signal_count) {
      const auto lock = queue.domain_->lock_objects();  // Keeps the count from decreasing.
      queue.delivered_signal_count_ = queue.signal_count_.load();
      return result;
    }
    const auto elapsed = std::chrono::steady_clock::now() - start;
    if (result != -FI_EAGAIN ||
        (timeout_ms >= 0 && elapsed >= std::chrono::milliseconds{timeout_ms})) {
      return result;
    }
    if (elapsed < kSpinTime) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(kSleepTime);
    }
  }
}

}  // namespace spray::provider
