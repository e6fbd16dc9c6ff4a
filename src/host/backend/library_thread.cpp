#include "host/backend/library_thread.hpp"

#include <pthread.h>

#include <csignal>
#include <exception>

namespace spray::backend {
namespace {

// A new thread inherits the signal mask of its creator.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace

std::thread start_library_thread(const char* name, std::function<void()> function) {
  const SignalBlocker blocker;
  std::thread thread([thread_function = std::move(function)] {
    allocate_exception_state();
    thread_function();
  });
  pthread_setname_np(thread.native_handle(), name);
  return thread;
}

void allocate_exception_state() {
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
}

}  // namespace spray::backend
