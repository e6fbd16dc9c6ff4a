#include "base/entropy.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.hpp"

namespace spray {

// A seccomp filter can forbid getrandom at any time, and the device needs a file descriptor.
void draw_secret_bytes(void* buffer, std::size_t size) {
  if (getentropy(buffer, size) == 0) {
    return;
  }
  ssize_t read_size = -1;
  if (const int device = open("/dev/urandom", O_RDONLY | O_CLOEXEC); device >= 0) {
    read_size = read(device, buffer, size);
    close(device);
  }
  if (read_size != static_cast<ssize_t>(size)) {
    throw RunError("getrandom has failed, and /dev/urandom cannot be read");
  }
}

}  // namespace spray
