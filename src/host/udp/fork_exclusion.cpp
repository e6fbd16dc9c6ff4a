#include "host/udp/fork_exclusion.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>
#include <system_error>

namespace spray::udp {
namespace {

struct ExcludedSockets {
  std::mutex mutex;
  std::list<std::vector<int>> lists;
};

ExcludedSockets& get_excluded_sockets();

void lock_before_fork() { get_excluded_sockets().mutex.lock(); }

void unlock_after_fork() { get_excluded_sockets().mutex.unlock(); }

// The numbers stay in use, since the child may still destroy their owner, which closes them.
void close_in_child() {
  const int placeholder = eventfd(0, EFD_CLOEXEC);
  for (std::vector<int>& sockets : get_excluded_sockets().lists) {
    for (const int socket : sockets) {
      dup3(placeholder, socket, O_CLOEXEC);
    }
    sockets.clear();
  }
  close(placeholder);
  unlock_after_fork();
}

// It is never destroyed, since an endpoint may outlive `main`.
ExcludedSockets& get_excluded_sockets() {
  static auto* const sockets = new ExcludedSockets;
  return *sockets;
}

}  // namespace

ForkExclusion::ForkExclusion(const std::vector<FileDescriptor>& sockets) {
  ExcludedSockets& excluded = get_excluded_sockets();
  static std::once_flag registration_flag;
  std::call_once(registration_flag, [] {
    if (const int error = pthread_atfork(lock_before_fork, unlock_after_fork, close_in_child)) {
      throw std::system_error(error, std::generic_category(), "pthread_atfork");
    }
  });
  std::vector<int> values(sockets.size());
  std::ranges::transform(sockets, values.begin(), &FileDescriptor::get_value);
  const std::lock_guard lock(excluded.mutex);
  entry_ = excluded.lists.insert(excluded.lists.end(), std::move(values));
}

ForkExclusion::~ForkExclusion() {
  ExcludedSockets& excluded = get_excluded_sockets();
  const std::lock_guard lock(excluded.mutex);
  excluded.lists.erase(entry_);
}

}  // namespace spray::udp
