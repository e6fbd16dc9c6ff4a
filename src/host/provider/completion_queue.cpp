#include "host/provider/completion_queue.hpp"

#include <poll.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstring>
#include <thread>
#include <utility>

namespace spray::provider {
namespace {

using namespace std::chrono_literals;
using messaging::Completion;

// fi_cq_sread polls for kSpinTime, and then sleeps for kSleepTime between polls.
constexpr auto kSpinTime = 1ms;
constexpr std::chrono::nanoseconds kSleepTime = 100us;

// Defers the thread's signals to wait_for_signal, so that none goes unnoticed between two polls.
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t signals;
    sigfillset(&signals);
    for (const int synchronous_signal : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
      sigdelset(&signals, synchronous_signal);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &original_mask_);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;
  ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr); }

  // Returns whether a signal handler ran. `timeout` is below a second.
  [[nodiscard]] bool wait_for_signal(std::chrono::nanoseconds timeout) const {
    const timespec time{.tv_sec = 0, .tv_nsec = timeout.count()};
    return ppoll(nullptr, 0, &time, &original_mask_) != 0;
  }

 private:
  sigset_t original_mask_{};
};

fi_cq_err_entry convert_completion(const Completion& completion) {
  constexpr std::array<std::uint64_t, 5> kKindFlags = {FI_SEND, FI_RECV, FI_RMA | FI_WRITE,
                                                       FI_RMA | FI_READ, FI_RMA | FI_REMOTE_WRITE};
  const std::array<int, 5> errors = {0, convert_status(completion.status), FI_ETRUNC, FI_ECANCELED,
                                     FI_ENOMSG};
  fi_cq_err_entry entry{};
  entry.op_context = completion.context;
  entry.flags = kKindFlags[static_cast<std::size_t>(completion.kind)];
  if ((entry.flags & FI_RMA) == 0) {
    entry.flags |= completion.is_tagged ? FI_TAGGED : FI_MSG;
  }
  entry.flags |= completion.remote_data ? FI_REMOTE_CQ_DATA : 0;
  entry.len = completion.size;
  entry.data = completion.remote_data.value_or(0);
  entry.tag = completion.tag;
  entry.olen = completion.truncated_size;
  entry.err = errors[static_cast<std::size_t>(completion.error)];
  entry.prov_errno = completion.status;
  return entry;
}

bool is_error(const Completion& completion) {
  return completion.error != messaging::CompletionError::kNone;
}

}  // namespace

int convert_status(spray_write_status status) {
  constexpr std::array kErrors = {0, FI_ETIMEDOUT, FI_EACCES, FI_EINVAL, FI_ECANCELED, FI_EIO};
  return kErrors.at(status);
}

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
    messaging::CompletionList& entries = queue.entries_;
    const auto lock = queue.domain_->lock_objects();
    const int error = entries.empty() || count == 0 ? queue.domain_->make_progress() : 0;
    if (entries.empty()) {
      return error != 0 ? error : -FI_EAGAIN;
    }
    if (Completion& entry = entries.front(); is_error(entry)) {
      // Open MPI dereferences the context of every error entry, but reports an error of fi_cq_read.
      return std::exchange(entry.is_untracked_failure, false) ? -convert_status(entry.status)
                                                              : -FI_EAVAIL;
    }
    std::size_t index = 0;
    for (; index < count && !entries.empty() && !is_error(entries.front()); ++index) {
      const fi_cq_err_entry entry = convert_completion(entries.front());
      std::memcpy(static_cast<std::byte*>(buffer) + index * queue.entry_size_, &entry,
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
  if (queue.entries_.empty() || !is_error(queue.entries_.front())) {
    return -FI_EAGAIN;
  }
  const fi_cq_err_entry entry = convert_completion(queue.entries_.front());
  // With a non-zero err_data_size, err_data is the application's buffer.
  void* const error_data = output->err_data_size != 0 ? output->err_data : nullptr;
  // Version 1.20 appended src_addr, for which an older application has no space.
  constexpr std::size_t kOldSize = offsetof(fi_cq_err_entry, err_data_size) + sizeof(std::size_t);
  std::memcpy(output, &entry, kOldSize);
#if SPRAY_HAS_LIBFABRIC_1_20
  if (FI_VERSION_GE(queue.domain_->get_api_version(), FI_VERSION(1, 20))) {
    output->src_addr = FI_ADDR_NOTAVAIL;
  }
#endif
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
  const SignalBlock signals;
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
    }
    if (signals.wait_for_signal(elapsed < kSpinTime ? 0ns : kSleepTime)) {
      return result;
    }
  }
}

}  // namespace spray::provider
