#include "host/api/last_error.hpp"

#include <pthread.h>

#include <cstdlib>
#include <optional>

namespace spray::api {
namespace {

constexpr std::size_t kBufferSize = 1024;

// In any other model, glibc allocates the thread-local data of a library from dlopen at its first
// use, and ends the process if it cannot. This model has little space, so the text is on the heap.
[[gnu::tls_model("initial-exec")]] thread_local const char* last_error = "";

// The C++ runtime keeps a thread's exception state in such data too. A TLS descriptor for one of
// its variables makes the loader move all of it to the static space, unless a thread has used it
// already. An initial-exec reference would fail the dlopen in that case. On AArch64 the runtime has
// descriptors of its own.
#if defined(__x86_64__) && defined(__GLIBCXX__)
[[gnu::used]] void reference_runtime_thread_data() {
  asm volatile("leaq _ZSt11__once_call@TLSDESC(%%rip), %%rax" ::: "rax");
}
#endif

// Returns null without memory. The destructor of a thread_local object would end the process too,
// when it is registered.
char* get_thread_buffer() {
  static const std::optional<pthread_key_t> key = [] {
    pthread_key_t result{};
    return pthread_key_create(&result, std::free) == 0 ? std::optional{result} : std::nullopt;
  }();
  void* buffer = key ? pthread_getspecific(*key) : nullptr;
  if (key && buffer == nullptr) {
    buffer = std::malloc(kBufferSize);
    if (pthread_setspecific(*key, buffer) != 0) {
      std::free(buffer);
      return nullptr;
    }
  }
  return static_cast<char*>(buffer);
}

}  // namespace

void set_last_error(std::string_view message) noexcept {
  last_error = "no memory is left, not even for the description of this error";
  if (char* buffer = get_thread_buffer()) {
    buffer[message.copy(buffer, kBufferSize - 1)] = '\0';
    last_error = buffer;
  }
}

const char* get_last_error() noexcept { return last_error; }

}  // namespace spray::api
