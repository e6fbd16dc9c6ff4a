#include "host/backend/random.hpp"

#include <sodium.h>

#include "base/error.hpp"

namespace spray::backend {

void draw_secret_bytes(void* buffer, std::size_t size) {
  static const int initialization_result = sodium_init();
  if (initialization_result < 0) {
    throw RunError("sodium_init failed: the system has no random number generator");
  }
  randombytes_buf(buffer, size);
}

}  // namespace spray::backend
